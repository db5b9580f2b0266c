//! Tells whether a reader's state belongs to a history that a recovery has discarded. See `journal/history-positions.md`.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;

use crate::{CertifiedChange, Change, ChangeAction, Configuration, Header, HeaderId, NetworkId, Receipt};

/// A certified header on which a reader's state depends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldHeader {
    pub id: HeaderId,
    /// Its [`Header::change_count`], or `u32::MAX` if that is unknown.
    pub change_count: u32,
}

impl HeldHeader {
    pub fn new(header: &Header, network_id: &NetworkId) -> Self {
        Self { id: header.compute_id(network_id), change_count: header.change_count }
    }
}

/// A certified change at `height` is absent from a reader's history, which reaches `held_height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "ledger_fork: the committee has certified change {number} at height {height}, but the data directory or changes.json \
     holds another history up to height {held_height}; see docs/operating/recovery.md"
)]
pub struct DiscardedHistory {
    pub number: u32,
    pub height: u64,
    pub held_height: u64,
}

impl Change {
    /// Returns whether this is a recovery that may have discarded certified blocks.
    pub fn accepts_loss(&self) -> bool {
        matches!(&self.action, ChangeAction::RecoverCommittee(recovery) if recovery.is_loss_accepted)
    }
}

impl Configuration {
    /// Returns the recoveries that have accepted a loss, in order.
    pub fn list_lossy_recoveries(&self) -> impl DoubleEndedIterator<Item = &CertifiedChange> {
        self.list_changes().iter().filter(|certified| certified.get_change().accepts_loss())
    }

    /// Returns the known change that has the number of the one in `receipt`, if it is another one or in another block.
    pub fn find_rival_change(&self, receipt: &Receipt) -> Option<&CertifiedChange> {
        let change = &receipt.get_event().find_change()?.change;
        let known = self.list_changes().get(change.number.checked_sub(1)? as usize)?;
        (known.get_change() != change || known.get_header() != receipt.get_header()).then_some(known)
    }

    /// Fails if `held` omits a change at or below its height.
    pub fn check_held_header(&self, held: HeldHeader) -> Result<(), DiscardedHistory> {
        let Some(next_change) = self.list_changes().get(held.change_count as usize) else { return Ok(()) };
        let (number, height) = (next_change.get_change().number, next_change.get_header().height);
        match height <= held.id.height {
            true => Err(DiscardedHistory { number, height, held_height: held.id.height }),
            false => Ok(()),
        }
    }

    /// Fails if one of `receipts` certifies a recovery that has discarded a known change, and taken its number.
    ///
    /// The reverse proves nothing, since any node may have kept the receipt of a discarded change.
    pub fn check_recoveries(
        &self,
        receipts: &[Arc<Receipt>],
        rng: &mut impl CryptoRng,
    ) -> Result<(), DiscardedHistory> {
        for receipt in receipts {
            let recovery = receipt.get_event().find_change().filter(|signed| signed.change.accepts_loss());
            let Some(signed) = recovery else { continue };
            let Some(known) = self.find_rival_change(receipt) else { continue };
            let number = signed.change.number;
            // The operators' signatures come first, since copying the earlier changes costs far more.
            if self.check_signed_change(signed).is_err() {
                break;
            }
            let mut earlier = self.copy_first_changes(number as usize - 1);
            if earlier.apply_receipt(receipt.clone(), rng).is_err() {
                break;
            }
            let (height, held_height) = (receipt.get_header().height, known.get_header().height);
            return Err(DiscardedHistory { number, height, held_height });
        }
        Ok(())
    }
}
