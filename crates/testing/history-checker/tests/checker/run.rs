//! A small honest run of the real ledger, which a test alters and then writes as a replay would.

use std::{collections::HashMap, fs, path::Path, sync::Arc};

use tempfile::TempDir;
use vireo_crypto::Digest;
use vireo_gateway::api::{
    AssetBalance, Balances, HostedMember, LedgerPosition, MembersFile, NewOrder, NewOrderLine, OrderState,
    OrderStatus, TradeLine, TradeStage, TradeStatus,
};
use vireo_harness::{
    corrupt::FalseClaim,
    history::{
        Encoded, HISTORY_FILE_NAME, HISTORY_VERSION, HistoryEntry, HistoryRecord, ReceiptBody, ReceiptRecord,
    },
};
use vireo_history_checker::{Report, check_run};
use vireo_ledger_rules::{BlockInput, Ledger, MemoryStorage, verify_submissions};
use vireo_market::MemberId;
use vireo_protocol::{
    ChallengeBatch, EncodedSubmission, Event, Header, Mode, Nullifier, Parameters, Party, ProvedRecord,
    Record, Side, Signed, Stream, Submission, TradeReference, build_record_tree, compute_order_nullifier,
    limits::SETTLEMENT_NODE_COUNT, wire::encode,
};
use vireo_prover::{
    create_evidence_batch,
    testing::{
        BOND_ID, TestNetwork, create_genesis_spec, create_market_spec, derive_test_keys, derive_test_secret,
    },
};
use vireo_runtime::{Log, write_changes, write_json, write_secret_json};
use vireo_settlement::{Block, SubmissionLogEntry, SubmissionRecord};
use vireo_store::{CompressedRecords, Format, LedgerLogEntry};
use vireo_wallet::{Wallet, open_events};

const START_UNIX_MS: u64 = 1_800_000_000_000;
/// The block at height `h` has the wall time of `h` intervals, and clients see it 100 ms later.
pub const BLOCK_INTERVAL_MS: u64 = 1_000;
const ORDER_IDS: [&str; 4] = ["proven", "unchallenged", "defended", "forged"];
pub const QUANTITY: u64 = 100_000_000;
/// The winning price and the two losing prices of every order.
pub const PRICES: [u64; 3] = [995_156_250_000, 996_250_000_000, 998_750_000_000];

/// The heights at which the run's events occur.
pub const TRADE_HEIGHT: u64 = 2;
pub const CHALLENGE_HEIGHT: u64 = 3;
pub const DEFENCE_HEIGHT: u64 = 4;
pub const SETTLEMENT_HEIGHT: u64 = 5;
pub const REJECTION_HEIGHT: u64 = 7;

#[derive(Clone)]
pub struct TestBlock {
    pub header: Header,
    pub events: Vec<Event>,
    pub submissions: Vec<Submission>,
}

impl TestBlock {
    fn create_consensus_block(&self) -> Block {
        let Header { height, wall_time_ms, .. } = self.header;
        let digests =
            self.submissions.iter().map(|submission| EncodedSubmission::new(submission).compute_digest());
        Block {
            view: height,
            parent: Digest::default(),
            height,
            wall_time_ms,
            certified_height: height - 1,
            submissions: digests.collect(),
        }
    }
}

pub type SealedBlock = (Header, Vec<Record>);

pub struct Run {
    pub network: TestNetwork,
    pub blocks: Vec<TestBlock>,
}

/// The content of a run's files.
pub struct Output {
    pub network: TestNetwork,
    pub market: vireo_market::MarketSpec,
    pub history: Vec<HistoryEntry>,
    /// The ledger log of each node.
    pub logs: Vec<Vec<SealedBlock>>,
    pub archive: Vec<SubmissionLogEntry>,
    pub directory: TempDir,
}

fn parse_member(name: &str) -> MemberId {
    name.parse().unwrap()
}

impl Run {
    /// Has a proven trade, a claim for each outcome of the challenge game, and a second instruction for one order.
    pub fn new() -> Self {
        Self::with_rival_holding(0)
    }

    /// Also deposits `bond_amount` to `dealer-3`, which no order names.
    pub fn with_rival_holding(bond_amount: u64) -> Self {
        let parameters =
            Parameters { challenge_window_ms: 2_000, response_window_ms: 3_000, ..Parameters::default() };
        let mut network = TestNetwork::new(create_genesis_spec(parameters));
        if bond_amount > 0 {
            network.create_funding("dealer-3", vec![(network.get_asset_id(BOND_ID), bond_amount)]);
        }
        let (configuration, auctions) =
            (network.configuration.clone(), ORDER_IDS.map(|id| network.create_bond_auction(id)));
        let mut create_batch = |venue, auctions, mode| {
            let (draft, defences) = network.create_batch_draft(venue, auctions, mode);
            (Submission::Instructions(network.complete_batch(draft)), defences)
        };
        let (proven, _) = create_batch(0, &auctions[..1], Mode::Proven);
        let (claims, defences) = create_batch(0, &auctions[1..], Mode::Optimistic);
        let (duplicate, _) = create_batch(1, &auctions[1..2], Mode::Optimistic);
        let challenger = derive_test_keys("challenger");
        let challenged = vec![defences[1].claim, defences[2].claim];
        let body =
            ChallengeBatch { challenger: challenger.get_account(), claims: challenged, expiry_ms: 60_000 };
        let signature = challenger.signing_key.sign(&body.compute_digest(configuration.get_network_id()));
        let evidence = create_evidence_batch(&configuration, &defences[1..2], &mut network.rng).unwrap();
        let schedule = [
            network.deposits.drain(..).map(Submission::Payment).collect(),
            vec![proven, claims],
            vec![Submission::Challenges(Signed { body, signature })],
            vec![Submission::Evidence(evidence)],
            Vec::new(),
            vec![duplicate],
            Vec::new(),
        ];
        Self::from_schedule(network, schedule.into())
    }

    /// Verifies and executes the submissions of each block.
    pub fn from_schedule(mut network: TestNetwork, schedule: Vec<Vec<Submission>>) -> Self {
        let configuration = network.configuration.clone();
        let mut ledger = Ledger::new(configuration.clone(), MemoryStorage::default());
        let execute_block = |(submissions, height): (Vec<Submission>, u64)| {
            let verified = verify_submissions(&configuration, &submissions, &mut network.rng);
            let verified: Vec<_> = verified.into_iter().map(|result| Arc::new(result.unwrap())).collect();
            let wall_time_ms = START_UNIX_MS + height * BLOCK_INTERVAL_MS;
            let input = BlockInput {
                block_digest: Digest::default(),
                wall_time_ms,
                certified_height: height - 1,
                submissions: &verified,
            };
            let executed = ledger.execute_block(input).unwrap();
            let events = executed.records.into_iter().map(|record| record.event).collect();
            TestBlock { header: executed.header, events, submissions }
        };
        let blocks = schedule.into_iter().zip(1..).map(execute_block).collect();
        Self { network, blocks }
    }

    pub fn get_block(&mut self, height: u64) -> &mut TestBlock {
        &mut self.blocks[height as usize - 1]
    }

    pub fn compute_nullifier(&self, order_id: &str) -> Nullifier {
        let keys = derive_test_keys("client-0");
        let order_tag = keys.viewing_key.derive_order_tag(order_id);
        compute_order_nullifier(self.network.configuration.get_network_id(), &keys.get_account(), &order_tag)
    }

    /// Numbers the events and chains the headers, as a committee of 11 corrupt nodes would.
    fn seal_blocks(&self) -> Vec<SealedBlock> {
        let (network_id, mut parent) = (self.network.configuration.get_network_id(), Digest::default());
        let mut counts = HashMap::<Stream, u64>::new();
        let mut allocate_sequence =
            |stream| *counts.entry(stream).and_modify(|count| *count += 1).or_default();
        let seal_block = |block: &TestBlock| {
            let create_record = |event: &Event| Record {
                event: event.clone(),
                sequences: event.list_streams().into_iter().map(&mut allocate_sequence).collect(),
            };
            let records: Vec<_> = block.events.iter().map(create_record).collect();
            let block_digest = block.create_consensus_block().compute_digest(network_id);
            let header = Header {
                parent,
                block_digest,
                record_root: build_record_tree(&records).get_root(),
                ..block.header
            };
            parent = header.compute_digest(network_id);
            (header, records)
        };
        self.blocks.iter().map(seal_block).collect()
    }

    fn list_opening_records(&self) -> Vec<HistoryRecord> {
        let members = self.network.market.members.iter();
        let start = HistoryRecord::Start {
            version: HISTORY_VERSION,
            unix_time_ms: START_UNIX_MS,
            genesis: Box::new((*self.network.configuration).clone()),
            accounts: members.map(|member| (member.id.clone(), member.address.account)).collect(),
        };
        let mut records = vec![start, HistoryRecord::TimeZero { speed: 1.0 }];
        for order_id in ORDER_IDS {
            let (instrument, limit_price) = (BOND_ID.parse().unwrap(), Some(997_500_000_000));
            let dealers = ["dealer-1", "dealer-0", "dealer-2"].map(parse_member);
            let order = NewOrder {
                order_id: order_id.into(),
                reference: order_id.into(),
                lines: vec![NewOrderLine { instrument, side: Side::Buy, quantity: QUANTITY, limit_price }],
                dealers: dealers.to_vec(),
                mode: if order_id == "proven" { Mode::Proven.into() } else { Mode::Optimistic.into() },
                path_count: 2,
                settlement_date: None,
                lifetime_ms: None,
                received_unix_ms: None,
                currency_values: Vec::new(),
            };
            records.push(HistoryRecord::OrderSent { member: parse_member("client-0"), order });
            records.extend(dealers.into_iter().zip(PRICES).map(|(member, price)| HistoryRecord::Quote {
                requested_us: 0,
                request_id: Digest::default(),
                sent_us: 0,
                order_alias: create_order_alias(&member, self.compute_nullifier(order_id)),
                member,
                client: parse_member("client-0"),
                order_id: order_id.into(),
                prices: Some(vec![price]),
                result: Ok(vireo_gateway::api::QuoteState::Sent),
            }));
        }
        records
    }

    fn create_status(
        &self,
        reference: &TradeReference,
        header: &Header,
        deadline_ms: Option<u64>,
    ) -> TradeStatus {
        let market = &self.network.market;
        let instrument = market.get_instrument(&BOND_ID.parse().unwrap()).unwrap();
        let (price, principal) = (PRICES[0], 99_515_625);
        let accrued = instrument.compute_accrued(QUANTITY, market.settlement_date).unwrap();
        let (instrument, cash) = (instrument.id.clone(), u64::strict_add_signed(principal, accrued));
        TradeStatus {
            nullifier: reference.nullifier,
            party: Party::Client,
            counterparty: Some(parse_member("dealer-1")),
            venue: reference.venue,
            mode: if deadline_ms.is_some() { Mode::Optimistic } else { Mode::Proven },
            lines: vec![TradeLine {
                instrument,
                side: Side::Buy,
                quantity: QUANTITY,
                price,
                principal,
                accrued,
                cash,
                settlement_date: market.settlement_date,
            }],
            accepted: header.into(),
            challenge_deadline_ledger_ms: deadline_ms,
            was_challenged: false,
            stage: if deadline_ms.is_some() {
                TradeStage::Pending
            } else {
                TradeStage::Settled(header.into())
            },
        }
    }

    /// Returns what the client sees of one block. `trades` holds its latest status of each trade.
    fn list_block_records(
        &self,
        (header, records): &SealedBlock,
        trades: &mut HashMap<Nullifier, TradeStatus>,
    ) -> Vec<HistoryRecord> {
        let (height, position, tree) =
            (header.height, LedgerPosition::from(header), build_record_tree(records));
        let certificate = Encoded(self.network.certify_header(*header));
        let mut history = vec![HistoryRecord::Certificate { height, certificate }];
        for (index, record) in records.iter().enumerate() {
            let update_status = |reference: &TradeReference, stage, was_challenged| TradeStatus {
                stage,
                was_challenged,
                ..trades[&reference.nullifier].clone()
            };
            let trade = match &record.event {
                Event::TradeSettled(effects) => self.create_status(&effects.reference, header, None),
                Event::ClaimAccepted { effects, challenge_deadline_ms, .. } => {
                    self.create_status(&effects.reference, header, Some(*challenge_deadline_ms))
                }
                Event::ClaimSettled { reference, was_challenged } => {
                    update_status(reference, TradeStage::Settled(position), *was_challenged)
                }
                Event::ClaimRejected { reference, .. } => {
                    update_status(reference, TradeStage::Rejected(position), true)
                }
                _ => continue,
            };
            let nullifier = trade.nullifier;
            trades.insert(nullifier, trade.clone());
            let order_id =
                ORDER_IDS.into_iter().find(|id| self.compute_nullifier(id) == nullifier).unwrap().into();
            let proved = Encoded(ProvedRecord { record: record.clone(), path: tree.create_path(index) });
            history.push(HistoryRecord::OrderStatus {
                member: parse_member("client-0"),
                is_reply: false,
                status: OrderStatus::new(order_id, nullifier, OrderState::Traded(trade)),
                receipt: Some(ReceiptRecord { height, body: ReceiptBody::Proved(proved) }),
            });
        }
        history
    }

    /// Returns a read by `client-0` at `sent_us`, which the production wallet answers from `blocks`.
    pub fn create_balance_read(
        network: &mut TestNetwork,
        blocks: &[SealedBlock],
        sent_us: u64,
    ) -> HistoryRecord {
        let keys = derive_test_keys("client-0");
        let mut wallet = Wallet::new(keys.get_account());
        let events = blocks.iter().flat_map(|(_, records)| records).map(|record| &record.event);
        let own_events =
            events.filter(|event| event.list_streams().contains(&Stream::Account(keys.get_account())));
        for opened in open_events(own_events.map(|event| (&keys, event)), &mut network.rng) {
            wallet.apply_event(&opened);
        }
        let (escrows, mut totals) = (wallet.sum_escrows(), wallet.sum_notes());
        escrows.keys().for_each(|asset| _ = totals.entry(*asset).or_default());
        let assets = totals.into_iter().map(|(asset, available)| {
            let escrow = escrows.get(&asset).copied().unwrap_or_default();
            let asset = network.market.get_asset(&asset).unwrap().clone();
            AssetBalance {
                asset,
                available,
                reserved: 0,
                incoming: escrow.incoming,
                outgoing: escrow.outgoing,
                note_count: 1,
            }
        });
        let (complete, event_count) = ((&blocks.last().unwrap().0).into(), wallet.get_event_count());
        let balances = Balances { complete, event_count, assets: assets.collect(), unreadable_note_count: 0 };
        HistoryRecord::Balances { sent_us, member: parse_member("client-0"), min_height: 0, balances }
    }

    /// Returns consistent logs and a history of a client that believes them.
    pub fn into_output(mut self) -> Output {
        let (blocks, mut trades) = (self.seal_blocks(), HashMap::new());
        let create_entry = |time_ms: u64| move |record| HistoryEntry { time_us: time_ms * 1000, record };
        let mut history: Vec<_> = self.list_opening_records().into_iter().map(create_entry(0)).collect();
        for (block, index) in blocks.iter().zip(0..) {
            let time_ms = block.0.height * BLOCK_INTERVAL_MS + 100;
            let read = Self::create_balance_read(&mut self.network, &blocks[..=index], time_ms * 1000);
            history.extend(
                self.list_block_records(block, &mut trades)
                    .into_iter()
                    .chain([read])
                    .map(create_entry(time_ms)),
            );
        }
        let nullifier = self.compute_nullifier("forged");
        let false_claim = self.get_block(TRADE_HEIGHT).events.iter().find_map(|event| match event {
            Event::ClaimAccepted { effects, .. } if effects.reference.nullifier == nullifier => {
                let claim = FalseClaim {
                    venue: 0,
                    nullifier,
                    trade_digest: effects.reference.trade_digest,
                    height: TRADE_HEIGHT,
                };
                Some(HistoryRecord::FalseClaim { claim })
            }
            _ => None,
        });
        history.extend(false_claim.into_iter().chain([HistoryRecord::End]).map(create_entry(60_000)));

        let mut archive = Vec::new();
        for block in self.blocks.iter().filter(|block| !block.submissions.is_empty()) {
            archive.extend(block.submissions.iter().map(EncodedSubmission::new).map(|encoded| {
                let digest = encoded.compute_digest();
                SubmissionLogEntry::Submission(SubmissionRecord {
                    digest,
                    sequence: 0,
                    admission_height: 0,
                    deadline_ms: 0,
                    encoded,
                })
            }));
            archive.push(SubmissionLogEntry::Block(Arc::new(block.create_consensus_block())));
        }
        let (logs, directory) = (vec![blocks; SETTLEMENT_NODE_COUNT], tempfile::tempdir().unwrap());
        Output { network: self.network, market: create_market_spec(), history, logs, archive, directory }
    }
}

fn write_log(directory: &Path, entries: impl Iterator<Item = Vec<u8>>) {
    let (mut log, _) = Log::open(directory).unwrap();
    entries.for_each(|entry| _ = log.append(&entry, 0).unwrap());
    log.flush().unwrap();
}

impl Output {
    /// Inserts `record` in order of time.
    pub fn insert_record(&mut self, time_ms: u64, record: HistoryRecord) {
        let index = self.history.partition_point(|entry| entry.time_us <= time_ms * 1000);
        self.history.insert(index, HistoryEntry { time_us: time_ms * 1000, record });
    }

    /// Adds a read from before the first order, which makes the deposits of the first block opening balances.
    pub fn read_opening_balances(&mut self) {
        let record = Run::create_balance_read(&mut self.network, &self.logs[0][..1], 0);
        self.history.insert(1, HistoryEntry { time_us: 0, record });
    }

    pub fn write_files(&self) -> &Path {
        let (directory, configuration) = (self.directory.path(), &self.network.configuration);
        write_json(directory.join("genesis.json"), &**configuration).unwrap();
        write_json(directory.join("market.json"), &self.market).unwrap();
        let lines = self.history.iter().map(|entry| serde_json::to_string(entry).unwrap() + "\n");
        fs::write(directory.join(HISTORY_FILE_NAME), lines.collect::<String>()).unwrap();

        let members = self.network.market.members.iter().map(|member| {
            HostedMember::new(member.id.clone(), derive_test_secret(member.id.as_str()), Vec::new())
        });
        fs::create_dir_all(directory.join("nodes/gateway")).unwrap();
        write_secret_json(
            directory.join("nodes/gateway/members.json"),
            &MembersFile::new(members.collect(), Vec::new()),
        )
        .unwrap();

        for (node_index, blocks) in self.logs.iter().enumerate() {
            let entries = blocks.iter().flat_map(|&(header, ref records)| {
                let signatures = self.network.certify_header(header).signatures;
                let block = LedgerLogEntry::Block { header, records: CompressedRecords::compress(records) };
                [block, LedgerLogEntry::Certificate { height: header.height, signatures }]
            });
            let entries = [LedgerLogEntry::Format(Format::new(configuration))].into_iter().chain(entries);
            let data_directory = directory.join(format!("nodes/settlement-{node_index}/data"));
            write_log(&data_directory.join("ledger/log"), entries.map(|entry| encode(&entry)));
        }
        write_changes(&directory.join("changes.json"), configuration).unwrap();
        write_log(&directory.join("nodes/settlement-0/data/pending"), self.archive.iter().map(encode));
        directory
    }

    pub fn check_files(&self) -> Report {
        let directory = self.write_files();
        check_run(directory, directory).unwrap()
    }
}

pub fn create_order_alias(dealer: &vireo_market::MemberId, nullifier: Nullifier) -> vireo_prover::OrderAlias {
    vireo_prover::OrderAlias(*vireo_crypto::hash("test", &(dealer, nullifier)).0.first_chunk().unwrap())
}
