//! Looks up blocks and nullifiers. Every result is read anew, and confirmed by six nodes before it is returned.

use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, timeout};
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
/// One scan of blocks lasts this long. The nodes' index leaves more only for a nullifier that predates it.
const SCAN_DURATION: Duration = Duration::from_secs(2);
/// Without a quorum, as in a halt, the records of an open claim are returned after this time.
const OPEN_CLAIM_QUORUM_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize)]
struct Signer {
    index: u8,
    key: Option<PublicKey>,
    signature: Signature,
}

#[derive(Serialize)]
struct Certificate {
    header: Header,
    /// The height of the header that the signers signed. For a block without records it may be a later one.
    signed_height: u64,
    /// The digest of that header.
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
    let signed_header = block.certificate.get_signed_header();
    let records = block.records.iter().skip(offset).take(RECORDS_PER_PAGE);
    BlockPage {
        certificate: Certificate {
            header,
            signed_height: signed_header.height,
            digest: signed_header.compute_digest(configuration.get_network_id()),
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
    let first_height = match from {
        Some(height) => height,
        None => session.locate_nullifier(nullifier).await?,
    };
    let searched_height = first_height.saturating_sub(1);
    let mut search =
        NullifierSearch { blocks: Vec::new(), next_from: None, searched_height, is_final: false };
    search.scan_blocks(session, nullifier, session.read_head().await?.height).await?;
    // That head is one node's, which may lag or lie. A continuation needs no quorum, since a session's head never recedes.
    if from.is_none() && !search.is_final && search.next_from.is_none() {
        let latest_height = if search.blocks.is_empty() {
            Some(session.read_latest_height().await?)
        } else {
            timeout(OPEN_CLAIM_QUORUM_TIMEOUT, session.read_latest_height()).await.ok().and_then(Result::ok)
        };
        if let Some(max_height) = latest_height {
            search.scan_blocks(session, nullifier, max_height).await?;
        }
    }
    Ok(search)
}

impl NullifierSearch {
    /// Continues the search after `searched_height`, up to `max_height`.
    async fn scan_blocks(
        &mut self,
        session: &Session,
        nullifier: Nullifier,
        max_height: u64,
    ) -> Result<(), LedgerUnavailable> {
        let deadline = Instant::now() + SCAN_DURATION;
        while self.searched_height < max_height && !self.is_final {
            let first_height = self.searched_height + 1;
            if self.blocks.len() >= MAX_MATCHES || Instant::now() >= deadline {
                self.next_from = Some(first_height);
                break;
            }
            let selection = Selection::Nullifier { nullifier, first_height };
            let page = session.read_page(PublicQuery { selection, max_height }).await?;
            self.is_final =
                page.blocks.iter().flat_map(|block| &block.records).any(|record| is_final_kind(record.kind));
            self.blocks.extend(page.blocks.iter().map(|block| create_page(session, block, 0)));
            self.searched_height = page.last_height;
        }
        Ok(())
    }
}

fn is_final_kind(kind: EventKind) -> bool {
    use EventKind::{BondChanged, ClaimRejected, ClaimSettled, PaymentApplied, TradeSettled};
    matches!(kind, TradeSettled | ClaimSettled | ClaimRejected | PaymentApplied | BondChanged)
}

#[cfg(test)]
mod tests {
    use vireo_ledger_client::VerifiedRead;
    use vireo_protocol::{
        CertifiedHeader,
        rpc::{PublicPage, PublicRecord, Query},
    };
    use vireo_prover::testing::TestNetwork;

    use super::*;

    const NULLIFIER: Nullifier = Nullifier([1; 32]);
    const RECORDS: [(u64, EventKind); 2] = [(10, EventKind::ClaimAccepted), (20, EventKind::ClaimSettled)];

    fn create_block((height, kind): (u64, EventKind)) -> PublicBlock {
        let certificate = CertifiedHeader::new(Header { height, ..Header::default() }, Vec::new());
        let record = PublicRecord {
            index: 0,
            kind,
            nullifier: Some(NULLIFIER),
            venue: Some(0),
            deadline_ms: None,
            trade_tag: None,
        };
        PublicBlock { certificate, record_count: 1, records: vec![record] }
    }

    /// Returns the heights that a search finds if a single node is at `node_height`, and a quorum at `quorum_height`.
    async fn find_heights(node_height: u64, quorum_height: Option<u64>) -> Option<Vec<u64>> {
        let (session, mut reads) =
            Session::new(TestNetwork::default().configuration, Default::default(), Default::default());
        let create_state = |height| VerifiedRead::State {
            header: Header { height, ..Header::default() },
            values: Vec::new(),
        };
        tokio::spawn(async move {
            while let Some((query, sender)) = reads.recv().await {
                let read = match query {
                    None => quorum_height.map(create_state),
                    Some(Query::State { .. }) => Some(create_state(node_height)),
                    Some(Query::Locate(_)) => Some(VerifiedRead::Locate { first_height: RECORDS[0].0 }),
                    Some(Query::Public(PublicQuery {
                        selection: Selection::Nullifier { first_height, .. },
                        max_height,
                    })) => {
                        let records = RECORDS
                            .into_iter()
                            .filter(|(height, _)| (first_height..=max_height).contains(height));
                        let blocks = records.map(create_block).collect();
                        Some(VerifiedRead::Public(PublicPage {
                            blocks,
                            last_height: max_height,
                            next_sequence: 0,
                        }))
                    }
                    Some(query) => panic!("unexpected query {query:?}"),
                };
                if let Some(read) = read {
                    drop(sender.send(read));
                }
            }
        });
        let search = search_nullifier(&session, NULLIFIER, None).await.ok()?;
        Some(search.blocks.iter().map(|block| block.certificate.header.height).collect())
    }

    #[tokio::test(start_paused = true)]
    async fn find_every_record_of_a_nullifier_although_the_asked_node_lags() {
        for node_height in [5, 15, 25] {
            assert_eq!(
                find_heights(node_height, Some(25)).await,
                Some(vec![10, 20]),
                "node_height {node_height}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn return_records_but_no_denial_without_a_quorum() {
        for (node_height, expected) in [(5, None), (15, Some(vec![10])), (25, Some(vec![10, 20]))] {
            assert_eq!(find_heights(node_height, None).await, expected, "node_height {node_height}");
        }
    }
}
