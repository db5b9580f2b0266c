//! The FIX 4.4 tag-value encoding.

mod decode;
mod dictionary;
mod encode;
pub mod tag;

use borsh::{BorshDeserialize, BorshSerialize};
pub use decode::{FieldError, FrameError, Message, RejectReason, find_frame_length, find_garbled_length};
pub use dictionary::{InboundTags, is_valid_message_type};
pub use encode::{Body, Header, UtcTimestamp};

/// The limit of BodyLength (9). A package of 128 legs takes about 10 KiB.
pub const MAX_BODY_BYTES: usize = 64 << 10;

const SEPARATOR: u8 = 1;
const FRAME_PREFIX: &[u8] = b"8=FIX.4.4\x019=";
/// The length of `10=NNN` and its separator.
const TRAILER_BYTES: usize = 7;

fn compute_checksum(bytes: &[u8]) -> u8 {
    bytes.iter().fold(0, |sum, byte| sum.wrapping_add(*byte))
}

macro_rules! define_message_types {
    ($($name:ident = $code:literal,)*) => {
        /// The supported values of MsgType (35). The log stores a variant's index.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
        pub enum MessageType {
            $($name,)*
        }

        impl MessageType {
            pub fn from_code(code: &str) -> Option<Self> {
                match code {
                    $($code => Some(Self::$name),)*
                    _ => None,
                }
            }

            pub fn as_code(self) -> &'static str {
                match self {
                    $(Self::$name => $code,)*
                }
            }
        }
    };
}

define_message_types! {
    Heartbeat = "0",
    TestRequest = "1",
    ResendRequest = "2",
    Reject = "3",
    SequenceReset = "4",
    Logout = "5",
    Logon = "A",
    BusinessMessageReject = "j",
    NewOrderSingle = "D",
    NewOrderMultileg = "AB",
    OrderStatusRequest = "H",
    ExecutionReport = "8",
    Confirmation = "AK",
    QuoteRequest = "R",
    Quote = "S",
    QuoteRequestReject = "AG",
    QuoteStatusReport = "AI",
    QuoteResponse = "AJ",
    OrderCancelRequest = "F",
    OrderCancelReject = "9",
    ConfirmationAck = "AU",
}
