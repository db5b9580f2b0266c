//! A leaf of a block's record tree. Its digest covers each account's sequence through a salted hash, so a receipt can
//! omit the counterparty's. See `journal/hidden-sequences.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, hash};

use crate::{Event, StateValue, Stream};

/// Replaces a hidden sequence. No stream gets this long.
const HIDDEN_SEQUENCE: u64 = 1 << 63;

/// The salt of a visible sequence, or the commitment to a hidden one.
type Words = [u64; 2];

/// An event with its position in each of its streams.
///
/// The positions are certified with the event, so a reader detects any omitted event as a gap. Two copies of a record
/// may hide different sequences, so compare their digests.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub event: Event,
    /// Zero-based, in the order of [`Event::list_streams`], which starts with the accounts. From rules 2 on, a record
    /// of several streams continues with two words for each account: see [`append_sequence_salts`].
    pub sequences: Vec<u64>,
}

fn truncate_digest(digest: Digest) -> Words {
    let (chunks, _) = digest.0.as_chunks();
    [chunks[0], chunks[1]].map(u64::from_le_bytes)
}

fn commit_to_sequence(sequence: u64, words: Words) -> Words {
    match sequence {
        HIDDEN_SEQUENCE => words,
        _ => truncate_digest(hash("vireo/sequence", &(words, sequence))),
    }
}

fn count_salted_streams(streams: &[Stream]) -> usize {
    let accounts = streams.iter().take_while(|stream| matches!(stream, Stream::Account(_)));
    if streams.len() > 1 { accounts.count() } else { 0 }
}

/// Appends the accounts' salts to the `sequences` of `streams`. `state_salt` is the value of
/// [`crate::StateKey::Salt`], which no member may read.
pub fn append_sequence_salts(sequences: &mut Vec<u64>, streams: &[Stream], state_salt: StateValue) {
    for (index, stream) in streams[..count_salted_streams(streams)].iter().enumerate() {
        sequences
            .extend(truncate_digest(hash("vireo/sequence-salt", &(state_salt, stream, sequences[index]))));
    }
}

impl Record {
    fn has_salts(&self, streams: &[Stream]) -> bool {
        let salt_count = count_salted_streams(streams);
        salt_count > 0 && self.sequences.len() == streams.len() + 2 * salt_count
    }

    /// The result does not depend on which sequences are hidden.
    pub fn compute_digest(&self) -> Digest {
        let streams = self.event.list_streams();
        if !self.has_salts(&streams) {
            return hash("vireo/record", self);
        }
        let (sequences, words) = self.sequences.split_at(streams.len());
        let commitments: Vec<_> = (sequences.iter().zip(words.as_chunks().0))
            .map(|(&sequence, &words)| commit_to_sequence(sequence, words))
            .collect();
        hash("vireo/salted-record", &(&self.event, &commitments, &sequences[commitments.len()..]))
    }

    pub fn has_hidden_sequence(&self) -> bool {
        self.sequences.contains(&HIDDEN_SEQUENCE)
            && self.list_positions().count() < self.event.list_streams().len()
    }

    /// Omits the hidden positions.
    pub fn list_positions(&self) -> impl Iterator<Item = (Stream, u64)> {
        let positions = self.event.list_streams().into_iter().zip(self.sequences.iter().copied());
        positions.filter(|(_, sequence)| *sequence != HIDDEN_SEQUENCE)
    }

    /// Hides the sequence of each account whose stream fails `is_visible`. A record without salts stays unchanged.
    pub fn hide_sequences(&mut self, is_visible: impl Fn(&Stream) -> bool) {
        let streams = self.event.list_streams();
        if !self.has_salts(&streams) {
            return;
        }
        let (sequences, words) = self.sequences.split_at_mut(streams.len());
        for ((stream, sequence), words) in streams.iter().zip(sequences).zip(words.as_chunks_mut().0) {
            if !is_visible(stream) {
                (*sequence, *words) = (HIDDEN_SEQUENCE, commit_to_sequence(*sequence, *words));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use vireo_crypto::PublicKey;

    use super::*;
    use crate::{Nullifier, TradeReference};

    #[test]
    fn keep_the_digest_when_hiding_a_sequence_and_change_it_with_any_word() {
        let [client, dealer, challenger] = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
        let (nullifier, trade_digest) = (Nullifier([4; 32]), Digest([5; 32]));
        let reference = TradeReference { nullifier, trade_digest, client, dealer, venue: 0 };
        let (event, mut sequences) = (Event::ClaimDefended { reference, challenger }, vec![10, 20, 30, 40]);
        append_sequence_salts(&mut sequences, &event.list_streams(), StateValue::Salt(Digest([6; 32])));
        let record = Record { event, sequences };

        let mut hidden = record.clone();
        hidden.hide_sequences(|stream| *stream == Stream::Account(dealer));

        let expected_positions = [(Stream::Account(dealer), 20), (Stream::Disputes(0), 40)];
        assert_eq!(Vec::from_iter(hidden.list_positions()), expected_positions);
        assert_eq!(hidden.compute_digest(), record.compute_digest());
        for index in 0..hidden.sequences.len() {
            let mut forged = hidden.clone();
            forged.sequences[index] += 1;
            assert_ne!(forged.compute_digest(), record.compute_digest(), "word {index}");
        }
    }
}
