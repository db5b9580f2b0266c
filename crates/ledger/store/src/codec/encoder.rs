//! Appends blocks to a log. It starts without any knowledge of that log, so a restart costs only a little space.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io::{self, Write},
};

use foldhash::HashMap;
use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{
    Event, Header, IdleBlock, NetworkId, Nullifier, Record, SIGNED_HEIGHT_INTERVAL, Stream, Streams,
    TradeReference, wire::encode,
};
use vireo_runtime::Log;

use super::*;
use crate::{entry::Entry, error::Result, sharded_map::ShardedMap};

const COMPRESSION_LEVEL: i32 = 3;
const MAX_DICTIONARY_SYMBOLS: usize = 16_384;
/// Includes the candidates for the next dictionary.
const MAX_TRACKED_SYMBOLS: usize = 2 * MAX_DICTIONARY_SYMBOLS;
const MIN_MISSED_BYTES: usize = 2 << 10;
/// A block is a source only if it supplies a claim for each this many of its bytes, which a reader must load.
const MAX_SOURCE_BYTES_PER_CLAIM: usize = 8 << 10;

/// A value that is likely to recur: an account key, or any short value, which is an asset id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Symbol {
    Short([u8; UNIT_BYTES]),
    Long([u8; 2 * UNIT_BYTES]),
}

#[derive(Default)]
struct SymbolUsage {
    /// Halved with each new dictionary.
    count: u32,
    dictionary_offset: Option<u32>,
}

/// Where the log holds an open claim's nullifier, followed by its trade digest.
#[derive(Clone, Copy)]
struct ClaimSource {
    trade_digest: Digest,
    position: LogPosition,
    offset: u32,
    entry_bytes: u32,
}

#[derive(Default)]
pub(crate) struct RecordEncoder {
    symbols: HashMap<Symbol, SymbolUsage>,
    dictionary: Option<LogPosition>,
    dictionary_bytes: usize,
    /// What a dictionary of every tracked symbol would have saved since the current one was written.
    missed_bytes: usize,
    claims: ShardedMap<ClaimSource>,
    compressor: zstd::bulk::Compressor<'static>,
    previous_header: Option<Header>,
}

/// The nullifier and the offset of each claim that a block accepts, with its trade digest.
type AcceptedClaims = Vec<(Nullifier, Digest, u32)>;

impl CompressedRecords {
    /// Compresses `records` without reference to any log.
    pub fn compress(records: &[Record]) -> Self {
        RecordEncoder::default().compress_records(records).0
    }
}

impl RecordEncoder {
    /// Returns the block's position, and the size of its uncompressed records.
    pub fn append_block(
        &mut self,
        log: &mut Log,
        network_id: &NetworkId,
        header: Header,
        records: &[Record],
    ) -> Result<(LogPosition, usize)> {
        let idle_block = IdleBlock::from_header(&header);
        // Each interval starts with a whole header, which bounds the entries that a reader needs.
        if let Some(parent) = self.previous_header.replace(header)
            && records.is_empty()
            && !parent.height.is_multiple_of(SIGNED_HEIGHT_INTERVAL)
            && idle_block.create_header(network_id, &parent) == header
        {
            return Ok((log.append(&encode(&Entry::IdleBlock(idle_block)), header.height)?, 0));
        }
        // Waiting until the misses outweigh a dictionary keeps the dictionaries smaller than the misses.
        if self.missed_bytes > self.dictionary_bytes.max(MIN_MISSED_BYTES) {
            let entry = Entry::Dictionary(self.rebuild_dictionary());
            self.dictionary = Some(log.append(&encode(&entry), header.height)?);
        }
        let (compressed, accepted_claims) = self.compress_records(records);
        let record_bytes = compressed.uncompressed_bytes as usize;
        let entry = encode(&Entry::Block { header, records: compressed });
        let (position, entry_bytes) = (log.append(&entry, header.height)?, entry.len() as u32);
        for (nullifier, trade_digest, offset) in accepted_claims {
            self.claims.insert(nullifier, ClaimSource { trade_digest, position, offset, entry_bytes });
        }
        Ok((position, record_bytes))
    }

    /// Returns the most used symbols, most used first, and forgets all others.
    fn rebuild_dictionary(&mut self) -> Vec<u8> {
        let mut ranked: Vec<_> =
            self.symbols.drain().map(|(symbol, usage)| (Reverse(usage.count), symbol)).collect();
        ranked.sort_unstable();
        let mut values = Vec::new();
        for (Reverse(count), symbol) in ranked.into_iter().take(MAX_DICTIONARY_SYMBOLS) {
            self.symbols.insert(
                symbol,
                SymbolUsage { count: count / 2, dictionary_offset: Some(get_offset(&values)) },
            );
            match symbol {
                Symbol::Short(bytes) => values.extend(bytes),
                Symbol::Long(bytes) => values.extend(bytes),
            }
        }
        (self.dictionary_bytes, self.missed_bytes) = (values.len(), 0);
        values
    }

    /// Returns the source of the claim that `event` concerns, and forgets it if `event` is the claim's last.
    fn take_claim_source(&mut self, event: &Event) -> Option<ClaimSource> {
        let source = match event {
            Event::TradeSettled(_) | Event::ClaimAccepted { .. } => None,
            Event::ClaimSettled { reference, .. } | Event::ClaimRejected { reference, .. } => {
                self.claims.remove(&reference.nullifier)
            }
            _ => self.claims.get(&event.find_trade()?.nullifier).copied(),
        }?;
        (source.trade_digest == event.find_trade()?.trade_digest).then_some(source)
    }

    fn compress_records(&mut self, records: &[Record]) -> (CompressedRecords, AcceptedClaims) {
        let claim_sources: Vec<_> =
            records.iter().map(|record| self.take_claim_source(&record.event)).collect();
        let mut claim_counts = BTreeMap::<_, usize>::new();
        for source in claim_sources.iter().flatten() {
            *claim_counts.entry((source.position, source.entry_bytes as usize)).or_default() += 1;
        }
        claim_counts.retain(|&(_, entry_bytes), claim_count| {
            entry_bytes <= *claim_count * MAX_SOURCE_BYTES_PER_CLAIM
        });
        let block_sources: Vec<_> =
            claim_counts.keys().map(|&(position, _)| position).take(MAX_BLOCK_SOURCES).collect();

        let (mut splitter, mut accepted_claims) = (Splitter::new(self), Vec::new());
        splitter.add_field(&(records.len() as u32).to_le_bytes());
        for (record, source) in records.iter().zip(claim_sources) {
            let copy = source.and_then(|source| {
                Some((
                    FIRST_BLOCK_SOURCE + block_sources.binary_search(&source.position).ok()? as u8,
                    source.offset,
                ))
            });
            splitter.claim = record.event.find_trade().copied().zip(copy);
            let offset = get_offset(&splitter.values);
            splitter.add_record(record);
            if let Event::ClaimAccepted { effects, .. } = &record.event
                && let TradeReference { nullifier, trade_digest, .. } = effects.reference
                && splitter.values[offset as usize * UNIT_BYTES..]
                    .starts_with([nullifier.0, trade_digest.0].as_flattened())
            {
                accepted_claims.push((nullifier, trade_digest, offset));
            }
        }
        splitter.add_tag(TAG_NONE);
        let Splitter { byte_count, values, blobs, structure, offsets, .. } = splitter;
        let planes = (0..size_of::<u32>())
            .flat_map(|plane| offsets.iter().map(move |offset| offset.to_le_bytes()[plane]));
        let compressed = CompressedRecords {
            uncompressed_bytes: u32::try_from(byte_count).expect("a block's records are below 4 GiB"),
            dictionary: self.dictionary.filter(|_| !offsets.is_empty()),
            block_sources,
            values,
            blobs,
            structure: self.compress_frame(&structure),
            offsets: self.compress_frame(&planes.collect::<Vec<_>>()),
        };
        (compressed, accepted_claims)
    }

    fn compress_frame(&mut self, bytes: &[u8]) -> Vec<u8> {
        if bytes.is_empty() {
            return Vec::new();
        }
        (self
            .compressor
            .set_compression_level(COMPRESSION_LEVEL)
            .and_then(|()| self.compressor.compress(bytes)))
        .expect("compressing into memory cannot fail")
    }
}

/// Returns the offset of the next value that is appended to `values`.
fn get_offset(values: &[u8]) -> u32 {
    (values.len() / UNIT_BYTES) as u32
}

/// Receives one field with each write, and distributes it over the parts of [`CompressedRecords`].
struct Splitter<'a> {
    encoder: &'a mut RecordEncoder,
    /// Of the current record, sorted.
    streams: Streams,
    /// The current record's trade, if an earlier block holds it, with that source and the offset there.
    claim: Option<(TradeReference, (u8, u32))>,
    /// The trade digest that follows the nullifier that was just copied.
    next_copy: Option<Digest>,
    own_symbols: HashMap<Symbol, u32>,
    small_fields: Vec<u8>,
    byte_count: usize,
    values: Vec<u8>,
    blobs: Vec<u8>,
    structure: Vec<u8>,
    offsets: Vec<u32>,
}

impl<'a> Splitter<'a> {
    fn new(encoder: &'a mut RecordEncoder) -> Self {
        let (streams, own_symbols, small_fields, values, blobs, structure, offsets) = Default::default();
        let (claim, next_copy, byte_count) = (None, None, 0);
        Self {
            encoder,
            streams,
            claim,
            next_copy,
            own_symbols,
            small_fields,
            byte_count,
            values,
            blobs,
            structure,
            offsets,
        }
    }

    /// Writes the small fields so far, and then `tag`.
    fn add_tag(&mut self, tag: u8) {
        self.structure.push(self.small_fields.len() as u8);
        self.structure.append(&mut self.small_fields);
        self.structure.push(tag);
    }

    fn add_copy(&mut self, source: u8, offset: u32, field: &[u8]) {
        self.add_tag(TAG_FIRST_COPY + 2 * source + u8::from(field.len() > UNIT_BYTES));
        self.offsets.push(offset);
    }

    fn add_value(&mut self, field: &[u8]) {
        self.add_tag(if field.len() > UNIT_BYTES { TAG_LONG_VALUE } else { TAG_SHORT_VALUE });
        self.values.extend_from_slice(field);
    }

    fn add_symbol(&mut self, symbol: Symbol, field: &[u8]) {
        let RecordEncoder { symbols, missed_bytes, .. } = &mut *self.encoder;
        let is_tracked = symbols.len() < MAX_TRACKED_SYMBOLS || symbols.contains_key(&symbol);
        let mut untracked = SymbolUsage::default();
        let usage = if is_tracked { symbols.entry(symbol).or_default() } else { &mut untracked };
        usage.count = usage.count.saturating_add(1);
        if let Some(offset) = usage.dictionary_offset {
            self.add_copy(DICTIONARY_SOURCE, offset, field);
        } else if let Some(&offset) = self.own_symbols.get(&symbol) {
            self.add_copy(OWN_SOURCE, offset, field);
        } else {
            // Untracked symbols count too, so that a flood of keys cannot freeze the dictionary.
            *missed_bytes += if usage.count > 1 || !is_tracked { field.len() } else { 0 };
            self.own_symbols.insert(symbol, get_offset(&self.values));
            self.add_value(field);
        }
    }

    fn add_long_value(&mut self, value: [u8; 2 * UNIT_BYTES], next_copy: Option<Digest>) {
        if next_copy == Some(Digest(value)) {
            self.add_tag(TAG_NEXT_COPY);
        } else if let Some((reference, (source, offset))) =
            self.claim.take_if(|claim| claim.0.nullifier.0 == value)
        {
            self.add_copy(source, offset, &value);
            self.next_copy = Some(reference.trade_digest);
        } else if self.is_account(PublicKey(value)) {
            self.add_symbol(Symbol::Long(value), &value);
        } else {
            self.add_value(&value);
        }
    }

    fn is_account(&self, key: PublicKey) -> bool {
        let stream = Stream::Account(key);
        // A payment can have thousands of streams.
        if self.streams.spilled() {
            self.streams.binary_search(&stream).is_ok()
        } else {
            self.streams.contains(&stream)
        }
    }

    /// The caller appends `byte_count` bytes to `blobs`.
    fn add_blob_tag(&mut self, byte_count: usize) {
        self.add_tag(TAG_BLOB);
        self.structure.extend((byte_count as u32).to_le_bytes());
    }

    /// Inlining resolves the branches, since most fields have a constant length.
    #[inline(always)]
    fn add_field(&mut self, field: &[u8]) {
        self.byte_count += field.len();
        let next_copy = self.next_copy.take();
        if field.len() < UNIT_BYTES {
            if self.small_fields.len() + field.len() > usize::from(u8::MAX) {
                self.add_tag(TAG_NONE);
            }
            self.small_fields.extend_from_slice(field);
        } else if let Ok(value) = field.try_into() {
            self.add_symbol(Symbol::Short(value), field);
        } else if let Ok(value) = field.try_into() {
            self.add_long_value(value, next_copy);
        } else {
            self.add_blob_tag(field.len());
            self.blobs.extend_from_slice(field);
        }
    }

    /// Adds the encoding of `record`. Its salts are random, so they form a blob instead of passing the compressor.
    fn add_record(&mut self, Record { event, sequences }: &Record) {
        self.streams = event.list_streams();
        (event, sequences.len() as u32).serialize(self).expect("the splitter does not fail");
        let (positions, salts) = sequences.split_at(self.streams.len().min(sequences.len()));
        positions.iter().for_each(|sequence| self.add_field(&sequence.to_le_bytes()));
        if !salts.is_empty() {
            self.byte_count += size_of_val(salts);
            self.add_blob_tag(size_of_val(salts));
            salts.iter().for_each(|word| self.blobs.extend(word.to_le_bytes()));
        }
    }
}

impl Write for Splitter<'_> {
    fn write(&mut self, field: &[u8]) -> io::Result<usize> {
        self.write_all(field).map(|()| field.len())
    }

    #[inline(always)]
    fn write_all(&mut self, field: &[u8]) -> io::Result<()> {
        self.add_field(field);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
