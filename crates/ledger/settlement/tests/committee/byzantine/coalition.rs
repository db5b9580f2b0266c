//! The lying members. One thread holds all their keys and sockets, and follows a [`Schedule`].

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use commonware_consensus::{
    Viewable as _,
    simplex::types::{Finalize, Notarize, Nullify},
    types::{Epoch, Round, View},
};
use commonware_cryptography::blake3;
use parking_lot::Mutex;
use vireo_crypto::{Digest, Signature};
use vireo_protocol::{Configuration, limits::SETTLEMENT_FAULT_BOUND};
use vireo_runtime::{SystemClock, WallClock};
use vireo_settlement::{Block, MAX_CLOCK_SKEW_MS, PeerMessage, ReplicaMessage, VoteReport};

use super::{
    block_tree::BlockTree,
    schedule::{Schedule, Tactic},
    transcript::Transcript,
};
use crate::{
    network::Network,
    peer_link::{Certificate, PeerEvent, PeerLink, Proposal, ThreadGuard, Vote},
};

/// The delay of a lying leader's proposals, and the period at which it repeats them.
const TICK_INTERVAL: Duration = Duration::from_millis(200);
const HOUR_MS: u64 = 3_600_000;

fn create_round(view: u64) -> Round {
    Round::new(Epoch::zero(), View::new(view))
}

pub struct Coalition {
    configuration: Arc<Configuration>,
    schedule: Schedule,
    /// In the order of [`Schedule::liars`].
    links: Vec<PeerLink>,
    transcript: Arc<Mutex<Transcript>>,
    tree: BlockTree,
    view: u64,
    tick_at: Instant,
    /// The conflicting proposals of `view`, if a liar leads it.
    proposals: Option<[Proposal; 2]>,
    /// The nodes that have been starting during `view`.
    restarted_nodes: HashSet<usize>,
    /// By view.
    notarized_blocks: BTreeMap<u64, Digest>,
    announced_submissions: BTreeSet<Digest>,
    /// The node index, height and bytes of each header signature that is in the transcript.
    recorded_signatures: HashSet<(usize, u64, [u8; 64])>,
}

impl Coalition {
    pub fn start(
        network: &Network,
        schedule: Schedule,
        tree: BlockTree,
        transcript: Arc<Mutex<Transcript>>,
    ) -> ThreadGuard<mpsc::Sender<()>> {
        let (event_sender, events) = mpsc::channel();
        let links = schedule.liars.iter().map(|&index| PeerLink::start(network, index, event_sender.clone()));
        let mut coalition = Self {
            configuration: network.configuration.clone(),
            links: links.collect(),
            schedule,
            transcript,
            tree,
            view: 1,
            tick_at: Instant::now(),
            proposals: None,
            restarted_nodes: HashSet::new(),
            notarized_blocks: BTreeMap::new(),
            announced_submissions: BTreeSet::new(),
            recorded_signatures: HashSet::new(),
        };
        let (stop_sender, stop_receiver) = mpsc::channel();
        ThreadGuard::spawn(stop_sender, move || {
            while stop_receiver.try_recv() == Err(mpsc::TryRecvError::Empty) {
                match events.recv_timeout(coalition.tick_at.saturating_duration_since(Instant::now())) {
                    Ok((sender, PeerEvent::Vote(vote))) => coalition.handle_vote(sender, &vote),
                    Ok((_, PeerEvent::Certificate(certificate))) => {
                        coalition.handle_certificate(&certificate)
                    }
                    Ok((sender, PeerEvent::Message(message))) => coalition.handle_message(sender, *message),
                    Err(_) => {}
                }
                if Instant::now() >= coalition.tick_at {
                    coalition.tick_at = Instant::now() + TICK_INTERVAL;
                    coalition.request_missing_blocks();
                    coalition.send_proposals();
                }
            }
        })
    }

    fn handle_certificate(&mut self, certificate: &Certificate) {
        let view = certificate.view().get();
        let proposal = match certificate {
            Certificate::Notarization(notarization) => Some(&notarization.proposal),
            Certificate::Finalization(finalization) => Some(&finalization.proposal),
            Certificate::Nullification(_) => None,
        };
        self.notarized_blocks.extend(proposal.map(|proposal| (view, Digest(proposal.payload.0))));
        if view >= self.view {
            (self.view, self.tick_at, self.proposals) = (view + 1, Instant::now() + TICK_INTERVAL, None);
            self.restarted_nodes.clear();
        }
    }

    fn request_missing_blocks(&self) {
        let missing = self.notarized_blocks.values().filter(|digest| self.tree.get_block(digest).is_none());
        for digest in missing {
            let request = PeerMessage::Replica(ReplicaMessage::GetBlocks(vec![*digest]));
            self.schedule.correct_nodes.iter().for_each(|&index| self.links[0].send_message(index, &request));
        }
    }

    /// Returns two proposals that differ in timestamp and in the order of their submissions, if their parent is known.
    fn create_proposals(&mut self, tactic: Tactic) -> Option<[Proposal; 2]> {
        let (&parent_view, &parent) =
            self.notarized_blocks.iter().nth_back(usize::from(tactic == Tactic::ForkParent))?;
        let ordered = self.tree.list_ordered_submissions(&parent);
        let pending = self.announced_submissions.iter().filter(|digest| !ordered.contains(digest));
        let (disputes, mut submissions): (Vec<Digest>, _) =
            pending.partition(|digest| self.tree.is_dispute(digest));
        let repeated =
            ordered.iter().find(|digest| tactic == Tactic::RepeatSubmission && !self.tree.is_dispute(digest));
        submissions.extend(repeated);
        let lead_ms = if tactic == Tactic::Postdate { HOUR_MS } else { MAX_CLOCK_SKEW_MS - 2 };

        let mut block = Block::clone(self.tree.get_block(&parent)?);
        (block.view, block.parent, block.submissions) = (self.view, parent, submissions);
        block.height += 1;
        block.wall_time_ms = block.wall_time_ms.max(SystemClock.get_unix_time_ms() + lead_ms);
        let mut transcript = self.transcript.lock();
        Some([(); 2].map(|()| {
            block.wall_time_ms += 1;
            block.submissions.reverse();
            let digest = self.tree.add_block(Arc::new(block.clone()));
            transcript.censoring_blocks.extend((!disputes.is_empty()).then_some(digest));
            transcript
                .invalid_blocks
                .extend((repeated.is_some() || tactic == Tactic::Postdate).then_some(digest));
            Proposal::new(create_round(self.view), View::new(parent_view), digest.0.into())
        }))
    }

    fn send_proposals(&mut self) {
        let plan = self.schedule.plan_view(self.view);
        let Some(leader) = plan.lying_leader else { return };
        if self.proposals.is_none() {
            self.proposals = self.create_proposals(plan.tactic);
        }
        let (Some(proposals), link) = (&self.proposals, &mut self.links[leader]) else { return };
        for &index in &self.schedule.correct_nodes {
            // A node that restarts gets the other block, for which it would vote if it had forgotten its first vote.
            let is_first = plan.first_group.contains(&index) != self.restarted_nodes.contains(&index);
            let proposal = &proposals[usize::from(!is_first)];
            let block = self.tree.get_block(&Digest(proposal.payload.0)).unwrap();
            link.send_message(index, &PeerMessage::Replica(ReplicaMessage::Proposal(block.clone())));
            link.send_vote(index, &Vote::Notarize(Notarize::sign(&link.scheme, proposal.clone()).unwrap()));
        }
    }

    fn handle_vote(&mut self, sender: usize, vote: &Vote) {
        if !self.transcript.lock().record_vote(sender, vote) {
            return;
        }
        let view = vote.view().get();
        let plan = self.schedule.plan_view(view);
        let voted_proposals: BTreeMap<_, _> = (self.transcript.lock().votes[&view].iter().enumerate())
            .filter_map(|(index, votes)| Some((index, votes.notarize.clone()?)))
            .collect();
        match (vote, plan.tactic, plan.lying_leader) {
            (Vote::Finalize(_), ..) | (_, Tactic::Withhold, _) | (Vote::Notarize(_), Tactic::VoteLate, _) => {
            }
            (Vote::Notarize(_), _, Some(_)) => {
                if voted_proposals.len() == self.schedule.correct_nodes.len() {
                    self.send_supporting_votes(voted_proposals);
                }
            }
            (Vote::Notarize(_), _, None) | (Vote::Nullify(_), ..) => match voted_proposals.get(&sender) {
                Some(proposal) if plan.first_group.contains(&sender) && !self.can_halt_nodes(proposal) => {
                    self.send_supporting_votes([(sender, proposal.clone())].into());
                }
                _ => {
                    for link in &mut self.links {
                        let vote = Nullify::sign::<blake3::Digest>(&link.scheme, create_round(view));
                        link.send_vote(sender, &Vote::Nullify(vote.unwrap()));
                    }
                }
            },
        }
    }

    /// Beyond the bound, a view can be both finalized and nullified. If a block that skips it is finalized too, the
    /// nodes stop executing, and so sign no second header.
    fn can_halt_nodes(&self, proposal: &Proposal) -> bool {
        // The votes arrive before the certificate that they cause.
        let is_notarized = |view: u64| {
            let (plan, transcript) = (self.schedule.plan_view(view), self.transcript.lock());
            let has_voted = |index: &usize| {
                transcript.votes.get(&view).is_some_and(|votes| votes[*index].notarize.is_some())
            };
            self.notarized_blocks.contains_key(&view)
                || (plan.lying_leader.is_none() && plan.first_group.iter().all(has_voted))
        };
        self.links.len() > SETTLEMENT_FAULT_BOUND
            && (proposal.parent.get() + 1..proposal.view().get()).any(is_notarized)
    }

    /// Sends each node in `proposals` every liar's votes for its proposal. All are signed before any is sent, so that
    /// no group learns another's certificate before it has its own.
    fn send_supporting_votes(&mut self, proposals: BTreeMap<usize, Proposal>) {
        let mut votes = Vec::new();
        for (liar, link) in self.links.iter().enumerate() {
            for (&index, proposal) in &proposals {
                votes.push((
                    liar,
                    index,
                    Vote::Notarize(Notarize::sign(&link.scheme, proposal.clone()).unwrap()),
                ));
                votes.push((
                    liar,
                    index,
                    Vote::Finalize(Finalize::sign(&link.scheme, proposal.clone()).unwrap()),
                ));
            }
        }
        votes.into_iter().for_each(|(liar, index, vote)| self.links[liar].send_vote(index, &vote));
    }

    fn handle_message(&mut self, sender: usize, message: PeerMessage) {
        match message {
            PeerMessage::Replica(ReplicaMessage::Proposal(block)) => _ = self.tree.add_block(block),
            PeerMessage::Replica(ReplicaMessage::Blocks(blocks)) => {
                blocks.into_iter().for_each(|block| _ = self.tree.add_block(block));
            }
            // The liars claim to hold everything but disputes, and serve nothing.
            PeerMessage::Replica(ReplicaMessage::Announce(mut digests)) => {
                self.announced_submissions.extend(&digests);
                digests.retain(|digest| !self.tree.is_dispute(digest));
                let announcement = PeerMessage::Replica(ReplicaMessage::Announce(digests));
                self.links.iter().for_each(|link| link.send_message(sender, &announcement));
            }
            PeerMessage::Replica(ReplicaMessage::Progress { certified_height, signatures }) => {
                // The liars appear prompt even while they withhold, so that no node skips their views.
                let progress = ReplicaMessage::Progress {
                    certified_height: certified_height + 1_000,
                    signatures: Vec::new(),
                };
                let progress = PeerMessage::Replica(progress);
                self.links.iter().for_each(|link| link.send_message(sender, &progress));
                for (height, signature) in signatures {
                    self.handle_header_signature(sender, height, signature);
                }
            }
            // This report hides every vote and certificate, so that the sender votes as early as possible.
            PeerMessage::GetVoteReport { nonce, .. } => {
                self.restarted_nodes.insert(sender);
                let report = VoteReport {
                    is_voting: false,
                    certified_height: 0,
                    highest_certificate: None,
                    highest_finalization: None,
                    requester_vote: None,
                };
                let response = PeerMessage::VoteReport { nonce, report };
                self.links.iter().for_each(|link| link.send_message(sender, &response));
            }
            _ => {}
        }
    }

    /// Answers the first group with signatures of the same header, and the others with those of a false state root.
    fn handle_header_signature(&mut self, sender: usize, height: u64, signature: Signature) {
        if self.recorded_signatures.contains(&(sender, height, signature.0)) {
            return;
        }
        let (network_id, key) =
            (self.configuration.get_network_id(), self.configuration.settlement_nodes[sender]);
        let mut headers = self.tree.list_headers(height).into_iter();
        let Some(mut header) =
            headers.find(|header| key.verify(&header.compute_digest(network_id), &signature).is_ok())
        else {
            return;
        };
        self.recorded_signatures.insert((sender, height, signature.0));
        self.transcript.lock().record_signed_header(header);
        let plan = self.schedule.plan_view(self.tree.get_block(&header.block_digest).unwrap().view);
        if plan.tactic == Tactic::Withhold {
            return;
        }
        if !plan.first_group.contains(&sender) {
            header.state_root = Digest::default();
        }
        for link in &self.links {
            let signatures = vec![(height, link.signing_key.sign(&header.compute_digest(network_id)))];
            // The false height attracts the requests of a node that is catching up, which the liars ignore.
            let progress = ReplicaMessage::Progress { certified_height: height + 1_000, signatures };
            link.send_message(sender, &PeerMessage::Replica(progress));
        }
    }
}
