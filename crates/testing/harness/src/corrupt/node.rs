//! A production instruction core with a forger beside it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::Write,
    sync::Arc,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use vireo_crypto::Digest;
use vireo_decision::peer::PeerMessage;
use vireo_instruction::{InstructionCore, KeyShare};
use vireo_ledger_client::{ClientOptions, LedgerClient, LedgerUpdate};
use vireo_protocol::{
    Configuration, EncodedSubmission, Event, Receipt, Stream, VenueId,
    limits::MAX_PROVED_VALUES,
    rpc::Cursor,
    wire::{Channel, Envelope},
};
use vireo_prover::derive_trade;
use vireo_runtime::{Core, Effects, Input, NodeConfig, Priority, run_node};

use super::{
    FalseClaim, ForgerConfig,
    forgery::{create_claim_draft, prove_and_sign},
    read_json_lines,
};
use crate::faults::CounterFile;

/// A smaller batch is proved sooner than the honest one.
const MAX_CLAIMS_PER_BATCH: usize = 16;

enum Completion {
    Honest(<InstructionCore as Core>::Completion),
    Forged(Result<EncodedSubmission>),
}

/// A forged batch that the ledger has not executed.
#[derive(Serialize, Deserialize)]
struct PendingBatch {
    claims: Vec<FalseClaim>,
    /// The ledger time from which the ledger refuses all of `claims`.
    expiry_ms: u64,
}

struct ForgingCore {
    honest_core: InstructionCore,
    configuration: Arc<Configuration>,
    venue: VenueId,
    key_shares: Arc<[KeyShare]>,
    client: LedgerClient,
    target_count: CounterFile,
    claims_file: File,
    batches_file: File,
    /// The digests in `batches_file`. The ledger executes no batch twice, so a copy would stay pending.
    forged_batches: BTreeSet<Digest>,
    /// The trade digests in `claims_file`.
    accepted_trades: BTreeSet<Digest>,
    /// By batch digest. After a restart, it holds every earlier batch until the venue's stream has been read again.
    /// With `accepted_trades`, their claims never exceed the target count.
    pending_batches: BTreeMap<Digest, PendingBatch>,
}

/// Runs an instruction node that also forges claims, until SIGTERM.
pub(crate) fn run_forging_node(config: &NodeConfig, forger: &ForgerConfig) -> Result<()> {
    let key_shares = forger.key_share_files.iter().map(|path| KeyShare::load(path));
    let key_shares = key_shares.collect::<Result<Arc<[_]>, _>>()?;
    let own_key_share = key_shares.first().context("key_share_files is empty")?.clone();
    run_node(config, [], |context| {
        let (configuration, node_key) = (context.configuration, context.signing_key.get_public_key());
        let seed = context.seed.derive_secret("vireo/forger", &());
        let mut client = LedgerClient::new(configuration.clone(), &seed, ClientOptions::for_venue());
        client.subscribe(Cursor { stream: Stream::Batches(forger.venue), sequence: 0 });
        let pending_batches = BTreeMap::from_iter(read_json_lines(&forger.batches_file)?);
        Ok(ForgingCore {
            honest_core: InstructionCore::new(configuration.clone(), node_key, own_key_share, &context.seed)?,
            configuration,
            venue: forger.venue,
            key_shares,
            client,
            target_count: CounterFile::open(&forger.target_count_file)?,
            claims_file: File::options().append(true).open(&forger.claims_file)?,
            batches_file: File::options().append(true).open(&forger.batches_file)?,
            accepted_trades: forger.read_claims()?.iter().map(|claim| claim.trade_digest).collect(),
            forged_batches: pending_batches.keys().copied().collect(),
            pending_batches,
        })
    })
}

fn append_json_line(file: &mut File, value: &impl Serialize) {
    let line = serde_json::to_string(value).expect("the value has a JSON form") + "\n";
    file.write_all(line.as_bytes()).expect("cannot append to a file of the forger");
}

impl ForgingCore {
    fn forge_claims(&mut self, envelope: &Envelope, effects: &mut Effects<Completion>) {
        let pending_count: usize = self.pending_batches.values().map(|batch| batch.claims.len()).sum();
        let missing_count = (self.target_count.read_value() as usize)
            .saturating_sub(self.accepted_trades.len() + pending_count);
        let Some(Ok(PeerMessage::Proposal(proposal))) = (missing_count > 0).then(|| envelope.decode()) else {
            return;
        };
        let mut value_count = 0;
        let trades: Vec<_> = (proposal.auctions.iter().filter_map(|auction| derive_trade(auction).ok()))
            .take(missing_count.min(MAX_CLAIMS_PER_BATCH))
            .take_while(|derived| {
                value_count += derived.trade.count_proved_values();
                value_count <= MAX_PROVED_VALUES
            })
            .collect();
        let Some(expiry_ms) = trades.iter().map(|derived| derived.trade.order.body.expiry_ms).max() else {
            return;
        };
        let claims = trades.iter().map(|derived| FalseClaim {
            venue: self.venue,
            nullifier: derived.trade.order.body.compute_nullifier(self.configuration.get_network_id()),
            trade_digest: derived.decision.trade_digest,
            height: 0,
        });
        let batch = PendingBatch { claims: claims.collect(), expiry_ms };
        let draft = create_claim_draft(&self.configuration, self.venue, trades);
        let digest = draft.compute_digest(&self.configuration);
        if self.forged_batches.insert(digest) {
            append_json_line(&mut self.batches_file, &(digest, &batch));
            self.pending_batches.insert(digest, batch);
            let (configuration, key_shares) = (self.configuration.clone(), self.key_shares.clone());
            effects.spawn_job(Priority::Urgent, move || {
                Completion::Forged(prove_and_sign(&configuration, draft, &key_shares))
            });
        }
    }

    fn handle_ledger_updates(&mut self, updates: Vec<LedgerUpdate>) {
        for update in updates {
            match update {
                LedgerUpdate::Receipt { receipt, .. } => self.record_accepted_claims(&receipt),
                LedgerUpdate::Complete(header) => {
                    self.pending_batches.retain(|_, batch| header.ledger_time_ms < batch.expiry_ms);
                }
                LedgerUpdate::Configuration(_)
                | LedgerUpdate::Submission { .. }
                | LedgerUpdate::Withheld { .. }
                | LedgerUpdate::Read { .. } => {}
            }
        }
    }

    fn record_accepted_claims(&mut self, receipt: &Receipt) {
        let Event::BatchExecuted { batch_digest, refusals, .. } = receipt.get_event() else { return };
        let Some(batch) = self.pending_batches.remove(batch_digest) else { return };
        for (claim, index) in batch.claims.into_iter().zip(0..) {
            if refusals.iter().all(|(refused_index, _)| *refused_index != index)
                && self.accepted_trades.insert(claim.trade_digest)
            {
                append_json_line(
                    &mut self.claims_file,
                    &FalseClaim { height: receipt.get_header().height, ..claim },
                );
            }
        }
    }

    fn call_honest_core(
        &mut self,
        effects: &mut Effects<Completion>,
        call: impl FnOnce(&mut InstructionCore, &mut Effects<<InstructionCore as Core>::Completion>),
    ) {
        let mut honest_effects = Effects::default();
        call(&mut self.honest_core, &mut honest_effects);
        let Effects { outbox, jobs, log_commands } = honest_effects;
        assert!(log_commands.is_empty(), "an instruction core keeps no log");
        effects.outbox.envelopes.extend(outbox.envelopes);
        effects.outbox.configuration = outbox.configuration.or(effects.outbox.configuration.take());
        for job in jobs {
            effects.spawn_job(job.priority, move || Completion::Honest((job.run)()));
        }
    }
}

impl Core for ForgingCore {
    type Completion = Completion;

    fn handle_input(&mut self, now_ms: u64, input: Input<Completion>, effects: &mut Effects<Completion>) {
        let honest_input = match input {
            Input::Message(envelope) => {
                match envelope.channel {
                    Channel::DecisionPeer => self.forge_claims(&envelope, effects),
                    // Both ledger clients ignore a response to the other's request.
                    Channel::LedgerResponse => {
                        let updates = self.client.handle_message(now_ms, &envelope);
                        self.handle_ledger_updates(updates);
                    }
                    _ => {}
                }
                Input::Message(envelope)
            }
            Input::Connected(peer) => Input::Connected(peer),
            Input::Disconnected(peer) => {
                self.client.handle_disconnect(now_ms, &peer);
                Input::Disconnected(peer)
            }
            Input::Completed(Completion::Honest(completion)) => Input::Completed(completion),
            Input::Completed(Completion::Forged(result)) => {
                match result {
                    Ok(submission) => drop(self.client.submit(now_ms, submission, &mut effects.outbox)),
                    Err(error) => tracing::error!(%error, "cannot forge a batch"),
                }
                return;
            }
        };
        self.call_honest_core(effects, |core, effects| core.handle_input(now_ms, honest_input, effects));
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects<Completion>) {
        let updates = self.client.advance(now_ms, &mut effects.outbox);
        self.handle_ledger_updates(updates);
        self.call_honest_core(effects, |core, effects| core.advance(now_ms, effects));
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        self.honest_core.get_next_deadline_ms().into_iter().chain(self.client.get_next_deadline_ms()).min()
    }

    fn set_cpu_pressure(&mut self, pressure: vireo_runtime::CpuPressure) {
        self.honest_core.set_cpu_pressure(pressure);
    }

    fn is_ready(&self) -> bool {
        self.honest_core.is_ready()
    }
}
