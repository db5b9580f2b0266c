//! Derives what a netting submission must prove, and compares its events with what it authorizes.

use std::collections::BTreeMap;

use vireo_crypto::{Commitment, Point};
use vireo_protocol::{
    AssetId, Event, Header, ItemizedSet, NettingAction, NettingAuthorization, NettingEffects, NettingSet,
    NetworkId, SetKind, TenderedSet, list_input_nullifiers,
};

/// Returns the values that the proof must show in range, or `None` unless each listed commitment is the derived one.
pub(crate) fn derive_proved_values(body: &NettingAuthorization) -> Option<Vec<Point>> {
    let (mut balances, mut values) = (BTreeMap::<AssetId, Point>::new(), Vec::new());
    for input in &body.inputs {
        *balances.entry(input.asset).or_default() += decompress_point(input.commitment)?;
    }
    match &body.action {
        NettingAction::Tender(sets) => {
            for set in sets {
                let nets = sum_legs(set)?;
                nets.keys().eq(set.positions.iter().map(|position| &position.asset)).then_some(())?;
                for (position, net) in set.positions.iter().zip(nets.into_values()) {
                    let escrow = decompress_point(position.escrow)?;
                    ([net, escrow + net].map(|point| point.compress()) == [position.net, position.proceeds])
                        .then_some(())?;
                    *balances.entry(position.asset).or_default() -= escrow;
                    values.extend([escrow, escrow + net]);
                }
            }
        }
        NettingAction::Settle(sets) => {
            for position in sets.iter().flat_map(|set| &set.positions) {
                *balances.entry(position.asset).or_default() -= decompress_point(position.net)?;
            }
        }
        NettingAction::Cancel(_) | NettingAction::Release(_) => {}
    }
    values.extend(balances.values());
    let is_derived = |output: &vireo_protocol::Output| {
        balances.get(&output.asset).is_some_and(|balance| balance.compress() == output.commitment)
    };
    body.outputs.iter().all(is_derived).then_some(values)
}

fn decompress_point(commitment: Commitment) -> Option<Point> {
    commitment.decompress().ok()
}

/// Returns what the tenderer receives of each asset, minus what it delivers.
fn sum_legs(set: &TenderedSet) -> Option<BTreeMap<AssetId, Point>> {
    let mut nets = BTreeMap::<_, Point>::new();
    for tendered in set.obligations.iter().filter(|_| set.kind == SetKind::Settlement) {
        for line in &tendered.obligation.lines {
            let [delivered, received] = [tendered.role, tendered.role.get_counterparty()]
                .map(|payer| line.assets.select_leg(payer, line.quantity, line.cash));
            *nets.entry(delivered.0).or_default() -= decompress_point(delivered.1)?;
            *nets.entry(received.0).or_default() += decompress_point(received.1)?;
        }
    }
    Some(nets)
}

/// Returns whether `body` authorizes exactly `set_events` and `effects` in the block of `header`.
pub(crate) fn authorizes_events(
    network_id: &NetworkId,
    header: &Header,
    body: &NettingAuthorization,
    set_events: &[&Event],
    effects: &NettingEffects,
) -> bool {
    let is_accepted = |sets: &[NettingSet], create_event: fn(_) -> Event| {
        let events = Vec::from_iter(sets.iter().map(|set| create_event(set.clone().into())));
        events.iter().eq(set_events.iter().copied())
            && sets.iter().all(|set| set.counterparty == body.account)
    };
    let is_tender = matches!(body.action, NettingAction::Tender(_));
    let has_signed_sets = match &body.action {
        NettingAction::Tender(sets) => {
            let mut opened = set_events.iter().peekable();
            let is_opened = |set: &ItemizedSet, event: &Event| matches!(event, Event::SetTendered(tendered) if **tendered == *set);
            let sets = sets.iter().map(|set| set.derive_set(body.account, header.ledger_time_ms));
            let refused = Vec::from_iter(sets.filter(|set| opened.next_if(|event| is_opened(set, event)).is_none()));
            opened.next().is_none() && refused.iter().eq(effects.refused_sets.iter().map(|set| &**set))
        }
        NettingAction::Settle(sets) => is_accepted(sets, Event::SetSettled),
        NettingAction::Cancel(sets) => is_accepted(sets, Event::SetCancelled),
        NettingAction::Release(sets) => set_events.iter().all(|event| {
            matches!(event, Event::SetReleased { released, signer } if *signer == body.account && sets.contains(released))
        }),
    };
    has_signed_sets
        && (is_tender || effects.refused_sets.is_empty())
        && header.ledger_time_ms < body.expiry_ms
        && (effects.account, effects.nullifier) == (body.account, body.compute_nullifier(network_id))
        && effects.outputs == body.outputs
        && effects.spent_notes.iter().copied().eq(list_input_nullifiers(body.account, &body.inputs))
}
