//! A member's view of the network, which its core shares with its jobs.

use std::{collections::BTreeMap, sync::Arc};

use rand::CryptoRng;
use vireo_crypto::{Digest, PublicKey, Signature, SignatureBatch, SigningKey};
use vireo_market::{Market, Order, check_order};
use vireo_protocol::{
    Configuration, DecisionCertificate, Revision, Venue, VenueCommittee, VenueId,
    limits::{DECISION_QUORUM, DECISION_WEAK_QUORUM, VENUE_COMMITTEE_SIZE},
    rpc::{ReadCapability, ReadScope},
};

/// An index into a venue's `decision_nodes`.
pub(crate) type MemberIndex = u8;

/// The number of members among which at least one is honest. As many refusals rule out a certificate.
pub(crate) const HONEST_WITNESS_COUNT: usize = DECISION_WEAK_QUORUM;

const AUCTION_RETENTION_MARGIN_MS: u64 = 7_000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    #[error("key {0} has never been a decision node")]
    NotAMember(PublicKey),
    #[error("log entry {entry_index} is malformed or has an unsupported version")]
    InvalidLogEntry { entry_index: usize },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MemberSet(u8);

impl MemberSet {
    pub fn insert(&mut self, member: MemberIndex) {
        self.0 |= 1 << member;
    }

    pub fn contains(self, member: MemberIndex) -> bool {
        self.0 & (1 << member) != 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }
}

/// Verified signatures over one root.
pub(crate) type Signatures = BTreeMap<MemberIndex, Signature>;

#[derive(Clone)]
pub(crate) struct Committee {
    pub configuration: Arc<Configuration>,
    pub market: Arc<Market>,
    pub has_drop_copy: bool,
    pub venue: VenueId,
    pub own_index: MemberIndex,
    pub own_key: PublicKey,
    /// The accounts of the market's dealers.
    pub dealers: Vec<PublicKey>,
    signing_key: SigningKey,
}

impl Committee {
    pub fn new(
        configuration: Arc<Configuration>,
        market: Arc<Market>,
        signing_key: SigningKey,
    ) -> Result<Self, StartError> {
        let own_key = signing_key.get_public_key();
        let slot =
            configuration.find_slot(&own_key).filter(|slot| slot.committee == VenueCommittee::Decision);
        let slot = slot.ok_or(StartError::NotAMember(own_key))?;
        let mut committee = Self {
            has_drop_copy: false,
            configuration,
            market: market.clone(),
            venue: slot.venue,
            own_index: slot.index as MemberIndex,
            own_key,
            dealers: Vec::new(),
            signing_key,
        };
        committee.set_market(market);
        Ok(committee)
    }

    pub fn set_market(&mut self, market: Arc<Market>) {
        self.dealers = market.list_dealers().map(|member| member.address.account).collect();
        self.market = market;
    }

    /// Returns how long an auction stays in memory. A member that has forgotten one asks its dealers again.
    pub fn get_auction_retention_ms(&self) -> u64 {
        self.market.quote_timeout_ms + AUCTION_RETENTION_MARGIN_MS
    }

    /// Lets the transport key `reader` list this venue's trades at the ledger, before the ledger time `expiry_ms`.
    pub fn sign_trades_capability(&self, reader: &PublicKey, expiry_ms: u64) -> ReadCapability {
        let network_id = self.configuration.get_network_id();
        ReadCapability::with_scope(
            network_id,
            &self.signing_key,
            reader,
            ReadScope::VenueTrades { expiry_ms },
        )
    }

    /// Returns `false` once another node has replaced this one, which then only defends its claims.
    pub fn has_slot(&self) -> bool {
        self.get_key(self.own_index) == self.own_key
    }

    pub fn get_revision(&self) -> Revision {
        self.configuration.get_revisions(self.venue).decision
    }

    pub fn get_venue(&self) -> &Venue {
        &self.configuration.venues[usize::from(self.venue)]
    }

    pub fn get_key(&self, member: MemberIndex) -> PublicKey {
        self.get_venue().decision_nodes[usize::from(member)]
    }

    /// Returns the index of `key` if it is another member of this committee.
    pub fn find_peer(&self, key: &PublicKey) -> Option<MemberIndex> {
        find_member(self.get_venue(), key).filter(|member| *member != self.own_index)
    }

    /// Returns the other six members, starting with the one that follows this member.
    pub fn list_peers(&self) -> impl Iterator<Item = MemberIndex> {
        (1..VENUE_COMMITTEE_SIZE as u8).map(|offset| (self.own_index + offset) % VENUE_COMMITTEE_SIZE as u8)
    }

    pub fn list_peer_keys(&self) -> impl Iterator<Item = PublicKey> {
        self.list_peers().map(|member| self.get_key(member))
    }

    pub fn find_gateway(&self, account: &PublicKey) -> Option<PublicKey> {
        self.market.get_member_by_account(account).map(|member| member.gateway)
    }

    pub fn find_client_gateway(&self, order: &Order) -> Option<PublicKey> {
        self.find_gateway(&order.get_authorization().client)
    }

    pub fn is_gateway(&self, key: &PublicKey) -> bool {
        self.market.get_gateways().contains(key)
    }

    /// Returns whether `order` fails under this member's market, and claims a later one.
    pub fn is_ahead_of_market(&self, order: &Order) -> bool {
        u64::from(order.request.terms.market_sequence) > self.market.get_sequence()
            && check_order(&self.market, order, self.venue).is_err()
    }

    pub fn sign_root(&self, root: &Digest) -> Signature {
        self.signing_key.sign(&self.compute_signing_digest(root))
    }

    pub fn is_valid_signature(&self, member: MemberIndex, root: &Digest, signature: &Signature) -> bool {
        self.get_key(member).verify(&self.compute_signing_digest(root), signature).is_ok()
    }

    /// Returns `None` while `signatures` are fewer than a quorum.
    pub fn create_certificate(&self, root: Digest, signatures: &Signatures) -> Option<DecisionCertificate> {
        (signatures.len() >= DECISION_QUORUM).then(|| DecisionCertificate {
            venue: self.venue,
            revision: self.get_revision(),
            root,
            signatures: signatures.clone().into_iter().take(DECISION_QUORUM).collect(),
        })
    }

    pub fn is_valid_certificate(&self, certificate: &DecisionCertificate, rng: &mut impl CryptoRng) -> bool {
        let mut batch = SignatureBatch::new();
        certificate.venue == self.venue
            && certificate.add_signatures(&self.configuration, &mut batch).is_ok()
            && batch.verify(rng).is_ok()
    }

    fn compute_signing_digest(&self, root: &Digest) -> Digest {
        let revision = self.get_revision();
        DecisionCertificate::compute_signing_digest(
            self.configuration.get_network_id(),
            self.venue,
            revision,
            root,
        )
    }
}

fn find_member(venue: &Venue, key: &PublicKey) -> Option<MemberIndex> {
    venue.decision_nodes.iter().zip(0..).find_map(|(node, member)| (node == key).then_some(member))
}
