//! A core that uses every kind of effect.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::PublicKey;
use vireo_protocol::wire::{Channel, Message};
use vireo_runtime::{Core, Effects, Input, Priority, RecoveredEntries};

pub const READY_TIME_MS: u64 = 50;

/// Asks the core to store the square of a number.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Store(pub u8);

impl Message for Store {
    const CHANNEL: Channel = Channel::ToVenue;
}

/// Confirms that the square is synced, and counts the entries stored so far.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stored {
    pub square: u8,
    pub entry_count: usize,
}

impl Message for Stored {
    const CHANNEL: Channel = Channel::ToMember;
}

pub enum Completion {
    Squared(PublicKey, u8),
    Synced(PublicKey, u8),
}

pub struct SquareStore {
    pub squares: Vec<u8>,
    /// Each connection (`true`) and disconnection (`false`).
    pub link_changes: Vec<(PublicKey, bool)>,
    is_ready: bool,
}

impl SquareStore {
    pub fn new(entries: RecoveredEntries) -> Self {
        Self { squares: entries.flatten().collect(), link_changes: Vec::new(), is_ready: false }
    }
}

impl Core for SquareStore {
    type Completion = Completion;

    fn handle_input(&mut self, _now_ms: u64, input: Input<Completion>, effects: &mut Effects<Completion>) {
        match input {
            Input::Message(envelope) => {
                if let Ok(Store(number)) = envelope.decode() {
                    let peer = envelope.peer;
                    effects.spawn_job(Priority::Normal, move || Completion::Squared(peer, number * number));
                }
            }
            Input::Completed(Completion::Squared(peer, square)) => {
                effects.append_entry(vec![square], 0, Some(Completion::Synced(peer, square)));
            }
            Input::Completed(Completion::Synced(peer, square)) => {
                self.squares.push(square);
                effects.outbox.send(peer, &Stored { square, entry_count: self.squares.len() });
            }
            Input::Connected(peer) => self.link_changes.push((peer, true)),
            Input::Disconnected(peer) => self.link_changes.push((peer, false)),
        }
    }

    fn advance(&mut self, now_ms: u64, _effects: &mut Effects<Completion>) {
        self.is_ready = now_ms >= READY_TIME_MS;
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        (!self.is_ready).then_some(READY_TIME_MS)
    }

    fn is_ready(&self) -> bool {
        self.is_ready
    }
}
