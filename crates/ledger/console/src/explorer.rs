//! Looks up blocks and nullifiers. Every result is read anew, and confirmed by six nodes before it is returned.

use std::time::Duration;

use serde::Serialize;
use tokio::time::Instant;
use vireo_crypto::{Digest, PublicKey, Signature};
use vireo_protocol::{
    Header, Nullifier,
    rpc::{EventKind, PublicBlock, PublicQuery, Selection},
};

use crate::{
    ledger_view::RecordSummary,
    session::{LedgerUnavailable, Session},
};

const RECORDS_PER_PAGE: usize = 20;
/// A claim has at most four events, and each refused attempt adds one.
const MAX_MATCHES: usize = 32;
/// One request scans blocks for this long. The nodes' index leaves more only for a nullifier that predates it.
const SCAN_DURATION: Duration = Duration::from_secs(2);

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

/// Some or all records of one block.
#[derive(Serialize)]
pub(crate) struct BlockPage {
    certificate: Certificate,
    record_count: u32,
    records: Vec<RecordSummary>,
}

#[derive(Serialize)]
pub(crate) struct NullifierSearch {
    /// In ascending order of height.
    blocks: Vec<BlockPage>,
    /// The value of `from` that continues the search, unless it has reached a final record or the latest block.
    next_from: Option<u64>,
    searched_height: u64,
    /// Whether the last record is a final one.
    is_final: bool,
}

fn create_page(session: &Session, block: &PublicBlock, offset: usize) -> BlockPage {
    let (configuration, header) = (session.state.lock().configuration.clone(), block.certificate.header);
    let keys = &configuration.find_epoch(header.height).settlement_nodes;
    let create_signer = |&(index, signature): &(u8, _)| Signer {
        index,
        key: keys.get(usize::from(index)).copied(),
        signature,
    };
    let records = block.records.iter().skip(offset).take(RECORDS_PER_PAGE);
    BlockPage {
        certificate: Certificate {
            header,
            digest: header.compute_digest(configuration.get_network_id()),
            signers: block.certificate.signatures.iter().map(create_signer).collect(),
        },
        record_count: block.record_count,
        records: records.map(|record| RecordSummary::new(&header, record)).collect(),
    }
}

/// Returns the records from `offset` on, or `None` if no block has `height` yet.
pub(crate) async fn read_block_page(
    session: &Session,
    height: u64,
    offset: usize,
) -> Result<Option<BlockPage>, LedgerUnavailable> {
    if !session.is_certified(height).await? {
        return Ok(None);
    }
    let page = session.read_page(PublicQuery::for_block(height)).await?;
    Ok(page.blocks.first().map(|block| create_page(session, block, offset)))
}

/// Searches the blocks from height `from` on, or else from the height that the nodes' indexes give.
pub(crate) async fn search_nullifier(
    session: &Session,
    nullifier: Nullifier,
    from: Option<u64>,
) -> Result<NullifierSearch, LedgerUnavailable> {
    let mut first_height = match from {
        Some(height) => height,
        None => session.locate_nullifier(nullifier).await?,
    };
    let (max_height, deadline) = (session.read_head().await?.height, Instant::now() + SCAN_DURATION);
    let (mut blocks, mut is_final) = (Vec::new(), false);
    while first_height <= max_height && !is_final && blocks.len() < MAX_MATCHES && Instant::now() < deadline {
        let selection = Selection::Nullifier { nullifier, first_height: first_height.max(1) };
        let page = session.read_page(PublicQuery { selection, max_height }).await?;
        is_final =
            page.blocks.iter().flat_map(|block| &block.records).any(|record| is_final_kind(record.kind));
        blocks.extend(page.blocks.iter().map(|block| create_page(session, block, 0)));
        first_height = page.last_height + 1;
    }
    Ok(NullifierSearch {
        blocks,
        next_from: (first_height <= max_height && !is_final).then_some(first_height),
        searched_height: first_height.saturating_sub(1),
        is_final,
    })
}

fn is_final_kind(kind: EventKind) -> bool {
    use EventKind::{BondChanged, ClaimRejected, ClaimSettled, PaymentApplied, TradeSettled};
    matches!(kind, TradeSettled | ClaimSettled | ClaimRejected | PaymentApplied | BondChanged)
}
