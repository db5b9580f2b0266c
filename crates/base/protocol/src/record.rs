//! A leaf of a block's record tree. Its digest covers each account's sequence and private fields through a salted hash,
//! so a receipt can omit the counterparty's. See `journal/hidden-sequences.md` and `journal/hidden-effects.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, hash_all};

use crate::{Event, StateValue, Stream, event_fields::PrivateFields};

/// Replaces a hidden sequence. No stream gets this long.
const HIDDEN_SEQUENCE: u64 = 1 << 63;

const SALT_WORD_COUNT: usize = 2;
const DIGEST_WORD_COUNT: usize = 4;
/// Records are hashed in groups of this many, which fit in the CPU's cache.
const RECORDS_PER_GROUP: usize = 128;

type DigestWords = [u64; DIGEST_WORD_COUNT];

/// An event with its position in each of its streams.
///
/// The positions are certified with the event, so a reader detects any omitted event as a gap. Two copies of a record
/// may hide different accounts, so compare their digests.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub event: Event,
    /// Zero-based, in the order of [`Event::list_streams`], which starts with the accounts. From rules 2 on, a record
    /// of several streams continues with each account's salt (see [`append_sequence_salts`]), or its digest if it is hidden.
    pub sequences: Vec<u64>,
}

fn split_digest(digest: Digest) -> DigestWords {
    let (chunks, _) = digest.0.as_chunks();
    std::array::from_fn(|index| u64::from_le_bytes(chunks[index]))
}

fn count_account_words(sequence: u64) -> usize {
    if sequence == HIDDEN_SEQUENCE { DIGEST_WORD_COUNT } else { SALT_WORD_COUNT }
}

fn count_salted_streams(streams: &[Stream]) -> usize {
    let accounts = streams.iter().take_while(|stream| matches!(stream, Stream::Account(_)));
    if streams.len() > 1 { accounts.count() } else { 0 }
}

/// Appends the accounts' salts to the sequences of each event. `state_salt` is the value of
/// [`crate::StateKey::Salt`], which no member may read.
pub fn append_sequence_salts<'a>(
    records: impl IntoIterator<Item = (&'a Event, &'a mut Vec<u64>)>,
    state_salt: StateValue,
) {
    let mut positions = Vec::new();
    for group in Vec::from_iter(records).chunks_mut(RECORDS_PER_GROUP) {
        for (index, (event, sequences)) in group.iter().enumerate() {
            let streams = event.list_streams();
            let accounts = streams[..count_salted_streams(&streams)].iter().zip(sequences.iter());
            positions.extend(accounts.map(|(&stream, &sequence)| (index, (stream, sequence))));
        }
        let salts =
            hash_all("vireo/sequence-salt", positions.iter().map(|(_, position)| (&state_salt, position)));
        for ((index, _), salt) in positions.drain(..).zip(salts) {
            group[index].1.extend(&split_digest(salt)[..SALT_WORD_COUNT]);
        }
    }
}

/// What a salted record holds for one of its accounts.
struct AccountEntry<'a> {
    sequence: u64,
    /// The account's salt, or its digest if it is hidden.
    words: &'a [u64],
    private_fields: PrivateFields<'a>,
}

fn compute_account_digests(accounts: &[AccountEntry<'_>]) -> Vec<DigestWords> {
    let values = accounts.iter().filter_map(|account| {
        let salt: &[u64; SALT_WORD_COUNT] = account.words.as_array()?;
        Some((salt, account.sequence, &account.private_fields))
    });
    let mut digests = hash_all("vireo/record-account", values).into_iter().map(split_digest);
    accounts
        .iter()
        .filter_map(|account| account.words.as_array().copied().or_else(|| digests.next()))
        .collect()
}

/// Computes [`Record::compute_digest`] of `records` together.
pub fn compute_record_digests<'a>(records: impl IntoIterator<Item = &'a Record>) -> Vec<Digest> {
    Vec::from_iter(records).chunks(RECORDS_PER_GROUP).flat_map(compute_group_digests).collect()
}

fn compute_group_digests(records: &[&Record]) -> Vec<Digest> {
    let (mut accounts, mut are_salted) =
        (Vec::with_capacity(2 * records.len()), Vec::with_capacity(records.len()));
    let (mut unsalted_records, mut salted_records) = (Vec::new(), Vec::with_capacity(records.len()));
    for record in records {
        let (streams, first_index) = (record.event.list_streams(), accounts.len());
        if *are_salted.push_mut(record.has_salts(&streams)) {
            accounts.extend(record.list_accounts(&streams));
            let other_sequences = &record.sequences[accounts.len() - first_index..streams.len()];
            salted_records.push((&record.event, first_index..accounts.len(), other_sequences));
        } else {
            unsalted_records.push(record);
        }
    }
    let account_digests = compute_account_digests(&accounts);
    let salted_values = (salted_records.into_iter()).map(|(event, indexes, other_sequences)| {
        (event.get_shared_fields(), &account_digests[indexes], other_sequences)
    });
    let mut digests =
        [hash_all("vireo/record", unsalted_records), hash_all("vireo/salted-record", salted_values)]
            .map(Vec::into_iter);
    are_salted.into_iter().filter_map(|is_salted| digests[usize::from(is_salted)].next()).collect()
}

impl Record {
    /// Returns false for a record of rules 1, one of a single stream, and a malformed one. A hidden account's private
    /// fields must be empty, because no digest would cover them.
    fn has_salts(&self, streams: &[Stream]) -> bool {
        let mut accounts = streams[..count_salted_streams(streams)].iter().zip(&self.sequences);
        let word_count: usize = accounts.clone().map(|(_, &sequence)| count_account_words(sequence)).sum();
        word_count > 0
            && self.sequences.len() == streams.len() + word_count
            && accounts.all(|(stream, &sequence)| {
                sequence != HIDDEN_SEQUENCE || self.event.get_private_fields(stream).is_empty()
            })
    }

    /// Requires [`Self::has_salts`].
    fn list_accounts<'a>(&'a self, streams: &[Stream]) -> impl Iterator<Item = AccountEntry<'a>> {
        let mut unread_words = &self.sequences[streams.len()..];
        streams[..count_salted_streams(streams)].iter().zip(&self.sequences).map(
            move |(stream, &sequence)| {
                let words;
                (words, unread_words) = unread_words.split_at(count_account_words(sequence));
                AccountEntry { sequence, words, private_fields: self.event.get_private_fields(stream) }
            },
        )
    }

    /// The result does not depend on which accounts are hidden.
    pub fn compute_digest(&self) -> Digest {
        compute_group_digests(&[self])[0]
    }

    pub fn has_hidden_account(&self) -> bool {
        self.sequences.contains(&HIDDEN_SEQUENCE)
            && self.list_positions().count() < self.event.list_streams().len()
    }

    /// Omits the hidden positions.
    pub fn list_positions(&self) -> impl Iterator<Item = (Stream, u64)> {
        let positions = self.event.list_streams().into_iter().zip(self.sequences.iter().copied());
        positions.filter(|(_, sequence)| *sequence != HIDDEN_SEQUENCE)
    }

    /// Replaces the sequence, salt and private fields of each account whose stream fails `is_visible` by their digest.
    ///
    /// The private fields are a party's [`crate::PartyEffects`] and a sender's spent notes. A record without salts
    /// stays unchanged.
    pub fn hide_accounts(&mut self, is_visible: impl Fn(&Stream) -> bool) {
        let streams = self.event.list_streams();
        if !self.has_salts(&streams) {
            return;
        }
        let mut word_index = streams.len();
        for (index, stream) in streams[..count_salted_streams(&streams)].iter().enumerate() {
            if self.sequences[index] != HIDDEN_SEQUENCE && !is_visible(stream) {
                let digest = compute_account_digests(self.list_accounts(&streams).nth(index).as_slice())[0];
                self.sequences.splice(word_index..word_index + SALT_WORD_COUNT, digest);
                self.sequences[index] = HIDDEN_SEQUENCE;
                self.event.clear_private_fields(stream);
            }
            word_index += count_account_words(self.sequences[index]);
        }
    }
}

#[cfg(test)]
mod tests {
    use vireo_crypto::{Commitment, PublicKey, hash};

    use super::*;
    use crate::{
        AssetId, LineAssets, LineLegs, Memo, Nullifier, Output, Party, PartyEffects, PaymentEffects,
        PaymentKind, Payout, Ranking, Side, TradeEffects, TradeReference, wire::encode,
    };

    const REFERENCE: TradeReference = TradeReference {
        nullifier: Nullifier([4; 32]),
        trade_digest: Digest([5; 32]),
        client: PublicKey([1; 32]),
        dealer: PublicKey([2; 32]),
        venue: 0,
    };
    const OUTPUT: Output = Output { asset: AssetId([7; 16]), commitment: Commitment([8; 32]) };

    /// The dealer has `note_count` inputs and change notes, and the client has two.
    fn create_trade(note_count: usize) -> TradeEffects {
        let [client, dealer] = [2, note_count].map(|count| {
            PartyEffects::new(vec![Nullifier([9; 32]); count], vec![OUTPUT; count], Memo(vec![10; 8]))
        });
        let assets =
            LineAssets { side: Side::Buy, traded_asset: OUTPUT.asset, cash_asset: AssetId([11; 16]) };
        let lines = vec![LineLegs { assets, quantity: OUTPUT.commitment, cash: OUTPUT.commitment }];
        TradeEffects { reference: REFERENCE, attempt: 0, lines, client, dealer }
    }

    /// Returns one record of each event that has private fields. The dealer spends `note_count` notes in each.
    fn create_records(note_count: usize) -> [Record; 4] {
        let ranking = Ranking { side: Side::Buy, winner: OUTPUT.commitment };
        let payment = PaymentEffects {
            kind: PaymentKind::Transfer,
            nullifier: REFERENCE.nullifier,
            digest: REFERENCE.trade_digest,
            sender: REFERENCE.dealer,
            spent_notes: vec![Nullifier([9; 32]); note_count],
            payouts: vec![Payout { owner: REFERENCE.client, outputs: vec![OUTPUT], memo: Memo(vec![10; 8]) }],
        };
        let effects = std::sync::Arc::new(create_trade(note_count));
        let events = [
            Event::TradeSettled(effects.clone()),
            Event::TradeBooked(effects.clone()),
            Event::ClaimAccepted { effects, ranking, evidence_weight: 4, challenge_deadline_ms: 1 },
            Event::PaymentApplied(payment),
        ];
        events.map(|event| {
            let mut sequences = vec![10, 20];
            append_sequence_salts([(&event, &mut sequences)], StateValue::Salt(Digest([6; 32])));
            Record { event, sequences }
        })
    }

    fn restrict_record(mut record: Record, party: Party) -> Record {
        record.hide_accounts(|stream| *stream == Stream::Account(REFERENCE.get_account(party)));
        borsh::from_slice(&encode(&record)).unwrap()
    }

    #[test]
    fn keep_the_digest_when_hiding_an_account_and_change_it_with_any_byte() {
        for record in create_records(3) {
            let [client_copy, dealer_copy] = Party::ALL.map(|party| restrict_record(record.clone(), party));
            let empty_copy = restrict_record(client_copy.clone(), Party::Dealer);
            for copy in [&record, &client_copy, &dealer_copy, &empty_copy] {
                assert_eq!(copy.compute_digest(), record.compute_digest());
                for index in 0..encode(copy).len() {
                    let mut bytes = encode(copy);
                    bytes[index] ^= 1;
                    let forged_digest = borsh::from_slice(&bytes).ok().as_ref().map(Record::compute_digest);
                    assert_ne!(forged_digest, Some(record.compute_digest()), "byte {index} of {copy:?}");
                }
            }
        }
    }

    #[test]
    fn give_a_booked_and_a_settled_trade_different_digests() {
        let [settled, booked, ..] = create_records(0);
        assert_ne!(settled.compute_digest(), booked.compute_digest());
    }

    #[test]
    fn change_the_digest_if_a_hidden_account_has_private_fields() {
        for record in create_records(1) {
            let forged =
                Record { event: record.event.clone(), ..restrict_record(record.clone(), Party::Client) };
            assert_ne!(forged.compute_digest(), record.compute_digest());
        }
    }

    #[test]
    fn give_the_client_one_event_and_size_for_any_notes_of_the_dealer() {
        let [first, second] = [1, 3].map(|note_count| {
            let copies = create_records(note_count).map(|record| restrict_record(record, Party::Client));
            copies.map(|copy| (encode(&copy).len(), copy.event))
        });
        assert_eq!(first, second);
    }

    #[test]
    fn list_the_same_change_notes_when_the_counterparty_is_hidden() {
        for party in Party::ALL {
            let [record, ..] = create_records(3);
            let Event::TradeSettled(effects) = restrict_record(record, party).event else {
                panic!("the first record is not a settled trade");
            };
            assert!(effects.get_party(party.get_counterparty()).is_hidden());
            assert!(effects.list_change_notes(party).eq(create_trade(3).list_change_notes(party)));
        }
    }

    #[test]
    fn keep_the_bytes_and_digest_of_a_record_without_salts() {
        let record = Record { event: Event::TradeSettled(create_trade(1).into()), sequences: vec![10, 20] };
        let TradeEffects { reference, attempt, lines, client, dealer } = create_trade(1);
        let parties = [client, dealer].map(|party| (party.spent_notes, party.change, party.memo));
        let expected_fields = (0u8, reference, attempt, lines, parties, vec![10u64, 20]);

        let copy = restrict_record(record, Party::Client);

        assert_eq!(encode(&copy), encode(&expected_fields));
        assert_eq!(copy.compute_digest(), hash("vireo/record", &expected_fields));
    }

    #[test]
    fn keep_the_digest_when_hiding_a_sequence_and_change_it_with_any_word() {
        let (reference, dealer, challenger) = (REFERENCE, REFERENCE.dealer, PublicKey([3; 32]));
        let (event, mut sequences) = (Event::ClaimDefended { reference, challenger }, vec![10, 20, 30, 40]);
        append_sequence_salts([(&event, &mut sequences)], StateValue::Salt(Digest([6; 32])));
        let record = Record { event, sequences };

        let mut hidden = record.clone();
        hidden.hide_accounts(|stream| *stream == Stream::Account(dealer));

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
