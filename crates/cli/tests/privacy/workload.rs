//! A workload whose every value is so distinctive that it cannot occur by chance.

use std::{collections::BTreeMap, fmt::Write, fs, path::Path};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use vireo_history_checker::Plaintext;
use vireo_market::format_amount;
use vireo_workload::Workload;

const CLIENT: &str = "Zqxjkv-Pension-Fund";
const DEALERS: [&str; 3] = ["Wyvxqz-Securities", "Kjqzxw-Capital", "Vxzqjy-Markets"];
const ISIN_PAYLOADS: [&str; 2] = ["XS7Q3ZK91VW", "DE9X4JQ2ZKY"];
const BUSINESS_DATE: &str = "2027-01-29";
/// The mode of each order, its number of lines, whether its limit admits the quotes, and its value date.
const ORDERS: [(&str, usize, bool, &str); 9] = [
    ("optimistic", 1, true, ""),
    ("optimistic", 1, true, ""),
    ("optimistic", 2, true, ""),
    ("proven", 1, true, ""),
    ("proven", 2, true, ""),
    ("optimistic", 1, false, ""),
    ("netted", 1, true, BUSINESS_DATE),
    ("netted", 1, true, BUSINESS_DATE),
    ("netted", 1, true, "2027-02-17"),
];
pub const TRADE_COUNT: usize = 8;
pub const BOOKING_COUNT: usize = 3;
pub const CLAIM_COUNT: usize = 3;
/// The response window outlasts the pause of the venues, even on a slow machine.
const TIMES: &str = "challenge_window_ms = 15000\nresponse_window_ms = 300000\nquote_timeout_ms = 4000\n";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Price,
    Quantity,
    Limit,
    Cash,
    Accrued,
    /// The total of the obligations that can settle as one set.
    NetAmount,
    CreditLimit,
    /// Only its text is long enough to search for.
    FutureDate,
    Isin,
    MemberName,
    OrderId,
    /// With it, a node could match asset ids to ISINs.
    AssetSalt,
}

/// Writes the workload. An encoded price has 54 bits and a quantity 45, so their product still fits an amount.
pub fn write_workload(directory: &Path) -> anyhow::Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(8);
    let isins = ISIN_PAYLOADS.map(|payload| isin::build_from_payload(payload).unwrap().to_string());
    let mut members = format!("member_id,role\n{CLIENT},client\n");
    let mut holdings = format!("member_id,asset,amount\n{CLIENT},USD,80000000000000000\n");
    let mut instruments = "instrument_id,kind,currency,base_currency,coupon_percent,coupon_frequency,day_count,issue_date,maturity_date\n".to_owned();
    let mut orders =
        "order_id,line,time_ms,client_id,instrument_id,side,quantity,limit_price,mode,path_count,settlement_date\n"
            .to_owned();
    let mut quotes = "order_id,line,dealer_id,price,delay_ms\n".to_owned();
    let mut credit = "member_id,counterparty_id,currency,max_open_value,max_tenor_days\n".to_owned();
    for isin in &isins {
        writeln!(instruments, "{isin},bond,USD,,19.375,1,ACT/360,2020-02-15,2030-02-15")?;
    }
    for dealer in DEALERS {
        writeln!(members, "{dealer},dealer")?;
        isins.iter().try_for_each(|isin| writeln!(holdings, "{dealer},{isin},900000000000000"))?;
        for (member, counterparty) in [(CLIENT, dealer), (dealer, CLIENT)] {
            let limit = format_amount(rng.random_range(1 << 56..1 << 57), 2);
            writeln!(credit, "{member},{counterparty},USD,{limit},30")?;
        }
    }
    for (mode, line_count, is_tradable, value_date) in ORDERS {
        let order_id = format!("order-{:016x}", rng.random::<u64>());
        for (isin, line) in isins.iter().zip(1..=line_count) {
            let quantity = format_amount(rng.random_range(20_000_000_000_000..30_000_000_000_000), 2);
            let mut draw_price =
                |units: u64| format_amount(units * 10_u64.pow(13) + rng.random_range(0..10_u64.pow(13)), 8);
            let limit = draw_price(if is_tradable { 14 } else { 10 });
            writeln!(
                orders,
                "{order_id},{line},0,{CLIENT},{isin},buy,{quantity},{limit},{mode},1,{value_date}"
            )?;
            for dealer in DEALERS {
                // One dealer wins every netted order, so that its obligations are netted.
                let price = draw_price(if mode == "netted" && dealer == DEALERS[0] { 11 } else { 12 });
                writeln!(quotes, "{order_id},{line},{dealer},{price},0")?;
            }
        }
    }
    fs::create_dir(directory)?;
    let files = [
        ("members", members),
        ("holdings", holdings),
        ("instruments", instruments),
        ("orders", orders),
        ("quotes", quotes),
        ("credit", credit),
    ];
    files.iter().try_for_each(|(name, text)| fs::write(directory.join(format!("{name}.csv")), text))?;
    Ok(fs::write(directory.join("scenario.toml"), format!("settlement_date = {BUSINESS_DATE}\n{TIMES}"))?)
}

/// Returns every value that a settlement node must not see, both encoded and in market units.
pub fn list_planted_values(workload: &Workload) -> anyhow::Result<BTreeMap<Plaintext, Kind>> {
    let (mut values, business_date) = (BTreeMap::new(), workload.scenario.settlement_date);
    let create_name = |name: &str| Plaintext::Name(name.to_owned());
    values.extend(workload.members.iter().map(|member| (create_name(member.id.as_str()), Kind::MemberName)));
    values.extend(
        workload.instruments.iter().map(|instrument| (create_name(instrument.id.as_str()), Kind::Isin)),
    );
    for line in &workload.credit_lines {
        values.extend(list_amount_forms(line.max_open_value, Kind::CreditLimit));
    }
    let (mut net_quantity, mut net_cash) = (0, 0);
    for order in &workload.orders {
        values.insert(create_name(&order.id), Kind::OrderId);
        let date = order.netted.and_then(|terms| terms.settlement_date).unwrap_or(business_date);
        if date > business_date {
            values.insert(create_name(&date.to_string()), Kind::FutureDate);
        }
        for (line_index, line) in order.lines.iter().enumerate() {
            let instrument = workload.get_instrument(line.instrument_index);
            let mut add_number = |kind, number| {
                let text = match kind {
                    Kind::Price | Kind::Limit => instrument.format_price(number),
                    _ => instrument.format_cash(number),
                };
                values.extend([(Plaintext::Number(number), kind), (Plaintext::Decimal(text), kind)]);
            };
            add_number(Kind::Quantity, line.quantity);
            add_number(Kind::Accrued, instrument.compute_accrued(line.quantity, date)?.unsigned_abs());
            line.limit_price.into_iter().for_each(|limit| add_number(Kind::Limit, limit));
            let list_prices = || order.iter_quotes().filter_map(|quote| quote.iter_prices().nth(line_index));
            for price in list_prices() {
                add_number(Kind::Price, price);
                add_number(Kind::Cash, instrument.compute_cash(line.quantity, price, date)?);
            }
            if let Some(price) =
                list_prices().min().filter(|_| order.netted.is_some() && date == business_date)
            {
                net_quantity += line.quantity;
                net_cash += instrument.compute_cash(line.quantity, price, date)?;
            }
        }
    }
    values
        .extend([net_quantity, net_cash].into_iter().flat_map(|net| list_amount_forms(net, Kind::NetAmount)));
    Ok(values)
}

fn list_amount_forms(amount: u64, kind: Kind) -> [(Plaintext, Kind); 2] {
    [(Plaintext::Number(amount), kind), (Plaintext::Decimal(format_amount(amount, 2)), kind)]
}
