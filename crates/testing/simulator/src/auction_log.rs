//! Logs the messages between gateways and decision nodes that decide an auction.

use vireo_crypto::PublicKey;
use vireo_market::{
    QuoteFunding, Response,
    messages::{ToMember, ToVenue},
};
use vireo_protocol::wire::Envelope;

use crate::{
    directory::{DIRECTORY, get_name},
    report::Recorder,
};

pub fn log_message(recorder: &Recorder, sender: &PublicKey, envelope: &Envelope) {
    let log_item = |digest, text: std::fmt::Arguments| {
        recorder.append_log(format_args!(
            "{digest:.8} {} to {}: {text}",
            get_name(sender),
            get_name(&envelope.peer)
        ))
    };
    let compute_digest = |order: &vireo_market::Order| {
        order.get_authorization().compute_digest(DIRECTORY.configuration.get_network_id())
    };
    match envelope.decode() {
        Ok(ToVenue::Orders { orders, .. }) => {
            orders.iter().for_each(|order| log_item(compute_digest(order), format_args!("order")))
        }
        Ok(ToVenue::Poll { backup_mask, overdue_orders, .. }) => {
            overdue_orders.iter().for_each(|(order, _)| {
                log_item(compute_digest(order), format_args!("poll of backups {backup_mask:07b}"))
            })
        }
        Ok(ToVenue::Responses(responses)) => {
            for (digest, response) in responses {
                let deadline_ms = response.get_award_deadline_ms();
                let kind = match response {
                    Response::Quote(..) => "quote",
                    Response::Decline { .. } => "decline",
                    Response::Timeout { .. } => "timeout",
                    Response::VenueDecline { .. } => "venue decline",
                };
                log_item(digest, format_args!("{kind} with award_deadline_ms {deadline_ms:?}"));
            }
        }
        Ok(ToVenue::Fundings(fundings)) => {
            for (digest, _, funding) in fundings {
                let kind = if matches!(funding, QuoteFunding::Funded(_)) { "funding" } else { "shortfall" };
                log_item(digest, format_args!("{kind}"));
            }
        }
        _ => {}
    }
    match envelope.decode() {
        Ok(ToMember::Awards(awards)) => {
            awards.iter().for_each(|award| log_item(award.order_digest, format_args!("award")))
        }
        Ok(ToMember::Overdue(reports)) => reports.iter().for_each(|report| {
            log_item(
                report.order_digest,
                format_args!("overdue dealers {:#b}, is_awarded {}", report.dealers, report.is_awarded),
            )
        }),
        Ok(ToMember::Refused { order_digest, refusal }) => {
            log_item(order_digest, format_args!("{refusal:?}"))
        }
        Ok(ToMember::Unmatched(results)) => {
            results.iter().for_each(|(digest, _)| log_item(*digest, format_args!("no trade")))
        }
        Ok(ToMember::Matched { notices, .. }) => {
            notices.iter().for_each(|notice| log_item(notice.order_digest, format_args!("match")))
        }
        _ => {}
    }
}
