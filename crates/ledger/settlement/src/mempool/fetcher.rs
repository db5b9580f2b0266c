//! Tracks submissions that a peer announced or a block named but that have not arrived, and schedules requests.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use vireo_crypto::Digest;
use vireo_protocol::limits::SETTLEMENT_NODE_COUNT;

use crate::{
    block::MAX_SUBMISSIONS_PER_BLOCK,
    node_set::{NodeIndex, NodeSet},
};

/// How long an announced submission may take to arrive from its client before it is requested.
pub(super) const FETCH_DELAY_MS: u64 = 150;
pub(super) const FETCH_RETRY_MS: u64 = 250;
/// How long a submission outside any finalized block is requested.
pub(super) const FETCH_TIMEOUT_MS: u64 = 5_000;
/// The most missing submissions that one peer may be the first to name.
pub(super) const MAX_MISSING_PER_PEER: usize = 2 * MAX_SUBMISSIONS_PER_BLOCK;

/// Why a block needs a submission. A greater requirement lasts longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Requirement {
    Proposed { height: u64, leader: NodeIndex },
    Finalized { height: u64 },
}

pub(super) struct Missing {
    pub holders: NodeSet,
    pub requirement: Option<Requirement>,
    /// The peer whose quota this entry counts against.
    charged_peer: Option<NodeIndex>,
    last_source: NodeIndex,
    request_at_ms: u64,
    timeout_at_ms: u64,
}

pub(super) struct Fetcher {
    own_index: NodeIndex,
    missing: HashMap<Digest, Missing>,
    schedule: BTreeSet<(u64, Digest)>,
    charged_counts: [usize; SETTLEMENT_NODE_COUNT],
}

impl Fetcher {
    pub fn new(own_index: NodeIndex) -> Self {
        Self {
            own_index,
            missing: HashMap::new(),
            schedule: BTreeSet::new(),
            charged_counts: Default::default(),
        }
    }

    pub fn get(&self, digest: &Digest) -> Option<&Missing> {
        self.missing.get(digest)
    }

    pub fn remove(&mut self, digest: &Digest) -> Option<Missing> {
        let missing = self.missing.remove(digest)?;
        self.schedule.remove(&(missing.request_at_ms, *digest));
        if let Some(peer) = missing.charged_peer {
            self.charged_counts[peer] -= 1;
        }
        Some(missing)
    }

    fn insert(&mut self, digest: Digest, missing: Missing) {
        if let Some(peer) = missing.charged_peer {
            self.charged_counts[peer] += 1;
        }
        self.schedule.insert((missing.request_at_ms, digest));
        self.missing.insert(digest, missing);
    }

    fn create_entry(&self, now_ms: u64, charged_peer: Option<NodeIndex>) -> Option<Missing> {
        charged_peer.is_none_or(|peer| self.charged_counts[peer] < MAX_MISSING_PER_PEER).then_some(Missing {
            holders: NodeSet::default(),
            requirement: None,
            charged_peer,
            last_source: self.own_index,
            request_at_ms: now_ms + FETCH_DELAY_MS,
            timeout_at_ms: now_ms + FETCH_TIMEOUT_MS,
        })
    }

    pub fn add_holder(&mut self, now_ms: u64, digest: Digest, peer: NodeIndex) {
        if let Some(missing) = self.missing.get_mut(&digest) {
            missing.holders.insert(peer);
        } else if let Some(mut missing) = self.create_entry(now_ms, Some(peer)) {
            missing.holders.insert(peer);
            self.insert(digest, missing);
        }
    }

    /// Schedules an immediate request for a submission that a block names.
    pub fn require(&mut self, now_ms: u64, digest: Digest, requirement: Requirement) {
        let leader = match requirement {
            Requirement::Proposed { leader, .. } => Some(leader),
            Requirement::Finalized { .. } => None,
        };
        let Some(mut missing) = self.remove(&digest).or_else(|| self.create_entry(now_ms, leader)) else {
            return;
        };
        if let Some(leader) = leader {
            missing.holders.insert(leader);
        }
        if missing.requirement.is_none() {
            missing.request_at_ms = now_ms;
        }
        missing.requirement = missing.requirement.max(Some(requirement));
        self.insert(digest, missing);
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.schedule.first().map(|&(request_at_ms, _)| request_at_ms)
    }

    /// Returns the due requests by peer. Each retry goes to the next holder that is not in `silent_peers`.
    pub fn take_requests(
        &mut self,
        now_ms: u64,
        certified_height: u64,
        silent_peers: NodeSet,
    ) -> BTreeMap<NodeIndex, Vec<Digest>> {
        let mut requests = BTreeMap::<NodeIndex, Vec<Digest>>::new();
        while let Some(&(request_at_ms, digest)) = self.schedule.first()
            && request_at_ms <= now_ms
        {
            let mut missing = self.remove(&digest).expect("every scheduled digest has an entry");
            let is_abandoned = match missing.requirement {
                Some(Requirement::Finalized { height }) => height <= certified_height,
                _ => now_ms >= missing.timeout_at_ms,
            };
            if is_abandoned {
                continue;
            }
            // The holders known here may all be faulty, but 6 correct nodes hold a finalized submission.
            let is_finalized = matches!(missing.requirement, Some(Requirement::Finalized { .. }));
            let sources = if is_finalized { NodeSet::from_peers_of(self.own_index) } else { missing.holders };
            let mut sources = sources.iter_after(missing.last_source);
            if let Some(source) = sources.find(|&source| !silent_peers.contains(source)) {
                missing.last_source = source;
                requests.entry(source).or_default().push(digest);
            }
            missing.request_at_ms = now_ms + FETCH_RETRY_MS;
            self.insert(digest, missing);
        }
        requests
    }
}
