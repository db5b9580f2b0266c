//! The changes of the market. The ledger gets a salted digest, and the nodes that may see it get the plaintext.

use std::path::Path;

use anyhow::{Context, Result, bail};
use vireo_ceremony::{Layout, NodeDescriptor, read_descriptor, read_member_descriptors};
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    Currency, Date, InstrumentId, Market, MarketChange, MarketUpdate, MemberId, TimeZone,
    list_market_commitments,
};
use vireo_market_sync::{Delivery, read_market};
use vireo_protocol::{ChangeAction, Configuration, SignedChange, StagedChange};
use vireo_runtime::Role;

use super::{
    listings::{InstrumentFileArguments, ListingArguments},
    roll_schedule::{ScheduleArguments, advance_market},
};
use crate::{connection::NetworkFiles, market::create_publisher, output::InvalidArgument};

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
    ListInstruments(ListingArguments),
    /// Replace the terms of listed instruments. Past trades keep theirs
    CorrectInstruments(InstrumentFileArguments),
    /// Stop all trading in an instrument. Members can still transfer and withdraw it
    SuspendInstrument { id: InstrumentId },
    /// Let a suspended instrument trade again
    ReinstateInstrument { id: InstrumentId },
    /// Roll the business date, to which interest accrues, to a business day at most 28 days later
    RollDate { date: Date },
    /// Let the business date roll by itself
    ScheduleRolls(ScheduleArguments),
    /// Change the market's time zone or holidays, or the holidays of one currency
    ChangeCalendar {
        /// Change the holidays of this currency, on which no netted trade in it settles, instead of the market's
        #[arg(long, value_name = "CODE", conflicts_with = "time_zone")]
        currency: Option<Currency>,
        /// An IANA name, such as Europe/London
        #[arg(long, value_name = "NAME")]
        time_zone: Option<TimeZone>,
        #[arg(long, value_name = "DATES", value_delimiter = ',')]
        add_holidays: Vec<Date>,
        #[arg(long, value_name = "DATES", value_delimiter = ',')]
        remove_holidays: Vec<Date>,
    },
    /// Tell each winning dealer the second-best price of its auction
    ShowCoverPrices,
    /// Tell no dealer a rival's price, which is the default
    HideCoverPrices,
    /// Appoint the key that publishes reference prices, collars and currency values
    SetPricePublisher {
        /// As `vireo market create-publisher-key` prints it
        key: PublicKey,
    },
}

/// Returns the directory's market, which must have every update of the changes up to `change_count`.
fn load_market_at(network: &NetworkFiles, change_count: u32) -> Result<(Market, u64)> {
    let market = network.load_market()?;
    let earlier_changes = network.configuration.list_changes().iter().take(change_count as usize);
    let numbers: Vec<_> = (earlier_changes.map(|certified| certified.get_change()))
        .filter(|change| matches!(change.action, ChangeAction::ChangeMarket { .. }))
        .map(|change| change.number)
        .collect();
    if let Some(number) = numbers.get(market.get_update_count() as usize) {
        bail!(
            "this directory lacks the market update of change {number}; run `vireo change submit` on that \
             change's file, or `vireo market fetch`"
        );
    }
    Ok((market, numbers.len() as u64))
}

/// Returns the market beside `genesis_file`, if there is one and it has every update so far.
pub(super) fn read_signer_market(genesis_file: &Path, configuration: &Configuration) -> Option<Market> {
    let market = read_market(&genesis_file.with_file_name(Layout::MARKET_FILE)).ok()?;
    (market.history.updates.len() == list_market_commitments(configuration).count()).then_some(market)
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

impl MarketProposal {
    pub(super) fn create_update(self, network: &NetworkFiles) -> Result<MarketUpdate> {
        let (market, _) = load_market_at(network, network.configuration.get_change_count())?;
        let mut changes = match self {
            Self::AdmitMember { ids, gateway } => create_admissions(network, &market, &gateway, &ids)?,
            Self::SuspendMember { id } => vec![MarketChange::SuspendMember(id)],
            Self::ReinstateMember { id } => vec![MarketChange::ReinstateMember(id)],
            Self::ListInstruments(arguments) => arguments.create_listings(&market)?,
            Self::CorrectInstruments(arguments) => arguments.create_corrections(&market)?,
            Self::SuspendInstrument { id } => vec![MarketChange::SuspendInstrument(id)],
            Self::ReinstateInstrument { id } => vec![MarketChange::ReinstateInstrument(id)],
            Self::ChangeCalendar { currency: Some(currency), add_holidays, remove_holidays, .. } => {
                (add_holidays.into_iter().map(|date| MarketChange::AddCurrencyHoliday(currency, date)))
                    .chain(
                        remove_holidays
                            .into_iter()
                            .map(|date| MarketChange::RemoveCurrencyHoliday(currency, date)),
                    )
                    .collect()
            }
            Self::ChangeCalendar { currency: None, time_zone, add_holidays, remove_holidays } => {
                (time_zone.into_iter().map(MarketChange::SetTimeZone))
                    .chain(add_holidays.into_iter().map(MarketChange::AddHoliday))
                    .chain(remove_holidays.into_iter().map(MarketChange::RemoveHoliday))
                    .collect()
            }
            Self::SetPricePublisher { key } if !key.is_valid() || network.configuration.is_node_key(&key) => {
                return Err(
                    InvalidArgument::new("KEY", "expected an Ed25519 public key that no node has").into()
                );
            }
            Self::SetPricePublisher { key }
                if market.price_publisher != Some(key) && market.history.former_publishers.contains(&key) =>
            {
                let reason = "it is a former price publisher, whose key may have been stolen; \
                              expected a new key from `vireo market create-publisher-key`";
                return Err(InvalidArgument::new("KEY", reason).into());
            }
            Self::ShowCoverPrices => vec![MarketChange::SetCoverPrices { are_shown: true }],
            Self::HideCoverPrices => vec![MarketChange::SetCoverPrices { are_shown: false }],
            Self::SetPricePublisher { key } => vec![MarketChange::SetPricePublisher(key)],
            Self::ScheduleRolls(arguments) => vec![arguments.create_change(&market)?],
            Self::RollDate { date } => {
                vec![MarketChange::RollDate { previous_date: market.settlement_date, settlement_date: date }]
            }
        };
        if changes.is_empty() {
            return Err(InvalidArgument::new("change", "it would change nothing").into());
        }
        if changes.iter().any(MarketChange::affects_coupons) {
            changes.push(MarketChange::RequireUnchangedCoupons);
        }
        if changes.iter().any(|change| matches!(change, MarketChange::CorrectInstrument { .. })) {
            changes.push(MarketChange::RequireCouponRecords);
        }
        let update = MarketUpdate { salt: Digest(rand::random()), changes };
        market
            .check_proposal(&update, network.configuration.get_rules())
            .map_err(|error| InvalidArgument::new("change", error))?;
        Ok(update)
    }
}

/// Fails if the `update` of the next change would have no effect, and otherwise has the decision nodes store it.
pub(super) async fn prepare_update(
    network: &NetworkFiles,
    signed: &SignedChange,
    update: &MarketUpdate,
) -> Result<StagedChange> {
    let (number, publisher) = (signed.change.number, create_publisher(network));
    let (market, index) = load_market_at(network, number.saturating_sub(1))?;
    if market.get_update_count() == index {
        market.check_proposal(update, network.configuration.get_rules())?;
    }
    (publisher.stage_update(&market, signed, update).await)
        .with_context(|| format!("change {number} is not submitted, because its market update is not stored"))
}

/// Saves the update of the final change `number` in the directory, and sends it to every holder of the market.
///
/// Returns the number of holders that have stored it, and the number of all. Fails if the update is void.
pub(super) async fn publish_update(
    network: &NetworkFiles,
    number: u32,
    update: MarketUpdate,
) -> Result<(usize, usize)> {
    let (market, index) = load_market_at(network, number - 1)?;
    let update = (market.get_update_count() == index).then_some(update);
    let market = advance_market(network, market, update.as_slice()).await?;
    let publisher = create_publisher(network);
    let Delivery { stored_count, holder_count, .. } = (publisher.send_updates(&market, index).await)
        .with_context(|| {
            format!("change {number} is final, but its market update is not stored; submit it again")
        })?;
    if let Some(error) = market.history.void_updates.get(&index) {
        bail!("change {number} is final, but has no effect on the market: {error}");
    }
    Ok((stored_count, holder_count))
}
