//! Requests to a local network's HTTP endpoints.
#![allow(dead_code, reason = "each test executable uses a part of this module")]

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use vireo_gateway::api::Token;
use vireo_harness::network::Network;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);

pub fn get_metrics_url<'a>(network: &'a Network, name: &str) -> Result<&'a str> {
    network.get_endpoints().select_processes(name)?[0].metrics_url.context("the node has no metrics_url")
}

pub fn create_console_url(network: &Network, api_path: &str) -> Result<String> {
    let url = network.get_endpoints().console_url.as_ref().context("the network has no console_url")?;
    Ok(format!("{url}api/{api_path}"))
}

/// Returns the status code and the body.
pub fn fetch_url(url: &str) -> Result<(u16, String)> {
    send_request("GET", url, "", "")
}

/// Calls a REST API, and returns the status code and the body.
pub fn call_api(method: &str, url: &str, token: &Token, body: &str) -> (u16, serde_json::Value) {
    let headers =
        format!("Authorization: Bearer {}\r\nContent-Length: {}\r\n", token.expose_text(), body.len());
    let (status, body) = send_request(method, url, &headers, body).unwrap();
    (status, serde_json::from_str(&body).unwrap())
}

fn send_request(method: &str, url: &str, headers: &str, body: &str) -> Result<(u16, String)> {
    let (address, path) =
        url.strip_prefix("http://").and_then(|rest| rest.split_once('/')).context("invalid URL")?;
    let (mut stream, mut response) = (TcpStream::connect(address)?, String::new());
    stream.set_read_timeout(Some(RESPONSE_TIMEOUT))?;
    stream.write_all(format!("{method} /{path} HTTP/1.0\r\n{headers}\r\n{body}").as_bytes())?;
    stream.read_to_string(&mut response)?;
    let (head, body) = response.split_once("\r\n\r\n").context("the response has no body")?;
    Ok((head.split(' ').nth(1).context("the response has no status")?.parse()?, body.to_owned()))
}

/// Returns the body of a response that must have status 200.
pub fn fetch_text(url: &str) -> Result<String> {
    let (status, body) = fetch_url(url)?;
    ensure!(status == 200, "{url} returned status {status}: {body}");
    Ok(body)
}
