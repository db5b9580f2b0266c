//! The unspent notes, the escrows and the obligations of one account.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use vireo_crypto::{Opening, PublicKey, impl_redacted_debug};
use vireo_protocol::{
    AssetId, Event, InputNote, Note, Nullifier, PaymentEffects, TradeEffects, list_input_nullifiers,
    list_leg_notes,
};
use vireo_prover::Funding;

use crate::{Book, Holding, OpenedEvent, book::NewNote, opening::find_party};

/// Identifies a group of notes by a prefix of the id of its first note.
pub type GroupId = u128;

fn convert_to_group_id(note_id: &Nullifier) -> GroupId {
    GroupId::from_le_bytes(std::array::from_fn(|index| note_id.0[index]))
}

/// Notes of one asset that can only be spent together, because only their total's opening is known.
///
/// A group has one note, except after a false claim with an invalid memo: its change and its refund then form a
/// group that opens as the claim's inputs did.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct NoteGroup {
    pub notes: Vec<InputNote>,
    pub total: Opening,
}

impl NoteGroup {
    pub fn new(note: Note, opening: Opening) -> Self {
        Self { notes: vec![note.body], total: opening }
    }

    pub fn create_change(&self, group: GroupId) -> NoteChange {
        NoteChange::Added { asset: self.get_asset(), group, amount: self.get_amount() }
    }

    pub fn add_to(&self, funding: &mut Funding) {
        funding.add_notes(&self.notes, self.total);
    }

    pub fn get_asset(&self) -> AssetId {
        self.notes[0].asset
    }

    fn get_amount(&self) -> u64 {
        self.total.get_amount().unwrap_or(0)
    }
}

/// The notes that one event, or one outcome of a claim, gives the account.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Outcome {
    groups: Vec<NoteGroup>,
    unreadable_note_count: u64,
}

impl From<Vec<NewNote>> for Outcome {
    fn from(notes: Vec<NewNote>) -> Self {
        let groups =
            Vec::from_iter(notes.iter().filter_map(|&(note, opening)| Some(NoteGroup::new(note, opening?))));
        Self { unreadable_note_count: (notes.len() - groups.len()) as u64, groups }
    }
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Escrow {
    settlement: Outcome,
    rejection: Outcome,
}

/// What pending claims, and the open netting sets that the account has tendered, hold of one asset.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct EscrowTotals {
    /// What the account receives if they all settle.
    pub incoming: u128,
    /// What the account gets back if they are all rejected or released.
    pub outgoing: u128,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NoteChange {
    Added { asset: AssetId, group: GroupId, amount: u64 },
    Removed { asset: AssetId, group: GroupId },
}

#[derive(Clone, PartialEq, Eq)]
pub struct Wallet {
    account: PublicKey,
    event_count: u64,
    groups: HashMap<GroupId, NoteGroup>,
    group_ids: HashMap<Nullifier, GroupId>,
    escrows: HashMap<Nullifier, Escrow>,
    unreadable_note_count: u64,
    book: Book,
}

/// Set in the encoded `event_count` if a [`Book`] follows the other fields.
const BOOK_FLAG: u64 = 1 << 63;

/// A wallet without obligations has the encoding that earlier checkpoints hold.
impl BorshSerialize for Wallet {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { account, event_count, groups, group_ids, escrows, unreadable_note_count, book } = self;
        let flagged_count = event_count | if book.is_empty() { 0 } else { BOOK_FLAG };
        (account, flagged_count, groups, group_ids, escrows, unreadable_note_count).serialize(writer)?;
        if book.is_empty() { Ok(()) } else { book.serialize(writer) }
    }
}

impl BorshDeserialize for Wallet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (account, flagged_count): (_, u64) = BorshDeserialize::deserialize_reader(reader)?;
        let (groups, group_ids, escrows, unreadable_note_count) =
            BorshDeserialize::deserialize_reader(reader)?;
        let book =
            if flagged_count & BOOK_FLAG == 0 { Book::default() } else { Book::deserialize_reader(reader)? };
        let event_count = flagged_count & !BOOK_FLAG;
        Ok(Self { account, event_count, groups, group_ids, escrows, unreadable_note_count, book })
    }
}

impl_redacted_debug!(EscrowTotals);
impl_redacted_debug!(NoteChange);
impl_redacted_debug!(Wallet);

impl Wallet {
    pub fn new(account: PublicKey) -> Self {
        Self {
            account,
            event_count: 0,
            groups: HashMap::default(),
            group_ids: HashMap::default(),
            escrows: HashMap::default(),
            unreadable_note_count: 0,
            book: Book::default(),
        }
    }

    pub fn get_book(&self) -> &Book {
        &self.book
    }

    /// Returns the number of applied events, which is the sequence of the next one in the account's stream.
    pub fn get_event_count(&self) -> u64 {
        self.event_count
    }

    /// Counts an event that the settlement nodes withhold: a dispute that the account began in others' trade.
    pub fn skip_event(&mut self) {
        self.event_count += 1;
    }

    /// Returns the number of notes that the account has received without a valid opening.
    ///
    /// It includes the change and the legs of each open claim with an invalid memo, which open only if refunded.
    pub fn get_unreadable_note_count(&self) -> u64 {
        let escrowed_count: u64 =
            self.escrows.values().map(|escrow| escrow.settlement.unreadable_note_count).sum();
        self.unreadable_note_count + escrowed_count
    }

    /// Returns the changes that turn an empty wallet's notes into this one's, in no fixed order.
    pub fn list_notes(&self) -> impl Iterator<Item = NoteChange> {
        self.groups.iter().map(|(&group, notes)| notes.create_change(group))
    }

    /// Returns the spendable total of each asset.
    pub fn sum_notes(&self) -> BTreeMap<AssetId, u128> {
        let mut totals = BTreeMap::new();
        for group in self.groups.values() {
            *totals.entry(group.get_asset()).or_default() += u128::from(group.get_amount());
        }
        totals
    }

    pub fn sum_escrows(&self) -> BTreeMap<AssetId, EscrowTotals> {
        let mut totals = self.book.sum_escrows();
        for escrow in self.escrows.values() {
            for group in &escrow.settlement.groups {
                totals.entry(group.get_asset()).or_default().incoming += u128::from(group.get_amount());
            }
            for group in &escrow.rejection.groups {
                totals.entry(group.get_asset()).or_default().outgoing += u128::from(group.get_amount());
            }
        }
        totals
    }

    /// Returns whether `id` is a pending claim, or an open set that the account has tendered.
    pub fn has_escrow(&self, id: &Nullifier) -> bool {
        self.escrows.contains_key(id) || self.book.get_set(id).is_some_and(|set| set.is_own())
    }

    /// Returns the holding of each of `assets`, with what pending claims may add to it.
    pub fn list_holdings(&self, assets: impl Iterator<Item = AssetId>) -> BTreeMap<AssetId, Holding> {
        let mut holdings: BTreeMap<_, _> = assets.map(|asset| (asset, Holding::default())).collect();
        if holdings.is_empty() {
            return holdings;
        }
        let outcomes = (self.escrows.iter()).flat_map(|(&claim, escrow)| {
            [((claim, true), &escrow.settlement), ((claim, false), &escrow.rejection)]
        });
        let pending_groups =
            outcomes.flat_map(|(key, outcome)| outcome.groups.iter().map(move |group| (Some(key), group)));
        let set_escrows = Vec::from_iter(self.book.list_sets().flat_map(|(&set_id, set)| {
            let notes = set.itemized.set.list_escrow_notes(set_id).zip(&set.positions);
            notes.map(move |(note, opened)| (set_id, NoteGroup::new(note, opened.escrow)))
        }));
        let pending_groups = pending_groups.chain((set_escrows.iter()).flat_map(|(set_id, group)| {
            [true, false].map(|is_settled| (Some((*set_id, is_settled)), group))
        }));
        let groups: BTreeMap<_, _> =
            self.groups.iter().filter(|(_, group)| holdings.contains_key(&group.get_asset())).collect();
        for (key, group) in groups.into_values().map(|group| (None, group)).chain(pending_groups) {
            match (holdings.get_mut(&group.get_asset()).filter(|_| group.get_amount() > 0), key) {
                (Some(holding), None) => holding.groups.push(group.clone()),
                (Some(holding), Some(key)) => {
                    holding.pending_groups.entry(key).or_default().push(group.clone())
                }
                (None, _) => {}
            }
        }
        holdings
    }

    pub(crate) fn get_group(&self, group: &GroupId) -> Option<&NoteGroup> {
        self.groups.get(group)
    }

    /// Returns what the account's next event pays to others, if that is a payment of one asset that it has sent.
    pub fn compute_debit(&self, opened: &OpenedEvent) -> Option<u64> {
        let Event::PaymentApplied(effects) = opened.event else { return None };
        if effects.sender != self.account {
            return None;
        }
        let groups: BTreeSet<_> =
            effects.spent_notes.iter().map(|note| self.group_ids.get(note)).collect::<Option<_>>()?;
        let mut debit: i128 = groups.into_iter().map(|group| self.groups[group].total.value).sum();
        for memo in &opened.memos {
            debit -= memo.as_ref()?.iter().map(|(_, opening)| opening.value).sum::<i128>();
        }
        u64::try_from(debit).ok()
    }

    /// Applies the next event of the account's stream, which was opened with the account's keys.
    pub fn apply_event(&mut self, opened: &OpenedEvent) -> Vec<NoteChange> {
        let sequence = self.event_count;
        self.event_count += 1;
        let mut changes = Vec::new();
        let outcome = match opened.event {
            Event::TradeSettled(effects) => {
                self.apply_trade(effects, opened, &mut changes).map(|escrow| escrow.settlement)
            }
            Event::ClaimAccepted { effects, .. } => {
                let escrow = self.apply_trade(effects, opened, &mut changes);
                self.escrows.extend(escrow.map(|escrow| (effects.reference.nullifier, escrow)));
                None
            }
            Event::ClaimSettled { reference, .. } => {
                self.escrows.remove(&reference.nullifier).map(|escrow| escrow.settlement)
            }
            Event::ClaimRejected { reference, .. } => {
                self.escrows.remove(&reference.nullifier).map(|escrow| escrow.rejection)
            }
            Event::PaymentApplied(effects) => Some(self.apply_payment(effects, opened, &mut changes)),
            Event::TradeBooked(effects) => {
                if let Some(role) = find_party(&effects.reference, self.account) {
                    self.book.add_booking(effects, role, opened, sequence);
                }
                None
            }
            Event::SetTendered(tendered) => {
                self.book.add_set(self.account, tendered, opened, sequence);
                None
            }
            Event::SetSettled(set) | Event::SetCancelled(set) => Some(self.book.finish_set(set).into()),
            Event::SetReleased { released, .. } => Some(self.book.release_set(released).into()),
            Event::NettingApplied(effects) => {
                let funding = self.spend_notes(&effects.spent_notes, &mut changes).unwrap_or_default();
                let get_total = |asset: &AssetId| funding.get(asset).copied().unwrap_or_default();
                Some(self.book.finish_submission(effects, opened, get_total).into())
            }
            Event::ClaimChallenged { .. }
            | Event::ClaimDefended { .. }
            | Event::InstructionRefused { .. }
            | Event::BatchExecuted { .. }
            | Event::BondChanged { .. }
            | Event::OperationRefused { .. }
            | Event::ConfigurationChanged(_)
            | Event::WindowsStarted { .. } => None,
        };
        if let Some(outcome) = outcome {
            self.unreadable_note_count += outcome.unreadable_note_count;
            outcome.groups.into_iter().for_each(|group| self.add_group(group, &mut changes));
        }
        changes
    }

    fn add_group(&mut self, notes: NoteGroup, changes: &mut Vec<NoteChange>) {
        let mut note_ids = list_input_nullifiers(self.account, &notes.notes).peekable();
        let group = convert_to_group_id(note_ids.peek().expect("a group has a note"));
        changes.push(notes.create_change(group));
        self.group_ids.extend(note_ids.map(|note_id| (note_id, group)));
        self.groups.insert(group, notes);
    }

    /// Removes `spent_notes`, and returns their total for each asset unless they are not whole known groups.
    fn spend_notes(
        &mut self,
        spent_notes: &[Nullifier],
        changes: &mut Vec<NoteChange>,
    ) -> Option<HashMap<AssetId, Opening>> {
        let (mut totals, mut removed_count, mut known_count) = (HashMap::default(), 0, 0);
        let group_ids: Vec<_> = spent_notes.iter().filter_map(|note| self.group_ids.remove(note)).collect();
        for group in group_ids {
            known_count += 1;
            let Some(notes) = self.groups.remove(&group) else { continue };
            if notes.notes.len() > 1 {
                list_input_nullifiers(self.account, &notes.notes)
                    .for_each(|note| _ = self.group_ids.remove(&note));
            }
            removed_count += notes.notes.len();
            *totals.entry(notes.get_asset()).or_default() += notes.total;
            changes.push(NoteChange::Removed { asset: notes.get_asset(), group });
        }
        self.unreadable_note_count += (removed_count - known_count) as u64;
        (removed_count == known_count && known_count == spent_notes.len()).then_some(totals)
    }

    /// Spends the inputs and adds the change, and returns what the legs become.
    fn apply_trade(
        &mut self,
        effects: &TradeEffects,
        opened: &OpenedEvent,
        changes: &mut Vec<NoteChange>,
    ) -> Option<Escrow> {
        let party = find_party(&effects.reference, self.account)?;
        let funding = self.spend_notes(&effects.get_party(party).spent_notes, changes).unwrap_or_default();
        let list_legs = |payer| list_leg_notes(&effects.reference, &effects.lines, payer, party);
        let [Some(openings)] = &opened.memos[..] else {
            let refunds: Vec<_> = list_legs(party).map(|note| note.body).collect();
            let note_count = (refunds.len() + effects.get_party(party).change.len()) as u64;
            let create_group = |change: Note| {
                let asset_refunds = refunds.iter().filter(|refund| refund.asset == change.body.asset);
                let total = funding.get(&change.body.asset).filter(|total| total.get_amount().is_some())?;
                Some(NoteGroup {
                    notes: asset_refunds.copied().chain([change.body]).collect(),
                    total: *total,
                })
            };
            let groups: Vec<_> = effects.list_change_notes(party).filter_map(create_group).collect();
            let grouped_count: u64 = groups.iter().map(|group| group.notes.len() as u64).sum();
            return Some(Escrow {
                settlement: Outcome { groups: Vec::new(), unreadable_note_count: note_count },
                rejection: Outcome {
                    groups,
                    unreadable_note_count: note_count.saturating_sub(grouped_count),
                },
            });
        };
        let open_legs = |payer| {
            let lines = effects.lines.iter().zip(openings.chunks_exact(2));
            let leg_openings =
                lines.map(|(line, pair)| line.assets.select_leg(payer, pair[0].1, pair[1].1).1);
            let groups =
                list_legs(payer).zip(leg_openings).map(|(note, opening)| NoteGroup::new(note, opening));
            Outcome { groups: groups.collect(), unreadable_note_count: 0 }
        };
        let escrow = Escrow { settlement: open_legs(party.get_counterparty()), rejection: open_legs(party) };
        for change in effects.list_change_notes(party) {
            let legs = escrow.rejection.groups.iter().filter(|leg| leg.get_asset() == change.body.asset);
            match funding.get(&change.body.asset) {
                Some(&total) => {
                    self.add_group(NoteGroup::new(change, total - legs.map(|leg| leg.total).sum()), changes);
                }
                None => self.unreadable_note_count += 1,
            }
        }
        Some(escrow)
    }

    fn apply_payment(
        &mut self,
        effects: &PaymentEffects,
        opened: &OpenedEvent,
        changes: &mut Vec<NoteChange>,
    ) -> Outcome {
        if effects.sender == self.account {
            self.spend_notes(&effects.spent_notes, changes);
        }
        let mut outcome = Outcome::default();
        let own_payouts = effects.list_payout_notes().filter(|(payout, _)| payout.owner == self.account);
        for ((_, notes), memo) in own_payouts.zip(&opened.memos) {
            match memo {
                Some(openings) => outcome.groups.extend(
                    notes
                        .into_iter()
                        .zip(openings)
                        .map(|(note, (_, opening))| NoteGroup::new(note, *opening)),
                ),
                None => outcome.unreadable_note_count += notes.len() as u64,
            }
        }
        outcome
    }
}
