//! Holds a starting node back until it may serve and vote. [`crate::hold_back`] has the rules and their argument.

use std::time::Duration;

use anyhow::Context as _;
use commonware_consensus::{Viewable as _, simplex::types::Artifact};
use commonware_cryptography::certificate::Verifier as _;
use commonware_runtime::{ReadOptions, Supervisor as _};
use commonware_storage::journal::segmented::variable::{Config, Journal};
use tokio::{sync::mpsc, time::Instant};
use vireo_crypto::Digest;
use vireo_protocol::wire::Envelope;
use vireo_runtime::Abstention;

use super::{
    Shared,
    changes::create_timer,
    consensus::{
        BlockDigest, Certificate, Committee, JOURNAL_BUFFER_BYTES, JOURNAL_PARTITION, Scheme, Vote,
        create_page_cache,
    },
    consensus_clock::ConsensusContext,
    driver::{Event, EventSender},
    vote_proof::VoteProof,
    vote_registry::{VoteRegistry, identify_vote},
};
use crate::{
    Input, NodeIndex, PeerMessage, VoteReport,
    hold_back::{HoldBack, JournalSummary, Permission},
    node_set::NodeSet,
};

const REPORT_REQUEST_INTERVAL: Duration = Duration::from_millis(200);

/// Simplex's journal before Simplex has started.
pub(super) struct OpenJournal {
    storage: Journal<ConsensusContext, Artifact<Scheme, BlockDigest>>,
    summary: JournalSummary,
}

/// Reads Simplex's journal without starting Simplex, and adds its certificates to `vote_registry`.
///
/// Simplex syncs each vote there before it sends it, so the journal of an intact disk holds every vote that a peer
/// can show.
pub(super) async fn read_journal(
    context: &ConsensusContext,
    committee: &Committee,
    vote_registry: &VoteRegistry,
) -> anyhow::Result<OpenJournal> {
    let config = Config {
        partition: JOURNAL_PARTITION.into(),
        compression: None,
        codec_config: committee.scheme.certificate_codec_config(),
        page_cache: create_page_cache(),
        write_buffer: JOURNAL_BUFFER_BYTES,
    };
    let journal = Journal::<_, Artifact<Scheme, BlockDigest>>::init(context.child("startup"), config).await;
    let journal = journal.context("cannot open the consensus journal")?;
    let mut replay = journal.replay(0, 0, JOURNAL_BUFFER_BYTES, ReadOptions::DONT_CACHE).await?;
    let mut summary = JournalSummary::default();
    let mut add_vote = |vote| _ = summary.votes.insert(identify_vote(&vote));
    while let Some(item) = replay.next().await {
        match item.context("cannot replay the consensus journal")?.3 {
            Artifact::Notarize(vote) => add_vote(Vote::Notarize(vote)),
            Artifact::Nullify(vote) => add_vote(Vote::Nullify(vote)),
            Artifact::Finalize(vote) => add_vote(Vote::Finalize(vote)),
            Artifact::Notarization(certificate) => {
                vote_registry.add_certificate(Certificate::Notarization(certificate))
            }
            Artifact::Nullification(certificate) => {
                vote_registry.add_certificate(Certificate::Nullification(certificate))
            }
            Artifact::Finalization(certificate) => {
                vote_registry.add_certificate(Certificate::Finalization(certificate))
            }
            Artifact::Certification(..) => {}
        }
    }
    let storage = replay.finish()?.sync_all().await?;
    summary.finalized_view =
        vote_registry.get_highest_finalization().map_or(0, |finalization| finalization.view().get());
    Ok(OpenJournal { storage, summary })
}

/// Lets the node serve once it has caught up, and returns once it may vote.
pub(super) async fn wait_for_permission(
    shared: &Shared,
    OpenJournal { storage, summary }: OpenJournal,
    vote_proof: &VoteProof,
    mut reports: mpsc::Receiver<(NodeIndex, Digest, VoteReport)>,
) -> anyhow::Result<()> {
    let epoch = shared.configuration.get_current_epoch();
    let nonce = Digest(rand::random());
    let started_at = Instant::now();
    let get_now_ms = || started_at.elapsed().as_millis() as u64;
    let mut hold_back = HoldBack::new(summary);
    if *shared.abstention.lock() == Some(Abstention::LostVotes) {
        tracing::warn!(
            "the disk may lack votes of this node; abstaining until the other nodes finalize a block"
        );
        hold_back.record_lost_vote();
    }
    let mut request_timer = create_timer(REPORT_REQUEST_INTERVAL);
    loop {
        tokio::select! {
            _ = request_timer.tick() => request_reports(shared, nonce),
            Some((peer, report_nonce, report)) = reports.recv() => {
                let had_lost_vote = hold_back.has_lost_vote();
                if report_nonce == nonce {
                    hold_back.add_report(get_now_ms(), peer, shared.vote_registry.verify_report(shared.own_index, report));
                }
                if hold_back.has_lost_vote() && !had_lost_vote {
                    tracing::warn!(peer, "the disk lacks a vote of this node; abstaining from every view that it could have reached");
                    vote_proof.lost_votes.create()?;
                    *shared.abstention.lock() = Some(Abstention::LostVotes);
                }
            }
        }
        let certified_height = shared.get_certified_height();
        if certified_height < epoch.get_base_height() {
            continue;
        }
        let permission = hold_back.get_permission(get_now_ms(), certified_height);
        if permission != Permission::None {
            shared.serving.get_or_init(|| tracing::info!(certified_height, "caught up; serving clients"));
        }
        if permission == Permission::Vote {
            if hold_back.has_lost_vote() {
                // The lost votes are all below this finalization, so with it the journal is complete.
                let finalization = shared.vote_registry.get_highest_finalization();
                let finalization = finalization.expect("only a finalization ends an abstention");
                let view = finalization.view().get();
                storage.append(view, &Artifact::Finalization(finalization)).await?.0.sync(view).await?;
                vote_proof.establish(epoch.number)?;
            }
            *shared.abstention.lock() = None;
            tracing::info!(certified_height, elapsed_ms = get_now_ms(), "joining consensus");
            return Ok(());
        }
    }
}

/// Takes the place of consensus in a sealed node: it executes up to the highest finalization that any peer holds.
pub(super) async fn follow_finalizations(
    shared: &Shared,
    OpenJournal { summary, .. }: OpenJournal,
    vote_proof: &VoteProof,
    mut reports: mpsc::Receiver<(NodeIndex, Digest, VoteReport)>,
    events: EventSender,
) -> anyhow::Result<()> {
    tracing::warn!("this node is sealed, and waits for a recovery of the committee");
    let mut request_timer = create_timer(REPORT_REQUEST_INTERVAL);
    loop {
        tokio::select! {
            _ = request_timer.tick() => request_reports(shared, Digest::default()),
            // Only its certificates and this node's vote matter, and those need not be fresh.
            Some((peer, _, report)) = reports.recv() => {
                let own_vote = shared.vote_registry.verify_report(shared.own_index, report).own_vote;
                if own_vote.is_some_and(|vote| summary.lacks_vote(vote)) && !vote_proof.lost_votes.exists() {
                    tracing::warn!(peer, "the disk lacks a vote of this node, so the node is no survivor");
                    vote_proof.lost_votes.create()?;
                }
            }
        }
        if let Some(finalization) = shared.vote_registry.get_highest_finalization() {
            let (view, digest) = (finalization.view().get(), Digest(finalization.proposal.payload.0));
            // The send fails only if the node is stopping.
            drop(events.send(Event::Input(Input::Finalized { view, digest })));
        }
    }
}

fn request_reports(shared: &Shared, nonce: Digest) {
    let (epoch, abstention) = (shared.configuration.get_current_epoch().number, *shared.abstention.lock());
    let request = PeerMessage::GetVoteReport {
        epoch,
        nonce,
        has_lost_votes: abstention == Some(Abstention::LostVotes),
    };
    for peer in NodeSet::from_peers_of(shared.own_index).iter_after(shared.own_index) {
        shared.endpoint.send(Envelope::new(shared.configuration.settlement_nodes[peer], &request));
    }
}
