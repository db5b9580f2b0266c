//! Sixteen TLS endpoints that serve one store in place of the settlement nodes, and the files that name them.

use std::{path::Path, time::Duration};

use anyhow::Result;
use serde_json::{Value, json};
use tokio::runtime::Handle;
use vireo_crypto::SigningKey;
use vireo_harness::network::Layout;
use vireo_protocol::{
    limits::SETTLEMENT_NODE_COUNT,
    rpc::{LedgerRequest, LedgerResponse},
    wire::Envelope,
};
use vireo_prover::testing::{TestNetwork, create_market_spec, derive_test_key, derive_test_secret};
use vireo_runtime::{LeaseTable, Registers, write_json};
use vireo_store::StoreReader;
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use crate::gateway::Gateway;

/// Each answers on one thread, as a settlement node does for unknown keys. Its clock stays at `unix_time_ms`. Returns their addresses.
pub async fn start_nodes(
    lease_directory: &Path,
    network: &TestNetwork,
    reader: &StoreReader,
    unix_time_ms: u64,
) -> Result<Vec<String>> {
    let mut addresses = Vec::new();
    for name in (0..SETTLEMENT_NODE_COUNT).map(|index| format!("settlement-{index}")) {
        let config = EndpointConfig::new(SigningKey::from_secret(&derive_test_secret(&name)));
        let listen_address = Some("127.0.0.1:0".parse()?);
        let trusted_peers = network.market.members.iter().map(|member| member.gateway).collect();
        let (endpoint, mut events) =
            Endpoint::start(EndpointConfig { listen_address, trusted_peers, ..config }).await?;
        addresses.push(endpoint.get_listen_address().expect("the endpoint has a listener").to_string());
        let (mut leases, mut registers) =
            (LeaseTable::open(&lease_directory.join(name))?, Registers::default());
        let (reader, configuration, runtime) =
            (reader.clone(), network.configuration.clone(), Handle::current());
        std::thread::spawn(move || {
            while let Some(event) = events.blocking_recv() {
                leases.handle_event(&event).into_iter().for_each(|response| endpoint.send(response));
                let TransportEvent::Message(envelope) = event else { continue };
                let peer = envelope.peer;
                match envelope.decode() {
                    Ok(LedgerRequest::Read(request)) => {
                        let result = reader.answer_query(&request.query).expect("the store is readable");
                        let wait = Duration::from_millis(if result.is_some() {
                            0
                        } else {
                            request.max_wait_ms.into()
                        });
                        let result = result.unwrap_or_else(|| request.query.create_empty_result());
                        let (endpoint, responses) = (
                            endpoint.clone(),
                            LedgerResponse::list_read_responses(request.request_id, result),
                        );
                        runtime.spawn(async move {
                            if !wait.is_zero() {
                                tokio::time::sleep(wait).await;
                            }
                            responses
                                .into_iter()
                                .for_each(|response| endpoint.send(Envelope::new(peer, &response)));
                        });
                    }
                    Ok(LedgerRequest::GetChanges { change_count }) => endpoint.send(Envelope::new(
                        peer,
                        &LedgerResponse::from_changes(&configuration, change_count),
                    )),
                    Ok(_) => {}
                    Err(_) => registers
                        .handle_request(unix_time_ms, &envelope)
                        .into_iter()
                        .for_each(|response| endpoint.send(response)),
                }
            }
        });
    }
    Ok(addresses)
}

pub fn write_network_files(
    directory: &Path,
    network: &TestNetwork,
    addresses: &[String],
    gateways: &[Gateway],
) -> Result<()> {
    let describe_node = |name: &str, role, address: &str| json!({ "name": name, "role": role, "committee": role, "key": derive_test_key(name), "address": address });
    let settlement_nodes = (addresses.iter().enumerate())
        .map(|(index, address)| describe_node(&format!("settlement-{index}"), "settlement", address));
    let gateway_nodes =
        gateways.iter().map(|gateway| describe_node(&gateway.name, "gateway", &gateway.address.to_string()));
    let nodes = Vec::from_iter(settlement_nodes.chain(gateway_nodes));
    let members = Vec::from_iter(gateways.iter().map(|gateway| {
        let role = network.market.members.iter().find(|member| member.id.as_str() == gateway.member).map(|member| member.role);
        json!({ "id": gateway.member, "role": role, "gateway": gateway.name, "api_key_file": gateway.api_key_file })
    }));
    let rpc = Value::from_iter(
        nodes.iter().filter_map(|node| Some((node["key"].as_str()?, node["address"].clone()))),
    );
    let endpoints = json!({
        "version": 1, "profile": "small", "has_movable_ports": false, "issuer": "settlement-0", "console_url": null,
        "nodes": nodes, "members": members, "gateways": [],
    });
    let layout = Layout::new(directory)?;
    write_json(layout.get_endpoints_file(), &endpoints)?;
    write_json(layout.get_addresses_file(), &json!({ "version": 1, "rpc": rpc, "consensus": {} }))?;
    write_json(layout.get_genesis_file(), &*network.configuration)?;
    Ok(write_json(layout.get_market_file(), &create_market_spec())?)
}
