//! What an operator reads before signing. It is derived from the signed fields alone.

use vireo_crypto::PublicKey;
use vireo_protocol::{Change, ChangeAction, Configuration, VenueId};

pub fn summarize_action(action: &ChangeAction) -> String {
    match action {
        ChangeAction::ReplaceSettlementNode { index, .. } => format!("replace settlement node {index}"),
        ChangeAction::RecoverCommittee(recovery) => format!(
            "recover the committee after height {} with {} new nodes",
            recovery.parent.height,
            recovery.replacements.len()
        ),
        ChangeAction::AddVenue { venue, .. } => format!("add venue {venue}"),
        ChangeAction::RetireVenue { venue, .. } => format!("retire venue {venue}"),
        ChangeAction::ReplaceDecisionNode { venue, index, .. } => {
            format!("replace decision node {index} of venue {venue}")
        }
        ChangeAction::ReplaceInstructionNode { venue, index, .. } => {
            format!("replace instruction node {index} of venue {venue}")
        }
        ChangeAction::ReplaceOperators(operators) => {
            format!("replace the operators by {} of {} keys", operators.threshold, operators.keys.len())
        }
        ChangeAction::AdoptRules(rules) => {
            format!("adopt rules {} with the {} proof", rules.version, rules.proof_scheme)
        }
        ChangeAction::ChangeMarket { digest } => format!("change the market to {digest:.16}"),
        ChangeAction::FreezeAccount { account } => format!("freeze account {account:.16}"),
        ChangeAction::UnfreezeAccount { account } => format!("unfreeze account {account:.16}"),
        ChangeAction::ReplaceIssuerKey { account, .. } => format!("replace the key of issuer {account:.16}"),
    }
}

/// `change` must have passed [`Configuration::check_next_change`].
pub fn describe_change(configuration: &Configuration, change: &Change) -> String {
    let get_venue = |venue: VenueId| &configuration.venues[usize::from(venue)];
    let list_keys =
        |label, keys: &[PublicKey]| keys.iter().map(|key| (label, key.to_string())).collect::<Vec<_>>();
    let describe_replacement = |keys: &[PublicKey], index: u8, key: PublicKey| {
        vec![("old key", keys[usize::from(index)].to_string()), ("new key", key.to_string())]
    };
    let describe_overlap =
        |overlap_ms: u64| vec![("overlap", format!("the old keys stay valid for {overlap_ms} ms"))];
    let mut fields =
        vec![("network", change.network_id.to_string()), ("digest", change.compute_digest().to_string())];
    fields.extend(match change.action {
        ChangeAction::ReplaceSettlementNode { index, key } => {
            describe_replacement(&configuration.settlement_nodes, index, key)
        }
        ChangeAction::RecoverCommittee(ref recovery) => {
            let warning = "final receipts may be LOST, since fewer than six survivors vouch for this header";
            let replacements = recovery
                .replacements
                .iter()
                .map(|(index, key)| ("new node", format!("{key} at index {index}")));
            (std::iter::once(("last header", recovery.parent.digest.to_string())))
                .chain(recovery.is_loss_accepted.then(|| ("WARNING", warning.to_owned())))
                .chain(replacements)
                .collect()
        }
        ChangeAction::AddVenue { ref keys, .. } => [
            list_keys("decision", &keys.decision_nodes),
            list_keys("instruction", &keys.instruction_nodes),
            list_keys("group key", &[keys.instruction_key]),
            list_keys("bond account", &[keys.bond_account]),
        ]
        .concat(),
        ChangeAction::RetireVenue { venue, overlap_ms } => {
            [list_keys("bond account", &[get_venue(venue).bond_account]), describe_overlap(overlap_ms)]
                .concat()
        }
        ChangeAction::ReplaceDecisionNode { venue, index, key, overlap_ms } => {
            [describe_replacement(&get_venue(venue).decision_nodes, index, key), describe_overlap(overlap_ms)]
                .concat()
        }
        ChangeAction::ReplaceInstructionNode { venue, index, key, group_key, overlap_ms } => [
            describe_replacement(&get_venue(venue).instruction_nodes, index, key),
            list_keys("group key", &[group_key]),
            describe_overlap(overlap_ms),
        ]
        .concat(),
        ChangeAction::ReplaceOperators(ref operators) => [
            list_keys("old operator", &configuration.operators.keys),
            list_keys("new operator", &operators.keys),
        ]
        .concat(),
        ChangeAction::AdoptRules(rules) => [("old rules", configuration.get_rules()), ("new rules", rules)]
            .map(|(label, rules)| {
                (label, format!("version {}, proof scheme {}", rules.version, rules.proof_scheme))
            })
            .into(),
        ChangeAction::ChangeMarket { digest } => vec![("market", digest.to_string())],
        ChangeAction::FreezeAccount { account } | ChangeAction::UnfreezeAccount { account } => {
            list_keys("account", &[account])
        }
        ChangeAction::ReplaceIssuerKey { account, key } => [
            list_keys("issuer", &[account]),
            list_keys("old key", &[configuration.get_accounts().get_issuer_key(account)]),
            list_keys("new key", &[key]),
        ]
        .concat(),
    });
    for node in &change.addresses {
        let addresses = [("address", Some(&node.address)), ("consensus", node.consensus_address.as_ref())];
        let describe_address = |(label, address): (_, Option<&String>)| {
            Some((label, format!("{} for {:.16}", address?, node.key)))
        };
        fields.extend(addresses.into_iter().filter_map(describe_address));
    }
    let lines = fields.into_iter().map(|(label, value)| format!("\n  {label:<13} {value}"));
    format!("Change {}: {}{}", change.number, summarize_action(&change.action), lines.collect::<String>())
}
