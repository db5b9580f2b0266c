//! The results of a member's jobs and log syncs.

use vireo_crypto::Digest;
use vireo_prover::DefenceResult;

use crate::{
    batch::{BatchEntry, VerifiedBatch},
    committee::MemberIndex,
    drop_copy::Archived,
    no_trades::NoTrade,
};

pub(crate) type Effects = vireo_runtime::Effects<Completion>;
/// (coordinator, batch id)
pub(crate) type ProposalId = (MemberIndex, u64);

/// The result of a job or a log sync of a [`crate::DecisionCore`].
pub struct Completion(pub(crate) CompletionKind);

pub(crate) enum CompletionKind {
    Verified(ProposalId, VerifiedBatch),
    OrdersVerified(Vec<BatchEntry>),
    Synced { root: Digest },
    CursorSynced,
    CertificateSynced,
    NoTradesSynced(Vec<NoTrade>),
    Defended(DefenceResult),
    Archived(anyhow::Result<Archived>),
}
