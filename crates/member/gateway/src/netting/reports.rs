//! The statuses of a member's obligations, its funding, and the history of its sets' events.

use std::{collections::BTreeMap, sync::Arc};

use vireo_crypto::PublicKey;
use vireo_market::{Date, Market};
use vireo_protocol::{AssetId, Event, Header, Nullifier, Receipt, SetKind};
use vireo_prover::Nets;
use vireo_wallet::{Book, BookedLine, BookedObligation, OpenSet, Wallet};

use super::{
    account_view::{find_due_date, is_bond, is_held},
    coupons::is_coupon_changed,
};
use crate::{
    accounts::AccountIndex,
    api::{
        ApiError, AssetFunding, CancellationProposal, ErrorCode, EventKind, FundingReport,
        MAX_OBLIGATION_LINES_PER_CALL, ObligationCursor, ObligationEnd, ObligationLine, ObligationPage,
        ObligationState, ObligationStatus, ObligationStep, ObligationUpdate, PendingReason,
    },
    context::Context,
    history::{History, Section},
};

impl History {
    pub(crate) fn get_obligation_update(
        &self,
        account: &PublicKey,
        sequence: u64,
    ) -> Option<ObligationUpdate> {
        self.get_row(Section::ObligationUpdates, &(account, sequence))
    }

    pub(crate) fn get_ended_obligation(
        &self,
        account: &PublicKey,
        nullifier: &Nullifier,
    ) -> Option<ObligationStatus> {
        self.get_row(Section::EndedObligations, &(account, nullifier))
    }
}

fn create_status(market: &Market, booked: &BookedObligation, state: ObligationState) -> ObligationStatus {
    let lines = booked.obligation.lines.iter().zip(booked.lines.iter().flatten());
    let lines = lines.filter_map(|(legs, &BookedLine { amounts, .. })| {
        let instrument = market.get_instrument_by_assets(&legs.assets)?.id.clone();
        let (quantity, price, cash) = (amounts.quantity, amounts.price, amounts.cash);
        Some(ObligationLine { instrument, side: legs.assets.side, quantity, price, cash })
    });
    ObligationStatus {
        nullifier: booked.obligation.nullifier,
        party: booked.role,
        counterparty: market.get_member_by_account(&booked.counterparty).map(|member| member.id.clone()),
        lines: lines.collect(),
        settlement_date: booked.find_settlement_date(),
        due_date: find_due_date(market, booked),
        state,
        reason: None,
        cancellation: None,
        release_count: booked.reference.generation,
        booking_sequence: booked.booking_sequence,
    }
}

/// Returns each asset's net over the obligations that are due by `date`, with what is available of it.
fn compute_positions(market: &Market, wallet: &Wallet, date: Date) -> BTreeMap<AssetId, (i128, u128)> {
    let mut nets = Nets::new();
    for booked in wallet.get_book().list_obligations() {
        if booked.find_settlement_date() <= Some(date) && find_due_date(market, booked) <= Some(date) {
            booked.add_to_nets(&mut nets);
        }
    }
    let (notes, escrows) = (wallet.sum_notes(), wallet.get_book().sum_escrows());
    let get_available =
        |asset| notes.get(&asset).unwrap_or(&0) + escrows.get(&asset).map_or(0, |escrow| escrow.outgoing);
    nets.into_iter().map(|(asset, net)| (asset, (net.value, get_available(asset)))).collect()
}

fn compute_shortfall((net, available): (i128, u128)) -> u128 {
    net.min(0).unsigned_abs().saturating_sub(available)
}

pub(crate) fn get_funding(context: &Context, account: AccountIndex, date: Option<Date>) -> FundingReport {
    let (market, date) = (&context.market, date.unwrap_or(context.market.settlement_date));
    let create_entry = |(asset, position @ (net, available))| {
        Some(AssetFunding {
            asset: market.get_asset(&asset)?.clone(),
            net,
            available,
            shortfall: compute_shortfall(position),
        })
    };
    let positions = compute_positions(market, context.accounts[account].get_wallet(), date);
    let mut assets = Vec::from_iter(positions.into_iter().filter_map(create_entry));
    assets.sort_by(|left, right| left.asset.cmp(&right.asset));
    FundingReport { complete: context.complete.unwrap_or_default(), date, assets }
}

/// Returns the open proposal to cancel `booked`, with the id of its set.
pub(super) fn find_proposal(
    book: &Book,
    booked: &BookedObligation,
) -> Option<(Nullifier, CancellationProposal)> {
    let set = book.get_set(&booked.set_id?).filter(|set| set.itemized.set.kind == SetKind::Cancellation)?;
    Some((
        booked.set_id?,
        CancellationProposal { is_own: set.is_own(), expiry_ledger_ms: set.itemized.set.expiry_ms },
    ))
}

/// Returns the statuses of `obligations`, which are open in `wallet`.
pub(super) fn list_open_statuses(
    context: &mut Context,
    account: AccountIndex,
    wallet: &Wallet,
    obligations: &[&BookedObligation],
) -> Vec<ObligationStatus> {
    let market = context.market.clone();
    let positions = compute_positions(&market, wallet, market.settlement_date);
    let find_short_asset = |booked: &BookedObligation| {
        let assets = booked.obligation.lines.iter().map(|line| line.assets.select_leg(booked.role, (), ()).0);
        let short_assets = assets
            .filter(|asset| positions.get(asset).is_some_and(|position| compute_shortfall(*position) > 0));
        short_assets.max_by_key(|asset| is_bond(&market, asset))
    };
    let create_open_status = |booked: &&BookedObligation| {
        let (due_date, proposal) = (find_due_date(&market, booked), find_proposal(wallet.get_book(), booked));
        let state = match due_date {
            Some(date) if date > market.settlement_date => ObligationState::Scheduled,
            Some(date) if date < market.settlement_date => ObligationState::Failing,
            _ if booked.set_id.is_some() && proposal.is_none() => ObligationState::Tendered,
            _ => ObligationState::Due,
        };
        // A hold stops no set that the gateway has tendered, or whose settlement it has submitted.
        let is_committed = booked.set_id.filter(|_| proposal.is_none()).is_some_and(|id| {
            wallet.get_book().get_set(&id).is_some_and(OpenSet::is_own)
                || context.may_be_settling(account, &id)
        });
        let reason = match (due_date, find_short_asset(booked)) {
            (None, _) => Some(PendingReason::Unreadable),
            (Some(date), _) if is_coupon_changed(&market, booked, date, market.settlement_date) => {
                Some(PendingReason::CouponChanged)
            }
            (Some(date), _) if !is_committed && is_held(context, account, booked, date) => {
                Some(PendingReason::Hold)
            }
            _ if state == ObligationState::Scheduled => None,
            (_, Some(asset)) if is_bond(&market, &asset) => Some(PendingReason::OwnSecurities),
            (_, Some(_)) => Some(PendingReason::OwnCash),
            (_, None) => Some(PendingReason::Counterparty),
        };
        let cancellation = proposal.map(|(_, proposal)| proposal);
        ObligationStatus { reason, cancellation, ..create_status(&market, booked, state) }
    };
    obligations.iter().map(create_open_status).collect()
}

pub(crate) fn list_obligations(
    context: &mut Context,
    account: AccountIndex,
    cursor: Option<ObligationCursor>,
) -> ObligationPage {
    let (wallet, mut line_count) = (context.accounts[account].get_funds().share_wallet(), 0);
    let obligations = wallet.get_book().list_obligations_after(cursor.map(|cursor| (cursor.0, cursor.1)));
    let obligations = Vec::from_iter(obligations.take_while(|booked| {
        let has_room = line_count < MAX_OBLIGATION_LINES_PER_CALL;
        line_count += booked.obligation.lines.len();
        has_room
    }));
    let cursors = Vec::from_iter(
        obligations.iter().map(|booked| ObligationCursor(booked.counterparty, booked.reference.digest)),
    );
    ObligationPage {
        complete: context.complete.unwrap_or_default(),
        next_cursor: cursors.last().copied().filter(|_| line_count >= MAX_OBLIGATION_LINES_PER_CALL),
        cursors,
        obligations: list_open_statuses(context, account, &wallet, &obligations),
    }
}

pub(super) fn find_obligation<'a>(book: &'a Book, nullifier: &Nullifier) -> Option<&'a BookedObligation> {
    book.list_obligations().find(|booked| booked.obligation.nullifier == *nullifier)
}

pub(crate) fn get_obligation(
    context: &mut Context,
    account: AccountIndex,
    nullifier: &Nullifier,
) -> Result<ObligationStatus, ApiError> {
    if let Some(status) =
        context.history.get_ended_obligation(&context.accounts[account].keys.get_account(), nullifier)
    {
        return Ok(status);
    }
    let wallet = context.accounts[account].get_funds().share_wallet();
    let booked = find_obligation(wallet.get_book(), nullifier).ok_or_else(|| {
        ApiError::new(ErrorCode::NotFound, format!("the member has no obligation {nullifier}"))
    })?;
    Ok(list_open_statuses(context, account, &wallet, &[booked]).remove(0))
}

/// Stores and reports the event of a set. The account's wallet must not have it yet.
pub(super) fn record_set_event(
    context: &mut Context,
    account: AccountIndex,
    sequence: u64,
    receipt: &Arc<Receipt>,
) {
    let (event, wallet) = (receipt.get_event(), context.accounts[account].get_funds().share_wallet());
    let (key, book) = (context.accounts[account].keys.get_account(), wallet.get_book());
    let Some(set) = event.find_set() else { return };
    let open_set = book.get_set(&set.compute_id());
    let (step, itemized) = match (event, set.kind, open_set) {
        (Event::SetTendered(itemized), SetKind::Settlement, _) => (ObligationStep::Tendered, itemized),
        (Event::SetTendered(itemized), SetKind::Cancellation, _) => {
            (ObligationStep::CancellationProposed, itemized)
        }
        (Event::SetReleased { released, .. }, SetKind::Settlement, _) => (ObligationStep::Released, released),
        (Event::SetReleased { released, .. }, SetKind::Cancellation, _) => {
            (ObligationStep::CancellationEnded, released)
        }
        (_, SetKind::Settlement, Some(OpenSet { itemized, .. })) => (ObligationStep::Settled, itemized),
        (_, SetKind::Cancellation, Some(OpenSet { itemized, .. })) => (ObligationStep::Cancelled, itemized),
        (.., None) => return,
    };
    let (is_own_set, header @ &Header { height, wall_time_ms, .. }) =
        (set.tenderer == key, receipt.get_header());
    let other_party = if is_own_set { set.counterparty } else { set.tenderer };
    let obligations = || {
        itemized.references.iter().filter_map(|reference| book.get_obligation(other_party, reference.digest))
    };
    let end = open_set.map(|&OpenSet { tender_sequence, .. }| ObligationEnd {
        position: header.into(),
        wall_time_ms,
        tender_sequence,
        final_sequence: sequence,
    });
    let final_state = match step {
        ObligationStep::Settled => end.map(ObligationState::Settled),
        ObligationStep::Cancelled => end.map(ObligationState::Cancelled),
        _ => None,
    };
    if let Some(state) = final_state {
        for status in obligations().map(|booked| create_status(&context.market, booked, state)) {
            context.history.recent.insert_row(Section::EndedObligations, &(key, status.nullifier), &status);
        }
    }
    let nullifiers = obligations().map(|booked| booked.obligation.nullifier).collect();
    let update = ObligationUpdate { sequence, height, wall_time_ms, step, is_own_set, nullifiers };
    context.history.recent.insert_row(Section::ObligationUpdates, &(key, sequence), &update);
    // While the gateway catches up, a step that is not final may be older than one that the member has seen.
    if final_state.is_some() || context.complete.is_some() {
        context.emit_event(account, EventKind::Obligations(update), Some(receipt.clone()));
    }
}
