//! Positive evidence of a halt: the messages that nodes repeat while they cannot make progress.

use std::{collections::HashMap, ops::Range, sync::mpsc};

use commonware_consensus::Viewable as _;
use vireo_settlement::PeerMessage;

use crate::{
    network::{Network, SPARE_NODES},
    peer_link::{PeerEvent, PeerLink, Vote},
};

/// The timeout of a view and six retries, which are at least 500 ms apart.
const NULLIFY_COUNT: usize = 7;
/// A node that is held back evaluates its permission to vote after each request. They are 200 ms apart.
const REPORT_REQUEST_COUNT: usize = 16;

/// Listens as a stopped node, and answers nothing.
pub struct HaltObserver {
    events: mpsc::Receiver<(usize, PeerEvent)>,
    _link: PeerLink,
}

impl HaltObserver {
    /// Must precede the start of any abstaining node, whose queued requests would otherwise count as new.
    pub fn start(network: &Network, stopped_index: usize) -> Self {
        let (sender, events) = mpsc::channel();
        Self { events, _link: PeerLink::start(network, stopped_index, sender) }
    }

    /// Waits until each of `voters` has repeatedly timed out in one view, and each of `abstainers` has its peers'
    /// reports, has caught up, and has then repeatedly decided not to vote. Panics if one of `abstainers` votes.
    pub fn wait_for_halt(self, network: &mut Network, voters: Range<usize>, abstainers: Range<usize>) {
        for index in abstainers.clone() {
            network.retry_until(|network| network.read_balance(index));
        }
        let check_abstention = |(sender, event): &(usize, PeerEvent)| {
            let is_vote = matches!(event, PeerEvent::Vote(_));
            assert!(!(is_vote && abstainers.contains(sender)), "node {sender} must abstain, and has voted");
        };
        self.events.try_iter().for_each(|event| check_abstention(&event));
        let mut nullify_counts = HashMap::<_, usize>::new();
        let (mut is_halted, mut request_counts) = ([false; SPARE_NODES.end], [0; SPARE_NODES.end]);
        network.retry_until(|_| {
            for (sender, event) in self.events.try_iter().inspect(check_abstention) {
                match event {
                    PeerEvent::Vote(Vote::Nullify(vote)) => {
                        let count = nullify_counts.entry((sender, vote.view())).or_default();
                        *count += 1;
                        is_halted[sender] = *count >= NULLIFY_COUNT;
                    }
                    PeerEvent::Message(message) if matches!(*message, PeerMessage::GetVoteReport { .. }) => {
                        request_counts[sender] += 1;
                    }
                    _ => {}
                }
            }
            (voters.clone().all(|index| is_halted[index])
                && abstainers.clone().all(|index| request_counts[index] >= REPORT_REQUEST_COUNT))
            .then_some(())
        });
    }
}
