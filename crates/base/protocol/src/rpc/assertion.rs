//! The part of a result that comes without a proof, because the proof would reveal other accounts' data.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::Digest;

use super::{Cursor, PublicQuery, Query, ReadResult};
use crate::{Event, Record, StateKey, StateValue, Stream};

/// A reader accepts an assertion once six nodes, and so a correct one, have made or confirmed it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Assertion {
    /// The height of `entries`, and the least at which a node can check the rest.
    pub height: u64,
    pub entries: Vec<(StateKey, Option<StateValue>)>,
    /// The height and the position of each withheld record.
    pub withheld: Vec<(u64, Cursor)>,
    /// A query, and the digest of the page that answers it.
    pub page: Option<(PublicQuery, Digest)>,
}

impl Assertion {
    /// Returns what `result` states without proof, if anything.
    pub fn from_result(query: &Query, result: &ReadResult) -> Option<Self> {
        let mut assertion = Self::default();
        match (query, result) {
            (_, ReadResult::Records { blocks, .. }) => {
                for block in blocks.iter().filter(|block| !block.withheld.is_empty()) {
                    let height = block.certificate.header.height;
                    assertion.height = assertion.height.max(height);
                    assertion.withheld.extend(block.withheld.iter().map(|position| (height, *position)));
                }
            }
            (Query::Public(query), ReadResult::Public(Some(page))) => {
                assertion.height = page.last_height;
                assertion.page =
                    Some((PublicQuery { max_height: page.last_height, ..*query }, page.compute_digest()));
            }
            _ => {}
        }
        if let Some(state) = result.find_state() {
            assertion.height = state.certificate.header.height;
            assertion.entries =
                query.list_state_keys().into_iter().zip(state.values.iter().copied()).collect();
        }
        let is_empty =
            assertion.entries.is_empty() && assertion.withheld.is_empty() && assertion.page.is_none();
        (!is_empty).then_some(assertion)
    }
}

impl Record {
    /// Returns the record's position in the stream of a challenger that is no party to the trade.
    ///
    /// The record names the parties, so it is withheld from the readers of that stream.
    pub fn find_withheld_position(&self) -> Option<Cursor> {
        let (Event::ClaimChallenged { reference, challenger, .. }
        | Event::ClaimDefended { reference, challenger }
        | Event::ClaimRejected { reference, challenger }) = &self.event
        else {
            return None;
        };
        let (stream, sequence) =
            self.list_positions().find(|(stream, _)| *stream == Stream::Account(*challenger))?;
        (![reference.client, reference.dealer].contains(challenger)).then_some(Cursor { stream, sequence })
    }
}
