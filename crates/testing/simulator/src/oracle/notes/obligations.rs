//! The obligations and sets in plaintext. Each settles once, not before its date, and moves exactly its legs.

use std::collections::BTreeMap;

use vireo_crypto::{Digest, Opening, PublicKey};
use vireo_protocol::{
    AssetId, Event, ItemizedSet, NettingEffects, NettingSet, Nullifier, ObligationReference, Party,
    TradeEffects, compute_obligation_ids,
};

use super::{AcceptedTrade, Notes};
use crate::{
    Promise,
    directory::{DIRECTORY, get_keys, get_name},
    report::{CheckResult, require},
};

type Totals = BTreeMap<AssetId, Opening>;

#[derive(Default)]
pub(super) struct Obligations {
    /// The trade of each obligation that has not settled, by digest.
    trades: BTreeMap<Digest, Nullifier>,
    /// Like `trades`, with the settled ones.
    booked_trades: BTreeMap<Digest, Nullifier>,
    sets: BTreeMap<Nullifier, ItemizedSet>,
    /// What the events of the current submission have added to its signer's inputs.
    pending_totals: Totals,
}

impl Notes {
    pub(super) fn add_obligation(&mut self, effects: &TradeEffects) -> CheckResult {
        let reference = effects.compute_obligation_reference();
        self.obligations.trades.insert(reference.digest, effects.reference.nullifier);
        self.obligations.booked_trades.insert(reference.digest, effects.reference.nullifier);
        self.create_ids(compute_obligation_ids([reference]))
    }

    fn is_due(&self, trade: &AcceptedTrade) -> bool {
        self.get_attempt(&trade.order_digest).request.terms.settlement_date
            <= DIRECTORY.market.settlement_date
    }

    /// Returns the dealer of each due obligation that has not settled.
    pub fn list_unsettled_dealers(&self) -> impl Iterator<Item = PublicKey> {
        let trades = self.obligations.trades.values().map(|nullifier| &self.trades[nullifier]);
        trades.filter(|trade| self.is_due(trade)).map(|trade| trade.reference.dealer)
    }

    pub fn count_open_sets(&self) -> usize {
        self.obligations.sets.len()
    }

    fn create_ids(&mut self, ids: Vec<Nullifier>) -> CheckResult {
        self.obligation_ids.extend(&ids);
        ids.into_iter().try_for_each(|id| self.consume_nullifier(id))
    }

    fn remove_ids(&mut self, ids: Vec<Nullifier>) -> CheckResult {
        require!(
            P3,
            ids.iter().all(|id| self.obligation_ids.remove(id)),
            "an obligation or a set is not open"
        );
        Ok(())
    }

    /// Returns the tenderer's net and escrow of each asset. A refused set may hold obligations that have settled.
    fn open_positions(
        &self,
        ItemizedSet { set, references }: &ItemizedSet,
    ) -> CheckResult<Vec<(AssetId, Opening, Opening)>> {
        let mut nets = Totals::new();
        for reference in references {
            let trade = (self
                .obligations
                .booked_trades
                .get(&reference.digest)
                .map(|nullifier| &self.trades[nullifier]))
            .ok_or((
                Promise::P10,
                format!("{} has tendered an unknown obligation", get_name(&set.tenderer)),
            ))?;
            let order_id = self.get_order_id(&trade.reference.nullifier);
            require!(P18, self.is_due(trade), "{order_id} is tendered before its value date");
            for ((legs, &(quantity, cash)), payer) in
                trade.legs.iter().zip(&trade.openings).flat_map(|line| Party::ALL.map(|payer| (line, payer)))
            {
                let (asset, amount) = legs.assets.select_leg(payer, quantity, cash);
                let net = nets.entry(asset).or_default();
                *net = if trade.reference.get_account(payer) == set.tenderer {
                    *net - amount
                } else {
                    *net + amount
                };
            }
        }
        let viewing_key = &get_keys(get_name(&set.tenderer)).viewing_key;
        let open_position = |(asset, net): (AssetId, Opening)| {
            let blinding = viewing_key.derive_escrow_blinding(&set.obligation_root, asset);
            (asset, net, Opening { value: net.value.min(0).abs(), blinding })
        };
        Ok(nets.into_iter().map(open_position).collect())
    }

    /// Returns the escrows.
    fn debit_escrows(&mut self, itemized: &ItemizedSet) -> CheckResult<Vec<Opening>> {
        let positions = self.open_positions(itemized)?;
        positions.iter().for_each(|&(asset, _, escrow)| {
            *self.obligations.pending_totals.entry(asset).or_default() -= escrow
        });
        Ok(positions.into_iter().map(|(.., escrow)| escrow).collect())
    }

    fn close_set(&mut self, set: &NettingSet) -> CheckResult<(Nullifier, ItemizedSet)> {
        let set_id = set.compute_id();
        self.remove_ids(vec![set_id])?;
        Ok((set_id, self.obligations.sets.remove(&set_id).expect("its id was open")))
    }

    fn apply_submission(&mut self, effects: &NettingEffects) -> CheckResult {
        self.consume_nullifier(effects.nullifier)?;
        let mut escrows = Vec::new();
        for refused in &effects.refused_sets {
            escrows.extend(self.debit_escrows(refused)?);
        }
        let mut totals = self.spend_notes(&effects.account, &effects.spent_notes)?;
        for (asset, total) in std::mem::take(&mut self.obligations.pending_totals) {
            *totals.entry(asset).or_default() += total;
        }
        let outputs = Vec::from_iter(
            effects.outputs.iter().map(|output| totals.remove(&output.asset).unwrap_or_default()),
        );
        let is_balanced = totals.values().all(|total| total.value == 0);
        require!(P9, is_balanced, "a netting submission of {} does not balance", get_name(&effects.account));
        effects
            .list_notes()
            .zip(outputs.into_iter().chain(escrows))
            .try_for_each(|(note, opening)| self.create_note(note, opening))
    }

    /// No simulated member cancels an obligation.
    pub fn apply_netting_event(&mut self, event: &Event) -> CheckResult {
        match event {
            Event::SetTendered(tendered) => {
                self.debit_escrows(tendered)?;
                self.remove_ids(compute_obligation_ids(tendered.references.iter().copied()))?;
                self.obligations.sets.insert(tendered.set.compute_id(), ItemizedSet::clone(tendered));
                self.create_ids(vec![tendered.set.compute_id()])
            }
            Event::SetSettled(set) => {
                let (set_id, itemized) = self.close_set(set)?;
                for reference in &itemized.references {
                    require!(
                        P18,
                        self.obligations.trades.remove(&reference.digest).is_some(),
                        "an obligation settles twice"
                    );
                }
                for (note, (asset, net, escrow)) in
                    set.list_proceeds_notes(set_id).zip(self.open_positions(&itemized)?)
                {
                    *self.obligations.pending_totals.entry(asset).or_default() -= net;
                    self.create_note(note, escrow + net)?;
                }
                Ok(())
            }
            Event::SetReleased { released, .. } => {
                let (set_id, itemized) = self.close_set(&released.set)?;
                for (note, (.., escrow)) in
                    itemized.set.list_escrow_notes(set_id).zip(self.open_positions(&itemized)?)
                {
                    self.create_note(note, escrow)?;
                }
                let references = itemized
                    .references
                    .iter()
                    .map(|old| ObligationReference { generation: old.generation + 1, ..*old });
                self.create_ids(compute_obligation_ids(references))
            }
            Event::NettingApplied(effects) => self.apply_submission(effects),
            _ => Err((Promise::P10, "a set is cancelled, which no member has asked for".to_owned())),
        }
    }
}
