//! Collects the replies of one burst of inputs into as few messages as their size allows.

use std::collections::BTreeMap;

use borsh::BorshSerialize;
use vireo_crypto::PublicKey;
use vireo_protocol::wire::{Envelope, Message, Outbox, encode};

use crate::{
    api::{ApiError, GatewayResponse, Reply},
    context::{Caller, TARGET_MESSAGE_BYTES},
};

/// An encoded [`GatewayResponse`], whose length prefix is written last.
struct OpenResponse {
    reply_count: u32,
    bytes: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Replies(BTreeMap<PublicKey, Vec<OpenResponse>>);

impl Replies {
    pub fn add_reply(&mut self, caller: Caller, result: &Result<Reply, ApiError>) {
        let responses = self.0.entry(caller.key).or_default();
        let mut response = (responses.pop_if(|response| response.bytes.len() < TARGET_MESSAGE_BYTES))
            .unwrap_or_else(|| OpenResponse { reply_count: 0, bytes: encode(&GatewayResponse(Vec::new())) });
        response.reply_count += 1;
        (caller.call_id, result).serialize(&mut response.bytes).expect("encoding into memory cannot fail");
        responses.push(response);
    }

    pub fn send_replies(&mut self, outbox: &mut Outbox) {
        while let Some((peer, responses)) = self.0.pop_first() {
            for OpenResponse { reply_count, mut bytes } in responses {
                reply_count.serialize(&mut &mut bytes[..]).expect("the response has a length prefix");
                outbox.envelopes.push(Envelope {
                    peer,
                    channel: GatewayResponse::CHANNEL,
                    payload: bytes.into(),
                });
            }
        }
    }
}
