//! A FIX initiator whose test chooses each number and each resend.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
};

use vireo_deployment::GatewayEndpoint;
use vireo_fix::codec::UtcTimestamp;
use vireo_runtime::{SystemClock, WallClock};

use crate::support::TIMEOUT;

pub fn format_current_time() -> String {
    UtcTimestamp(SystemClock.get_unix_time_ms()).to_string()
}

pub struct Connection {
    reader: BufReader<TcpStream>,
    member: String,
    /// Whether a reset has made the gateway repeat the reports of earlier connections.
    skips_repeats: bool,
}

impl Connection {
    /// Sends a Logon with the number `sequence` to one replica.
    pub fn log_on(endpoint: &GatewayEndpoint, replica_index: u8, sequence: u64) -> Self {
        Self::log_on_with(endpoint, replica_index, sequence, "")
    }

    /// Sends a Logon that resets the numbers.
    pub fn reset_session(endpoint: &GatewayEndpoint, replica_index: u8) -> Self {
        Self { skips_repeats: true, ..Self::log_on_with(endpoint, replica_index, 1, "|141=Y") }
    }

    /// `extra_fields` is empty, or starts with `|`.
    fn log_on_with(endpoint: &GatewayEndpoint, replica_index: u8, sequence: u64, extra_fields: &str) -> Self {
        let stream = TcpStream::connect(&endpoint.fix_addresses[usize::from(replica_index)]).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut connection = Self {
            reader: BufReader::new(stream),
            member: endpoint.member_id.to_string(),
            skips_repeats: false,
        };
        connection.send_message(
            sequence,
            "A",
            &format!("98=0|108=300|554={}{extra_fields}", endpoint.token.expose_text()),
        );
        connection
    }

    pub fn send_message(&mut self, sequence: u64, message_type: &str, fields: &str) {
        let (member, time) = (&self.member, format_current_time());
        let body = format!("35={message_type}|49={member}|56=VIREO|34={sequence}|52={time}|{fields}|");
        let frame = format!("8=FIX.4.4|9={}|{body}", body.len()).replace('|', "\x01");
        write!(self.reader.get_mut(), "{frame}10={:03}\x01", frame.bytes().fold(0, u8::wrapping_add))
            .unwrap();
    }

    /// Skips TestRequests and Confirmations, checks that the next message has each field of `pattern`, and returns its MsgSeqNum.
    #[track_caller]
    pub fn expect_message(&mut self, pattern: &str) -> u64 {
        let mut fields = Vec::<String>::new();
        while fields.last().is_none_or(|field| !field.starts_with("10=")) {
            let field = self.reader.by_ref().split(1).next().expect("the connection has closed");
            fields.push(String::from_utf8(field.unwrap()).unwrap());
        }
        if ["35=1", "35=AK"].contains(&&*fields[2]) || (self.skips_repeats && fields.contains(&"97=Y".into()))
        {
            return self.expect_message(pattern);
        }
        assert!(
            pattern.split('|').all(|field| fields.contains(&field.into())),
            "expected {pattern}: {fields:?}"
        );
        fields.iter().find_map(|field| field.strip_prefix("34=")?.parse().ok()).unwrap()
    }
}
