//! The stateless part of an audit, which runs on every core: certificates, digests, signatures and proofs.

use std::{io::Read, sync::Arc};

use rayon::prelude::*;
use vireo_ledger_rules::{VerifiedSubmission, verify_submissions};
use vireo_protocol::{CertifiedBlock, Configuration, Event, Submission};

use crate::{AuditError, HistoryBlock, HistoryError, HistoryReader, Violation};

/// A chunk is what the parallel stage hands to the sequential one. It bounds the memory of both.
const CHUNK_BYTES: usize = 64 << 20;
/// Submissions of about this total size share one batch verification, across blocks.
const GROUP_BYTES: usize = 512 << 10;

pub(crate) struct VerifiedBlock {
    pub certified: CertifiedBlock,
    /// Those that the history holds, in execution order.
    pub submissions: Vec<Arc<VerifiedSubmission>>,
    pub has_all_proofs: bool,
    /// The height whose certificate the consensus block carries.
    pub certified_height: u64,
}

/// A submission with its block's height, its index in that block and its encoded size.
struct LocatedSubmission {
    height: u64,
    index: usize,
    byte_count: usize,
    submission: Submission,
}

/// Reads and verifies the next blocks, and applies their changes to `configuration`. The result is empty at the end.
pub(crate) fn verify_chunk(
    configuration: &mut Arc<Configuration>,
    history: &mut HistoryReader<impl Read>,
) -> Result<Vec<VerifiedBlock>, AuditError> {
    let (mut frames, mut byte_count) = (Vec::new(), 0);
    while byte_count < CHUNK_BYTES
        && let Some((height, bytes)) = history.read_frame()?
    {
        byte_count += bytes.len();
        frames.push((height, bytes));
    }
    let first_height = frames.first().map_or(0, |(height, _)| *height);
    // Collecting the results in order makes the error that is reported independent of thread timing.
    let decode_frame = |(height, bytes): (u64, Vec<u8>)| {
        let block =
            borsh::from_slice::<HistoryBlock>(&bytes).map_err(|_| HistoryError::Malformed { height })?;
        Ok((height, block))
    };
    let mut decoded: Vec<Result<_, AuditError>> = frames.into_par_iter().map(decode_frame).collect();
    for result in &mut decoded {
        if let Ok((height, block)) = result
            && let Err(error) =
                configuration.apply_receipts(block.certified.list_change_receipts(), &mut rand::rng())
        {
            *result = Err(AuditError::Violation { height: *height, violation: error.into() });
        }
    }
    let configuration = &**configuration;
    let decoded: Vec<_> = (decoded.into_par_iter())
        .map(|result| result.and_then(|(height, block)| check_block(configuration, height, block)))
        .collect();
    let (mut blocks, mut groups, mut group_bytes) = (Vec::new(), Vec::<Vec<_>>::new(), GROUP_BYTES);
    for result in decoded {
        let (block, submissions) = result?;
        blocks.push(block);
        for submission in submissions {
            if group_bytes >= GROUP_BYTES {
                groups.push(Vec::new());
                group_bytes = 0;
            }
            group_bytes += submission.byte_count;
            groups.last_mut().expect("a group was added").push(submission);
        }
    }
    let verified: Vec<_> =
        groups.into_par_iter().with_max_len(1).map(|group| verify_group(configuration, group)).collect();
    for result in verified {
        for (height, submission) in result? {
            blocks[(height - first_height) as usize].submissions.push(submission);
        }
    }
    Ok(blocks)
}

/// Checks the certificate and the records, and that the certified header commits to each submission.
fn check_block(
    configuration: &Configuration,
    height: u64,
    block: HistoryBlock,
) -> Result<(VerifiedBlock, Vec<LocatedSubmission>), AuditError> {
    let (header, create_error) =
        (&block.certified.certificate.header, |violation| AuditError::Violation { height, violation });
    if header.height != height {
        return Err(create_error(Violation::WrongHeight(header.height)));
    }
    block.certified.verify(configuration, &mut rand::rng()).map_err(|error| create_error(error.into()))?;
    let digests = block.consensus.as_ref().map_or(&[][..], |consensus| &consensus.submissions);
    if digests.len() != block.submissions.len() {
        return Err(HistoryError::Malformed { height }.into());
    }
    let block_digest =
        block.consensus.as_ref().map(|consensus| consensus.compute_digest(configuration.get_network_id()));
    if block_digest.is_some_and(|digest| digest != header.block_digest) {
        return Err(create_error(Violation::WrongConsensusBlock));
    }
    let mut submissions = Vec::new();
    for (index, (digest, encoded)) in digests.iter().zip(&block.submissions).enumerate() {
        let Some(encoded) = encoded else { continue };
        // No digest covers hints, and no node stores any.
        let submission =
            encoded.decode().ok().filter(|_| !encoded.has_hints() && encoded.compute_digest() == *digest);
        let submission = submission.ok_or_else(|| create_error(Violation::WrongSubmission { index }))?;
        submissions.push(LocatedSubmission { height, index, byte_count: encoded.0.len(), submission });
    }
    let has_all_proofs = block.has_all_proofs();
    // A history omits the consensus blocks without submissions.
    let certified_height =
        match (&block.consensus, block.certified.records.first().map(|record| &record.event)) {
            (Some(consensus), _) => consensus.certified_height,
            (None, Some(&Event::WindowsStarted { certified_height })) => certified_height,
            (None, _) => 0,
        };
    Ok((
        VerifiedBlock {
            certified: block.certified,
            submissions: Vec::new(),
            has_all_proofs,
            certified_height,
        },
        submissions,
    ))
}

fn verify_group(
    configuration: &Configuration,
    group: Vec<LocatedSubmission>,
) -> Result<Vec<(u64, Arc<VerifiedSubmission>)>, AuditError> {
    let (locations, submissions): (Vec<_>, Vec<_>) =
        group.into_iter().map(|located| ((located.height, located.index), located.submission)).unzip();
    let results = verify_submissions(configuration, &submissions, &mut rand::rng());
    (locations.into_iter().zip(results))
        .map(|((height, index), result)| match result {
            Ok(verified) => Ok((height, Arc::new(verified))),
            Err(source) => Err(AuditError::Violation {
                height,
                violation: Violation::InvalidSubmission { index, source },
            }),
        })
        .collect()
}
