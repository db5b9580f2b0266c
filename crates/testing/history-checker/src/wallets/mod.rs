//! Restores every member's notes from its seed and the log alone, and compares them with what its gateway reported.
//!
//! Every note's opening is checked against its commitment, so the restored notes are spendable, and each side of
//! each trade is shown to balance in plaintext.

mod memos;
mod netting;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
};

use rayon::prelude::*;
use vireo_crypto::{Commitment, Opening, PublicKey};
use vireo_gateway::api::Balances;
use vireo_protocol::{
    AssetId, Event, Header, Note, Nullifier, Party, PaymentEffects, PaymentKind, Stream, TradeEffects,
    list_leg_notes,
};

pub(crate) use self::memos::{OpenedMemos, ViewingKeys, load_viewing_keys, open_memos};
use self::{
    memos::{OpenedMemo, are_openings_valid},
    netting::NettingState,
};
use crate::{
    Context, Promise,
    block::PreparedBlock,
    deliveries::Movement,
    observations::{Fingerprint, Observations, compute_deposit_fingerprint},
    report::require,
};

const CHANGE_NOTES_PER_BATCH: usize = 1024;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Holding {
    settled: i128,
    incoming: i128,
    outgoing: i128,
}

#[derive(Clone, Copy)]
struct OpenedNote {
    id: Nullifier,
    asset: AssetId,
    opening: Opening,
}

impl OpenedNote {
    fn new(note: Note, opening: Opening) -> Self {
        Self { id: note.compute_nullifier(), asset: note.body.asset, opening }
    }
}

/// One party's side of a pending claim, or a set that it has tendered.
struct Escrow {
    proceeds: Vec<OpenedNote>,
    refunds: Vec<OpenedNote>,
    /// Without a valid memo the legs count as zero and the change as all inputs, which is their true sum.
    is_readable: bool,
}

#[derive(Default)]
struct Wallet<'a> {
    event_count: u64,
    notes: HashMap<Nullifier, (AssetId, Opening)>,
    escrows: HashMap<Nullifier, Escrow>,
    holdings: HashMap<AssetId, Holding>,
    /// In descending order of `event_count`.
    reads: Vec<&'a Balances>,
}

impl Wallet<'_> {
    fn add_note(&mut self, note: OpenedNote) {
        self.holdings.entry(note.asset).or_default().settled += note.opening.value;
        self.notes.insert(note.id, (note.asset, note.opening));
    }

    /// Returns the total of each asset. The ledger model reports a note that does not exist.
    fn spend_notes(&mut self, ids: &[Nullifier]) -> BTreeMap<AssetId, Opening> {
        let mut totals = BTreeMap::new();
        for (asset, opening) in ids.iter().filter_map(|id| self.notes.remove(id)) {
            self.holdings.entry(asset).or_default().settled -= opening.value;
            *totals.entry(asset).or_default() += opening;
        }
        totals
    }

    fn count_escrow(&mut self, escrow: &Escrow, sign: i128) {
        for note in &escrow.proceeds {
            self.holdings.entry(note.asset).or_default().incoming += sign * note.opening.value;
        }
        for note in &escrow.refunds {
            self.holdings.entry(note.asset).or_default().outgoing += sign * note.opening.value;
        }
    }

    /// Checks the reads that reflect exactly the events so far. The account's next event is at `next_height`.
    fn check_reads(&mut self, context: Context, account: &PublicKey, next_height: u64) {
        while let Some(read) = self.reads.pop_if(|read| read.event_count == self.event_count) {
            let height = read.complete.height;
            require!(
                context,
                P6,
                height < next_height,
                "a read of account {account:.16} at height {height} omits an event at height {next_height}"
            );
            if self.escrows.values().any(|escrow| !escrow.is_readable) {
                continue;
            }
            let reported = read.assets.iter().map(|balance| {
                let amounts =
                    [balance.available.saturating_add(balance.reserved), balance.incoming, balance.outgoing];
                let [settled, incoming, outgoing] = amounts.map(u128::cast_signed);
                (context.market.get_asset_id(&balance.asset), Holding { settled, incoming, outgoing })
            });
            let restored = self.holdings.iter().map(|(asset, holding)| (Some(*asset), *holding));
            let is_held = |(_, holding): &(Option<AssetId>, Holding)| *holding != Holding::default();
            let is_equal = BTreeMap::from_iter(reported.filter(is_held))
                == BTreeMap::from_iter(restored.filter(is_held));
            require!(
                context,
                P11,
                is_equal,
                "the balances of account {account:.16} at height {height} differ from what its seed restores"
            );
            context.findings.add_count(Promise::P11, "balance reads", 1);
        }
    }
}

pub(crate) struct WalletModel<'a> {
    context: Context<'a>,
    observations: &'a Observations,
    keys: &'a ViewingKeys,
    wallets: HashMap<PublicKey, Wallet<'a>>,
    netting: NettingState,
    /// What has entered the wallets from outside, minus what has left them.
    supplies: BTreeMap<AssetId, i128>,
    /// Whether some trade had a party whose seed is unknown, so that the wallets are not a closed system.
    has_foreign_trade: bool,
    deposits: HashSet<Fingerprint>,
    /// The change notes of the current window, each with its order and the opening that it must have.
    unchecked_change: Vec<(Nullifier, Commitment, Opening)>,
    movements: Vec<Movement>,
}

impl<'a> WalletModel<'a> {
    pub fn new(context: Context<'a>, observations: &'a Observations, keys: &'a ViewingKeys) -> Self {
        let mut wallets: HashMap<_, _> = keys.keys().map(|account| (*account, Wallet::default())).collect();
        for (account, balances) in &observations.balance_reads {
            wallets.entry(*account).and_modify(|wallet| wallet.reads.push(balances));
        }
        wallets.values_mut().for_each(|wallet| wallet.reads.sort_by_key(|read| Reverse(read.event_count)));
        Self {
            context,
            observations,
            keys,
            wallets,
            netting: NettingState::default(),
            supplies: BTreeMap::new(),
            has_foreign_trade: false,
            deposits: HashSet::new(),
            unchecked_change: Vec::new(),
            movements: Vec::new(),
        }
    }

    pub fn apply_blocks(&mut self, blocks: &[PreparedBlock]) {
        for block in blocks {
            for (record, memos) in block.records.iter().zip(&block.memos) {
                self.apply_event(&block.header, &record.event, memos);
            }
        }
        let context = self.context;
        self.unchecked_change.par_chunks(CHANGE_NOTES_PER_BATCH).for_each(|notes| {
            if !are_openings_valid(notes.iter().map(|(_, commitment, opening)| (commitment, opening))) {
                for (nullifier, commitment, opening) in notes {
                    require!(
                        context,
                        P9,
                        opening.commit() == *commitment,
                        "the change of order {nullifier:.16} is not its inputs minus its legs"
                    );
                }
            }
        });
        context.findings.add_count(Promise::P9, "change notes opened", self.unchecked_change.len());
        self.unchecked_change.clear();
    }

    fn apply_event(&mut self, header: &Header, event: &Event, memos: &OpenedMemos) {
        let height = header.height;
        for stream in event.list_streams() {
            if let Stream::Account(account) = stream
                && let Some(wallet) = self.wallets.get_mut(&account)
            {
                wallet.check_reads(self.context, &account, height);
                wallet.event_count += 1;
            }
        }
        if let Event::TradeSettled(effects) | Event::ClaimAccepted { effects, .. } = event {
            for (party, memo) in Party::ALL.into_iter().zip(&memos.0) {
                self.start_trade(height, effects, party, memo.as_ref());
            }
        }
        if let Some((reference, is_settled)) = crate::observations::get_final_outcome(event) {
            for party in Party::ALL {
                self.finish_trade(height, reference.get_account(party), reference.nullifier, is_settled);
            }
        }
        if let Event::PaymentApplied(effects) = event {
            self.apply_payment(height, effects, memos);
        }
        self.apply_netting_event(header, event, memos);
    }

    fn start_trade(&mut self, height: u64, effects: &TradeEffects, party: Party, memo: Option<&OpenedMemo>) {
        let (context, reference, nullifier) = (self.context, &effects.reference, effects.reference.nullifier);
        let Some(wallet) = self.wallets.get_mut(&reference.get_account(party)) else {
            self.has_foreign_trade = true;
            return;
        };
        let open_legs = |payer| {
            let notes =
                list_leg_notes(reference, &effects.lines, payer, party).zip(&effects.lines).enumerate();
            let open_leg = |(index, (note, line)): (usize, (Note, &vireo_protocol::LineLegs))| {
                let (_, opening_index) = line.assets.select_leg(payer, 2 * index, 2 * index + 1);
                OpenedNote::new(note, memo.map(|memo| memo.openings[opening_index]).unwrap_or_default())
            };
            notes.map(open_leg).collect()
        };
        let escrow = Escrow {
            proceeds: open_legs(party.get_counterparty()),
            refunds: open_legs(party),
            is_readable: memo.is_some(),
        };
        let mut residues = wallet.spend_notes(&effects.get_party(party).spent_notes);
        for leg in &escrow.refunds {
            *residues.entry(leg.asset).or_default() -= leg.opening;
            let (account, amount) = (reference.get_account(party), -leg.opening.value);
            self.movements.push(Movement { account, asset: leg.asset, amount, height, cause: nullifier });
        }
        for change in effects.list_change_notes(party) {
            let opening = residues.remove(&change.body.asset).unwrap_or_default();
            require!(context, P9, opening.value >= 0, "the {party:?} of order {nullifier:.16} is overdrawn");
            self.unchecked_change.extend(memo.map(|_| (nullifier, change.body.commitment, opening)));
            wallet.add_note(OpenedNote::new(change, opening));
        }
        require!(
            context,
            P9,
            residues.is_empty(),
            "the {party:?} of order {nullifier:.16} has an asset without change"
        );
        wallet.count_escrow(&escrow, 1);
        wallet.escrows.insert(nullifier, escrow);
    }

    fn finish_trade(&mut self, height: u64, account: PublicKey, nullifier: Nullifier, is_settled: bool) {
        let Some(wallet) = self.wallets.get_mut(&account) else { return };
        let Some(escrow) = wallet.escrows.remove(&nullifier) else { return };
        let is_restorable = escrow.is_readable || !is_settled;
        require!(
            self.context,
            P11,
            is_restorable,
            "order {nullifier:.16} settled with a memo that account {account:.16} cannot open"
        );
        wallet.count_escrow(&escrow, -1);
        let notes = if is_settled { escrow.proceeds } else { escrow.refunds };
        for note in notes {
            let (asset, amount) = (note.asset, note.opening.value);
            self.movements.push(Movement { account, asset, amount, height, cause: nullifier });
            wallet.add_note(note);
        }
    }

    fn apply_payment(&mut self, height: u64, effects: &PaymentEffects, memos: &OpenedMemos) {
        let (context, nullifier, sender) =
            (self.context, effects.nullifier, self.wallets.get_mut(&effects.sender));
        let is_from_non_member = effects.kind != PaymentKind::Deposit && sender.is_none();
        let mut is_internal = effects.kind == PaymentKind::Transfer && sender.is_some();
        let inputs = sender.map(|wallet| wallet.spend_notes(&effects.spent_notes)).unwrap_or_default();
        let mut inflows: BTreeMap<_, _> =
            inputs.into_iter().map(|(asset, total)| (asset, -total.value)).collect();
        let mut net_amounts: BTreeMap<_, _> =
            inflows.iter().map(|(&asset, &amount)| ((effects.sender, asset), amount)).collect();
        for ((payout, notes), memo) in effects.list_payout_notes().zip(&memos.0) {
            let (wallet, owner) = (self.wallets.get_mut(&payout.owner), payout.owner);
            is_internal &= wallet.is_some();
            let Some(wallet) = wallet else { continue };
            let Some(OpenedMemo { openings, .. }) = memo else {
                // Any account can send a note with a garbage memo, which takes nothing from its payee.
                require!(
                    context,
                    P11,
                    is_from_non_member,
                    "payment {nullifier:.16} has a memo that account {owner:.16} cannot open"
                );
                continue;
            };
            if effects.kind == PaymentKind::Deposit {
                let amounts = notes
                    .iter()
                    .zip(openings)
                    .map(|(note, opening)| (Some(note.body.asset), opening.value as u64));
                self.deposits.insert(compute_deposit_fingerprint(height, Some(owner), amounts));
            }
            for (note, &opening) in notes.into_iter().zip(openings) {
                *inflows.entry(note.body.asset).or_default() += opening.value;
                *net_amounts.entry((owner, note.body.asset)).or_default() += opening.value;
                wallet.add_note(OpenedNote::new(note, opening));
            }
        }
        let create_movement =
            |((account, asset), amount)| Movement { account, asset, amount, height, cause: nullifier };
        self.movements.extend(net_amounts.into_iter().map(create_movement));
        if is_internal {
            require!(
                context,
                P9,
                inflows.values().all(|&inflow| inflow == 0),
                "transfer {nullifier:.16} does not balance"
            );
        } else {
            inflows
                .into_iter()
                .for_each(|(asset, inflow)| *self.supplies.entry(asset).or_default() += inflow);
        }
    }

    pub fn take_movements(&mut self) -> Vec<Movement> {
        std::mem::take(&mut self.movements)
    }

    pub fn finish(mut self) {
        let (context, findings) = (self.context, self.context.findings);
        let readers: BTreeSet<_> =
            self.observations.balance_reads.iter().map(|(account, _)| account).collect();
        for account in readers {
            let has_seed = self.wallets.contains_key(account);
            require!(
                context,
                P11,
                has_seed,
                "no gateway's members.json has the seed of account {account:.16}"
            );
        }
        if self.wallets.is_empty() {
            return findings.set_not_checkable(Promise::P11, "no gateway's members.json is present");
        }
        let mut residues = self.supplies;
        for (account, wallet) in &mut self.wallets {
            wallet.check_reads(context, account, u64::MAX);
            require!(
                context,
                P1,
                wallet.reads.is_empty(),
                "a read of account {account:.16} reflects events that no log has"
            );
            for (asset, holding) in &wallet.holdings {
                *residues.entry(*asset).or_default() -= holding.settled + holding.outgoing;
            }
            findings.add_count(Promise::P11, "unspent notes opened", wallet.notes.len());
        }
        findings.add_count(Promise::P11, "seeds", self.wallets.len());
        for (height, deposit) in &self.observations.deposits {
            require!(
                context,
                P1,
                self.deposits.contains(deposit),
                "an acknowledged deposit at height {height} is in no log"
            );
        }
        findings.add_count(Promise::P1, "deposits", self.observations.deposits.len());
        let members = context.market.members.iter();
        let missing_count =
            members.filter(|member| !self.wallets.contains_key(&member.address.account)).count();
        if missing_count > 0 || self.has_foreign_trade {
            let remark = format!(
                "asset totals are not checkable: {missing_count} members or a trading account have no seed here"
            );
            return findings.add_remark(Promise::P11, remark);
        }
        for (asset, residue) in &residues {
            require!(
                context,
                P9,
                *residue == 0,
                "the holdings of asset {asset} do not total its deposits minus its withdrawals"
            );
        }
        findings.add_count(Promise::P9, "asset totals", residues.len());
    }
}
