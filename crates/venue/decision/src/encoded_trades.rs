//! The trades of a signed batch in their encoding, in one allocation. Few are read after their notices.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey};

use crate::{batch::TradeRecord, book::count_bytes};

/// The fields with which the encoding of a [`TradeRecord`] starts.
#[derive(Clone, Copy, BorshDeserialize)]
pub(crate) struct TradeHeader {
    pub order_digest: Digest,
    pub client: PublicKey,
    pub expiry_ms: u64,
    pub trade_digest: Digest,
}

pub(crate) struct EncodedTrades {
    bytes: Box<[u8]>,
    /// Where each trade starts in `bytes`.
    offsets: Box<[u32]>,
}

impl EncodedTrades {
    pub fn new(trades: &[TradeRecord]) -> Self {
        let mut bytes = Vec::with_capacity(trades.iter().map(count_bytes).sum());
        let encode_trade = |trade: &TradeRecord| {
            let offset = u32::try_from(bytes.len()).expect("a batch fits in a message");
            trade.serialize(&mut bytes).expect("encoding into memory cannot fail");
            offset
        };
        Self { offsets: trades.iter().map(encode_trade).collect(), bytes: bytes.into() }
    }

    pub fn len(&self) -> usize {
        self.offsets.len()
    }

    pub fn decode_header(&self, index: usize) -> TradeHeader {
        self.decode_prefix(index)
    }

    pub fn decode_trade(&self, index: usize) -> TradeRecord {
        self.decode_prefix(index)
    }

    pub fn list_headers(&self) -> impl Iterator<Item = TradeHeader> {
        (0..self.len()).map(|index| self.decode_header(index))
    }

    pub fn list_trades(&self) -> impl Iterator<Item = TradeRecord> {
        (0..self.len()).map(|index| self.decode_trade(index))
    }

    fn decode_prefix<T: BorshDeserialize>(&self, index: usize) -> T {
        T::deserialize(&mut &self.bytes[self.offsets[index] as usize..])
            .expect("this process has encoded the trade")
    }
}
