//! The tags that each inbound message may have. Any other is rejected, so no term of a trade is ever ignored.
//!
//! A decoder reads each honoured tag, and refuses a value that the trade would not meet. An informational tag cannot
//! change a trade, whatever its value. `docs/reference/fix.md` has both lists.

use super::{FieldError, Message, MessageType, RejectReason};

/// BeginString, BodyLength, CheckSum, MsgSeqNum, MsgType, PossDupFlag, PossResend, the CompIDs and the sending times.
const HEADER: &[u32] = &[8, 9, 10, 34, 35, 43, 49, 52, 56, 97, 122];
/// The sub-ids and locations of both sides, MessageEncoding, LastMsgSeqNumProcessed and the hops.
const HEADER_INFORMATION: &[u32] = &[50, 57, 142, 143, 347, 369, 627, 628, 629, 630];
const TEXT: &[u32] = &[58, 354, 355];
const PARTIES: &[u32] = &[453, 448, 452];
/// PartyIDSource and the sub-ids.
const PARTY_INFORMATION: &[u32] = &[447, 802, 523, 803];
/// Symbol, SecurityID, SecurityIDSource, SecurityType, Product, CouponRate and MaturityDate.
const INSTRUMENT: &[u32] = &[55, 48, 22, 167, 460, 223, 541];
const LEG_INSTRUMENT: &[u32] = &[600, 602, 603, 609, 607, 615, 611];
/// Issuer, SecurityDesc, SecurityExchange, CreditRating and CountryOfIssue.
const INSTRUMENT_INFORMATION: &[u32] = &[106, 107, 207, 255, 470];
const LEG_INFORMATION: &[u32] = &[617, 620, 616, 257, 596];
const ORDER: &[u32] = &[1, 11, 38, 40, 44, 54, 58, 59, 60, 63, 64, 75, 126, 854, 20001];
/// HandlInst, ComplianceID, SecondaryClOrdID, OrderCapacity, AccountType, CustOrderCapacity and ClOrdLinkID.
const ORDER_INFORMATION: &[u32] = &[21, 376, 526, 528, 581, 582, 583];

/// Each repeating group that has honoured tags: the tag that starts an entry, and the others of the entry.
const GROUPS: [(u32, &[u32]); 3] = [
    (448, &[452]),
    (600, &[602, 603, 609, 607, 615, 611, 556, 566, 587, 588, 624, 681, 684, 686, 687]),
    (20004, &[20005]),
];

type TagLists = &'static [&'static [u32]];

pub struct InboundTags {
    pub honoured: TagLists,
    pub informational: TagLists,
}

impl MessageType {
    /// Returns the tags of the body, or `None` for a message that only the acceptor sends.
    pub fn get_inbound_tags(self) -> Option<InboundTags> {
        let (honoured, informational): (TagLists, TagLists) = match self {
            Self::Heartbeat | Self::TestRequest => (&[&[112]], &[]),
            Self::ResendRequest => (&[&[7, 16]], &[]),
            Self::SequenceReset => (&[&[36, 123]], &[]),
            Self::Logon => (&[&[98, 108, 141, 464, 554, 789, 20002]], &[&[372, 383, 384, 385, 553]]),
            Self::Logout => (&[], &[TEXT]),
            Self::Reject => (&[], &[&[45, 371, 372, 373], TEXT]),
            Self::BusinessMessageReject => (&[], &[&[45, 372, 379, 380], TEXT]),
            Self::NewOrderSingle => (
                &[ORDER, PARTIES, INSTRUMENT, &[15, 110, 117, 120, 423]],
                &[ORDER_INFORMATION, PARTY_INFORMATION, INSTRUMENT_INFORMATION],
            ),
            Self::NewOrderMultileg => (
                &[
                    ORDER,
                    PARTIES,
                    LEG_INSTRUMENT,
                    &[167, 555, 556, 566, 587, 588, 624, 687, 20003, 20004, 20005],
                ],
                &[ORDER_INFORMATION, PARTY_INFORMATION, LEG_INFORMATION, &[55, 654]],
            ),
            Self::OrderCancelRequest => (
                &[&[11, 37, 41]],
                &[
                    &[1, 38, 54, 60],
                    ORDER_INFORMATION,
                    PARTIES,
                    PARTY_INFORMATION,
                    INSTRUMENT,
                    INSTRUMENT_INFORMATION,
                    TEXT,
                ],
            ),
            Self::OrderStatusRequest => (
                &[&[11, 790]],
                &[
                    &[1, 37, 54],
                    ORDER_INFORMATION,
                    PARTIES,
                    PARTY_INFORMATION,
                    INSTRUMENT,
                    INSTRUMENT_INFORMATION,
                ],
            ),
            Self::QuoteRequest => (
                &[&[1, 11, 15, 38, 54, 58, 63, 64, 131, 146, 423, 537, 854], PARTIES, INSTRUMENT],
                &[&[60, 303, 528], PARTY_INFORMATION, INSTRUMENT_INFORMATION],
            ),
            Self::Quote => (
                &[
                    &[1, 15, 38, 54, 62, 63, 64, 117, 131, 132, 133, 134, 135, 423, 537],
                    &[555, 556, 587, 588, 624, 681, 684, 686, 687],
                    PARTIES,
                    INSTRUMENT,
                    LEG_INSTRUMENT,
                ],
                &[
                    &[60, 528, 582, 631, 645, 646],
                    PARTY_INFORMATION,
                    INSTRUMENT_INFORMATION,
                    LEG_INFORMATION,
                    TEXT,
                ],
            ),
            // A decline may repeat every field of its request.
            Self::QuoteRequestReject => (
                &[&[131]],
                &[
                    &[15, 38, 54, 60, 63, 64, 126, 146, 537, 555, 624, 658, 687],
                    PARTIES,
                    PARTY_INFORMATION,
                    INSTRUMENT,
                    INSTRUMENT_INFORMATION,
                    LEG_INSTRUMENT,
                    LEG_INFORMATION,
                    TEXT,
                ],
            ),
            Self::ConfirmationAck => (&[&[664, 940]], &[&[60, 75, 573, 774], TEXT]),
            Self::ExecutionReport
            | Self::OrderCancelReject
            | Self::Confirmation
            | Self::QuoteStatusReport
            | Self::QuoteResponse => return None,
        };
        Some(InboundTags { honoured, informational })
    }
}

/// Returns whether FIX 4.4 defines the MsgType `code`, or reserves it for its users.
pub fn is_valid_message_type(code: &str) -> bool {
    match code.as_bytes() {
        [b'I' | b'O'] => false,
        [byte] => byte.is_ascii_alphanumeric(),
        [b'A', b'A'..=b'Z'] | [b'B', b'A'..=b'H'] | [b'U', ..] => true,
        _ => false,
    }
}

impl Message<'_> {
    /// Fails for the first tag that the message's type does not take, or that precedes its repeating group, where no
    /// decoder would read it. A message of an unsupported type passes.
    pub fn check_tags(&self) -> Result<(), FieldError> {
        let Some(tags) = self.get_type().and_then(MessageType::get_inbound_tags) else { return Ok(()) };
        let lists =
            [HEADER].iter().chain(tags.honoured).chain(tags.informational).chain(&[HEADER_INFORMATION]);
        let present_tags = self.list_fields().iter().map(|field| field.0);
        if let Some(tag) = present_tags.clone().find(|tag| !lists.clone().any(|list| list.contains(tag))) {
            return Err(FieldError::new(tag, RejectReason::Unsupported));
        }
        let misplaced_tag = GROUPS.iter().find_map(|(first_tag, other_tags)| {
            present_tags
                .clone()
                .take_while(|tag| tag != first_tag)
                .any(|tag| other_tags.contains(&tag))
                .then_some(*first_tag)
        });
        misplaced_tag.map_or(Ok(()), |tag| Err(FieldError::new(tag, RejectReason::GroupOutOfOrder)))
    }
}
