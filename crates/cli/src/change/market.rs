//! The changes of the market. The ledger gets a salted digest, and the nodes that may see it get the plaintext.

use std::{
    collections::BTreeSet,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use vireo_ceremony::{NodeDescriptor, read_descriptor, read_member_descriptors};
use vireo_crypto::Digest;
use vireo_market::{
    CommittedUpdate, Date, Instrument, InstrumentKind, Market, MarketChange, MarketUpdate, MemberId,
    list_market_commitments,
};
use vireo_market_sync::{MarketStore, UpdatesFile, list_market_holders, publish_updates};
use vireo_protocol::{ChangeAction, limits::DECISION_QUORUM};
use vireo_runtime::Role;

use crate::{connection::NetworkFiles, output::InvalidArgument};

/// How long a submission waits for the nodes that are down, once enough others hold the update.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Subcommand)]
pub enum MarketProposal {
    /// Admit members that their gateway's firm has added with `vireo ceremony add-member`
    AdmitMember {
        #[arg(value_name = "ID", required = true)]
        ids: Vec<MemberId>,
        /// The gateway, whose files in descriptors/ and members/ are read. It may be a new one
        #[arg(long, value_name = "NAME")]
        gateway: String,
    },
    /// Stop a member's orders and quotes. Its claims still settle, and it can still transfer and withdraw
    SuspendMember { id: MemberId },
    /// Let a suspended member trade again
    ReinstateMember { id: MemberId },
    /// List instruments
    ListInstruments {
        /// In the format of a workload's instruments.csv
        file: PathBuf,
        /// The issuer of each new asset, by its position in the genesis file
        #[arg(long, value_name = "INDEX", default_value_t = 0)]
        issuer_index: u8,
    },
    /// Roll the business date, to which interest accrues
    RollDate { date: Date },
}

/// Returns the directory's market, which must have every update of the changes up to `change_count`.
fn load_market_at(network: &NetworkFiles, change_count: u32) -> Result<(Market, u64)> {
    let market = network.load_market()?;
    let earlier_changes = network.configuration.list_changes().iter().take(change_count as usize);
    let numbers: Vec<_> = (earlier_changes.map(|certified| certified.get_change()))
        .filter(|change| matches!(change.action, ChangeAction::ChangeMarket { .. }))
        .map(|change| change.number)
        .collect();
    if let Some(number) = numbers.get(market.get_sequence() as usize) {
        bail!(
            "this directory lacks the market update of change {number}; run `vireo change submit` on that \
             change's file, or `vireo market fetch`"
        );
    }
    Ok((market, numbers.len() as u64))
}

fn create_admissions(
    network: &NetworkFiles,
    market: &Market,
    gateway: &str,
    ids: &[MemberId],
) -> Result<Vec<MarketChange>> {
    let node: NodeDescriptor = read_descriptor(&network.layout.get_descriptor_file(gateway))?;
    if node.role != Role::Gateway {
        return Err(InvalidArgument::new("--gateway", format!("{gateway} has role {}", node.role)).into());
    }
    let descriptors = read_member_descriptors(&network.layout.get_member_descriptors_file(gateway))?;
    let admit_member = |id: &MemberId| {
        let descriptor = descriptors.iter().find(|member| member.id == *id && member.gateway == node.key);
        (descriptor.map(|member| MarketChange::AdmitMember(member.to_member()))).ok_or_else(|| {
            InvalidArgument::new("ID", format!("gateway {gateway} has no descriptor of member {id}"))
        })
    };
    let mut changes = ids.iter().map(admit_member).collect::<Result<Vec<_>, _>>()?;
    if market.members.iter().all(|member| member.gateway != node.key) {
        changes.push(MarketChange::AddGatewayAddress { gateway: node.key, address: node.address });
    }
    Ok(changes)
}

fn create_listings(market: &Market, instruments: Vec<Instrument>, issuer_index: u8) -> Vec<MarketChange> {
    let mut new_assets = BTreeSet::new();
    let list_instrument = |instrument: Instrument| {
        let issuer_indexes = [instrument.get_traded_asset(), instrument.get_cash_asset()]
            .into_iter()
            .filter(|asset| {
                issuer_index != 0 && market.get_asset_id(asset).is_none() && new_assets.insert(asset.clone())
            })
            .map(|asset| (asset, issuer_index))
            .collect();
        MarketChange::ListInstrument { instrument, issuer_indexes }
    };
    instruments.into_iter().map(list_instrument).collect()
}

impl MarketProposal {
    pub(super) fn create_update(self, network: &NetworkFiles) -> Result<MarketUpdate> {
        let (market, _) = load_market_at(network, network.configuration.get_change_count())?;
        let changes = match self {
            Self::AdmitMember { ids, gateway } => create_admissions(network, &market, &gateway, &ids)?,
            Self::SuspendMember { id } => vec![MarketChange::SuspendMember(id)],
            Self::ReinstateMember { id } => vec![MarketChange::ReinstateMember(id)],
            Self::ListInstruments { file, issuer_index } => create_listings(
                &market,
                vireo_tables::instruments::InstrumentFile::load(&file)?.instruments,
                issuer_index,
            ),
            Self::RollDate { date } => {
                vec![MarketChange::RollDate { previous_date: market.settlement_date, settlement_date: date }]
            }
        };
        let update = MarketUpdate { salt: Digest(rand::random()), changes };
        market.check_update(&update).map_err(|error| InvalidArgument::new("change", error))?;
        Ok(update)
    }
}

fn describe_instrument(Instrument { id, currency, kind }: &Instrument) -> String {
    match kind {
        InstrumentKind::Fx { base_currency } => format!("{id}: {base_currency} against {currency}"),
        InstrumentKind::Bond(bond) => format!(
            "{id}: {}% bond in {currency}, {} coupons a year, {}, from {} to {}",
            bond.coupon_percent,
            u8::from(bond.coupon_frequency),
            bond.day_count,
            bond.issue_date,
            bond.maturity_date
        ),
    }
}

/// Returns one line for each change, with every field that the digest covers.
pub(super) fn describe_update(update: &MarketUpdate) -> String {
    let describe_change = |change: &MarketChange| match change {
        MarketChange::AdmitMember(member) => format!(
            "admit {}{} {}: account {}, encryption key {}, gateway {}",
            if member.is_suspended { "suspended " } else { "" },
            format!("{:?}", member.role).to_lowercase(),
            member.id,
            member.address.account,
            member.address.encryption_key,
            member.gateway
        ),
        MarketChange::AddGatewayAddress { gateway, address } => {
            format!("reach gateway {gateway} at {address:?}")
        }
        MarketChange::SuspendMember(id) => format!("suspend {id}"),
        MarketChange::ReinstateMember(id) => format!("reinstate {id}"),
        MarketChange::ListInstrument { instrument, issuer_indexes } => {
            let issuers =
                issuer_indexes.iter().map(|(asset, index)| format!("; issuer {index} issues {asset}"));
            format!("list {}{}", describe_instrument(instrument), issuers.collect::<String>())
        }
        MarketChange::RollDate { previous_date, settlement_date } => {
            format!("roll the date from {previous_date} to {settlement_date}")
        }
    };
    update.changes.iter().map(|change| format!("\n  - {}", describe_change(change))).collect()
}

/// Fails if change `number` with `update` would have no effect, or if this directory could not publish it.
pub(super) fn check_update(network: &NetworkFiles, number: u32, update: &MarketUpdate) -> Result<()> {
    let (market, index) = load_market_at(network, number.saturating_sub(1))?;
    if number > network.configuration.get_change_count() && market.get_sequence() == index {
        market.check_update(update)?;
    }
    Ok(())
}

/// Saves the update of the final change `number` in the directory, and sends it to every holder of the market.
///
/// Returns the number of holders that have stored it, and the number of all.
pub(super) async fn publish_update(
    network: &NetworkFiles,
    number: u32,
    update: MarketUpdate,
) -> Result<(usize, usize)> {
    let (configuration, (mut market, index)) = (&network.configuration, load_market_at(network, number - 1)?);
    if market.get_sequence() == index {
        let commitment = list_market_commitments(configuration).nth(index as usize);
        let (_, ledger_time_ms) = commitment.expect("the change is final");
        market = market.apply_update(&CommittedUpdate { ledger_time_ms, update });
    }
    UpdatesFile::in_directory(network.layout.get_directory()).save_market(&market)?;
    let (holders, started_at) = (list_market_holders(configuration, &market), Instant::now());
    loop {
        let addresses = network.endpoints.create_address_book();
        let missing_keys =
            publish_updates(configuration, &market, index, addresses, STRAGGLER_TIMEOUT).await?;
        let node_count =
            holders.difference(&missing_keys).filter(|key| configuration.find_slot(key).is_some()).count();
        if node_count >= DECISION_QUORUM {
            return Ok((holders.len() - missing_keys.len(), holders.len()));
        }
        ensure!(
            started_at.elapsed() < network.timeout,
            "change {number} is final, but only {node_count} decision nodes have stored its market update, \
             expected at least {DECISION_QUORUM}; submit it again"
        );
    }
}
