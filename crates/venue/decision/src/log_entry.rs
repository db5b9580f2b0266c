//! The entries of a member's log.

use std::{borrow::Cow, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Commitment, Digest, PublicKey, Secret};
use vireo_market::messages::QuotedPrices;
use vireo_protocol::{Decision, DecisionCertificate, HeldHeader};
use vireo_prover::RankingWitness;

use crate::{
    batch::TradeRecord, committee::MemberIndex, drop_copy::TradeTerms, missed_notices::CertifiedNotice,
    no_trades::NoTrade,
};

/// The discriminant is the format version: a changed layout takes a new one.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum LogEntry<'a> {
    Batch {
        coordinator: MemberIndex,
        trades: Arc<[TradeRecord]>,
        /// A batch with discriminant 4 or 5 has none.
        seal: Option<Digest>,
    } = 7,
    Certificate(Cow<'a, DecisionCertificate>) = 2,
    /// A [`Self::DisputeCursor`] of an earlier release, which names no header.
    DisputeSequence(u64) = 3,
    /// Precedes the batch of these trades.
    DropCopy {
        period: u64,
        trades: Cow<'a, [TradeTerms]>,
    } = 6,
    /// Only earlier releases write it, and it is ignored.
    Losses(Vec<(Digest, u64, u64)>) = 8,
    /// Oldest first. A snapshot replaces the gateway's earlier notices.
    MissedNotices {
        gateway: PublicKey,
        is_snapshot: bool,
        notices: Cow<'a, [CertifiedNotice]>,
    } = 9,
    /// Earlier entries have the missed notices of every batch that expired before this ledger time.
    ExpiryCursor(u64) = 10,
    /// Precedes the reports of these results.
    NoTrades(Cow<'a, [NoTrade]>) = 11,
    /// In the history of `header`, no challenge before `sequence` of the dispute stream is still open.
    DisputeCursor {
        sequence: u64,
        header: Option<HeldHeader>,
    } = 12,
}

/// A trade of a batch with discriminant 4, which has no currency values and no padding.
#[derive(BorshDeserialize)]
struct TradeRecordV4 {
    order_digest: Digest,
    client: PublicKey,
    expiry_ms: u64,
    decision: Decision,
    cash: Vec<Commitment>,
    witness: Option<RankingWitness>,
    winner: QuotedPrices,
    losers: Vec<QuotedPrices>,
}

impl From<TradeRecordV4> for TradeRecord {
    fn from(record: TradeRecordV4) -> Self {
        let TradeRecordV4 { order_digest, client, expiry_ms, decision, cash, witness, winner, losers } =
            record;
        let quotes = [winner].into_iter().chain(losers).collect();
        Self {
            order_digest,
            client,
            expiry_ms,
            decision,
            cash,
            witness,
            quotes,
            currency_values: Vec::new(),
            padding_salt: Secret::from_bytes([0; 32]),
        }
    }
}

impl LogEntry<'_> {
    pub fn decode(bytes: &[u8]) -> borsh::io::Result<Self> {
        let (coordinator, trades) = match bytes {
            [4, body @ ..] => {
                let (coordinator, trades): (MemberIndex, Vec<TradeRecordV4>) = borsh::from_slice(body)?;
                (coordinator, trades.into_iter().map(TradeRecord::from).collect())
            }
            [5, body @ ..] => borsh::from_slice(body)?,
            _ => return borsh::from_slice(bytes),
        };
        Ok(Self::Batch { coordinator, trades, seal: None })
    }
}
