//! Records the quotes whose notes the ledger has refused, until their orders' next quotes get exclusive notes.
//!
//! A record outlasts its request, since the next attempt can wait at the client's gateway and for a slow dealer.

use std::collections::VecDeque;

use foldhash::HashMap;
use vireo_market::Request;
use vireo_protocol::LineAssets;

use crate::{accounts::AccountIndex, api::OrderAlias, context::Context};

/// How many attempt lifetimes a record lasts: two for the next attempt to start, and one for its answer.
const RETENTION_ATTEMPT_COUNT: u64 = 3;

type CollisionKey = (OrderAlias, AccountIndex);

struct Collision {
    /// The assets and the quantity of each line.
    lines: Vec<(LineAssets, u64)>,
    expiry_ms: u64,
}

#[derive(Default)]
pub(super) struct Collisions {
    by_order: HashMap<CollisionKey, Collision>,
    /// On ledger time, in order of insertion.
    expiries: VecDeque<(u64, CollisionKey)>,
}

fn list_lines(request: &Request) -> impl Iterator<Item = (LineAssets, u64)> {
    let lines = request.authorization.body.lines.iter().zip(&request.terms.lines);
    lines.map(|(signed, line)| (signed.assets, line.quantity))
}

impl Collisions {
    pub fn insert_collision(&mut self, context: &Context, key: CollisionKey, request: &Request) {
        let expiry_ms =
            context.estimate_ledger_time_ms() + RETENTION_ATTEMPT_COUNT * context.get_attempt_lifetime_ms();
        self.by_order.insert(key, Collision { lines: list_lines(request).collect(), expiry_ms });
        self.expiries.push_back((expiry_ms, key));
    }

    /// Returns, once, whether a quote for the order has collided and `request` has the same lines.
    pub fn take_collision(&mut self, key: &CollisionKey, request: &Request) -> bool {
        self.by_order.remove(key).is_some_and(|collision| list_lines(request).eq(collision.lines))
    }

    pub fn remove_expired_collisions(&mut self, ledger_time_ms: u64) {
        while let Some((_, key)) = self.expiries.pop_front_if(|(expiry_ms, _)| *expiry_ms <= ledger_time_ms) {
            if self.by_order.get(&key).is_some_and(|collision| collision.expiry_ms <= ledger_time_ms) {
                self.by_order.remove(&key);
            }
        }
    }
}
