//! Payments and the issuer, on real processes.

mod credit;
mod custodian;
mod distributions;
#[path = "../http/mod.rs"]
mod http;
mod recovery;
mod standby;
#[path = "../support/mod.rs"]
mod support;

use serde_json::Value;
use vireo_harness::{
    network::Profile,
    sandbox::{create_sandbox_spec, fund_sandbox},
};

use self::{
    http::call_api,
    support::{TestDirectory, TestNetwork},
};

const GATEWAY: &str = "gateway-client-0";
const ISSUER: &str = "issuer-0";

impl TestNetwork {
    fn start() -> Self {
        let directory = TestDirectory::for_member("client-1");
        directory.create_network(&create_sandbox_spec(Profile::parse_argument("1x1x1").unwrap()));
        let test = directory.start_network();
        test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
        test
    }

    /// Kills node `name`, deletes its data, runs `prepare`, and starts it again.
    fn replace_data(&self, name: &str, prepare: impl FnOnce()) {
        self.network.kill_node(name).unwrap();
        self.delete_data(name);
        prepare();
        self.network.restart_node(name).unwrap();
        self.runtime.block_on(self.network.wait_until_ready()).unwrap();
    }

    /// Returns `fields` of each event of `member` after its opening deposit.
    fn list_events<const N: usize>(&self, member: &str, fields: [&str; N]) -> Vec<Value> {
        let gateways = &self.network.get_endpoints().gateways;
        let gateway = gateways.iter().find(|gateway| gateway.member_id.as_str() == member).unwrap();
        let (_, page) =
            call_api("GET", &format!("{}/v1/events?cursor=start", gateway.rest_url), &gateway.token, "");
        select_fields(&page["items"], fields).split_off(1)
    }

    fn call_issuer(&self, method: &str, path: &str, body: Value) -> (u16, Value) {
        let issuer = &self.network.get_endpoints().issuers[0];
        let body = if body.is_null() { String::new() } else { body.to_string() };
        call_api(method, &format!("{}{path}", issuer.rest_url), &issuer.token, &body)
    }

    fn read_available(&self, member: &str, asset: &str) -> Value {
        let balances = self.read_json(&format!("wallet balances --member {member}"), 0);
        let balance = balances.as_array().unwrap().iter().find(|row| row["asset"] == asset);
        balance.map_or(Value::Null, |row| row["available"].clone())
    }
}

fn select_fields<const N: usize>(rows: &Value, fields: [&str; N]) -> Vec<Value> {
    rows.as_array()
        .unwrap()
        .iter()
        .map(|row| fields.iter().map(|field| row[field].clone()).collect())
        .collect()
}
