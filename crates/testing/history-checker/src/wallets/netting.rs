//! Follows net settlement in plaintext: a set moves exactly the legs of its obligations, and none before its value date.

use std::collections::{BTreeMap, HashMap};

use vireo_crypto::{Digest, Opening, PublicKey};
use vireo_market::Date;
use vireo_protocol::{
    AssetId, Event, Header, ItemizedSet, LineAssets, NettingEffects, NettingSet, Nullifier, Party, SetKind,
    TradeEffects,
};

use super::{Escrow, OpenedMemos, OpenedNote, WalletModel};
use crate::{Promise, deliveries::Movement, market_changes::find_business_date, report::require};

type Nets = BTreeMap<AssetId, Opening>;

struct OpenedObligation {
    nullifier: Nullifier,
    client: PublicKey,
    value_date: Date,
    /// Each with its quantity and its cash.
    lines: Vec<(LineAssets, Opening, Opening)>,
}

#[derive(Default)]
pub(super) struct NettingState {
    /// The open obligations whose memo some seed opens, by digest.
    obligations: HashMap<Digest, OpenedObligation>,
    /// The obligations of each open set, by its id.
    sets: HashMap<Nullifier, Vec<Digest>>,
    /// What the set events of the current submission have added to its signer's inputs.
    pending_sums: Nets,
}

impl NettingState {
    /// Returns what `account` receives of each asset minus what it delivers, unless a memo is unknown.
    fn sum_legs(&self, account: PublicKey, digests: &[Digest]) -> Option<Nets> {
        let mut nets = Nets::new();
        for digest in digests {
            let obligation = self.obligations.get(digest)?;
            let role = if obligation.client == account { Party::Client } else { Party::Dealer };
            for &(assets, quantity, cash) in &obligation.lines {
                let [delivered, received] =
                    [role, role.get_counterparty()].map(|payer| assets.select_leg(payer, quantity, cash));
                *nets.entry(delivered.0).or_default() -= delivered.1;
                *nets.entry(received.0).or_default() += received.1;
            }
        }
        Some(nets)
    }
}

fn list_digests(itemized: &ItemizedSet) -> Vec<Digest> {
    itemized.references.iter().map(|reference| reference.digest).collect()
}

impl WalletModel<'_> {
    pub(super) fn apply_netting_event(&mut self, header: &Header, event: &Event, memos: &OpenedMemos) {
        match event {
            Event::TradeBooked(effects) => self.book_trade(effects, memos),
            Event::SetTendered(tendered) => self.tender_set(header, tendered),
            Event::SetSettled(set) => self.settle_set(header.height, set),
            Event::SetCancelled(set) => {
                for digest in self.netting.sets.remove(&set.compute_id()).unwrap_or_default() {
                    self.netting.obligations.remove(&digest);
                }
            }
            Event::SetReleased { released, .. } => {
                let set_id = released.set.compute_id();
                self.netting.sets.remove(&set_id);
                self.finish_trade(header.height, released.set.tenderer, set_id, false);
            }
            Event::NettingApplied(effects) => self.finish_submission(header.height, effects),
            _ => {}
        }
    }

    fn book_trade(&mut self, effects: &TradeEffects, memos: &OpenedMemos) {
        let (reference, nullifier) = (&effects.reference, effects.reference.nullifier);
        for (party, memo) in Party::ALL.into_iter().zip(&memos.0) {
            let has_seed = self.wallets.contains_key(&reference.get_account(party));
            self.has_foreign_trade |= !has_seed;
            let is_restorable = memo.is_some() || !has_seed;
            require!(
                self.context,
                P11,
                is_restorable,
                "the {party:?} of order {nullifier:.16} cannot open its obligation"
            );
        }
        let dates = memos.get_trade_amounts().into_iter().flatten().map(|line| line.settlement_date);
        let Some((memo, value_date)) = memos.0.iter().flatten().next().zip(dates.max()) else { return };
        let lines = (effects.lines.iter().zip(memo.openings.chunks_exact(2)))
            .map(|(line, pair)| (line.assets, pair[0], pair[1]))
            .collect();
        let obligation = OpenedObligation { nullifier, client: reference.client, value_date, lines };
        self.netting.obligations.insert(effects.compute_obligation_reference().digest, obligation);
    }

    /// Returns the escrow and the proceeds of each position, and subtracts the escrows from the pending sums.
    fn debit_escrows(&mut self, itemized: &ItemizedSet) -> Vec<(Opening, Opening)> {
        let (set, set_id) = (&itemized.set, itemized.set.compute_id());
        let key = self.keys.get(&set.tenderer).filter(|_| set.kind == SetKind::Settlement);
        let Some((key, nets)) = key.zip(self.netting.sum_legs(set.tenderer, &list_digests(itemized))) else {
            return Vec::new();
        };
        let listed_nets = set.positions.iter().map(|position| (position.asset, position.net));
        let has_all_legs = listed_nets.eq(nets.iter().map(|(&asset, net)| (asset, net.commit())));
        require!(
            self.context,
            P18,
            has_all_legs,
            "the nets of set {set_id:.16} are not the legs of its obligations"
        );
        let mut openings = Vec::new();
        for (position, net) in set.positions.iter().zip(nets.into_values()) {
            let blinding = key.derive_escrow_blinding(&set.obligation_root, position.asset);
            let escrow = Opening { value: (-net.value).max(0), blinding };
            require!(
                self.context,
                P9,
                [escrow.commit(), (escrow + net).commit()] == [position.escrow, position.proceeds],
                "the escrow and the proceeds of set {set_id:.16} are not its tenderer's net debit and net credit"
            );
            *self.netting.pending_sums.entry(position.asset).or_default() -= escrow;
            openings.push((escrow, escrow + net));
        }
        openings
    }

    /// A set settles after its tender, so it is enough to check the dates here.
    fn tender_set(&mut self, header: &Header, tendered: &ItemizedSet) {
        let (set, set_id, digests) = (&tendered.set, tendered.set.compute_id(), list_digests(tendered));
        let business_date = find_business_date(self.context.market, header.ledger_time_ms);
        let obligations = digests.iter().filter_map(|digest| self.netting.obligations.get(digest));
        for OpenedObligation { nullifier, value_date, .. } in
            obligations.filter(|_| set.kind == SetKind::Settlement)
        {
            let is_due = *value_date <= business_date;
            require!(self.context, P18, is_due, "order {nullifier:.16} was tendered before its value date");
            self.context.findings.add_count(Promise::P18, "value dates", 1);
        }
        self.netting.sets.insert(set_id, digests);
        let openings = self.debit_escrows(tendered);
        let Some(wallet) = self.wallets.get_mut(&set.tenderer) else { return };
        let (refunds, proceeds) =
            (set.list_escrow_notes(set_id).zip(set.list_proceeds_notes(set_id)).zip(openings))
                .map(|((refund, note), (escrow, proceeds))| {
                    (OpenedNote::new(refund, escrow), OpenedNote::new(note, proceeds))
                })
                .unzip();
        let escrow = Escrow { proceeds, refunds, is_readable: true };
        if set.kind == SetKind::Settlement {
            wallet.count_escrow(&escrow, 1);
            wallet.escrows.insert(set_id, escrow);
        }
    }

    fn settle_set(&mut self, height: u64, set: &NettingSet) {
        let set_id = set.compute_id();
        let Some(digests) = self.netting.sets.remove(&set_id) else { return };
        self.finish_trade(height, set.tenderer, set_id, true);
        for (asset, net) in self.netting.sum_legs(set.counterparty, &digests).unwrap_or_default() {
            *self.netting.pending_sums.entry(asset).or_default() += net;
        }
        digests.iter().for_each(|digest| _ = self.netting.obligations.remove(digest));
    }

    fn finish_submission(&mut self, height: u64, effects: &NettingEffects) {
        let (context, account, nullifier) = (self.context, effects.account, effects.nullifier);
        let mut refunds = Vec::new();
        for refused in &effects.refused_sets {
            let mut openings = self.debit_escrows(refused);
            openings.resize(refused.set.positions.len(), Default::default());
            refunds.extend(openings.into_iter().map(|(escrow, _)| escrow));
        }
        let mut residues = std::mem::take(&mut self.netting.pending_sums);
        let Some(wallet) = self.wallets.get_mut(&account) else { return };
        let mut amounts = BTreeMap::<_, i128>::new();
        for (asset, total) in wallet.spend_notes(&effects.spent_notes) {
            *residues.entry(asset).or_default() += total;
            amounts.insert(asset, -total.value);
        }
        let outputs = Vec::from_iter(
            effects.outputs.iter().map(|output| residues.remove(&output.asset).unwrap_or_default()),
        );
        let is_balanced = (effects.outputs.iter().zip(&outputs))
            .all(|(output, opening)| opening.value >= 0 && opening.commit() == output.commitment)
            && residues.values().all(|residue| residue.value == 0);
        require!(
            context,
            P9,
            is_balanced,
            "the outputs of netting {nullifier:.16} are not its inputs plus its nets"
        );
        for (note, opening) in effects.list_notes().zip(outputs.into_iter().chain(refunds)) {
            *amounts.entry(note.body.asset).or_default() += opening.value;
            wallet.add_note(OpenedNote::new(note, opening));
        }
        let create_movement = |(asset, amount)| Movement { account, asset, amount, height, cause: nullifier };
        self.movements.extend(amounts.into_iter().map(create_movement));
    }
}
