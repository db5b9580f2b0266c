//! The expected chain, computed in memory, and checks of a store against it.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use rand::{RngExt, rngs::ChaCha8Rng};
use vireo_crypto::Signature;
use vireo_ledger_rules::{
    Ledger, MemoryStorage,
    testing::{Traffic, TrafficBlock, TrafficOptions, create_tight_genesis},
};
use vireo_protocol::{
    CertifiedBlock, CertifiedHeader, Configuration, Parameters, Record, StateValue, Stream,
    rpc::{Cursor, Query, ReadResult},
};
use vireo_prover::testing::create_genesis_spec;
use vireo_store::{Store, StoreError, StoreOptions, StoreReader};

/// Checkpoints every few blocks, and starts a log file about as often.
pub const SMALL_OPTIONS: StoreOptions =
    StoreOptions { checkpoint_rows: 100, checkpoint_blocks: 8, segment_bytes: 32 << 10 };

pub struct Model {
    pub configuration: Arc<Configuration>,
    /// The input and the result of the block at each height from 1.
    pub blocks: Vec<(TrafficBlock, CertifiedBlock)>,
    /// The state after the last block.
    pub ledger: Ledger<MemoryStorage>,
}

impl Model {
    pub fn new(seed: u64, block_count: u64) -> Self {
        Self::with_traffic(seed, block_count, TrafficOptions::default())
    }

    pub fn with_traffic(seed: u64, block_count: u64, options: TrafficOptions) -> Self {
        let mut configuration = create_tight_genesis(create_genesis_spec(Parameters::default()));
        if !options.is_adversarial {
            let mut spec = create_genesis_spec(Parameters::default());
            spec.opening_bonds.iter_mut().for_each(|bond| bond.amount = 1 << 40);
            configuration = Arc::new(spec.try_into().unwrap());
        }
        Self::from_genesis(configuration, seed, block_count, options)
    }

    pub fn with_first_rules(seed: u64, block_count: u64) -> Self {
        let mut spec = create_genesis_spec(Parameters::default());
        spec.version = 1;
        Self::from_genesis(create_tight_genesis(spec), seed, block_count, TrafficOptions::default())
    }

    fn from_genesis(
        configuration: Arc<Configuration>,
        seed: u64,
        block_count: u64,
        options: TrafficOptions,
    ) -> Self {
        let mut traffic = Traffic::new(configuration.clone(), seed, options);
        let mut ledger = Ledger::new(configuration.clone(), MemoryStorage::default());
        let blocks = (1..=block_count).map(|height| {
            let input = traffic.create_block();
            let block = ledger.execute_block(input.as_input()).unwrap();
            traffic.observe_records(&block.records);
            let certificate = CertifiedHeader::new(block.header, vec![(0, Signature([height as u8; 64]))]);
            (input, CertifiedBlock { certificate, records: block.records })
        });
        Self { blocks: blocks.collect(), configuration, ledger }
    }

    pub fn get_block(&self, height: u64) -> &CertifiedBlock {
        &self.blocks[height as usize - 1].1
    }

    pub fn try_open_store(&self, directory: impl AsRef<Path>) -> Result<(Store, StoreReader), StoreError> {
        Store::open_with(directory, self.configuration.clone(), SMALL_OPTIONS)
    }

    pub fn open_store(&self, directory: impl AsRef<Path>) -> (Store, StoreReader) {
        self.try_open_store(directory).unwrap()
    }

    pub fn execute_next_block(&self, store: &mut Store) {
        let (input, block) = &self.blocks[store.get_executed_header().height as usize];
        assert_eq!(store.execute_block(input.as_input()).unwrap(), block.certificate.header);
    }

    pub fn certify_next_block(&self, store: &mut Store) {
        store.add_certificate(self.get_block(store.get_certified_height() + 1).certificate.clone()).unwrap();
    }

    /// Executes, certifies and syncs each block up to `height`.
    pub fn advance_store(&self, store: &mut Store, height: u64) {
        while store.get_certified_height() < height {
            if store.get_executed_header().height == store.get_certified_height() {
                self.execute_next_block(store);
            }
            self.certify_next_block(store);
            store.sync().unwrap();
        }
    }

    /// Returns the record count of each stream after the block at `height`.
    pub fn count_records(&self, height: u64) -> BTreeMap<Stream, u64> {
        let records = (1..=height).flat_map(|height| &self.get_block(height).records);
        records.flat_map(Record::list_positions).map(|(stream, sequence)| (stream, sequence + 1)).collect()
    }

    /// Checks that one read returns a verifiable prefix of the records from `cursors`, and returns that prefix. `None`
    /// is a withheld record.
    pub fn check_read(
        &self,
        reader: &StoreReader,
        cursors: &[Cursor],
        max_record_count: u32,
    ) -> Vec<Option<Record>> {
        let query = Query::Records { cursors: cursors.to_vec(), max_record_count, with_counts: true };
        let Some(ReadResult::Records { blocks, counts: Some(counts) }) = reader.answer_query(&query).unwrap()
        else {
            panic!("expected records with counts")
        };
        let header = counts.certificate.header;
        assert_eq!(counts.certificate, self.get_block(header.height).certificate);
        let expected_counts = self.count_records(header.height);
        assert_eq!(counts.values.len(), cursors.len());
        for (cursor, count) in cursors.iter().zip(counts.values) {
            assert_eq!(count, expected_counts.get(&cursor.stream).copied().map(StateValue::RecordCount));
        }

        let (mut records, mut withheld) = (Vec::new(), Vec::new());
        for block in blocks {
            withheld.extend(block.withheld);
            assert_eq!(block.certificate, self.get_block(block.certificate.header.height).certificate);
            block
                .records
                .iter()
                .for_each(|proved| proved.check_inclusion(&block.certificate.header).unwrap());
            records.extend(block.records.into_iter().map(|proved| proved.record));
        }
        let is_requested = |(stream, sequence)| {
            cursors.iter().any(|cursor| cursor.stream == stream && cursor.sequence <= sequence)
        };
        let all_records = (1..=header.height).flat_map(|height| &self.get_block(height).records);
        let expected = all_records.filter(|record| record.list_positions().any(is_requested));
        let expected: Vec<_> = expected.take(max_record_count as usize).cloned().collect();
        let read_count = records.len() + withheld.len();
        let is_cut_by_size = expected.len() > 1_000 && read_count > 0;
        assert!(read_count == expected.len() || is_cut_by_size);
        let find_withheld = |record: &Record| {
            let is_queried = |stream: &Stream| cursors.iter().any(|cursor| cursor.stream == *stream);
            let queried: Vec<_> = record.event.list_streams().into_iter().filter(is_queried).collect();
            record.find_withheld_position().filter(|position| queried == [position.stream])
        };
        assert_eq!(withheld, Vec::from_iter(expected[..read_count].iter().filter_map(find_withheld)));
        let mut prefix: Vec<_> = expected[..read_count]
            .iter()
            .map(|record| find_withheld(record).is_none().then(|| record.clone()))
            .collect();
        for record in prefix.iter_mut().flatten() {
            record.hide_accounts(|stream| cursors.iter().any(|cursor| cursor.stream == *stream));
        }
        assert!(prefix.iter().flatten().eq(&records));
        prefix
    }

    /// Checks a read from random cursors, which may repeat a stream or lie beyond its end.
    pub fn check_random_read(&self, reader: &StoreReader, rng: &mut ChaCha8Rng) {
        let Some(certificate) = reader.get_certificate() else { return };
        let counts = Vec::from_iter(self.count_records(
            certificate.header.height + 3.min(self.blocks.len() as u64 - certificate.header.height),
        ));
        let cursors: Vec<_> = (0..rng.random_range(0..8))
            .map(|_| {
                let (stream, count) = counts[rng.random_range(0..counts.len())];
                Cursor { stream, sequence: rng.random_range(0..=count) }
            })
            .collect();
        self.check_read(reader, &cursors, 1 << rng.random_range(0..10));
    }

    /// Checks every block, every stream and the hints of a store that holds the whole chain.
    pub fn check_complete_store(&self, reader: &StoreReader) {
        let height = self.blocks.len() as u64;
        for (height, (_, block)) in (1..).zip(&self.blocks) {
            assert_eq!(reader.read_block(height).unwrap().as_ref(), Some(block));
        }
        assert_eq!((reader.read_block(0).unwrap(), reader.read_block(height + 1).unwrap()), (None, None));
        for (stream, count) in self.count_records(height) {
            let mut sequence = 0;
            while sequence < count {
                sequence += self.check_read(reader, &[Cursor { stream, sequence }], 1_000).len() as u64;
            }
        }
        self.check_hints(reader);
    }

    pub fn check_hints(&self, reader: &StoreReader) {
        let storage = self.ledger.get_storage();
        assert_eq!(reader.get_ledger_time_ms(), self.ledger.get_header().ledger_time_ms);
        for nullifier in &storage.nullifiers {
            assert_eq!(
                reader.get_claim(nullifier),
                storage.claims.get(nullifier).map(|claim| claim.get_summary())
            );
        }
        for bond in &self.configuration.opening_bonds {
            assert_eq!(reader.get_bond(&bond.account), self.ledger.get_state().tree.get_bond(&bond.account));
        }
    }
}

/// Returns the paths in `directory`, sorted.
pub fn list_paths(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}
