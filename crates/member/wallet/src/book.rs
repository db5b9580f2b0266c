//! An account's open obligations and netting sets. Like its notes, they follow from its keys and its stream.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Blinding, Digest, Opening, PublicKey, commit_all, impl_redacted_debug};
use vireo_market::Date;
use vireo_protocol::{
    AssetId, ItemizedSet, NettingEffects, NettingSet, Note, Nullifier, Obligation, ObligationReference,
    Party, SetKind, TenderedObligation, TradeEffects, add_net_legs,
};
use vireo_prover::{LineAmounts, Nets, SetDraft, open_escrow};

use crate::{EscrowTotals, OpenedEvent};

/// What the memo of a booked trade says of one line.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BookedLine {
    pub amounts: LineAmounts,
    quantity_blinding: Blinding,
    cash_blinding: Blinding,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BookedObligation {
    pub obligation: Obligation,
    pub reference: ObligationReference,
    /// The account's role in the trade.
    pub role: Party,
    pub counterparty: PublicKey,
    /// One for each line of `obligation`, or `None` if the trade's memo is invalid. Then it can only be cancelled.
    pub lines: Option<Vec<BookedLine>>,
    /// That of [`vireo_protocol::Event::TradeBooked`] in the account's stream.
    pub booking_sequence: u64,
    /// The open set that holds it.
    pub set_id: Option<Nullifier>,
}

impl BookedObligation {
    /// Returns the latest date of its lines, which the commitments to their quantities cover.
    pub fn find_settlement_date(&self) -> Option<Date> {
        self.lines.as_ref()?.iter().map(|line| line.amounts.settlement_date).max()
    }

    /// Adds what the account receives, and subtracts what it delivers. Returns `None` if the memo is invalid.
    pub fn add_to_nets(&self, nets: &mut Nets) -> Option<()> {
        for (legs, line) in self.obligation.lines.iter().zip(self.lines.as_ref()?) {
            let quantity = Opening::new(line.amounts.quantity, line.quantity_blinding);
            let cash = Opening::new(line.amounts.cash, line.cash_blinding);
            add_net_legs(nets, self.role, legs.assets, (quantity, cash));
        }
        Some(())
    }
}

/// Returns the account's nets over `obligations`, or `None` if the memo of one is invalid.
pub fn compute_nets<'a>(obligations: impl IntoIterator<Item = &'a BookedObligation>) -> Option<Nets> {
    let mut nets = Nets::new();
    obligations.into_iter().try_for_each(|booked| booked.add_to_nets(&mut nets))?;
    Some(nets)
}

/// Drafts a set of `obligations`, which must have one counterparty.
///
/// Returns `None` if there are none, or if a settlement has one with an invalid memo.
pub fn create_set_draft(
    kind: SetKind,
    obligations: &[&BookedObligation],
    lifetime_ms: u32,
) -> Option<SetDraft> {
    let nets = match kind {
        SetKind::Settlement => compute_nets(obligations.iter().copied())?,
        SetKind::Cancellation => Nets::new(),
    };
    let create_item = |booked: &&BookedObligation| TenderedObligation {
        obligation: booked.obligation.clone(),
        role: booked.role,
        generation: booked.reference.generation,
    };
    let (counterparty, obligations) =
        (obligations.first()?.counterparty, obligations.iter().map(create_item));
    Some(SetDraft { kind, counterparty, lifetime_ms, obligations: obligations.collect(), nets })
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OpenedPosition {
    pub escrow: Opening,
    pub proceeds: Opening,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenSet {
    pub itemized: Arc<ItemizedSet>,
    /// That of [`vireo_protocol::Event::SetTendered`] in the account's stream.
    pub tender_sequence: u64,
    /// The other party of the set, whichever of the two has tendered it.
    other_party: PublicKey,
    /// One for each position of the account's own set, unless it cannot open them. Otherwise empty.
    pub(crate) positions: Vec<OpenedPosition>,
}

impl OpenSet {
    /// Returns whether the account has tendered the set.
    pub fn is_own(&self) -> bool {
        self.itemized.set.counterparty == self.other_party
    }

    pub fn get_other_party(&self) -> PublicKey {
        self.other_party
    }
}

/// A note with its opening, if the account can derive that.
pub(crate) type NewNote = (Note, Option<Opening>);

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Book {
    /// By counterparty and digest.
    obligations: BTreeMap<(PublicKey, Digest), BookedObligation>,
    sets: BTreeMap<Nullifier, OpenSet>,
    /// What the events of the account's own submission have added to its inputs so far, until the last one.
    ///
    /// These sums can exceed the range that the encoding of an [`Opening`] allows.
    pending_sums: BTreeMap<AssetId, (i128, Blinding)>,
}

impl_redacted_debug!(BookedObligation);
impl_redacted_debug!(OpenSet);
impl_redacted_debug!(Book);

impl Book {
    pub fn is_empty(&self) -> bool {
        self.obligations.is_empty() && self.sets.is_empty() && self.pending_sums.is_empty()
    }

    /// Returns the obligations that are neither settled nor cancelled, by counterparty.
    pub fn list_obligations(&self) -> impl ExactSizeIterator<Item = &BookedObligation> {
        self.obligations.values()
    }

    pub fn list_obligations_with(
        &self,
        counterparty: &PublicKey,
    ) -> impl Iterator<Item = &BookedObligation> + use<'_> {
        let keys = (*counterparty, Digest([0; 32]))..=(*counterparty, Digest([u8::MAX; 32]));
        self.obligations.range(keys).map(|(_, booked)| booked)
    }

    /// Continues [`Self::list_obligations`] after the counterparty and digest `key`.
    pub fn list_obligations_after(
        &self,
        key: Option<(PublicKey, Digest)>,
    ) -> impl Iterator<Item = &BookedObligation> {
        let start = key.map_or(Bound::Unbounded, Bound::Excluded);
        self.obligations.range((start, Bound::Unbounded)).map(|(_, booked)| booked)
    }

    /// Returns the escrows and the proceeds of the sets that the account has tendered.
    pub fn sum_escrows(&self) -> BTreeMap<AssetId, EscrowTotals> {
        let mut totals = BTreeMap::<_, EscrowTotals>::new();
        for set in self.sets.values() {
            for (position, opened) in set.itemized.set.positions.iter().zip(&set.positions) {
                let total = totals.entry(position.asset).or_default();
                total.incoming += opened.proceeds.value.unsigned_abs();
                total.outgoing += opened.escrow.value.unsigned_abs();
            }
        }
        totals
    }

    pub fn get_obligation(&self, counterparty: PublicKey, digest: Digest) -> Option<&BookedObligation> {
        self.obligations.get(&(counterparty, digest))
    }

    pub fn list_sets(&self) -> impl Iterator<Item = (&Nullifier, &OpenSet)> {
        self.sets.iter()
    }

    pub fn get_set(&self, set_id: &Nullifier) -> Option<&OpenSet> {
        self.sets.get(set_id)
    }

    /// Returns the obligations of one of [`Self::list_sets`], in the order of its references.
    pub fn list_set_obligations<'a>(
        &'a self,
        set: &'a OpenSet,
    ) -> impl Iterator<Item = &'a BookedObligation> {
        self.resolve_references(set.other_party, &set.itemized.references)
    }

    fn resolve_references<'a>(
        &'a self,
        counterparty: PublicKey,
        references: &'a [ObligationReference],
    ) -> impl Iterator<Item = &'a BookedObligation> {
        references.iter().filter_map(move |reference| self.get_obligation(counterparty, reference.digest))
    }

    pub(crate) fn add_booking(
        &mut self,
        effects: &TradeEffects,
        role: Party,
        opened: &OpenedEvent,
        sequence: u64,
    ) {
        let lines =
            opened.get_trade_lines().zip(opened.memos.iter().flatten().next()).map(|(lines, openings)| {
                let create_line = |(&amounts, [(_, quantity), (_, cash)]): (_, &[(_, Opening); 2])| {
                    BookedLine { amounts, quantity_blinding: quantity.blinding, cash_blinding: cash.blinding }
                };
                lines.iter().zip(openings.as_chunks().0).map(create_line).collect()
            });
        let booked = BookedObligation {
            obligation: effects.to_obligation(),
            reference: effects.compute_obligation_reference(),
            role,
            counterparty: effects.reference.get_account(role.get_counterparty()),
            lines,
            booking_sequence: sequence,
            set_id: None,
        };
        self.obligations.insert((booked.counterparty, booked.reference.digest), booked);
    }

    /// Opens the positions of the account's own set, and subtracts their escrows from the pending sums.
    ///
    /// Returns none if the set was tendered with other escrows than the account's keys give.
    fn debit_escrows(
        &mut self,
        ItemizedSet { set, references }: &ItemizedSet,
        blindings: &[Blinding],
    ) -> Vec<OpenedPosition> {
        let nets = compute_nets(self.resolve_references(set.counterparty, references)).unwrap_or_default();
        let open_position = |(net, &blinding): (Opening, _)| {
            let escrow = open_escrow(net, blinding);
            OpenedPosition { escrow, proceeds: escrow + net }
        };
        let positions = Vec::from_iter(nets.into_values().zip(blindings).map(open_position));
        let openings = positions.iter().flat_map(|position| [position.escrow, position.proceeds]);
        let commitments = set.positions.iter().flat_map(|position| [position.escrow, position.proceeds]);
        if !commitments.eq(commit_all(&Vec::from_iter(openings))) {
            return Vec::new();
        }
        for (position, opened) in set.positions.iter().zip(&positions) {
            self.add_pending_sum(position.asset, Opening::default() - opened.escrow);
        }
        positions
    }

    fn add_pending_sum(&mut self, asset: AssetId, term: Opening) {
        let (value, blinding) = self.pending_sums.entry(asset).or_default();
        (*value, *blinding) = (*value + term.value, *blinding + term.blinding);
    }

    pub(crate) fn add_set(
        &mut self,
        account: PublicKey,
        itemized: &Arc<ItemizedSet>,
        opened: &OpenedEvent,
        sequence: u64,
    ) {
        let (set, set_id) = (&itemized.set, itemized.set.compute_id());
        let (other_party, positions) = if set.tenderer == account {
            (set.counterparty, self.debit_escrows(itemized, &opened.escrow_blindings))
        } else {
            (set.tenderer, Vec::new())
        };
        for reference in &itemized.references {
            self.obligations
                .entry((other_party, reference.digest))
                .and_modify(|booked| booked.set_id = Some(set_id));
        }
        let open_set =
            OpenSet { itemized: itemized.clone(), tender_sequence: sequence, other_party, positions };
        self.sets.insert(set_id, open_set);
    }

    /// Removes a settled or cancelled set with its obligations, and returns the tenderer's proceeds.
    pub(crate) fn finish_set(&mut self, set: &NettingSet) -> Vec<NewNote> {
        let set_id = set.compute_id();
        let Some(open_set) = self.sets.remove(&set_id) else { return Vec::new() };
        let obligations: Vec<_> = (open_set.itemized.references.iter())
            .filter_map(|reference| self.obligations.remove(&(open_set.other_party, reference.digest)))
            .collect();
        if open_set.is_own() {
            let proceeds = open_set.positions.iter().map(|position| position.proceeds);
            return pair_openings(set.list_proceeds_notes(set_id), proceeds);
        }
        if set.kind == SetKind::Settlement {
            let nets = compute_nets(&obligations).unwrap_or_default();
            nets.into_iter().for_each(|(asset, net)| self.add_pending_sum(asset, net));
        }
        Vec::new()
    }

    /// Reopens the set's obligations, and returns the tenderer's escrows.
    pub(crate) fn release_set(&mut self, ItemizedSet { set, references }: &ItemizedSet) -> Vec<NewNote> {
        let set_id = set.compute_id();
        let Some(open_set) = self.sets.remove(&set_id) else { return Vec::new() };
        for reference in references {
            if let Some(booked) = self.obligations.get_mut(&(open_set.other_party, reference.digest)) {
                (booked.reference, booked.set_id) = (reference.to_next_generation(), None);
            }
        }
        let notes = set.list_escrow_notes(set_id).filter(|_| open_set.is_own());
        pair_openings(notes, open_set.positions.iter().map(|position| position.escrow))
    }

    /// Ends the account's own submission, whose inputs total `funding`, and returns the notes that it creates.
    pub(crate) fn finish_submission(
        &mut self,
        effects: &NettingEffects,
        opened: &OpenedEvent,
        funding: impl Fn(&AssetId) -> Opening,
    ) -> Vec<NewNote> {
        let (mut blindings, mut escrows) = (&opened.escrow_blindings[..], Vec::new());
        for refused in &effects.refused_sets {
            let position_count = refused.set.positions.len();
            let positions =
                self.debit_escrows(refused, blindings.split_off(..position_count).unwrap_or_default());
            escrows.extend(
                (0..position_count).map(|index| positions.get(index).map(|position| position.escrow)),
            );
        }
        let sums = std::mem::take(&mut self.pending_sums);
        let openings = Vec::from_iter(effects.outputs.iter().map(|output| {
            let (value, blinding) = sums.get(&output.asset).copied().unwrap_or_default();
            funding(&output.asset) + Opening { value, blinding }
        }));
        let outputs = (effects.outputs.iter().zip(commit_all(&openings)).zip(openings))
            .map(|((output, commitment), opening)| (output.commitment == commitment).then_some(opening));
        effects.list_notes().zip(outputs.chain(escrows)).collect()
    }
}

/// The notes beyond `openings` get none.
fn pair_openings(
    notes: impl Iterator<Item = Note>,
    mut openings: impl Iterator<Item = Opening>,
) -> Vec<NewNote> {
    notes.map(|note| (note, openings.next())).collect()
}
