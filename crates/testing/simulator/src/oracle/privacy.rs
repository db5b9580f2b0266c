//! Finds the workload's prices, quantities, limits, deposits and names in a message.

use crate::{
    directory::DIRECTORY,
    workload::{Operation, Workload},
};

const PATTERN_BYTES: usize = 8;
const FILTER_BITS: u32 = 16;

pub struct Scanner {
    /// Sorted. A number is there in both byte orders and as text, and a text by its first eight bytes.
    patterns: Vec<u64>,
    /// Whether some pattern has this [`hash_pattern`].
    filter: Vec<bool>,
}

fn hash_pattern(pattern: u64) -> usize {
    (pattern.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - FILTER_BITS)) as usize
}

impl Scanner {
    pub fn new(workload: &Workload) -> Self {
        let mut numbers = Vec::new();
        for planned in workload.orders.values() {
            numbers.extend(
                planned
                    .order
                    .lines
                    .iter()
                    .flat_map(|line| line.limit_price.into_iter().chain([line.quantity])),
            );
            numbers.extend(planned.quotes.iter().flat_map(|(_, prices)| prices));
        }
        for deposit in &workload.opening_deposits {
            if let Operation::Deposit { notes, .. } = deposit {
                numbers.extend(notes.iter().map(|(_, amount)| amount));
            }
        }
        let market = &DIRECTORY.market;
        let texts = (numbers.iter().map(u64::to_string))
            .chain(workload.orders.keys().cloned())
            .chain(market.members.iter().map(|member| member.id.to_string()))
            .chain(market.instruments.iter().map(|instrument| instrument.id.to_string()));
        let mut patterns: Vec<_> =
            texts.filter_map(|text| Some(u64::from_le_bytes(*text.as_bytes().first_chunk()?))).collect();
        patterns.extend(numbers.iter().flat_map(|number| [*number, number.swap_bytes()]));
        patterns.sort_unstable();
        let mut filter = vec![false; 1 << FILTER_BITS];
        patterns.iter().for_each(|pattern| filter[hash_pattern(*pattern)] = true);
        Self { patterns, filter }
    }

    /// Returns the offset of the first plaintext in `bytes`.
    pub fn find_plaintext(&self, bytes: &[u8]) -> Option<usize> {
        bytes.array_windows::<PATTERN_BYTES>().position(|window| {
            let pattern = u64::from_le_bytes(*window);
            self.filter[hash_pattern(pattern)] && self.patterns.binary_search(&pattern).is_ok()
        })
    }
}
