//! All that one party receives, in a form that two runs can compare.
//!
//! Each message is split into the fields of its encoding. A number, a text, or a key or asset id of the directory is
//! kept. A digest, commitment, signature, proof or ciphertext differs between any two histories, so only its length and
//! its equality to earlier values are kept. The comparison therefore assumes that the cryptography hides its inputs.

use std::{collections::HashMap, io};

use borsh::BorshSerialize;
use vireo_crypto::PublicKey;
use vireo_gateway::api::{GatewayRequest, GatewayResponse};
use vireo_issuer::api::{IssuerRequest, IssuerResponse};
use vireo_market::messages::{CertificateRequest, Heartbeat, ToMember, ToVenue};
use vireo_protocol::{
    rpc::{LedgerRequest, LedgerResponse},
    wire::{Envelope, Message},
};
use vireo_prover::{BodyMessage, CertifiedBatch};

use crate::directory::{ASSETS, DIRECTORY, find_name, get_name, parse_literal};

/// No 64-bit number in a history is longer, apart from its sign extension. A record holds its digests as 64-bit words.
const MAX_NUMBER_BYTES: usize = 6;
/// The same for a 128-bit number, such as the product of a quantity and a price.
const MAX_WIDE_NUMBER_BYTES: usize = 10;

#[derive(Default)]
pub struct View {
    /// One for each message: its time, sender, recipient, channel, size and fields.
    pub lines: Vec<String>,
    /// The opaque values so far, numbered in order of first appearance.
    opaque_indexes: HashMap<Vec<u8>, usize>,
}

/// The digest of a batch selects the member that defends it, so a view names only an instruction node's committee.
fn find_instruction_committee(sender: &PublicKey) -> Option<&'static str> {
    let name = get_name(sender);
    name.starts_with("instruction-").then(|| name.rsplit_once('-').unwrap().0)
}

impl View {
    /// Adds simultaneous `messages`. Those of an instruction committee are in order of size instead of member.
    pub fn add_messages(&mut self, time_ms: u64, mut messages: Vec<&(PublicKey, Envelope)>) {
        messages.sort_by_key(|(sender, envelope)| {
            find_instruction_committee(sender)
                .map(|committee| (committee, envelope.peer, envelope.payload.len()))
        });
        messages.into_iter().for_each(|(sender, envelope)| self.add_message(time_ms, sender, envelope));
    }

    fn add_message(&mut self, time_ms: u64, sender: &PublicKey, envelope: &Envelope) {
        let sender = find_instruction_committee(sender).unwrap_or_else(|| get_name(sender));
        let (recipient, byte_count) = (get_name(&envelope.peer), envelope.payload.len());
        self.lines.push(format!(
            "{time_ms} {sender} to {recipient}, {:?} of {byte_count} bytes:",
            envelope.channel
        ));
        if let (Ok(LedgerRequest::Submit(encoded)), _)
        | (_, Ok(vireo_settlement::PeerMessage::Submission(encoded))) =
            (envelope.decode(), envelope.decode())
        {
            return encoded.decode().unwrap().serialize(self).unwrap();
        }
        let decoders = [
            Self::add_fields::<LedgerRequest>,
            Self::add_fields::<LedgerResponse>,
            Self::add_fields::<vireo_settlement::PeerMessage>,
            Self::add_fields::<ToVenue>,
            Self::add_fields::<ToMember>,
            Self::add_fields::<vireo_decision::peer::PeerMessage>,
            Self::add_fields::<CertifiedBatch>,
            Self::add_fields::<BodyMessage>,
            Self::add_fields::<CertificateRequest>,
            Self::add_fields::<Heartbeat>,
            Self::add_fields::<vireo_instruction::messages::PeerMessage>,
            Self::add_fields::<GatewayRequest>,
            Self::add_fields::<GatewayResponse>,
            Self::add_fields::<IssuerRequest>,
            Self::add_fields::<IssuerResponse>,
            Self::add_fields::<vireo_runtime::RegisterRequest>,
            Self::add_fields::<vireo_runtime::RegisterResponse>,
        ];
        assert!(
            decoders.iter().any(|add_fields| add_fields(self, envelope)),
            "no decoder for {:?}",
            envelope.channel
        );
    }

    /// Returns whether `envelope` holds an `M`.
    fn add_fields<M: Message>(&mut self, envelope: &Envelope) -> bool {
        envelope.decode::<M>().is_ok_and(|message| message.serialize(self).is_ok())
    }

    fn describe_field(&mut self, bytes: &[u8]) -> String {
        let name = bytes.try_into().ok().and_then(|bytes| find_name(&PublicKey(bytes)));
        let is_asset = |asset: &&str| {
            DIRECTORY.market.get_asset_id(&parse_literal(asset)).is_some_and(|id| id.0 == bytes)
        };
        let text =
            str::from_utf8(bytes).ok().filter(|text| text.len() > 4 && !text.contains(char::is_control));
        // A digest's 64-bit word can be valid text by chance. Unlike a string, it does not follow its length.
        let text =
            text.filter(|text| text.len() != 8 || self.lines.last().is_some_and(|line| line.ends_with(" 8")));
        let number_byte_count =
            if bytes.len() == size_of::<u128>() { MAX_WIDE_NUMBER_BYTES } else { MAX_NUMBER_BYTES };
        let extension = bytes.get(number_byte_count..).unwrap_or_default();
        let is_number = bytes.len() <= size_of::<u128>()
            && [0, 0xff].iter().any(|sign| extension.iter().all(|byte| byte == sign));
        if let Some(text) = name.or(ASSETS.into_iter().find(is_asset)).or(text) {
            text.to_owned()
        } else if is_number {
            bytes.iter().rfold(0, |number, byte| number << 8 | u128::from(*byte)).to_string()
        } else {
            let next_index = self.opaque_indexes.len();
            format!("#{}", self.opaque_indexes.entry(bytes.to_vec()).or_insert(next_index))
        }
    }

    /// Describes the first message in which the views differ.
    pub fn find_difference(&self, other: &Self) -> Option<String> {
        let mut pairs = (0..self.lines.len().max(other.lines.len()))
            .map(|index| [self, other].map(|view| view.lines.get(index)));
        pairs.find(|[left, right]| left != right).map(|[left, right]| format!("{left:?}\n{right:?}"))
    }
}

/// Borsh writes each field with one call.
impl io::Write for View {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let field = self.describe_field(bytes);
        self.lines.last_mut().expect("a message is in progress").extend([" ", &field]);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn compare_wide_numbers_and_eight_byte_strings_by_value() {
    use super::history::{PAR, QUANTITY};

    let create_view = |price: u64, text: &str| {
        let mut view = View { lines: vec![String::new()], ..View::default() };
        (i128::from(QUANTITY) * i128::from(price), text).serialize(&mut view).unwrap();
        view
    };
    for other in [create_view(PAR + 1, "order-10"), create_view(PAR, "order-11")] {
        assert!(create_view(PAR, "order-10").find_difference(&other).is_some());
    }
}
