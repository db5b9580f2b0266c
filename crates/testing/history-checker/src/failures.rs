//! Checks that each order ends, that its named dealers were asked, and that a failure has a cause.

use std::{collections::HashMap, ops::RangeInclusive};

use vireo_crypto::PublicKey;
use vireo_gateway::api::Failure;
use vireo_protocol::{AssetId, Nullifier, Party};

use crate::{
    Context, Promise,
    auctions::AuctionAudit,
    deliveries::compute_delivery,
    market_changes::{Suspensions, was_frozen},
    observations::{Observations, ObservedOrder, SentLine, SentOrder, compute_fingerprint},
    report::require,
};

/// The time in which a gateway learns that a freeze has ended.
const UNFREEZE_DELAY_MS: u64 = 5_000;

/// Returns the asset that the client delivers on `line`, and the most that it can deliver.
fn compute_max_delivery(context: Context, sent: &SentOrder, line: &SentLine) -> Option<(AssetId, u128)> {
    compute_delivery(context, sent, line, Party::Client, line.get_limit())
}

/// A lower bound on each client's holdings: its first balance, less the most that its orders can deliver.
struct Funds(HashMap<(PublicKey, AssetId), Holding>);

#[derive(Default)]
struct Holding {
    amount: u128,
    /// When the client sent the first order that the holding may not cover.
    exhausted_us: Option<u64>,
}

impl Funds {
    fn new(context: Context, observations: &Observations) -> Self {
        let first_reads: HashMap<_, _> =
            observations.balance_reads.iter().rev().map(|(account, balances)| (*account, balances)).collect();
        let mut holdings = HashMap::<_, Holding>::new();
        for (account, balances) in first_reads {
            holdings.extend(balances.assets.iter().filter_map(|balance| {
                let holding = Holding { amount: balance.available, exhausted_us: None };
                Some(((account, context.market.get_asset_id(&balance.asset)?), holding))
            }));
        }
        let mut orders: Vec<_> =
            observations.orders.values().filter_map(|order| order.sent.as_ref()).collect();
        orders.sort_unstable_by_key(|sent| sent.sent_us);
        for sent in orders {
            for (asset, amount) in
                sent.lines.iter().filter_map(|line| compute_max_delivery(context, sent, line))
            {
                let holding = holdings.entry((sent.client, asset)).or_default();
                match holding.amount.checked_sub(amount) {
                    Some(remainder) => holding.amount = remainder,
                    None => _ = holding.exhausted_us.get_or_insert(sent.sent_us),
                }
            }
        }
        Self(holdings)
    }

    fn covers_order(&self, context: Context, sent: &SentOrder, end_us: u64) -> bool {
        sent.lines.iter().all(|line| {
            compute_max_delivery(context, sent, line).is_some_and(|(asset, _)| {
                self.0[&(sent.client, asset)].exhausted_us.is_none_or(|time_us| time_us > end_us)
            })
        })
    }
}

struct FailureAudit<'a> {
    context: Context<'a>,
    observations: &'a Observations,
    auctions: &'a AuctionAudit<'a>,
    funds: Funds,
}

/// An order that has traded or failed in this history.
struct EndedOrder<'a> {
    nullifier: Nullifier,
    order: &'a ObservedOrder,
    sent: &'a SentOrder,
    end_us: u64,
    open_ms: RangeInclusive<u64>,
}

pub(crate) fn check_order_outcomes(context: Context, observations: &Observations, auctions: &AuctionAudit) {
    let audit = FailureAudit { context, observations, auctions, funds: Funds::new(context, observations) };
    let suspensions = Suspensions::new(context.market);
    for (&nullifier, order) in &observations.orders {
        let Some(sent) = &order.sent else { continue };
        require!(
            context,
            P13,
            order.is_final || !observations.is_complete,
            "the replay finished, but order {nullifier:.16} has no final status"
        );
        // The history does not show when a change suspended an instrument or a member.
        if let Some(end_us) =
            order.auction_end_us.filter(|_| !suspensions.affects_order(context.market, sent))
        {
            let open_ms = observations.compute_unix_ms(sent.sent_us)..=observations.compute_unix_ms(end_us);
            let start_ms = open_ms.start().saturating_sub(UNFREEZE_DELAY_MS);
            let is_frozen = |member| {
                was_frozen(context.configuration, member, start_ms, |header| {
                    header.wall_time_ms <= *open_ms.end()
                })
            };
            if is_frozen(compute_fingerprint(&sent.client)) || sent.dealers.iter().copied().any(is_frozen) {
                continue;
            }
            let ended = EndedOrder { nullifier, order, sent, end_us, open_ms };
            audit.check_requests(&ended);
            audit.check_failure(&ended);
        }
    }
}

impl FailureAudit<'_> {
    /// Checks that an order whose auction had a result was shown to every dealer that it named.
    fn check_requests(&self, EndedOrder { nullifier, order, sent, end_us, open_ms }: &EndedOrder) {
        // A dealer without credit is not shown a netted order, and the history has no credit limits.
        if sent.is_netted || !matches!(order.failure, None | Some(Failure::NoTrade | Failure::QuoteTimeout)) {
            return;
        }
        let (context, observations) = (self.context, self.observations);
        // The replay stops reading requests at its last final status, so it can miss one that has timed out.
        let can_be_unread = (open_ms.end().saturating_sub(*open_ms.start())
            >= context.market.quote_timeout_ms
            || !observations.is_complete)
            && observations.is_near_end(*end_us);
        for &dealer in &sent.dealers {
            require!(
                context,
                P12,
                order.quotes.iter().any(|quote| quote.dealer == dealer)
                    || can_be_unread
                    || observations.can_lose_request(context, dealer, open_ms),
                "order {nullifier:.16} named a dealer that was never asked"
            );
        }
        context.findings.add_count(Promise::P12, "named dealers", sent.dealers.len());
    }

    fn check_failure(&self, EndedOrder { nullifier, order, sent, end_us, open_ms }: &EndedOrder) {
        let (context, observations) = (self.context, self.observations);
        let Some(failure) = order.failure else { return };
        // A market change can make an open order invalid, or move its collar.
        let has_known_limits =
            context.has_constant_reference_data || sent.lines.iter().all(|line| line.limit_price.is_some());
        if !has_known_limits
            || failure == Failure::Duplicate
            || (failure == Failure::CreditLimit && sent.is_netted)
            || (failure == Failure::Refused && context.market.get_sequence() > 0)
        {
            return;
        }
        let is_tradable = order.quotes.iter().any(|quote| {
            quote.prices.len() == sent.lines.len()
                && sent.is_within_limits(quote.prices.iter().copied())
                && (0..)
                    .zip(&context.configuration.venues)
                    .all(|(venue, _)| self.auctions.is_timely(*nullifier, order, venue, open_ms, quote))
        });
        // `NoTrade` and `Unfunded` state facts about quotes and holdings, which no delay makes true.
        let is_delayed = !matches!(failure, Failure::NoTrade | Failure::Unfunded)
            && observations.can_delay_order(&sent.client, open_ms);
        require!(
            context,
            P12,
            !is_tradable
                || is_delayed
                || !(sent.is_netted || self.funds.covers_order(context, sent, *end_us)),
            "order {nullifier:.16} failed as {failure:?}, with funds and a timely quote within its limits"
        );
        context.findings.add_count(Promise::P12, "failures compared with their quotes", 1);
    }
}
