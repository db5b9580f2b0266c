//! Claims the hosted accounts' coupons, passes on those that belong to a buyer, and redeems their matured bonds.
//!
//! An issuer learns a holding only after it has announced the payment, and then only its total.

mod attestations;
mod entitlements;
mod market_claims;
mod redemptions;
mod wallet_history;

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::{PublicKey, Signature};
use vireo_issuer::api::{IssuerCall, IssuerRequest, MAX_CLAIMS_PER_CALL};
use vireo_market::{Announcements, Asset, CouponRecord, Distribution, Request, list_market_commitments};
use vireo_protocol::{AssetId, DateBound, Receipt, Side};

use self::{
    attestations::Attestations,
    entitlements::{Entitlement, RecordedCoupon},
    market_claims::{list_market_claims, prune_deliveries, record_deliveries},
    redemptions::Redemptions,
    wallet_history::{MAX_HISTORY_BYTES, WalletHistory},
};
pub(crate) use self::{
    entitlements::Entitlements,
    market_claims::{Delivery, MarketClaim, is_market_claim_id},
};
use crate::{accounts::AccountIndex, context::Context, payments::Payments};

/// How often an issuer that owes something is asked for its announcements, and sent the unpaid claims.
const POLL_INTERVAL_MS: u64 = 2_000;
const MAX_ANNOUNCEMENTS_PER_ISSUER: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Distributions {
    /// Those of each asset that an account has held at a record time.
    recorded_coupons: BTreeMap<AssetId, Vec<RecordedCoupon>>,
    /// The market's sequence and the configuration's change count to which `recorded_coupons` belongs.
    recorded_version: Option<(u64, u32)>,
    /// By issuer.
    announcements: BTreeMap<PublicKey, Announcements>,
    /// The encoded size of the events in all accounts' wallet histories.
    history_byte_count: usize,
    /// Replaces [`MAX_HISTORY_BYTES`].
    pub max_history_byte_count: Option<usize>,
    next_poll_ms: u64,
    attestations: Attestations,
    redemptions: Redemptions,
}

/// Returns whether the market lacks an update from `record_time_ms` or earlier.
fn is_update_missing(Context { configuration, market, .. }: &Context, record_time_ms: u64) -> bool {
    let missing_update = list_market_commitments(configuration).nth(market.history.updates.len());
    missing_update.is_some_and(|(_, time_ms)| time_ms <= record_time_ms)
}

fn list_recorded_coupons(
    Context { configuration, market, .. }: &Context,
    asset: AssetId,
) -> Vec<RecordedCoupon> {
    let Some(Asset::Bond(id)) = market.get_asset(&asset) else { return Vec::new() };
    let cash_asset = market.get_line_assets(id, Side::Buy).expect("the instrument is listed").cash_asset;
    let mut coupons = Vec::new();
    for CouponRecord { coupon, record_time_ms } in market.list_recorded_coupons(configuration, id) {
        let distribution = Distribution { instrument: id.clone(), coupon_date: Some(coupon.date) };
        let legacy_times_ms = market.list_legacy_record_times_ms(configuration, &distribution);
        // The issuer pays one of these claims, and its payment ends all of them.
        coupons.extend(legacy_times_ms.into_iter().chain([record_time_ms]).map(|record_time_ms| {
            RecordedCoupon {
                distribution: distribution.clone(),
                record_time_ms,
                asset,
                issuer: configuration.issuers[cash_asset.get_issuer_index()],
            }
        }));
    }
    coupons
}

/// Returns whether the coupon is due, and one of `announcements` covers it.
fn is_payable(context: &Context, announcements: &Announcements, coupon: &Distribution) -> bool {
    coupon.coupon_date <= Some(context.market.settlement_date)
        && (context.market.find_recorded_coupon(&context.configuration, coupon))
            .is_some_and(|recorded| context.market.is_coupon_announced(&recorded, announcements))
}

/// Starts the transfer of each claim whose coupon `issuer` pays. A seller that awaits the same coupon gets it first.
fn pay_market_claims(
    context: &mut Context,
    payments: &mut Payments,
    issuer: PublicKey,
    announcements: &Announcements,
) {
    let mut claims = Vec::from_iter(list_market_claims(context));
    let mut payable_coupons = BTreeMap::new();
    claims.retain(|(account, MarketClaim { coupon, .. })| {
        let mut entitlements = context.accounts[*account].entitlements.coupons.iter();
        coupon.issuer == issuer
            && *(payable_coupons.entry(coupon.distribution.clone()))
                .or_insert_with(|| is_payable(context, announcements, &coupon.distribution))
            && !entitlements.any(|entitlement| entitlement.coupon.distribution == coupon.distribution)
    });
    claims.into_iter().for_each(|(account, claim)| payments.start_market_claim(context, account, claim));
}

/// No call needs a request id, since a reply states what it answers.
fn send_call(context: &mut Context, issuer: PublicKey, call: IssuerCall) {
    let issuer_key = context.configuration.get_accounts().get_issuer_key(issuer);
    context.effects.outbox.send(issuer_key, &IssuerRequest { request_id: 0, call });
}

impl Context {
    /// Returns the bound of the current date, or `None` while a missing update or a due roll may have ended that date.
    pub fn find_date_bound(&self) -> Option<DateBound> {
        let header = self.ledger.get_header()?;
        self.market.find_date_bound(&self.configuration).filter(|bound| !bound.is_exceeded(header))
    }

    /// Returns whether `request` could trade a bond after a record time, or be booked after its value date, as far as this gateway knows.
    pub fn may_cross_record_time(&self, request: &Request) -> bool {
        let (Self { market, configuration, .. }, is_netted) = (self, request.authorization.body.is_netted);
        let date = if is_netted {
            market.settlement_date.min(request.terms.settlement_date)
        } else {
            request.terms.settlement_date
        };
        let instruments = request.terms.lines.iter().map(|line| &line.instrument);
        !(request.authorization.body.date_bound)
            .is_some_and(|bound| market.is_date_bound_safe(configuration, bound, date))
            && (is_netted || market.requires_date_bound(instruments))
    }
}

impl Distributions {
    pub fn is_history_full(&self) -> bool {
        self.history_byte_count >= self.max_history_byte_count.unwrap_or(MAX_HISTORY_BYTES)
    }

    /// Exports the age of the oldest unpaid coupon in each stage, or 0.
    pub fn report_metrics(&self, context: &Context, report: &mut vireo_metrics::Report) {
        let stages = ["pending_trade", "attestation", "announcement", "payment"];
        let (mut record_times_ms, mut payable_coupons) =
            (BTreeMap::from(stages.map(|stage| (stage, u64::MAX))), BTreeMap::new());
        let market_claims = Vec::from_iter(list_market_claims(context));
        let entitlements = context.accounts.iter().flat_map(|account| &account.entitlements.coupons);
        let coupons = (entitlements.map(|entitlement| (&entitlement.coupon, Some(entitlement))))
            .chain(market_claims.iter().map(|(_, claim)| (&claim.coupon, None)));
        for (RecordedCoupon { distribution, issuer, record_time_ms, .. }, entitlement) in coupons {
            let check_payable = || {
                (self.announcements.get(issuer))
                    .is_some_and(|announcements| is_payable(context, announcements, distribution))
            };
            let stage = if entitlement.is_some_and(|entitlement| !entitlement.holding.is_final()) {
                "pending_trade"
            } else if entitlement
                .and_then(|entitlement| entitlement.find_unattested_range(&context.configuration))
                .is_some()
            {
                "attestation"
            } else if *payable_coupons.entry(distribution).or_insert_with(check_payable) {
                "payment"
            } else {
                "announcement"
            };
            record_times_ms.entry(stage).and_modify(|time_ms| *time_ms = *record_time_ms.min(time_ms));
        }
        let now_ms = context.ledger.get_header().map_or(0, |header| header.ledger_time_ms);
        report.add_gauges(
            "vireo_gateway_unpaid_coupon_age_seconds",
            "The ledger time since the record time of the oldest unpaid coupon",
            "stage",
            record_times_ms
                .into_iter()
                .map(|(stage, time_ms)| (stage, now_ms.saturating_sub(time_ms) as f64 / 1e3)),
        );
    }

    /// Must precede the application of `receipt` to the account's wallet.
    pub fn observe_receipt(&mut self, context: &mut Context, account: AccountIndex, receipt: &Receipt) {
        self.record_holdings(context, account, receipt.get_header().ledger_time_ms);
        if context.market.is_behind(&context.configuration) {
            let wallet = context.accounts[account].get_funds().share_wallet();
            let history = &mut context.accounts[account].entitlements.history;
            self.history_byte_count += history.get_or_insert(WalletHistory::new(wallet)).add_receipt(receipt);
        }
        context.accounts[account].entitlements.finish_claim(receipt.get_event());
        record_deliveries(context, account, receipt);
        self.redemptions.observe_event(account, receipt.get_event());
    }

    /// Records the account's holdings for each coupon whose record time is before `ledger_time_ms`.
    fn record_holdings(&mut self, context: &mut Context, account: AccountIndex, ledger_time_ms: u64) {
        let wallet = context.accounts[account].get_funds().share_wallet();
        context.accounts[account].entitlements.pass_changes(
            &context.configuration,
            ledger_time_ms,
            wallet.clone(),
        );
        let hosted = &mut context.accounts[account];
        hosted.entitlements.pass_rolls(
            &context.market,
            ledger_time_ms,
            wallet,
            &hosted.keys,
            &mut context.rng,
        );
        if hosted.entitlements.history.is_some() && !context.market.is_behind(&context.configuration) {
            (hosted.entitlements.history, self.history_byte_count) = (None, 0);
        }
        while let Some((time_ms, wallet)) = context.accounts[account].entitlements.get_first_snapshot()
            && !is_update_missing(context, time_ms)
        {
            let version = (context.market.get_sequence(), context.configuration.get_change_count());
            if self.recorded_version.replace(version) != Some(version) {
                self.recorded_coupons.clear();
            }
            let mut coupons = Vec::new();
            for asset in
                BTreeSet::from_iter(wallet.sum_notes().into_keys().chain(wallet.sum_escrows().into_keys()))
            {
                let recorded = self
                    .recorded_coupons
                    .entry(asset)
                    .or_insert_with(|| list_recorded_coupons(context, asset));
                coupons.extend(recorded.iter().filter(|coupon| coupon.record_time_ms == time_ms).cloned());
            }
            context.accounts[account].entitlements.resolve_snapshot(&coupons);
        }
    }

    pub fn handle_complete(&mut self, context: &mut Context, ledger_time_ms: u64) {
        (0..context.complete_account_count)
            .for_each(|account| self.record_holdings(context, account, ledger_time_ms));
        self.attestations.request_missing(context);
        if context.now_ms < self.next_poll_ms {
            return;
        }
        self.next_poll_ms = context.now_ms + POLL_INTERVAL_MS;
        let coupons = context.accounts.iter().flat_map(|account| &account.entitlements.coupons);
        let mut issuers: BTreeSet<_> = coupons.map(|entitlement| entitlement.coupon.issuer).collect();
        prune_deliveries(context);
        issuers.extend(list_market_claims(context).map(|(_, claim)| claim.coupon.issuer));
        let matured_bonds = self.redemptions.update_holdings(context, ledger_time_ms);
        issuers.extend(
            matured_bonds.iter().map(|asset| context.configuration.issuers[asset.get_issuer_index()]),
        );
        for issuer in issuers {
            let first_index = self.announcements.entry(issuer).or_default().len() as u64;
            send_call(context, issuer, IssuerCall::ListAnnouncements { first_index });
        }
    }

    pub fn handle_attestation(
        &mut self,
        context: &mut Context,
        node: PublicKey,
        request_id: u64,
        signatures: Vec<Signature>,
    ) {
        self.attestations.handle_response(context, node, request_id, signatures);
    }

    /// Claims all that `issuer` has announced and that is due.
    pub fn handle_announcements(
        &mut self,
        context: &mut Context,
        payments: &mut Payments,
        sender: PublicKey,
        page: Vec<(Distribution, u64)>,
    ) {
        let Some(issuer) = context.configuration.get_accounts().find_current_issuer(&sender) else { return };
        let Some(issuer_index) = context.configuration.issuers.iter().position(|key| *key == issuer) else {
            return;
        };
        let announcements = self.announcements.entry(issuer).or_default();
        announcements.extend(page.into_iter().take(MAX_ANNOUNCEMENTS_PER_ISSUER - announcements.len()));
        let (mut claims, mut payable_coupons) = (Vec::new(), BTreeMap::new());
        for account in context.accounts.iter() {
            for entitlement @ Entitlement { coupon, .. } in &account.entitlements.coupons {
                if coupon.issuer == issuer
                    && *(payable_coupons.entry(&coupon.distribution))
                        .or_insert_with(|| is_payable(context, announcements, &coupon.distribution))
                {
                    claims
                        .extend(entitlement.create_claim(&context.configuration, account.keys.get_account()));
                }
            }
        }
        for chunk in claims.chunks(MAX_CLAIMS_PER_CALL) {
            send_call(context, issuer, IssuerCall::ClaimCoupons(chunk.to_vec()));
        }
        pay_market_claims(context, payments, issuer, announcements);
        self.redemptions.start_redemptions(context, payments, issuer_index, announcements);
    }
}
