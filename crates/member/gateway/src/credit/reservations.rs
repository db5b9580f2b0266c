//! One account's reservations of credit, and the queue of requests for them. It reads no limit and no clock.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::PublicKey;
use vireo_market::Date;
use vireo_protocol::Nullifier;

use super::value::Notional;
use crate::api::OrderAlias;

/// What credit is reserved for.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CreditHolder {
    /// A dealer's quotes for the attempts at one order with equal amounts, of which the ledger books one at most.
    Award(OrderAlias, Notional),
    Order(Nullifier),
}

/// A trade with any one of `counterparties`.
#[derive(Clone)]
pub(crate) struct CreditRequest {
    pub counterparties: Vec<PublicKey>,
    pub notional: Notional,
    pub value_date: Date,
}

/// The counterparties against which a request now holds credit. An empty list is a refusal.
pub(crate) type CreditAnswer = (CreditHolder, Vec<PublicKey>);

/// Whether a credit limit admits a further trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Capacity {
    Free,
    /// It does once enough reservations have ended without a trade.
    Reserved,
    /// The booked trades or the limit's terms exclude it.
    Exhausted,
}

/// The classes of requests, in the order in which they are served.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// A correct venue member has awarded the quote. A lying one can award any.
    ConfirmedAward,
    Award,
    /// Its auction has yet to start.
    Order,
}

#[derive(Default)]
pub(super) struct Reservations {
    /// The counterparties and the amount of each reservation.
    grants: BTreeMap<CreditHolder, (Vec<PublicKey>, Notional)>,
    /// The sum of `grants`.
    totals: BTreeMap<PublicKey, Notional>,
    /// The second part of the key is the order of arrival.
    queue: BTreeMap<(Priority, u64), (CreditHolder, CreditRequest)>,
    queue_keys: BTreeMap<CreditHolder, (Priority, u64)>,
    request_count: u64,
}

impl Reservations {
    pub fn has_requests(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn is_granted(&self, holder: &CreditHolder) -> bool {
        self.grants.contains_key(holder)
    }

    pub fn get_total(&self, counterparty: &PublicKey) -> Option<&Notional> {
        self.totals.get(counterparty)
    }

    /// Returns the orders that hold a reservation against `counterparty`.
    pub fn list_orders(&self, counterparty: PublicKey) -> impl Iterator<Item = Nullifier> {
        self.grants.iter().filter_map(move |(holder, (counterparties, _))| match holder {
            CreditHolder::Order(nullifier) if counterparties.contains(&counterparty) => Some(*nullifier),
            _ => None,
        })
    }

    /// Queues `request`, unless `holder` has one. `holder` must have no reservation.
    pub fn push_request(&mut self, holder: CreditHolder, request: CreditRequest) {
        if !self.queue_keys.contains_key(&holder) {
            self.request_count += 1;
            let priority =
                if matches!(holder, CreditHolder::Order(_)) { Priority::Order } else { Priority::Award };
            let key = (priority, self.request_count);
            self.queue_keys.insert(holder.clone(), key);
            self.queue.insert(key, (holder, request));
        }
    }

    pub fn confirm_award(&mut self, holder: &CreditHolder) {
        if let Some(key) = self.queue_keys.get_mut(holder)
            && let Some(entry) = self.queue.remove(key)
        {
            key.0 = Priority::ConfirmedAward;
            self.queue.insert(*key, entry);
        }
    }

    /// Reserves without a check, in place of any reservation or request of `holder`.
    pub fn insert_grant(&mut self, holder: CreditHolder, counterparties: Vec<PublicKey>, notional: Notional) {
        self.release(&holder);
        counterparties.iter().for_each(|key| self.totals.entry(*key).or_default().add_notional(&notional));
        self.grants.insert(holder, (counterparties, notional));
    }

    /// Ends the reservation or the request of `holder`.
    pub fn release(&mut self, holder: &CreditHolder) {
        self.queue_keys.remove(holder).map(|key| self.queue.remove(&key));
        let Some((counterparties, notional)) = self.grants.remove(holder) else { return };
        for counterparty in counterparties {
            let total = self.totals.entry(counterparty).or_default();
            total.subtract_notional(&notional);
            if total.is_empty() {
                self.totals.remove(&counterparty);
            }
        }
    }

    /// Answers each request that need not wait, with those of its counterparties that are not [`Capacity::Exhausted`].
    ///
    /// A request waits while one of them is [`Capacity::Reserved`], or an earlier request waits for one. So reservations
    /// neither cost an order a dealer, nor starve a large request. `check_capacity` gets the counterparty's reserved total.
    pub fn advance(
        &mut self,
        mut check_capacity: impl FnMut(&PublicKey, &CreditRequest, Option<&Notional>) -> Capacity,
    ) -> Vec<CreditAnswer> {
        let (mut answers, mut awaited_counterparties) = (Vec::new(), BTreeSet::new());
        for key in Vec::from_iter(self.queue.keys().copied()) {
            let (request, mut counterparties) = (&self.queue[&key].1, Vec::new());
            let awaited_counterparty =
                request.counterparties.iter().find(|&counterparty| {
                    match check_capacity(counterparty, request, self.totals.get(counterparty)) {
                        Capacity::Exhausted => false,
                        Capacity::Reserved => true,
                        Capacity::Free => {
                            counterparties.push(*counterparty);
                            awaited_counterparties.contains(counterparty)
                        }
                    }
                });
            if let Some(counterparty) = awaited_counterparty {
                awaited_counterparties.insert(*counterparty);
                continue;
            }
            let (holder, request) = self.queue.remove(&key).expect("the key was just listed");
            self.queue_keys.remove(&holder);
            if !counterparties.is_empty() {
                self.insert_grant(holder.clone(), counterparties.clone(), request.notional);
            }
            answers.push((holder, counterparties));
        }
        answers
    }
}

#[cfg(test)]
mod tests {
    use vireo_market::Market;
    use vireo_prover::testing::{BOND_ID, create_market_spec};

    use super::*;

    const LIMIT: u128 = 10;

    /// Each counterparty is a byte. The first has 6 booked.
    struct Fixture(Market, Reservations);

    impl Fixture {
        fn push_order(&mut self, id: u8, amount: u64, counterparties: &[u8]) {
            let request = CreditRequest {
                counterparties: counterparties.iter().map(|byte| PublicKey([*byte; 32])).collect(),
                notional: Notional::from_lines(&self.0, [(&BOND_ID.parse().unwrap(), amount)].into_iter()),
                value_date: self.0.settlement_date,
            };
            self.1.push_request(CreditHolder::Order(Nullifier([id; 32])), request);
        }

        fn advance(&mut self) -> Vec<(u8, Vec<u8>)> {
            let compute_value =
                |notional: &Notional| notional.compute_value(&self.0, "USD".parse().unwrap()).unwrap();
            let answers = self.1.advance(|counterparty, request, reserved| {
                let value = compute_value(&request.notional) + if counterparty.0[0] == 0 { 6 } else { 0 };
                match (value <= LIMIT, value + reserved.map_or(0, compute_value) <= LIMIT) {
                    (false, _) => Capacity::Exhausted,
                    (true, false) => Capacity::Reserved,
                    (true, true) => Capacity::Free,
                }
            });
            Vec::from_iter(answers.into_iter().map(|(holder, counterparties)| {
                let CreditHolder::Order(nullifier) = holder else { unreachable!("the test has no award") };
                (nullifier.0[0], counterparties.iter().map(|key| key.0[0]).collect())
            }))
        }
    }

    #[test]
    fn serve_requests_in_order_and_drop_only_exhausted_counterparties() {
        let mut fixture = Fixture(create_market_spec().try_into().unwrap(), Reservations::default());
        fixture.push_order(1, 5, &[0, 1]);
        fixture.push_order(2, 6, &[1, 2]);
        fixture.push_order(3, 1, &[1]);
        fixture.push_order(4, 1, &[0]);
        fixture.push_order(5, 11, &[1, 2]);
        assert_eq!(fixture.advance(), [(1, vec![1]), (4, vec![0]), (5, vec![])]);
        assert_eq!(fixture.advance(), []);

        fixture.1.release(&CreditHolder::Order(Nullifier([1; 32])));
        assert_eq!(fixture.advance(), [(2, vec![1, 2]), (3, vec![1])]);

        (2..=4).for_each(|id| fixture.1.release(&CreditHolder::Order(Nullifier([id; 32]))));
        assert!(
            fixture.1.totals.is_empty() && fixture.1.grants.is_empty() && fixture.1.queue_keys.is_empty()
        );
    }
}
