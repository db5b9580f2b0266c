//! Deposits, transfers, withdrawals and splits, each with other terms under the same id.

use rand::{
    RngExt,
    rngs::ChaCha8Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use vireo_crypto::PublicKey;
use vireo_gateway::api::{NewPayment, PaymentAction};
use vireo_market::Asset;

use super::MIN_QUANTITY;
use crate::{
    Plan,
    directory::{ASSETS, CLIENTS, DEALERS, ISSUER, get_key, get_member, get_name, parse_literal},
    plan::FAULT_PERIOD_MS,
};

/// Each note covers any order, and all of a member's orders together need less than one.
const MIN_NOTE_AMOUNT: u64 = 1 << 50;

#[derive(Clone, PartialEq, Eq)]
pub enum Operation {
    Payment { member: &'static str, payment: NewPayment },
    Deposit { operation_id: String, member: &'static str, notes: Vec<(Asset, u64)> },
}

impl Operation {
    /// Returns the id, which no operation of another sender has.
    pub fn get_id(&self) -> &str {
        match self {
            Self::Payment { payment, .. } => &payment.payment_id,
            Self::Deposit { operation_id, .. } => operation_id,
        }
    }

    /// Returns the gateway or issuer that carries out the operation.
    pub fn get_node(&self) -> PublicKey {
        match self {
            Self::Payment { member, .. } => get_member(member).gateway,
            Self::Deposit { .. } => get_key(ISSUER),
        }
    }
}

pub struct PlannedOperation {
    /// Counted from the end of funding.
    pub time_ms: u64,
    /// Two sets of terms with one id.
    pub variants: [Operation; 2],
    /// When the second variant is sent, if it does not wait for the first one's final answer.
    pub race_time_ms: Option<u64>,
}

pub fn create_deposit(
    rng: &mut ChaCha8Rng,
    name: &str,
    member: &'static str,
    notes_per_asset: usize,
) -> Operation {
    let assets =
        ASSETS.into_iter().flat_map(|asset| std::iter::repeat_n(parse_literal(asset), notes_per_asset));
    let notes = assets.map(|asset| (asset, rng.random_range(MIN_NOTE_AMOUNT..2 * MIN_NOTE_AMOUNT))).collect();
    Operation::Deposit { operation_id: format!("deposit-{name}"), member, notes }
}

fn create_deposit_variants(rng: &mut ChaCha8Rng) -> [Operation; 2] {
    let deposit = create_deposit(rng, "late", CLIENTS[0], 1);
    let mut other = deposit.clone();
    if let Operation::Deposit { member, notes, .. } = &mut other {
        match rng.random_range(0..3) {
            0 => *member = CLIENTS[1],
            1 => notes[0].0 = notes[1].0.clone(),
            _ => notes[0].1 += 1,
        }
    }
    [deposit, other]
}

/// Returns a transfer, a withdrawal or a split for `index` 0, 1 or 2, and a payment that differs in one term.
fn create_payment_variants(rng: &mut ChaCha8Rng, index: usize) -> [Operation; 2] {
    let [member, payee, other_payee] =
        [&CLIENTS[..], &DEALERS].concat().sample_array(rng).expect("there are three");
    let [asset, other_asset] = ASSETS.sample_array(rng).expect("there are two");
    let amount = rng.random_range(MIN_QUANTITY..2 * MIN_QUANTITY);
    let create_payment = |action_index, payee, asset, amount| {
        let action = match action_index {
            0 => PaymentAction::Transfer { payee: get_member(payee).id.clone(), amount },
            1 => PaymentAction::Withdraw { amount },
            _ => PaymentAction::Split { amounts: vec![amount] },
        };
        let payment = NewPayment {
            payment_id: format!("payment-{index}"),
            asset: parse_literal(asset),
            action,
            reference: String::new(),
        };
        Operation::Payment { member, payment }
    };
    let other = match rng.random_range(0..4) {
        0 => create_payment((index + 1) % 3, payee, asset, amount),
        1 => create_payment(index, payee, other_asset, amount),
        2 if index == 0 => create_payment(index, other_payee, asset, amount),
        _ => create_payment(index, payee, asset, amount + 1),
    };
    [create_payment(index, payee, asset, amount), other]
}

pub fn create_operations(rng: &mut ChaCha8Rng, plan: &Plan) -> Vec<PlannedOperation> {
    let create_operation = |index| {
        let variants =
            if index < 3 { create_payment_variants(rng, index) } else { create_deposit_variants(rng) };
        let fault = plan.list_faults(get_name(&variants[0].get_node())).choose(rng).filter(|_| rng.random());
        // Half of the operations of a faulty node are in progress when its fault starts.
        let (time_ms, race_time_ms) = match fault.map(|fault| &fault.period_ms) {
            Some(period_ms) => (period_ms.start.saturating_sub(rng.random_range(0..300)), period_ms.end),
            None => {
                let time_ms = rng.random_range(0..FAULT_PERIOD_MS);
                (time_ms, time_ms + rng.random_range(0..300))
            }
        };
        PlannedOperation { time_ms, variants, race_time_ms: rng.random::<bool>().then_some(race_time_ms) }
    };
    (0..4).map(create_operation).collect()
}
