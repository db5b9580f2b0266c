//! Describes the records that a settlement node stores of a trade.

use vireo_protocol::{Event, Receipt, Refusal, TradeEffects, TradeReference};

use super::Row;

/// Returns the trade that `event` concerns.
pub(super) fn get_reference(event: &Event) -> Option<&TradeReference> {
    match event {
        Event::ClaimChallenged { reference, .. }
        | Event::ClaimDefended { reference, .. }
        | Event::ClaimSettled { reference, .. }
        | Event::ClaimRejected { reference, .. }
        | Event::InstructionRefused { reference, .. } => Some(reference),
        _ => get_effects(event).map(|effects| &effects.reference),
    }
}

/// Returns the effects of the trade that `event` puts on the ledger.
pub(super) fn get_effects(event: &Event) -> Option<&TradeEffects> {
    match event {
        Event::TradeSettled(effects) | Event::TradeBooked(effects) | Event::ClaimAccepted { effects, .. } => {
            Some(effects)
        }
        _ => None,
    }
}

pub(super) fn list_node_rows(receipts: &[Receipt]) -> Vec<Row> {
    let mut rows = Vec::new();
    for receipt in receipts {
        let mut label = format!("block {}", receipt.get_header().height);
        let texts = describe_event(receipt.get_event());
        rows.extend(texts.into_iter().map(|text| Row::new(std::mem::take(&mut label), text)));
    }
    rows
}

fn describe_event(event: &Event) -> Vec<String> {
    match event {
        Event::SetTendered(tendered) => return vec![format!("SetTendered, by {:.8}", tendered.set.tenderer)],
        Event::SetReleased { .. } => return vec!["SetReleased".into()],
        Event::SetSettled(set) => {
            let nets = set
                .positions
                .iter()
                .map(|position| format!("  net       {:.8} of asset {:.8}", position.net, position.asset));
            return [format!("SetSettled, by {:.8}", set.counterparty)].into_iter().chain(nets).collect();
        }
        _ => {}
    }
    let Some(TradeReference { nullifier, venue, .. }) = get_reference(event) else { return Vec::new() };
    let mut texts = match event {
        Event::TradeSettled(_) => vec![format!("TradeSettled, from venue {venue}")],
        Event::TradeBooked(_) => vec![format!("TradeBooked, from venue {venue}")],
        Event::ClaimAccepted { .. } => vec![format!("ClaimAccepted, from venue {venue}")],
        Event::ClaimChallenged { challenger, .. } => vec![format!("ClaimChallenged, by {challenger:.8}")],
        Event::ClaimDefended { .. } => vec!["ClaimDefended".into()],
        Event::ClaimSettled { .. } => vec!["ClaimSettled".into()],
        Event::ClaimRejected { challenger, .. } => vec![format!("ClaimRejected, bond to {challenger:.8}")],
        Event::InstructionRefused { refusal, .. } => vec![
            format!("InstructionRefused, from venue {venue}"),
            match refusal {
                Refusal::DuplicateNullifier => format!("  nullifier {nullifier:.8} is consumed"),
                _ => format!("  {refusal:?}"),
            },
        ],
        _ => Vec::new(),
    };
    if let Some(TradeEffects { reference, lines, .. }) = get_effects(event) {
        texts.push(format!("  nullifier {nullifier:.8}"));
        texts.push(format!("  accounts  {:.8}, {:.8}", reference.client, reference.dealer));
        for line in lines {
            texts.push(format!("  quantity  {:.8} of asset {:.8}", line.quantity, line.assets.traded_asset));
            texts.push(format!("  cash      {:.8} of asset {:.8}", line.cash, line.assets.cash_asset));
        }
    }
    texts
}
