//! The metrics of an endpoint.

use std::sync::atomic::Ordering;

use vireo_metrics::Report;
use vireo_protocol::wire::count_undecodable_payloads;

use super::Endpoint;
use crate::{connection::UNKNOWN_FRAME_COUNT, peer::DROPPED_MESSAGE_COUNT};

impl Endpoint {
    pub fn report_metrics(&self, report: &mut Report) {
        let (mut trusted_count, mut untrusted_count, mut queued_bytes) = (0usize, 0usize, 0);
        let peers = self.shared.peers.lock();
        for (key, peer) in &peers.by_key {
            let count =
                if peers.untrusted_keys.contains(key) { &mut untrusted_count } else { &mut trusted_count };
            *count += usize::from(peer.is_connected());
            queued_bytes += peer.get_queued_bytes();
        }
        drop(peers);
        let counts = [("trusted", trusted_count), ("untrusted", untrusted_count)];
        report.add_gauges("vireo_transport_peers", "Connected peers", "trust", counts);
        report.add_gauge("vireo_transport_outbound_bytes", "Bytes that wait to be sent", queued_bytes);
        let events = &self.shared.event_sender;
        let inbound_count = events.max_capacity() - events.capacity();
        report.add_gauge(
            "vireo_transport_inbound_messages",
            "Messages that wait for the node",
            inbound_count,
        );
        report.add_counter(
            "vireo_transport_dropped_messages",
            "Outbound messages that expired or found their queue full",
            DROPPED_MESSAGE_COUNT.load(Ordering::Relaxed),
        );
        report.add_counter(
            "vireo_transport_undecodable_messages",
            "Inbound messages of an unknown channel or format, as from a later release",
            UNKNOWN_FRAME_COUNT.load(Ordering::Relaxed) + count_undecodable_payloads(),
        );
    }
}
