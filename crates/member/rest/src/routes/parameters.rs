//! The query parameters that several routes share. An unknown one is refused, so a misspelled `min_height` cannot
//! cause a stale read.

use std::time::Duration;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use vireo_protocol::wire::encode;

use crate::{
    error::{Error, Result},
    model::Page,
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
