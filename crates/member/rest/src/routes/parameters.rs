//! The query parameters that several routes share. An unknown one is refused, so a misspelled `min_height` cannot
//! cause a stale read.

use std::time::Duration;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use vireo_protocol::{HistoryId, PositionError, wire::encode};

use crate::{
    error::{Error, Result},
    model::Page,
    service::Service,
};

pub(crate) const MAX_PAGE_ITEMS: usize = 1000;
const DEFAULT_PAGE_ITEMS: usize = 100;
const MAX_WAIT_MS: u64 = 60_000;

pub(crate) fn parse_limit(limit: Option<usize>) -> Result<usize> {
    match limit.unwrap_or(DEFAULT_PAGE_ITEMS) {
        limit @ 1..=MAX_PAGE_ITEMS => Ok(limit),
        limit => Err(Error::for_field("limit", format!("must be from 1 to {MAX_PAGE_ITEMS}, got {limit}"))),
    }
}

impl From<PositionError> for Error {
    fn from(error: PositionError) -> Self {
        Self::for_field("cursor", error.to_string())
    }
}

impl Service {
    /// Returns the `next_cursor` for `position` in a list that the ledger's history determines.
    pub fn format_page_cursor(&self, position: impl std::fmt::Display) -> String {
        self.directory.borrow().lineage.current.format_cursor(position)
    }

    /// Returns the position of a [`Self::format_page_cursor`], unless a recovery has replaced its history. A caller may also
    /// pass a position by itself, such as a `sequence`.
    pub fn check_page_cursor<'a>(&self, cursor: Option<&'a str>) -> Result<Option<&'a str>> {
        let Some((position, history)) = cursor.map(HistoryId::split_cursor) else { return Ok(None) };
        if history.is_some_and(|history| history != self.directory.borrow().lineage.current) {
            return Err(PositionError::UnknownHistory.into());
        }
        Ok(Some(position))
    }
}

/// Returns the index of the first item of a page.
pub(crate) fn parse_cursor(cursor: Option<&str>) -> Result<u64> {
    cursor
        .map_or(Ok(0), str::parse)
        .map_err(|_| Error::for_field("cursor", "expected a next_cursor of this path"))
}

pub(crate) fn encode_cursor<T: BorshSerialize>(cursor: &T) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(encode(cursor))
}

pub(crate) fn decode_cursor<T: BorshDeserialize>(text: &str) -> Result<T> {
    borsh::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default())
        .map_err(|_| Error::for_field("cursor", "expected a next_cursor of this path"))
}

/// Returns `None` if the caller does not wait.
pub(crate) fn parse_wait(wait_ms: Option<u64>) -> Result<Option<Duration>> {
    match wait_ms.unwrap_or(0) {
        0 => Ok(None),
        wait_ms @ ..=MAX_WAIT_MS => Ok(Some(Duration::from_millis(wait_ms))),
        wait_ms => Err(Error::for_field("wait_ms", format!("must be at most {MAX_WAIT_MS}, got {wait_ms}"))),
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct ReadParameters {
    /// The answer reflects at least this block. Pass the highest `height` of any receipt or event that you hold.
    pub min_height: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct PageParameters {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The default is 100.
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<usize>,
    /// The answer reflects at least this block.
    pub min_height: Option<u64>,
}

impl PageParameters {
    /// Returns the index of the page's first item, and its limit.
    pub fn parse(&self) -> Result<(u64, usize)> {
        Ok((parse_cursor(self.cursor.as_deref())?, parse_limit(self.limit)?))
    }

    /// Like [`Self::parse`], for a list whose cursors come from [`Service::format_page_cursor`].
    pub fn parse_in_history(&self, service: &Service) -> Result<(u64, usize)> {
        Ok((parse_cursor(service.check_page_cursor(self.cursor.as_deref())?)?, parse_limit(self.limit)?))
    }

    pub fn select_page<'a, S, T: ToSchema>(
        &self,
        items: &'a [S],
        convert_item: impl Fn(&'a S) -> T,
    ) -> Result<Page<T>> {
        let (first_index, limit) = self.parse()?;
        let first_index = first_index.min(items.len() as u64) as usize;
        let end_index = items.len().min(first_index + limit);
        Ok(Page {
            items: items[first_index..end_index].iter().map(convert_item).collect(),
            next_cursor: (end_index < items.len()).then(|| end_index.to_string()),
        })
    }
}
