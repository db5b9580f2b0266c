//! The outcomes of execution. Events determine the whole state, so a node can rebuild it from them alone.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize, io};
use smallvec::{SmallVec, smallvec};
use vireo_crypto::{Commitment, Digest, PublicKey};

use crate::{
    BondBalance, BondChange, ItemizedSet, LineAssets, Memo, NettingEffects, NettingSet, Note, Nullifier,
    Output, Party, PaymentEffects, Ranking, SignedChange, VenueId, VenueStatus,
};

/// Identifies one trade and the accounts that it concerns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct TradeReference {
    /// The order's nullifier, which also names the trade's claim.
    pub nullifier: Nullifier,
    pub trade_digest: Digest,
    pub client: PublicKey,
    pub dealer: PublicKey,
    pub venue: VenueId,
}

impl TradeReference {
    pub fn get_account(&self, party: Party) -> PublicKey {
        match party {
            Party::Client => self.client,
            Party::Dealer => self.dealer,
        }
    }
}

/// The two legs of one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct LineLegs {
    pub assets: LineAssets,
    pub quantity: Commitment,
    pub cash: Commitment,
}

/// What a trade does to one party's notes at once, whether or not the legs are held in escrow.
///
/// From rules 2 on, the counterparty's copy is empty: see [`crate::Record::hide_accounts`].
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct PartyEffects {
    pub spent_notes: Vec<Nullifier>,
    pub change: Vec<Output>,
    pub memo: Memo,
    /// The number of a hidden client's change notes, whose output indexes precede the dealer's. Otherwise zero.
    #[serde(skip)]
    pub(crate) hidden_change_count: u16,
}

impl PartyEffects {
    pub fn new(spent_notes: Vec<Nullifier>, change: Vec<Output>, memo: Memo) -> Self {
        Self { spent_notes, change, memo, hidden_change_count: 0 }
    }

    pub(crate) fn new_hidden(hidden_change_count: u16) -> Self {
        Self { spent_notes: Vec::new(), change: Vec::new(), memo: Memo(Vec::new()), hidden_change_count }
    }

    /// Each party of a valid trade has a memo, so only hidden effects are empty.
    pub fn is_hidden(&self) -> bool {
        self.spent_notes.is_empty() && self.change.is_empty() && self.memo.0.is_empty()
    }

    /// Saturates for a forged record, whose `change` can exceed the ledger's limits.
    pub(crate) fn get_change_count(&self) -> u16 {
        u16::try_from(self.change.len()).unwrap_or(u16::MAX).max(self.hidden_change_count)
    }
}

/// Only hidden effects encode `hidden_change_count`, so all others have the encoding of rules 1.
impl BorshSerialize for PartyEffects {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { spent_notes, change, memo, hidden_change_count } = self;
        (spent_notes, change, memo).serialize(writer)?;
        if self.is_hidden() { hidden_change_count.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for PartyEffects {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (spent_notes, change, memo) = BorshDeserialize::deserialize_reader(reader)?;
        let effects = Self::new(spent_notes, change, memo);
        if effects.is_hidden() { u16::deserialize_reader(reader).map(Self::new_hidden) } else { Ok(effects) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct TradeEffects {
    pub reference: TradeReference,
    pub attempt: u16,
    pub lines: Vec<LineLegs>,
    pub client: PartyEffects,
    pub dealer: PartyEffects,
}

impl TradeEffects {
    pub fn get_party(&self, party: Party) -> &PartyEffects {
        match party {
            Party::Client => &self.client,
            Party::Dealer => &self.dealer,
        }
    }

    /// Returns the change notes of `party`. Their output indexes follow those of the legs, client first.
    pub fn list_change_notes(&self, party: Party) -> impl Iterator<Item = Note> {
        let preceding_count =
            if party == Party::Dealer { usize::from(self.client.get_change_count()) } else { 0 };
        let (owner, nullifier) = (self.reference.get_account(party), self.reference.nullifier);
        let outputs = self.get_party(party).change.iter().zip(2 * self.lines.len() + preceding_count..);
        outputs.map(move |(output, index)| output.create_note(owner, nullifier, index))
    }
}

/// Returns a note of `owner` for each line's leg that `payer` delivers.
///
/// Settlement makes the counterparty the owner, and rejection makes it `payer`.
pub fn list_leg_notes<'a>(
    reference: &TradeReference,
    lines: &'a [LineLegs],
    payer: Party,
    owner: Party,
) -> impl Iterator<Item = Note> + use<'a> {
    let (owner, nullifier) = (reference.get_account(owner), reference.nullifier);
    lines.iter().enumerate().map(move |(line_index, line)| {
        let (asset, commitment) = line.assets.select_leg(payer, line.quantity, line.cash);
        let output_index = 2 * line_index + usize::from(payer == Party::Dealer);
        Output { asset, commitment }.create_note(owner, nullifier, output_index)
    })
}

/// Why execution refused an item of a valid submission. A refusal moves no note and no bond.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    thiserror::Error,
    serde::Serialize,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Refusal {
    #[error("the nullifier is already consumed")]
    DuplicateNullifier,
    /// The client's authorization, or that of a payment or bond operation.
    #[error("the authorization has expired")]
    Expired,
    #[error("the dealer's quote has expired")]
    QuoteExpired,
    /// An input of the client, or of a payment's sender.
    #[error("an input note is spent or does not exist")]
    InputSpent,
    #[error("an input note of the dealer is spent or does not exist")]
    DealerInputSpent,
    #[error("the bond account has too little available")]
    InsufficientBond,
    #[error("the total of all bonds would exceed its limit")]
    BondLimitExceeded,
    #[error("the venue is suspended from making claims")]
    VenueSuspended,
    #[error("the venue's pending evidence weight is at its cap")]
    EvidenceCapReached,
    #[error("the ledger or the sender is at its limit of new accounts, so only a deposit can open this one")]
    AccountLimitReached,
    #[error(
        "the sender has created more notes than its payment budget allows, which is whole again within 41 s"
    )]
    PaymentBudgetExceeded,
    #[error("a netting set has expired or is not open")]
    SetClosed,
    /// It is nobody's fault, so it precedes every refusal of a trade that counts as a failed match.
    #[error("the operators have frozen the account or its counterparty's")]
    AccountFrozen,
}

impl Refusal {
    /// Returns whether an instruction failed only as a claim, and can still settle as proven.
    pub fn is_claim_throttled(self) -> bool {
        matches!(self, Self::InsufficientBond | Self::VenueSuspended | Self::EvidenceCapReached)
    }
}

#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Event {
    /// Final: a proven trade moved all its legs.
    TradeSettled(Arc<TradeEffects>),
    /// The inputs are spent, the change is returned, and the legs are in escrow.
    ClaimAccepted {
        effects: Arc<TradeEffects>,
        ranking: Ranking,
        evidence_weight: u16,
        /// The earliest deadline: see [`Self::WindowsStarted`].
        challenge_deadline_ms: u64,
    },
    ClaimChallenged {
        reference: TradeReference,
        challenger: PublicKey,
        /// The earliest deadline: see [`Self::WindowsStarted`].
        response_deadline_ms: u64,
    },
    ClaimDefended {
        reference: TradeReference,
        challenger: PublicKey,
    },
    /// Final: the escrow became the payees' notes.
    ClaimSettled {
        reference: TradeReference,
        was_challenged: bool,
    },
    /// Final: the escrow became the payers' notes, and the bond went to `challenger`.
    ClaimRejected {
        reference: TradeReference,
        challenger: PublicKey,
    },
    /// Tells the parties of a refusal. A throttled claim has no such event, since its venue sends it again.
    InstructionRefused {
        reference: TradeReference,
        attempt: u16,
        refusal: Refusal,
    },
    /// Follows the events of a batch's instructions. It consumes `batch_digest`, so a replay has no effect.
    BatchExecuted {
        venue: VenueId,
        batch_digest: Digest,
        /// Instruction indexes in ascending order.
        refusals: Vec<(u16, Refusal)>,
        bond: BondBalance,
        status: VenueStatus,
    },
    /// Final.
    PaymentApplied(PaymentEffects),
    /// Final. It consumes `digest`, the signed digest, as well as `nullifier`.
    BondChanged {
        nullifier: Nullifier,
        digest: Digest,
        account: PublicKey,
        change: BondChange,
        /// The agent that holds the collateral, which follows every change.
        bond_issuer: PublicKey,
    },
    /// A payment, a bond operation or a netting submission failed. It consumes `digest`, the signed digest, so a replay has no effect.
    ///
    /// There is no such event for a signer that the ledger has never seen, so an unknown key cannot grow the state.
    OperationRefused {
        nullifier: Nullifier,
        digest: Digest,
        account: PublicKey,
        refusal: Refusal,
    },
    /// Final. A change whose number is not the next one has no event.
    ConfigurationChanged(Box<SignedChange>),
    /// Starts the windows that the claims and challenges up to `certified_height` have opened. Each ends a whole window
    /// after this block, which is at most [`crate::Parameters::get_max_window_delay_ms`] after its earliest deadline.
    ///
    /// It is the first event of its block, occurs only if it starts a window, and belongs to no stream.
    WindowsStarted {
        certified_height: u64,
    },
    /// Final for the order, but no settlement: a netted trade became an open obligation, and no note moved.
    TradeBooked(Arc<TradeEffects>),
    /// The obligations are in an open set, and the tenderer's net debit is in escrow.
    SetTendered(Arc<ItemizedSet>),
    /// Final: every obligation of the set has moved all its legs. The tenderer has the proceeds as notes.
    SetSettled(Arc<NettingSet>),
    /// Final: both parties have ended the set's obligations.
    SetCancelled(Arc<NettingSet>),
    /// The escrow became the tenderer's notes, and the obligations are open in their next generation.
    SetReleased {
        released: Arc<ItemizedSet>,
        signer: PublicKey,
    },
    /// Follows the events of a netting submission's sets. Only its signer reads it.
    NettingApplied(Arc<NettingEffects>),
}

/// A numbered sequence of events that one reader follows.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Stream {
    /// Everything that concerns an account's notes or bond, except the bonds of a venue's claims.
    Account(PublicKey),
    /// The challenges to a venue's claims, and their outcomes.
    Disputes(VenueId),
    /// The execution of a venue's instruction batches.
    Batches(VenueId),
    /// The configuration changes. The sequence of each is its number minus one.
    Changes,
}

/// The streams of one event. Those of a trade need no allocation.
pub type Streams = SmallVec<[Stream; 2]>;

impl Event {
    /// Returns the trade that this event starts, advances or refuses.
    pub fn find_trade(&self) -> Option<&TradeReference> {
        match self {
            Self::TradeSettled(effects)
            | Self::TradeBooked(effects)
            | Self::ClaimAccepted { effects, .. } => Some(&effects.reference),
            Self::ClaimChallenged { reference, .. }
            | Self::ClaimDefended { reference, .. }
            | Self::ClaimSettled { reference, .. }
            | Self::ClaimRejected { reference, .. }
            | Self::InstructionRefused { reference, .. } => Some(reference),
            Self::BatchExecuted { .. }
            | Self::PaymentApplied(_)
            | Self::BondChanged { .. }
            | Self::OperationRefused { .. }
            | Self::ConfigurationChanged(_)
            | Self::WindowsStarted { .. }
            | Self::SetTendered(_)
            | Self::SetSettled(_)
            | Self::SetCancelled(_)
            | Self::SetReleased { .. }
            | Self::NettingApplied(_) => None,
        }
    }

    /// Returns the netting set that this event opens or closes.
    pub fn find_set(&self) -> Option<&NettingSet> {
        match self {
            Self::SetTendered(itemized) | Self::SetReleased { released: itemized, .. } => Some(&itemized.set),
            Self::SetSettled(set) | Self::SetCancelled(set) => Some(set),
            _ => None,
        }
    }

    pub fn find_change(&self) -> Option<&SignedChange> {
        if let Self::ConfigurationChanged(signed) = self { Some(signed) } else { None }
    }

    /// Returns the distinct streams that contain this event.
    pub fn list_streams(&self) -> Streams {
        let list_parties =
            |trade: &TradeReference| smallvec![Stream::Account(trade.client), Stream::Account(trade.dealer)];
        let list_set_parties =
            |set: &NettingSet| smallvec![Stream::Account(set.tenderer), Stream::Account(set.counterparty)];
        let mut streams: Streams = match self {
            Self::TradeSettled(effects)
            | Self::TradeBooked(effects)
            | Self::ClaimAccepted { effects, .. } => list_parties(&effects.reference),
            Self::ClaimSettled { reference, .. } | Self::InstructionRefused { reference, .. } => {
                list_parties(reference)
            }
            Self::ClaimChallenged { reference, challenger, .. }
            | Self::ClaimDefended { reference, challenger }
            | Self::ClaimRejected { reference, challenger } => {
                let accounts = [reference.client, reference.dealer, *challenger].map(Stream::Account);
                accounts.into_iter().chain([Stream::Disputes(reference.venue)]).collect()
            }
            Self::BatchExecuted { venue, .. } => smallvec![Stream::Batches(*venue)],
            Self::PaymentApplied(effects) => {
                let payees = effects.payouts.iter().map(|payout| payout.owner);
                payees.chain([effects.sender]).map(Stream::Account).collect()
            }
            Self::BondChanged { account, bond_issuer, .. } => {
                smallvec![Stream::Account(*account), Stream::Account(*bond_issuer)]
            }
            Self::OperationRefused { account, .. } => smallvec![Stream::Account(*account)],
            Self::ConfigurationChanged(_) => smallvec![Stream::Changes],
            Self::WindowsStarted { .. } => Streams::new(),
            Self::SetTendered(itemized) | Self::SetReleased { released: itemized, .. } => {
                list_set_parties(&itemized.set)
            }
            Self::SetSettled(set) | Self::SetCancelled(set) => list_set_parties(set),
            Self::NettingApplied(effects) => smallvec![Stream::Account(effects.account)],
        };
        streams.sort_unstable();
        streams.dedup();
        streams
    }
}
