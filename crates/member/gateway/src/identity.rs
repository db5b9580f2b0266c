//! What an order id means. Each attempt carries the fingerprint of its order's terms to the ledger, so that a gateway
//! with any disk can tell a repeated order from another one with the same id.
//!
//! The fingerprint is encrypted into the salt of the client's memo, as `nonce | tag | ciphertext`. That adds no byte
//! to a trade, and the salt is still pseudorandom without the viewing key.

use vireo_market::Market;
use vireo_protocol::{Event, Mode, Nullifier, Receipt, compute_margin};
use vireo_prover::ViewingKey;

use crate::{
    api::{ApiError, ErrorCode, NewOrder, NewOrderV1, OrderMode, TradeStatus},
    finished::Fingerprint,
};

impl NewOrder {
    /// Returns whether the gateway takes `other` for a repetition of this order.
    pub fn has_equal_terms(&self, other: &Self) -> bool {
        compute_fingerprint(self) == compute_fingerprint(other)
    }
}

/// A repeated order is compared with a stored fingerprint in every sequence of this many dealers.
const MAX_PERMUTED_DEALERS: usize = 5;

/// Covers every term of `order`, but not the sequence of its dealers.
pub(crate) fn compute_fingerprint(order: &NewOrder) -> Fingerprint {
    let mut order = order.clone();
    order.dealers.sort_unstable();
    order.dealers.dedup();
    hash_terms(order)
}

/// An order without currency values has the fingerprint that log version 3 gave it.
fn hash_terms(order: NewOrder) -> Fingerprint {
    let (mut currency_values, terms) = (order.currency_values.clone(), NewOrderV1::from(order));
    currency_values.sort();
    if currency_values.is_empty() {
        Fingerprint::new(&terms)
    } else {
        Fingerprint::new(&(terms, currency_values))
    }
}

/// Returns whether `order` has `fingerprint` with some sequence of its dealers from `first_index` on.
fn has_permutation(order: &mut NewOrder, first_index: usize, fingerprint: Fingerprint) -> bool {
    if first_index == order.dealers.len() {
        return hash_terms(order.clone()) == fingerprint;
    }
    (first_index..order.dealers.len()).any(|index| {
        order.dealers.swap(first_index, index);
        let is_found = has_permutation(order, first_index + 1, fingerprint);
        order.dealers.swap(first_index, index);
        is_found
    })
}

fn apply_keystream(key: &ViewingKey, nullifier: &Nullifier, prefix: &[u8], bytes: &[u8]) -> [u8; 8] {
    let keystream = key.0.derive_digest("vireo/fingerprint-keystream", &(nullifier, prefix));
    std::array::from_fn(|index| bytes[index] ^ keystream.0[index])
}

/// Returns the memo salt of an attempt. `nonce` is random, so that each attempt has its own memo key.
pub(crate) fn seal_fingerprint(
    key: &ViewingKey,
    nullifier: &Nullifier,
    nonce: [u8; 4],
    fingerprint: Fingerprint,
) -> [u8; 16] {
    let tag = key.0.derive_digest("vireo/fingerprint-tag", &(nullifier, nonce, fingerprint));
    let mut salt = [0; 16];
    let (prefix, ciphertext) = salt.split_at_mut(8);
    prefix[..4].copy_from_slice(&nonce);
    prefix[4..].copy_from_slice(&tag.0[..4]);
    ciphertext.copy_from_slice(&apply_keystream(key, nullifier, prefix, &fingerprint.to_bytes()));
    salt
}

/// Returns the fingerprint in the first event of a client's trade. A trade that predates log version 4 has none.
pub(crate) fn open_fingerprint(key: &ViewingKey, receipt: &Receipt) -> Option<Fingerprint> {
    let (Event::TradeSettled(effects) | Event::TradeBooked(effects) | Event::ClaimAccepted { effects, .. }) =
        receipt.get_event()
    else {
        return None;
    };
    let (nullifier, salt) = (&effects.reference.nullifier, effects.client.memo.0.first_chunk::<16>()?);
    let fingerprint = Fingerprint::from_bytes(apply_keystream(key, nullifier, &salt[..8], &salt[8..]));
    (seal_fingerprint(key, nullifier, *salt.first_chunk()?, fingerprint) == *salt).then_some(fingerprint)
}

/// Returns whether `trade` honours each term of `order` that its event opens to.
///
/// The ledger names assets, so a trade in a second listing of a pair has the instrument of the first.
pub(crate) fn is_honoured(market: &Market, order: &NewOrder, trade: &TradeStatus) -> bool {
    let is_dealer_named = trade.counterparty.as_ref().is_some_and(|dealer| order.dealers.contains(dealer));
    (is_dealer_named || order.dealers.is_empty())
        && (trade.mode == Mode::Proven || order.mode == OrderMode::Optimistic)
        && trade.is_netted() == order.mode.is_netted()
        && trade.lines.len() == order.lines.len()
        && order.lines.iter().zip(&trade.lines).all(|(line, traded)| {
            market
                .get_line_assets(&line.instrument, line.side)
                .is_some_and(|assets| market.get_line_assets(&traded.instrument, traded.side) == Some(assets))
                && line.quantity == traded.quantity
                && line.limit_price.is_none_or(|limit| {
                    compute_margin(line.side, i128::from(traded.price), limit.into()) >= 0
                })
                && order.settlement_date.is_none_or(|date| date == traded.settlement_date)
        })
}

/// Fails unless `order` repeats the one that has `fingerprint` or, if that is unknown, the one that made `trade`.
pub(crate) fn check_repetition(
    order: &NewOrder,
    fingerprint: Option<Fingerprint>,
    trade: Option<(&Market, &TradeStatus)>,
) -> Result<(), ApiError> {
    let is_equal = match fingerprint {
        // A stored fingerprint may cover the dealers in the sequence of its order.
        Some(fingerprint) => {
            let first_index = order.dealers.len().saturating_sub(MAX_PERMUTED_DEALERS);
            fingerprint == compute_fingerprint(order)
                || has_permutation(&mut order.clone(), first_index, fingerprint)
        }
        None => trade.is_some_and(|(market, trade)| is_honoured(market, order, trade)),
    };
    is_equal.then_some(()).ok_or_else(|| {
        let mut message = format!("order_id {:?} is in use with other arguments", order.order_id);
        if fingerprint.is_some() && order.dealers.len() > MAX_PERMUTED_DEALERS {
            message += &format!(
                ", or an earlier release has stored it with its over {MAX_PERMUTED_DEALERS} dealers in another sequence, \
                 which a repeat must keep"
            );
        }
        ApiError::new(ErrorCode::Conflict, message)
    })
}

#[cfg(test)]
mod tests {
    use vireo_market::Instrument;
    use vireo_protocol::{Party, Side};
    use vireo_prover::testing::{BOND_ID, FX_ID, create_market_spec};

    use super::*;
    use crate::api::{LedgerPosition, NewOrderLine, TradeLine, TradeStage};

    fn create_order(dealers: &str) -> NewOrder {
        NewOrder {
            order_id: "a".to_owned(),
            reference: String::new(),
            lines: Vec::new(),
            dealers: dealers.chars().map(|name| format!("dealer-{name}").parse().unwrap()).collect(),
            mode: OrderMode::Proven,
            path_count: 1,
            settlement_date: None,
            lifetime_ms: None,
            received_unix_ms: None,
            currency_values: Vec::new(),
        }
    }

    fn is_repetition(stored_dealers: &str, dealers: &str) -> bool {
        check_repetition(&create_order(dealers), Some(hash_terms(create_order(stored_dealers))), None).is_ok()
    }

    #[test]
    fn accept_a_repeat_of_an_order_that_was_stored_with_unsorted_dealers() {
        assert!(is_repetition("ba", "ab") && is_repetition("ecadb", "abcde"));
        assert!(is_repetition("gfedcba", "gfedcba"));
        assert!(!is_repetition("ba", "ac") && !is_repetition("ba", "abc"));
    }

    #[test]
    fn accept_the_repeat_of_a_trade_without_a_fingerprint_in_a_second_listing() {
        let mut spec = create_market_spec();
        let pair =
            spec.instruments.iter().find(|instrument| instrument.id.as_str() == FX_ID).unwrap().clone();
        spec.instruments.push(Instrument { id: "SECOND".parse().unwrap(), ..pair.clone() });
        let market = Market::try_from(spec).unwrap();
        let line = TradeLine {
            instrument: pair.id,
            side: Side::Buy,
            quantity: 100,
            price: 1,
            principal: 0,
            accrued: 0,
            cash: 0,
            settlement_date: market.settlement_date,
        };
        let trade = TradeStatus {
            nullifier: Nullifier([0; 32]),
            party: Party::Client,
            counterparty: None,
            venue: 0,
            mode: Mode::Proven,
            lines: vec![line],
            accepted: LedgerPosition { height: 1, ledger_time_ms: 1 },
            challenge_deadline_ledger_ms: None,
            was_challenged: false,
            stage: TradeStage::Pending,
        };

        let results =
            [("SECOND", Side::Buy), ("SECOND", Side::Sell), (BOND_ID, Side::Buy)].map(|(id, side)| {
                let lines = vec![NewOrderLine {
                    instrument: id.parse().unwrap(),
                    side,
                    quantity: 100,
                    limit_price: None,
                }];
                check_repetition(&NewOrder { lines, ..create_order("") }, None, Some((&market, &trade)))
                    .is_ok()
            });

        assert_eq!(results, [true, false, false]);
    }

    #[test]
    #[should_panic(expected = "the repeat conflicts")]
    fn accept_a_sorted_repeat_of_an_order_that_was_stored_with_six_unsorted_dealers() {
        assert!(is_repetition("fedcba", "abcdef"), "the repeat conflicts");
    }

    #[test]
    fn name_the_sequence_of_dealers_as_a_cause_of_a_conflict_only_for_more_than_five() {
        for (stored_dealers, dealers, is_cause_expected) in
            [("fedcba", "abcdef", true), ("edcba", "abcdf", false)]
        {
            let fingerprint = Some(hash_terms(create_order(stored_dealers)));
            let error = check_repetition(&create_order(dealers), fingerprint, None).unwrap_err();
            assert_eq!(error.code, ErrorCode::Conflict);
            assert_eq!(error.message.contains("dealers in another sequence"), is_cause_expected, "{error}");
        }
    }
}
