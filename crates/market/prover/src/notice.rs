//! Encrypts an auction's quotes so that its client can read them only once the ledger has accepted the trade.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Commitment, Secret, hash};
use vireo_market::{
    CurrencyValue,
    messages::{MatchNotice, QuotedPrices, SealedNotice},
};
use vireo_protocol::{
    Decision, Memo, TradeEffects,
    limits::{MAX_LINES_PER_ORDER, MAX_QUOTES_PER_ORDER},
};

use crate::memo::{open_memo, seal_memo};

/// An upper bound on the length of [`SealedNotice::sealed_quotes`].
const MAX_SEALED_QUOTE_BYTES: usize = (MAX_QUOTES_PER_ORDER + 4) * (80 + 8 * MAX_LINES_PER_ORDER);
const MAX_PATH_LENGTH: usize = 32;

/// A hash of a trade's cash commitments. Their blindings depend on the dealer's secret, and a refusal does not show them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NoticeKey(Secret);

impl NoticeKey {
    pub fn from_cash(cash: &[Commitment]) -> Self {
        Self(Secret::from_bytes(hash("vireo/notice-key", &cash).0))
    }

    fn derive_cover_key(&self) -> Secret {
        self.0.derive_secret("vireo/cover-key", &())
    }

    pub fn from_effects(effects: &TradeEffects) -> Self {
        Self::from_cash(&effects.lines.iter().map(|line| line.cash).collect::<Vec<_>>())
    }
}

/// Returns [`SealedNotice::sealed_quotes`], which is padded to one quote for each score of `decision`.
pub fn seal_quotes(
    key: &NoticeKey,
    decision: &Decision,
    quotes: &[QuotedPrices],
    currency_values: &[CurrencyValue],
    padding_salt: &Secret,
) -> Memo {
    let padded_count = quotes.len().max(decision.rivals.len() + 1);
    let padded_quotes: Vec<_> = quotes.iter().cycle().take(padded_count).collect();
    seal_memo(&[], &key.0, &(currency_values, padding_salt, quotes.len()), &padded_quotes)
}

/// Returns `None` if `notice` is not a client's notice of the trade with `key`. The quotes are not verified.
pub fn open_notice(notice: &SealedNotice, key: &NoticeKey) -> Option<MatchNotice> {
    let ((currency_values, padding_salt, quote_count), mut quotes) =
        open_memo(&key.0, &notice.sealed_quotes.0)?;
    quotes.truncate(quote_count);
    let (order_digest, decision) = (notice.order_digest, notice.decision.clone());
    Some(MatchNotice { order_digest, decision, quotes, currency_values, padding_salt })
}

/// Returns whether `notice` is no larger than that of the largest order.
pub fn is_notice_within_limits(notice: &SealedNotice) -> bool {
    notice.sealed_quotes.0.len() <= MAX_SEALED_QUOTE_BYTES
        && notice.decision.decision.rivals.len() < MAX_QUOTES_PER_ORDER
        && notice.decision.path.siblings.len() <= MAX_PATH_LENGTH
}

/// Encrypts the second-best `prices`. Zeros stand in for `None`, so the length does not show whether there are any.
pub fn seal_cover(key: &NoticeKey, line_count: usize, prices: Option<&[u64]>) -> Memo {
    seal_memo(&[], &key.derive_cover_key(), &(), prices.unwrap_or(&vec![0; line_count]))
}

pub fn open_cover(key: &NoticeKey, sealed_prices: &Memo) -> Option<Vec<u64>> {
    let ((), prices) = open_memo(&key.derive_cover_key(), &sealed_prices.0)?;
    (!prices.contains(&0)).then_some(prices)
}

/// Returns the length of a result of [`seal_cover`]: the prices and the cipher's tag.
pub fn count_cover_bytes(line_count: usize) -> usize {
    size_of::<u64>() * line_count + size_of::<aes_gcm_siv::Tag>()
}
