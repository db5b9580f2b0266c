//! The adoption that ends rules 1, under which a network takes no order.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep};
use vireo_ceremony::Layout;
use vireo_commands::print_diagnostic;
use vireo_crypto::SigningKey;
use vireo_protocol::{ChangeAction, RULES_VERSION, Rules, SignedChange, Submission};

use super::{save_changes, support_check::check_rules_support};
use crate::{
    connection::{NetworkFiles, read_signing_key},
    ledger::LedgerReader,
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// If `action` ends rules 1, waits until each trade that an earlier release has signed under them has expired.
///
/// Those trades have no date bound, and the adoption lets the next roll record the holders of a coupon.
pub(super) async fn wait_for_earlier_trades(
    network: &NetworkFiles,
    ledger: &mut LedgerReader,
    action: &ChangeAction,
) -> Result<()> {
    let ChangeAction::AdoptRules(rules) = action else { return Ok(()) };
    if network.configuration.get_rules().allows_date_bounds() {
        return Ok(());
    }
    ensure!(
        rules.records_coupons_at_adoption(),
        "the change adopts rules {}, expected {RULES_VERSION}; propose `adopt-rules` again with this release",
        rules.version
    );
    let market =
        network.load_market().context("the adoption needs a directory with the market's quote timeout")?;
    let overlap_ms = market.get_adoption_overlap_ms();
    print_diagnostic!(
        "Waiting {} s until the trades that were signed under rules 1 have expired",
        overlap_ms / 1_000
    );
    let end_ms = ledger.read_latest_header().await?.ledger_time_ms + overlap_ms;
    let deadline = Instant::now() + Duration::from_millis(overlap_ms) + network.timeout;
    while ledger.read_latest_header().await?.ledger_time_ms < end_ms {
        ensure!(
            Instant::now() < deadline,
            "the change is not submitted, because ledger time has not reached {end_ms}"
        );
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns the keys of the present operators that are in the directory's `keys/`.
fn list_operator_keys(network: &NetworkFiles) -> Vec<SigningKey> {
    let files =
        network.layout.resolve_path(Layout::KEYS_DIRECTORY).read_dir().into_iter().flatten().flatten();
    let keys = files.filter_map(|file| read_signing_key(&file.path()).ok());
    keys.filter(|key| network.configuration.operators.keys.contains(&key.get_public_key())).collect()
}

/// Adopts the latest rules if the running `network` is under rules 1, and its directory has enough operators' keys.
///
/// Returns whether it has adopted them. Without those keys it prints the step that the operators must take.
pub async fn replace_rules_1(network: &mut NetworkFiles) -> Result<bool> {
    if !network.configuration.get_rules().allows_date_bounds() {
        network.read_reported_changes().await?;
    }
    let rules = network.configuration.get_rules();
    if rules.allows_date_bounds() {
        return Ok(false);
    }
    let action = ChangeAction::AdoptRules(Rules { version: RULES_VERSION, ..rules });
    let mut signed = SignedChange::new(network.configuration.create_change(action, Vec::new())?);
    list_operator_keys(network).iter().for_each(|key| signed.add_signature(key));
    if network.configuration.check_signed_change(&signed).is_err() {
        print_diagnostic!(
            "The network is under ledger rules 1, and takes no order until its operators submit \
             `vireo change propose adopt-rules`"
        );
        return Ok(false);
    }
    check_rules_support(network, &signed.change.action, &[]).await?;
    let mut ledger = network.connect_to_ledger().await?;
    wait_for_earlier_trades(network, &mut ledger, &signed.change.action).await?;
    let number = signed.change.number;
    network.configuration = ledger.submit_change(number, &Submission::Change(Box::new(signed))).await?;
    save_changes(network)?;
    ensure!(
        network.configuration.get_rules().allows_date_bounds(),
        "another change has taken number {number} before the adoption of rules {RULES_VERSION}; run this command again"
    );
    Ok(true)
}
