//! Reconciles each asset's supply as commitments: what issuers have created and not taken back must equal the unspent
//! notes, the legs of pending claims and the escrows of open netting sets. It opens no amount.
//!
//! An escrow of an asset that its tender does not spend counts as created. Only the tender's proof shows that it is zero.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Commitment, InvalidCommitment, Point, decompress_all};
use vireo_protocol::{
    AssetId, Event, Note, Nullifier, Output, Party, PaymentEffects, PaymentKind, TradeEffects,
    compute_note_ids, list_leg_notes,
};

use crate::Violation;

/// Commitments are decoded in groups of this many, which bounds the memory for their points.
const OUTPUTS_PER_GROUP: usize = 4_096;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Supply {
    /// By id. An escrow has the id that a release would give its note.
    notes: HashMap<Nullifier, Output>,
    claims: HashMap<Nullifier, Arc<TradeEffects>>,
    /// Those of the tender whose last event is yet to come.
    pending_escrows: Vec<Output>,
    #[borsh(serialize_with = "encode_totals", deserialize_with = "decode_totals")]
    created_totals: BTreeMap<AssetId, Point>,
    #[borsh(serialize_with = "encode_totals", deserialize_with = "decode_totals")]
    returned_totals: BTreeMap<AssetId, Point>,
}

fn encode_totals(totals: &BTreeMap<AssetId, Point>, output: &mut impl io::Write) -> io::Result<()> {
    Vec::from_iter(totals.iter().map(|(asset, total)| (*asset, total.compress()))).serialize(output)
}

fn decode_totals(input: &mut impl io::Read) -> io::Result<BTreeMap<AssetId, Point>> {
    let totals = Vec::<(AssetId, Commitment)>::deserialize_reader(input)?.into_iter();
    totals.map(|(asset, total)| Ok((asset, total.decompress().map_err(io::Error::other)?))).collect()
}

fn add_outputs(totals: &mut BTreeMap<AssetId, Point>, outputs: &[Output]) -> Result<(), InvalidCommitment> {
    for group in outputs.chunks(OUTPUTS_PER_GROUP) {
        let points = decompress_all(&Vec::from_iter(group.iter().map(|output| output.commitment)))?;
        group
            .iter()
            .zip(points)
            .for_each(|(output, point)| *totals.entry(output.asset).or_default() += point);
    }
    Ok(())
}

fn convert_to_output(note: &Note) -> Output {
    Output { asset: note.body.asset, commitment: note.body.commitment }
}

fn list_legs(effects: &TradeEffects, select_owner: fn(Party) -> Party) -> impl Iterator<Item = Note> {
    (Party::ALL.into_iter())
        .flat_map(move |payer| list_leg_notes(&effects.reference, &effects.lines, payer, select_owner(payer)))
}

impl Supply {
    pub fn apply_event(&mut self, event: &Event) -> Result<(), Violation> {
        match event {
            Event::TradeSettled(effects) => {
                self.apply_trade_inputs(effects);
                self.add_notes(list_legs(effects, Party::get_counterparty));
            }
            Event::ClaimAccepted { effects, .. } => {
                self.apply_trade_inputs(effects);
                self.claims.insert(effects.reference.nullifier, effects.clone());
            }
            Event::ClaimSettled { reference, .. } => {
                self.finish_claim(&reference.nullifier, Party::get_counterparty)
            }
            Event::ClaimRejected { reference, .. } => self.finish_claim(&reference.nullifier, |payer| payer),
            Event::PaymentApplied(effects) => self.apply_payment(effects)?,
            Event::SetTendered(tendered) => {
                self.pending_escrows.extend(tendered.set.list_escrows());
                self.add_notes(tendered.set.list_escrow_notes(tendered.set.compute_id()))
            }
            Event::SetSettled(set) => {
                let set_id = set.compute_id();
                self.remove_notes(&compute_note_ids(set.list_escrow_notes(set_id)));
                self.add_notes(set.list_proceeds_notes(set_id));
            }
            Event::NettingApplied(effects) => {
                self.remove_notes(&effects.spent_notes);
                self.add_notes(effects.list_notes());
                let mut escrows = std::mem::take(&mut self.pending_escrows);
                escrows.extend(effects.refused_sets.iter().flat_map(|refused| refused.set.list_escrows()));
                escrows.retain(|escrow| {
                    effects.outputs.binary_search_by_key(&escrow.asset, |output| output.asset).is_err()
                });
                add_outputs(&mut self.created_totals, &escrows)?;
            }
            Event::TradeBooked(_)
            | Event::SetCancelled(_)
            | Event::SetReleased { .. }
            | Event::ClaimChallenged { .. }
            | Event::ClaimDefended { .. }
            | Event::InstructionRefused { .. }
            | Event::BatchExecuted { .. }
            | Event::BondChanged { .. }
            | Event::OperationRefused { .. }
            | Event::ConfigurationChanged(_)
            | Event::WindowsStarted { .. } => {}
        }
        Ok(())
    }

    /// Returns the number of assets, if the supply of each is accounted for.
    pub fn reconcile_assets(&self) -> Result<u64, Violation> {
        let legs = self.claims.values().flat_map(|effects| list_legs(effects, |payer| payer));
        let outputs =
            Vec::from_iter(self.notes.values().copied().chain(legs.map(|note| convert_to_output(&note))));
        let mut totals = self.returned_totals.clone();
        add_outputs(&mut totals, &outputs)?;
        self.created_totals.iter().for_each(|(asset, total)| *totals.entry(*asset).or_default() -= *total);
        match totals.iter().find(|(_, residue)| **residue != Point::default()) {
            Some((&asset, _)) => Err(Violation::SupplyNotConserved(asset)),
            None => Ok(totals.len() as u64),
        }
    }

    fn add_notes(&mut self, notes: impl Iterator<Item = Note>) {
        let notes = Vec::from_iter(notes);
        self.notes.extend(
            compute_note_ids(notes.iter().copied()).into_iter().zip(notes.iter().map(convert_to_output)),
        );
    }

    fn remove_notes(&mut self, ids: &[Nullifier]) {
        ids.iter().for_each(|id| _ = self.notes.remove(id));
    }

    fn apply_trade_inputs(&mut self, effects: &TradeEffects) {
        Party::ALL.iter().for_each(|party| self.remove_notes(&effects.get_party(*party).spent_notes));
        self.add_notes(Party::ALL.into_iter().flat_map(|party| effects.list_change_notes(party)));
    }

    fn finish_claim(&mut self, claim: &Nullifier, select_owner: fn(Party) -> Party) {
        if let Some(effects) = self.claims.remove(claim) {
            self.add_notes(list_legs(&effects, select_owner));
        }
    }

    fn apply_payment(&mut self, effects: &PaymentEffects) -> Result<(), InvalidCommitment> {
        self.remove_notes(&effects.spent_notes);
        self.add_notes(effects.list_payout_notes().flat_map(|(_, notes)| notes));
        for (index, payout) in effects.payouts.iter().enumerate() {
            match (effects.kind, index) {
                (PaymentKind::Deposit, _) | (PaymentKind::Redemption, 1) => {
                    add_outputs(&mut self.created_totals, &payout.outputs)?
                }
                (PaymentKind::Withdrawal | PaymentKind::Redemption, 0) => {
                    add_outputs(&mut self.returned_totals, &payout.outputs)?
                }
                _ => {}
            }
        }
        Ok(())
    }
}
