//! What the benchmarks share: the traffic, and the counters of this process.

use std::{fs, path::Path, sync::Arc, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use vireo_crypto::Signature;
use vireo_ledger_rules::testing::TrafficOptions;
use vireo_protocol::{CertifiedHeader, Configuration, Header, Parameters, limits::SETTLEMENT_QUORUM};
use vireo_prover::testing::create_genesis_spec;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub const TRADES_PER_BLOCK: usize = 500;
/// Optimistic trades at 5,000 a second of ledger time.
pub const TRAFFIC_OPTIONS: TrafficOptions = TrafficOptions {
    client_count: 3_000,
    dealer_count: 40,
    trades_per_block: TRADES_PER_BLOCK,
    block_interval_ms: 100,
    pool_size: 16,
    is_adversarial: false,
};

pub fn create_certificate(header: Header) -> CertifiedHeader {
    let signatures = (0..SETTLEMENT_QUORUM as u8).map(|index| (index, Signature([index; 64]))).collect();
    CertifiedHeader::new(header, signatures)
}

pub fn read_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

pub fn read_background_cpu_time() -> Duration {
    read_cpu_time(ClockId::ProcessCPUTime).saturating_sub(read_cpu_time(ClockId::ThreadCPUTime))
}

/// Returns the number after `field` in a file of `/proc/self`.
pub fn read_process_counter(file_name: &str, field: &str) -> u64 {
    let text = fs::read_to_string(Path::new("/proc/self").join(file_name)).unwrap();
    text.split_whitespace().skip_while(|word| *word != field).nth(1).unwrap().parse().unwrap()
}

pub fn sum_file_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| sum_file_bytes(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |metadata| metadata.len()),
    }
}

pub fn create_genesis(parameters: Parameters) -> Arc<Configuration> {
    let mut spec = create_genesis_spec(parameters);
    spec.opening_bonds.iter_mut().for_each(|bond| bond.amount = 1 << 40);
    Arc::new(spec.try_into().unwrap())
}
