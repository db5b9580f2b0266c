//! Looks up blocks and nullifiers. Every result is read anew, and verified before it is returned.

use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, timeout};
use vireo_crypto::{Digest, PublicKey, Signature};
use vireo_protocol::{CertifiedBlock, Event, Header, Nullifier};

use crate::{
    ledger_view::{RecordSummary, find_nullifier},
    session::{LedgerUnavailable, Session},
};

const RECORDS_PER_PAGE: usize = 20;
/// A claim has at most four events, and each refused attempt adds one.
const MAX_MATCHES: usize = 32;
const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The ledger has no index by nullifier, so one request scans older blocks for this long.
const SCAN_DURATION: Duration = Duration::from_secs(2);
const FIRST_SCAN_STEP: u64 = 64;

#[derive(Serialize)]
struct Signer {
    index: u8,
    key: Option<PublicKey>,
    signature: Signature,
}

#[derive(Serialize)]
struct Certificate {
    header: Header,
    /// What the signers signed.
    digest: Digest,
    signers: Vec<Signer>,
}

/// `event` has every field of the ledger's record.
#[derive(Serialize)]
struct RecordDetail {
    #[serde(flatten)]
    summary: RecordSummary,
    event: Event,
}

/// Some or all records of one block.
#[derive(Serialize)]
pub(crate) struct BlockPage {
    certificate: Certificate,
    record_count: usize,
    records: Vec<RecordDetail>,
}

#[derive(Serialize)]
pub(crate) struct NullifierSearch {
    /// In ascending order of height.
    blocks: Vec<BlockPage>,
    /// The value of `before` that continues the search, unless the record that consumed the nullifier was found or
    /// no older block exists.
    next_before: Option<u64>,
}

fn create_page(session: &Session, block: &CertifiedBlock, indexes: impl Iterator<Item = usize>) -> BlockPage {
    let (configuration, header) = (session.state.lock().configuration.clone(), block.certificate.header);
    let keys = &configuration.find_epoch(header.height).settlement_nodes;
    let create_signer = |&(index, signature): &(u8, _)| Signer {
        index,
        key: keys.get(usize::from(index)).copied(),
        signature,
    };
    let create_record = |index: usize| {
        let event = &block.records[index].event;
        RecordDetail { summary: RecordSummary::new(&header, index, event), event: event.clone() }
    };
    BlockPage {
        certificate: Certificate {
            header,
            digest: header.compute_digest(configuration.get_network_id()),
            signers: block.certificate.signatures.iter().map(create_signer).collect(),
        },
        record_count: block.records.len(),
        records: indexes.map(create_record).collect(),
    }
}

/// Returns the records from `offset` on, or `None` if no block has `height` yet.
pub(crate) async fn read_block_page(
    session: &Session,
    height: u64,
    offset: usize,
) -> Result<Option<BlockPage>, LedgerUnavailable> {
    if !(1..=session.read_head().await?.height).contains(&height) {
        return Ok(None);
    }
    let blocks = session.read_blocks(height).await?;
    let create = |block: &CertifiedBlock| {
        create_page(session, block, (offset..block.records.len()).take(RECORDS_PER_PAGE))
    };
    Ok(blocks.first().map(create))
}

/// Searches the blocks below `before`, newest first. Without `before`, it starts with the session's index.
pub(crate) async fn search_nullifier(
    session: &Session,
    nullifier: Nullifier,
    before: Option<u64>,
) -> Result<NullifierSearch, LedgerUnavailable> {
    let mut pages = Vec::new();
    let mut end_height = match before {
        Some(before) => before.min(session.read_head().await?.height + 1),
        None => search_index(session, nullifier, &mut pages).await?,
    };
    let is_finished = |pages: &[BlockPage]| {
        let mut records = pages.iter().flat_map(|page| &page.records);
        pages.len() >= MAX_MATCHES || records.any(|record| is_consuming(&record.event))
    };
    let (deadline, mut step) = (Instant::now() + SCAN_DURATION, FIRST_SCAN_STEP);
    while end_height > 1 && !is_finished(&pages) && Instant::now() < deadline {
        let first_height = end_height.saturating_sub(step).max(1);
        let mut next_height = first_height;
        while next_height < end_height {
            let blocks = session.read_blocks(next_height).await?;
            // A node returns as many blocks as fit in a message, so the next step is about that many.
            step = blocks.len() as u64;
            let unseen_blocks = blocks.iter().take((end_height - next_height) as usize);
            pages.extend(unseen_blocks.filter_map(|block| match_block(session, block, nullifier)));
            next_height += step;
        }
        end_height = first_height;
    }
    pages.sort_by_key(|page| page.certificate.header.height);
    Ok(NullifierSearch {
        next_before: (end_height > 1 && !is_finished(&pages)).then_some(end_height),
        blocks: pages,
    })
}

/// Returns the first height that the index covers.
async fn search_index(
    session: &Session,
    nullifier: Nullifier,
    pages: &mut Vec<BlockPage>,
) -> Result<u64, LedgerUnavailable> {
    let mut is_synchronized = session.is_synchronized.subscribe();
    let wait = async { is_synchronized.wait_for(|is_synchronized| *is_synchronized).await.is_ok() };
    timeout(SYNCHRONIZATION_TIMEOUT, wait).await.map_err(|_| LedgerUnavailable)?;
    let (heights, first_height) = {
        let ledger = &session.state.lock().ledger;
        (ledger.list_candidate_heights(&nullifier), ledger.get_first_indexed_height())
    };
    for height in heights.into_iter().take(MAX_MATCHES) {
        let blocks = session.read_blocks(height).await?;
        pages.extend(blocks.first().and_then(|block| match_block(session, block, nullifier)));
    }
    first_height.ok_or(LedgerUnavailable)
}

fn match_block(session: &Session, block: &CertifiedBlock, nullifier: Nullifier) -> Option<BlockPage> {
    let is_match = |index: &usize| find_nullifier(&block.records[*index].event) == Some(nullifier);
    let mut indexes = (0..block.records.len()).filter(is_match).take(RECORDS_PER_PAGE).peekable();
    indexes.peek()?;
    Some(create_page(session, block, indexes))
}

fn is_consuming(event: &Event) -> bool {
    matches!(
        event,
        Event::TradeSettled(_)
            | Event::ClaimAccepted { .. }
            | Event::PaymentApplied(_)
            | Event::BondChanged { .. }
    )
}
