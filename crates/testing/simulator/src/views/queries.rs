//! Every kind of ledger query, about everything that a member can name.

use vireo_protocol::{
    Nullifier, StateKey, StateValue, Stream,
    rpc::{Assertion, Cursor, PublicQuery, Query, Selection},
};

use crate::directory::{CHALLENGER, DIRECTORY, ISSUER, get_key};

/// An assertion is tried for each record count below this one.
const GUESSED_RECORD_COUNT: u64 = 4;

fn list_stream_queries(stream: Stream, height: u64) -> Vec<Query> {
    let cursors = vec![Cursor { stream, sequence: 0 }];
    let read_records =
        |with_counts| Query::Records { cursors: cursors.clone(), max_record_count: 100, with_counts };
    let guess_count = |count| {
        let entries = vec![(StateKey::RecordCount(stream), Some(StateValue::RecordCount(count)))];
        Query::Confirm(Box::new(Assertion { height, entries, ..Assertion::default() }))
    };
    [false, true].map(read_records).into_iter().chain((1..GUESSED_RECORD_COUNT).map(guess_count)).collect()
}

/// `nullifiers` are those of the public feed, and `height` is a certified one.
pub fn list_queries(nullifiers: &[Nullifier], height: u64) -> Vec<Query> {
    let members = DIRECTORY.market.members.iter().flat_map(|member| [member.address.account, member.gateway]);
    let accounts: Vec<_> = members.chain([ISSUER, CHALLENGER, "venue-0", "venue-1"].map(get_key)).collect();
    let venue_streams =
        [0, 1].into_iter().flat_map(|venue| [Stream::Disputes(venue), Stream::Batches(venue)]);
    let streams: Vec<_> = accounts.iter().copied().map(Stream::Account).chain(venue_streams).collect();
    let keys = (streams.iter().copied().map(StateKey::RecordCount))
        .chain(
            accounts.iter().flat_map(|&account| [StateKey::Bond(account), StateKey::PaymentBudget(account)]),
        )
        .chain([0, 1].map(StateKey::Venue));
    let selections = [Selection::Blocks { first_height: 1 }]
        .into_iter()
        .chain([0, 1].map(|venue| Selection::Disputes { venue, first_sequence: 0 }))
        .chain([0, 1].map(|venue| Selection::Trades { venue, first_height: 1 }))
        .chain(nullifiers.iter().map(|&nullifier| Selection::Nullifier { nullifier, first_height: 1 }));
    (streams.iter().flat_map(|&stream| list_stream_queries(stream, height)))
        .chain(keys.map(|key| Query::State { keys: vec![key] }))
        .chain(selections.map(|selection| Query::Public(PublicQuery { selection, max_height: u64::MAX })))
        .chain(nullifiers.iter().copied().map(Query::Locate))
        .chain([Query::Blocks { first_height: 1 }])
        .collect()
}
