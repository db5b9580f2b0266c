//! What an operator reads before signing a change of the market.

use std::collections::BTreeSet;

use vireo_market::{
    BondInstrument, Date, Instrument, InstrumentId, InstrumentKind, Market, MarketChange, MarketUpdate,
};
use vireo_protocol::Configuration;

/// `market` is the one to which `update` applies. A signer at a settlement firm has none.
pub(super) struct UpdateDescriber<'a> {
    pub configuration: &'a Configuration,
    pub market: Option<&'a Market>,
    pub update: &'a MarketUpdate,
}

impl UpdateDescriber<'_> {
    /// Returns one line for each change, with every field that the digest covers, and one for its implicit effects.
    pub fn describe_update(&self) -> String {
        let lines = self.update.changes.iter().map(|change| self.describe_change(change));
        lines.chain(self.describe_unnamed_issuers()).map(|line| format!("\n  - {line}")).collect()
    }

    fn describe_change(&self, change: &MarketChange) -> String {
        match change {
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
                let issuers = (issuer_indexes.iter())
                    .map(|(asset, &index)| format!("; {} issues {asset}", self.describe_issuer(index)));
                format!("list {}{}", describe_instrument(instrument), issuers.collect::<String>())
            }
            &MarketChange::RollDate { previous_date, settlement_date } => format!(
                "roll the date from {previous_date} to {settlement_date}, by {} days{}",
                previous_date.count_days_until(settlement_date),
                self.describe_maturities(previous_date, settlement_date)
            ),
            MarketChange::CorrectInstrument { previous, instrument } => {
                format!(
                    "correct {}\n         to {}",
                    describe_instrument(previous),
                    describe_instrument(instrument)
                )
            }
            MarketChange::SuspendInstrument(id) => format!("suspend instrument {id}"),
            MarketChange::ReinstateInstrument(id) => format!("reinstate instrument {id}"),
            MarketChange::SetReferencePrice { id, price } => {
                let text =
                    self.find_instrument(id).map(|instrument| instrument.format_price(price.encoded_price));
                let text = text.unwrap_or_else(|| format!("{} (encoded)", price.encoded_price));
                format!("give {id} the reference price {text} with a collar of {}%", price.collar_percent)
            }
            MarketChange::SetPricePublisher(key) => format!(
                "let key {key} alone publish reference prices, collars and currency values; if it replaces another \
                 key, discard the present ones"
            ),
            MarketChange::SetRollSchedule(schedule) => {
                super::roll_schedule::describe_schedule(schedule, self.market)
            }
            MarketChange::SetCoverPrices { are_shown: true } => {
                "show each winning dealer the second-best price of its auction".to_owned()
            }
            MarketChange::SetCoverPrices { are_shown: false } => "show no dealer a cover price".to_owned(),
            MarketChange::RequireUnchangedCoupons => {
                "do none of this if it conflicts with a coupon whose holders are recorded by then".to_owned()
            }
            MarketChange::RequireCouponRecords => {
                "do none of this if it leaves a past coupon without a record of its holders".to_owned()
            }
            MarketChange::SetTimeZone(time_zone) => format!("set the time zone to {time_zone}"),
            MarketChange::AddHoliday(date) => format!("add the holiday {date}"),
            MarketChange::RemoveHoliday(date) => format!("remove the holiday {date}"),
            MarketChange::AddCurrencyHoliday(currency, date) => format!("add the {currency} holiday {date}"),
            MarketChange::RemoveCurrencyHoliday(currency, date) => {
                format!("remove the {currency} holiday {date}")
            }
            MarketChange::SetSettlementDays(id, day_count) => {
                format!("let netted trades in {id} settle regularly at T+{day_count}")
            }
        }
    }

    fn describe_issuer(&self, index: u8) -> String {
        let key = self.configuration.issuers.get(usize::from(index));
        format!("issuer {index} ({})", key.map_or("unknown".to_owned(), |key| format!("{key:.16}")))
    }

    /// The first issuer gets each new asset that no listing names. Without a market, any asset may be new.
    fn describe_unnamed_issuers(&self) -> Option<String> {
        let (mut assets, mut named_assets) = (BTreeSet::new(), BTreeSet::new());
        for change in &self.update.changes {
            if let MarketChange::ListInstrument { instrument, issuer_indexes } = change {
                assets.extend([instrument.get_traded_asset(), instrument.get_cash_asset()]);
                named_assets.extend(issuer_indexes.keys().cloned());
            }
        }
        let names: Vec<_> = (assets.difference(&named_assets))
            .filter(|asset| self.market.is_none_or(|market| market.get_asset_id(asset).is_none()))
            .map(|asset| asset.as_str())
            .collect();
        (!names.is_empty()).then(|| {
            format!(
                "{} issues each of these that the market does not have yet: {}",
                self.describe_issuer(0),
                names.join(", ")
            )
        })
    }

    fn describe_maturities(&self, previous_date: Date, settlement_date: Date) -> String {
        let ids: Vec<_> = (self.market.iter().flat_map(|market| &market.instruments))
            .filter(|bond| {
                bond.check_tradable(previous_date).is_ok() && bond.check_tradable(settlement_date).is_err()
            })
            .map(|bond| bond.id.as_str())
            .collect();
        if ids.is_empty() {
            String::new()
        } else {
            format!("; these bonds mature and stop trading: {}", ids.join(", "))
        }
    }

    fn find_instrument(&self, id: &InstrumentId) -> Option<&Instrument> {
        let listing = self.update.changes.iter().find_map(|change| match change {
            MarketChange::ListInstrument { instrument, .. } if instrument.id == *id => Some(instrument),
            _ => None,
        });
        listing.or_else(|| self.market?.get_instrument(id))
    }
}

fn describe_instrument(instrument: &Instrument) -> String {
    let Instrument { id, currency, kind } = instrument;
    let BondInstrument {
        coupon_percent,
        coupon_frequency,
        day_count,
        issue_date,
        maturity_date,
        first_coupon_date,
        penultimate_coupon_date,
        coupon_day,
        ex_dividend_days,
        min_denomination,
        denomination_increment,
        calendar: _,
    } = match kind {
        InstrumentKind::Fx { base_currency } => return format!("{id}: {base_currency} against {currency}"),
        InstrumentKind::Bond(bond) => bond,
    };
    let optional_terms = [
        first_coupon_date.map(|date| format!(", first coupon on {date}")),
        penultimate_coupon_date.map(|date| format!(", penultimate coupon on {date}")),
        coupon_day.map(|day| format!(", other coupons on day {day} of the month")),
        (*ex_dividend_days > 0).then(|| format!(", ex-dividend for {ex_dividend_days} business days")),
        min_denomination.map(|face| format!(", minimum face {}", instrument.format_quantity(face.get()))),
        denomination_increment
            .map(|face| format!(", in increments of {}", instrument.format_quantity(face.get()))),
    ];
    format!(
        "{id}: {coupon_percent}% bond in {currency}, {coupon_frequency} coupons a year, {day_count}, from {issue_date} \
         to {maturity_date}{}",
        optional_terms.into_iter().flatten().collect::<String>()
    )
}
