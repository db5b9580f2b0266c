//! Market claims: the coupons that a seller owes its buyer, because a netted trade that was priced with them has settled
//! after their record time. See `journal/bug-netted-coupon-kept-by-seller.md`.
//!
//! Like entitlements, they are a function of the account's stream and the market's history. Each has a fixed payment id,
//! so the ledger applies its transfer once, whatever an earlier process has submitted.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;
use vireo_market::{CouponRecord, Distribution};
use vireo_protocol::{AssetId, Event, LineAssets, Nullifier, Receipt};
use vireo_prover::LineAmounts;

use super::entitlements::RecordedCoupon;
use crate::{
    accounts::AccountIndex, context::Context, netting::find_priced_coupons, payments::find_payment_sequence,
};

const PAYMENT_ID_PREFIX: &str = "market-claim-";

/// A settled line of an obligation, in which the account has delivered the traded asset.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Delivery {
    obligation: Nullifier,
    line_index: u32,
    buyer: PublicKey,
    assets: LineAssets,
    amounts: LineAmounts,
    ledger_time_ms: u64,
}

pub(crate) struct MarketClaim {
    pub(super) coupon: RecordedCoupon,
    pub payment_id: String,
    pub buyer: PublicKey,
    pub cash_asset: AssetId,
    pub amount: u64,
}

impl MarketClaim {
    /// Returns the id under which the issuer pays this coupon to its holders.
    pub fn format_reference(&self) -> String {
        self.coupon.distribution.to_string()
    }
}

/// Returns whether `payment_id` has the form that is reserved for a [`MarketClaim`].
pub(crate) fn is_market_claim_id(payment_id: &str) -> bool {
    (payment_id.strip_prefix(PAYMENT_ID_PREFIX).and_then(|suffix| suffix.split_once('-')))
        .is_some_and(|(obligation, _)| obligation.parse::<Nullifier>().is_ok())
}

impl Delivery {
    /// Returns the claims under the coupons that the market has recorded, unless the account has paid them.
    fn list_unpaid_claims(&self, context: &Context, account: AccountIndex) -> Vec<MarketClaim> {
        let (Context { configuration, market, .. }, LineAssets { traded_asset, cash_asset, .. }) =
            (context, self.assets);
        let Some(priced) = find_priced_coupons(market, &self.assets, self.amounts, market.settlement_date)
        else {
            return Vec::new();
        };
        let create_claim = |CouponRecord { coupon, record_time_ms }| {
            (record_time_ms < self.ledger_time_ms && priced.includes_coupon(&coupon)).then_some(())?;
            let rules = configuration.find_rules_at(record_time_ms);
            let amount = coupon.compute_amount(self.amounts.quantity, rules).filter(|amount| *amount > 0)?;
            let payment_id =
                format!("{PAYMENT_ID_PREFIX}{}-{}-{}", self.obligation, self.line_index, coupon.date);
            let coupon = RecordedCoupon {
                distribution: Distribution { instrument: priced.id.clone(), coupon_date: Some(coupon.date) },
                record_time_ms,
                asset: traded_asset,
                issuer: configuration.issuers[cash_asset.get_issuer_index()],
            };
            Some(MarketClaim { coupon, payment_id, buyer: self.buyer, cash_asset, amount })
        };
        (market.list_recorded_coupons(configuration, priced.id).into_iter().filter_map(create_claim))
            .filter(|claim| find_payment_sequence(context, account, &claim.payment_id).is_none())
            .collect()
    }

    /// A missing update or roll may have recorded a coupon before the delivery.
    fn may_have_unpaid_claims(&self, context: &Context, account: AccountIndex) -> bool {
        context.market.is_behind(&context.configuration)
            || context.market.is_roll_due(context.ledger.get_header())
            || !self.list_unpaid_claims(context, account).is_empty()
    }
}

/// Keeps the deliveries of a settled set that may have a claim. The account's wallet must not have `receipt` yet.
pub(super) fn record_deliveries(context: &mut Context, account: AccountIndex, receipt: &Receipt) {
    let Event::SetSettled(set) = receipt.get_event() else { return };
    let wallet = context.accounts[account].get_funds().share_wallet();
    let Some(open_set) = wallet.get_book().get_set(&set.compute_id()) else { return };
    for booked in wallet.get_book().list_set_obligations(open_set) {
        let lines = booked.obligation.lines.iter().zip(booked.lines.iter().flatten());
        for (line_index, (legs, line)) in (0..).zip(lines) {
            let delivery = Delivery {
                obligation: booked.obligation.nullifier,
                line_index,
                buyer: booked.counterparty,
                assets: legs.assets,
                amounts: line.amounts,
                ledger_time_ms: receipt.get_header().ledger_time_ms,
            };
            if legs.assets.select_leg(booked.role, (), ()).0 == legs.assets.traded_asset
                && delivery.may_have_unpaid_claims(context, account)
            {
                context.accounts[account].late_deliveries.push(delivery);
            }
        }
    }
}

/// Drops the deliveries whose claims are all paid.
pub(super) fn prune_deliveries(context: &mut Context) {
    for account in 0..context.complete_account_count {
        let mut deliveries = std::mem::take(&mut context.accounts[account].late_deliveries);
        deliveries.retain(|delivery| delivery.may_have_unpaid_claims(context, account));
        context.accounts[account].late_deliveries = deliveries;
    }
}

/// Returns the unpaid claims of the accounts that have caught up.
pub(super) fn list_market_claims(context: &Context) -> impl Iterator<Item = (AccountIndex, MarketClaim)> {
    (0..context.complete_account_count).flat_map(move |account| {
        (context.accounts[account].late_deliveries.iter())
            .flat_map(move |delivery| delivery.list_unpaid_claims(context, account))
            .map(move |claim| (account, claim))
    })
}
