//! Netted trades through FIX, in a currency and in bonds that the sandbox gives nobody.

use std::path::Path;

use vireo_crypto::SigningKey;
use vireo_gateway::api::{ClientConfig, CreditLimit, GatewayClient};
use vireo_harness::network::{Network, NetworkSpec};
use vireo_issuer::IssuerClient;
use vireo_market::{Asset, Instrument};
use vireo_runtime::read_key_file;

use crate::{CLIENT, DEALER, Engine, ONE_DEALER, apply_change};

const CURRENCY: &str = "CHF";
/// The client holds the first and the dealer the second. Nobody holds the third.
const BONDS: [&str; 3] = ["DEAR", "CHEAP", "UNHELD"];
pub const NETTING_PRICES: [&str; 3] = ["DEAR=100", "CHEAP=95", "UNHELD=99.5/99.625"];
/// The minor units of 1 million.
const MILLION: u64 = 100_000_000;

/// All three have the terms of the sandbox's first bond, and so accrue equal interest.
pub fn list_unheld_bonds(spec: &mut NetworkSpec) {
    let (currency, kind) = (CURRENCY.parse().unwrap(), spec.instruments[0].kind.clone());
    spec.instruments.extend(BONDS.map(|id| Instrument {
        id: id.parse().unwrap(),
        currency,
        kind: kind.clone(),
    }));
    spec.reference_data.currency_values.insert(currency, "1.2".parse().unwrap());
}

/// Returns the currency and then each of [`BONDS`].
fn list_assets() -> Vec<Asset> {
    let bonds = BONDS.map(|id| Asset::Bond(id.parse().unwrap()));
    [Asset::Currency(CURRENCY.parse().unwrap())].into_iter().chain(bonds).collect()
}

struct Account {
    member: &'static str,
    gateway: GatewayClient,
    deposit_height: u64,
}

impl Account {
    /// Deposits `holdings`, which are in the order of [`list_assets`].
    async fn open(network: &Network, member: &'static str, holdings: [u64; 4]) -> Self {
        let endpoints = network.get_endpoints();
        let endpoint = endpoints.members.iter().find(|endpoint| endpoint.id.as_str() == member).unwrap();
        let node = endpoints.get_issuer();
        let issuer = IssuerClient::connect(node.read_operator_key().unwrap(), node.key, node.address.clone());
        let notes = list_assets().into_iter().zip(holdings).filter(|(_, amount)| *amount > 0).collect();
        let deposit_height =
            issuer.await.unwrap().deposit(&format!("netting-{member}"), &endpoint.id, notes).await.unwrap();
        let node = endpoints.get_node(&endpoint.gateway).unwrap();
        let key = SigningKey::from_secret(&read_key_file(&endpoint.api_key_file).unwrap());
        let gateway =
            GatewayClient::start(ClientConfig::new(key, node.key, node.join_addresses())).await.unwrap();
        Self { member, gateway, deposit_height }
    }

    async fn grant_credit(&self, counterparty: &str) {
        let limit = CreditLimit {
            currency: CURRENCY.parse().unwrap(),
            max_open_value: 12 * MILLION,
            max_tenor_days: 3,
            max_overdue_value: None,
        };
        let limits = [(counterparty.parse().unwrap(), limit)].into();
        self.gateway.set_credit_limits(self.member.parse().unwrap(), limits).await.unwrap();
    }

    /// Waits for the notes of a settlement, which follow its event in the same block.
    async fn read_holdings(&self, min_height: u64) -> Vec<u64> {
        let height = min_height.max(self.deposit_height);
        let balances = self.gateway.get_balances(self.member.parse().unwrap(), height).await.unwrap();
        let get_amount = |asset: Asset| {
            let balance = balances.assets.iter().find(|balance| balance.asset == asset);
            balance.map_or(0, |balance| u64::try_from(balance.available + balance.reserved).unwrap())
        };
        list_assets().into_iter().map(get_amount).collect()
    }
}

fn find_last_settlement_height(engine: &Engine) -> u64 {
    let fields = engine.messages.iter().flat_map(|message| message.split('|'));
    fields.filter_map(|field| field.strip_prefix("58=settled at height ")?.parse().ok()).max().unwrap()
}

/// The business date is Friday, 2027-01-15.
pub async fn settle_netted_trades(
    network: &Network,
    directory: &Path,
    client: &mut Engine,
    dealer: &mut Engine,
) {
    let client_account = Account::open(network, CLIENT, [0, MILLION, 0, 0]).await;
    let dealer_account = Account::open(network, DEALER, [MILLION / 10, 0, MILLION, 0]).await;
    let order = format!("35=D|55=UNHELD|38=5000000|40=2|63=2|{ONE_DEALER}");
    client.send_message(&format!("{order}|11=no-credit|54=1|44=100"));
    client.wait_for_messages("11=no-credit|58=credit_limit", 1);
    client_account.grant_credit(DEALER).await;
    dealer_account.grant_credit(CLIENT).await;

    client.send_message(&format!("{order}|11=contradiction|54=1|44=100|64=20270119"));
    client.wait_for_messages("150=8|11=contradiction", 1);
    client.send_message(&format!("{order}|11=sale|54=1|44=100"));
    client.send_message(&format!("{order}|11=repurchase|54=2|44=99|64=20270118"));
    for engine in [&mut *client, dealer] {
        engine.wait_for_messages("150=F|48=UNHELD|58=booked|64=20270118|157=18", 2);
    }
    assert!(dealer.count_messages("35=R|48=UNHELD|63=6|64=20270118") >= 2);

    // The client has no cash, and the switch pays it CHF 50,000.
    let legs = "555=2|600=DEAR|624=2|687=1000000|566=100|600=CHEAP|624=1|687=1000000|566=95";
    client.send_message(&format!("35=AB|11=switch|55=[N/A]|54=B|{legs}|40=2|63=1|20001=N|{ONE_DEALER}"));
    for engine in [&mut *client, dealer] {
        engine.wait_for_messages("150=F|15=CHF|58=booked|64=20270115", 2);
        engine.wait_for_messages("35=AK|15=CHF|665=4|64=20270115", 2);
        assert_eq!(engine.count_messages("35=AK|48=UNHELD"), 0);
    }
    let height = find_last_settlement_height(client);
    assert_eq!(client_account.read_holdings(height).await, [5_000_000, 0, MILLION, 0]);
    assert_eq!(dealer_account.read_holdings(height).await, [5_000_000, MILLION, 0, 0]);

    // The dealer earns its spread of 0.125 on 5 million, which is CHF 6,250.
    apply_change(directory, "roll-date 2027-01-18");
    for engine in [&mut *client, dealer] {
        engine.wait_for_messages("35=AK|48=UNHELD|665=4|64=20270118", 2);
    }
    let height = find_last_settlement_height(client);
    assert_eq!(client_account.read_holdings(height).await, [4_375_000, 0, MILLION, 0]);
    assert_eq!(dealer_account.read_holdings(height).await, [5_625_000, MILLION, 0, 0]);
    client.send_message("35=H|11=sale|55=UNHELD|54=1");
    client.wait_for_messages("150=I|11=sale|39=2|58=settled", 1);
}
