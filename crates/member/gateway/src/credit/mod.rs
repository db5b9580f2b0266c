//! Keeps each member's netted trades with a counterparty within the credit that it has granted.
//!
//! The ledger knows no limit, so it books whatever both parties have signed. An order therefore reserves credit before its
//! first attempt leaves, and an award before its funding does. Each holds it until the ledger can no longer book that
//! signature, or has booked it. See `journal/credit-limits.md`.

mod calls;
mod exposure;
mod holds;
mod reservations;
mod value;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use calls::{
    confirm_holds, get_credit, list_exposures, set_credit_limits, set_holds, update_credit_limits,
    update_holds,
};
use exposure::{BookedCache, Exposures};
pub(crate) use reservations::{Capacity, CreditHolder, CreditRequest};
use reservations::{CreditAnswer, Reservations};
pub(crate) use value::Notional;
use vireo_crypto::PublicKey;
use vireo_market::{
    Date,
    timing::{EXPIRY_TOLERANCE_MS, RESTART_MARGIN_MS},
};
use vireo_protocol::{Event, Nullifier};
use vireo_wallet::OpenedEvent;

use crate::{
    accounts::AccountIndex,
    api::CreditControls,
    context::Context,
    log::{CreditRecord, LogRecord, SettlementKey},
    netting::MIN_REMAINING_MS,
};

/// Whether this process knows every signature of an earlier one that the ledger can still book.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Recovery {
    /// Its log may be older than the latest, or another process has run since its start.
    #[default]
    Unknown,
    /// Every such signature expires by this ledger time.
    Waiting(u64),
    Complete,
}

#[derive(Default)]
struct AccountCredit {
    booked: BookedCache,
    reservations: Reservations,
    /// The account's settlement in progress, and its sets.
    settlement: Option<(SettlementKey, BTreeSet<Nullifier>)>,
}

#[derive(Default)]
pub(crate) struct Credit {
    /// By account, also of those that are not hosted. No entry is ever removed.
    pub controls: BTreeMap<PublicKey, CreditControls>,
    pub recovery: Recovery,
    /// The latest [`CreditRecord::Recovered`] of the log.
    pub is_recovery_logged: bool,
    /// The latest [`CreditRecord::Settling`] of each settlement that can still apply, also of an earlier process.
    pub settlements: BTreeMap<SettlementKey, Vec<(PublicKey, Nullifier)>>,
    /// Every settlement of an earlier process expires by this ledger time.
    earlier_settlement_expiry_ms: Option<u64>,
    accounts: BTreeMap<AccountIndex, AccountCredit>,
    /// The accounts whose requests may have an answer.
    due_accounts: BTreeSet<AccountIndex>,
    /// The accounts whose requests waited at their last turn.
    waiting_accounts: BTreeSet<AccountIndex>,
}

impl Credit {
    /// Returns 0 if [`Context::poll_credit`] has work.
    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.due_accounts.first().map(|_| 0)
    }

    pub fn is_granted(&self, account: AccountIndex, holder: &CreditHolder) -> bool {
        self.accounts.get(&account).is_some_and(|credit| credit.reservations.is_granted(holder))
    }

    /// Returns the orders of `account` that hold a reservation against `counterparty`.
    pub fn list_orders(&self, account: AccountIndex, counterparty: PublicKey) -> Vec<Nullifier> {
        let credit = self.accounts.get(&account);
        credit.into_iter().flat_map(|credit| credit.reservations.list_orders(counterparty)).collect()
    }

    /// [`Context::poll_credit`] returns the answer.
    pub fn request_reservation(
        &mut self,
        account: AccountIndex,
        holder: CreditHolder,
        request: CreditRequest,
    ) {
        self.accounts.entry(account).or_default().reservations.push_request(holder, request);
        self.due_accounts.insert(account);
    }

    /// Moves the request of `holder`, if it has one, before those of the awards that no correct member is known to have sent.
    pub fn confirm_award(&mut self, account: AccountIndex, holder: &CreditHolder) {
        self.accounts.entry(account).or_default().reservations.confirm_award(holder);
        self.due_accounts.insert(account);
    }

    pub fn restore_reservation(
        &mut self,
        account: AccountIndex,
        holder: CreditHolder,
        counterparties: Vec<PublicKey>,
        notional: Notional,
    ) {
        self.accounts.entry(account).or_default().reservations.insert_grant(holder, counterparties, notional);
    }

    /// Ends the reservation or the request of `holder`, if it has one.
    pub fn release_reservation(&mut self, account: AccountIndex, holder: &CreditHolder) {
        if let Some(credit) = self.accounts.get_mut(&account) {
            credit.reservations.release(holder);
            self.due_accounts.extend(credit.reservations.has_requests().then_some(account));
        }
    }
}

impl Context {
    fn split_credit(&mut self, account: AccountIndex) -> (Exposures<'_>, &mut Reservations) {
        let AccountCredit { booked, reservations, .. } = self.credit.accounts.entry(account).or_default();
        let account = &self.accounts[account];
        let controls = self.credit.controls.get(&account.keys.get_account());
        (Exposures { market: &self.market, wallet: account.get_wallet(), controls, booked }, reservations)
    }

    /// Returns whether the gateway knows all that uses the credit of `account`. It reserves none before.
    pub fn is_credit_known(&self, account: AccountIndex) -> bool {
        self.credit.recovery == Recovery::Complete && account < self.complete_account_count
    }

    /// Returns whether the booked trades alone leave room for `request` with each of its counterparties.
    pub fn has_credit(&mut self, account: AccountIndex, request: &CreditRequest) -> bool {
        let is_known = self.is_credit_known(account);
        let (mut exposures, _) = self.split_credit(account);
        is_known
            && request
                .counterparties
                .iter()
                .all(|key| exposures.check_capacity(key, request, None) == Capacity::Free)
    }

    /// Returns whether the present limits still admit the reservations with `counterparties`, for `value_date`.
    pub fn are_reservations_covered(
        &mut self,
        account: AccountIndex,
        counterparties: Vec<PublicKey>,
        value_date: Date,
    ) -> bool {
        let request = CreditRequest { counterparties, notional: Notional::default(), value_date };
        let (mut exposures, reservations) = self.split_credit(account);
        (request.counterparties.iter())
            .all(|key| exposures.check_capacity(key, &request, reservations.get_total(key)) == Capacity::Free)
    }

    /// Answers the requests of one account that is due.
    pub fn poll_credit(&mut self) -> Option<(AccountIndex, Vec<CreditAnswer>)> {
        self.log_credit_recovery();
        let account = self.credit.due_accounts.pop_first()?;
        let is_known = self.is_credit_known(account);
        let (mut exposures, reservations) = self.split_credit(account);
        let answers = reservations.advance(|counterparty, request, reserved| match is_known {
            true => exposures.check_capacity(counterparty, request, reserved),
            false => Capacity::Reserved,
        });
        let has_requests = reservations.has_requests();
        self.credit.waiting_accounts.extend(has_requests.then_some(account));
        Some((account, answers))
    }

    /// Tells a replica that takes over whether this process has ended its own wait. Without any credit, neither waits.
    fn log_credit_recovery(&mut self) {
        let is_recovered = self.credit.recovery == Recovery::Complete && !self.credit.controls.is_empty();
        if std::mem::replace(&mut self.credit.is_recovery_logged, is_recovered) != is_recovered {
            self.log.append_change(LogRecord::Credit(CreditRecord::Recovered(is_recovered)));
            self.log.request_sync();
        }
    }

    /// Follows an event that the wallet of `account` has just applied.
    pub fn observe_credit_event(&mut self, account: AccountIndex, event: &Event, opened: &OpenedEvent) {
        let Some(AccountCredit { booked, .. }) = self.credit.accounts.get_mut(&account) else { return };
        match event {
            Event::TradeBooked(effects) => {
                let (reference, own_key) = (&effects.reference, self.accounts[account].keys.get_account());
                let counterparty =
                    if reference.client == own_key { reference.dealer } else { reference.client };
                let lines = opened.get_trade_lines().unwrap_or_default();
                let value_date = lines.iter().map(|line| line.settlement_date).max();
                if let Some((totals, value_date)) = booked.totals.get_mut(&counterparty).zip(value_date) {
                    let lines =
                        effects.lines.iter().zip(lines).map(|(legs, line)| (legs.assets, line.quantity));
                    totals.add_obligation(&self.market, value_date, lines);
                }
            }
            Event::SetSettled(set) | Event::SetCancelled(set) => {
                booked.totals.remove(&set.tenderer);
                booked.totals.remove(&set.counterparty);
            }
            _ => {}
        }
    }

    /// Handles the ledger up to `ledger_time_ms`. A block, a roll or a changed limit can answer any waiting request.
    pub fn review_credit(&mut self, ledger_time_ms: u64) {
        let expiry_ms = self.estimate_ledger_time_ms() + MIN_REMAINING_MS + RESTART_MARGIN_MS;
        self.credit.earlier_settlement_expiry_ms.get_or_insert(expiry_ms);
        self.expire_settlements(ledger_time_ms);
        self.credit.recovery = match self.credit.recovery {
            Recovery::Unknown if self.credit.controls.is_empty() => Recovery::Complete,
            Recovery::Unknown => Recovery::Waiting(
                self.estimate_ledger_time_ms()
                    + self.get_attempt_lifetime_ms()
                    + RESTART_MARGIN_MS.max(EXPIRY_TOLERANCE_MS),
            ),
            Recovery::Waiting(end_ms) if end_ms <= ledger_time_ms => Recovery::Complete,
            recovery => recovery,
        };
        self.credit.due_accounts.append(&mut self.credit.waiting_accounts);
    }

    /// Returns whether the member has ever granted `counterparty` credit.
    pub fn has_credit_entry(&self, account: AccountIndex, counterparty: &PublicKey) -> bool {
        let controls = self.credit.controls.get(&self.accounts[account].keys.get_account());
        (controls.zip(self.market.get_member_by_account(counterparty)))
            .is_some_and(|(controls, member)| controls.limits.contains_key(&member.id))
    }
}
