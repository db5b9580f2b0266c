//! Measures the latency and CPU time of a commit on one replica, which is one local sync, and on three.
//!
//! The replicas are threads of this process, on loopback and one disk, so the CPU time is that of the whole group.
//!
//! ```text
//! cargo run --release -p vireo-replication --example measure_commit -- --rate 50 --entry-bytes 1024
//! ```

use std::{
    io::{self, Write, stdout},
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use clap::Parser;
use futures_util::future::select_all;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::mpsc,
};
use vireo_crypto::Secret;
use vireo_protocol::NetworkId;
use vireo_replication::{GroupConfig, LogSpec, REPLICA_COUNT, Session, Storage, StorageConfig};
use vireo_runtime::LogCommand;

const LOG_NAME: &str = "log";

#[derive(Parser)]
struct Arguments {
    /// Commits per second, offered open loop.
    #[arg(long, default_value_t = 50)]
    rate: u32,
    #[arg(long, default_value_t = 1024)]
    entry_bytes: usize,
    /// The duration of each measurement.
    #[arg(long, default_value_t = 5)]
    duration_s: u32,
    /// One replica and three alternate this often.
    #[arg(long, default_value_t = 3)]
    round_count: u32,
    /// The round trip that relays add between the replicas, rounded up to the timer's resolution of 1 ms each way.
    #[arg(long)]
    round_trip_ms: Option<u64>,
    /// A directory on the disk to measure.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
}

/// Copies bytes to `writer`, each `delay` after its arrival.
async fn copy_with_delay(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    delay: Duration,
) -> io::Result<()> {
    let (sender, mut chunks) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut bytes = vec![0; 64 << 10];
        while let Ok(byte_count @ 1..) = reader.read(&mut bytes).await {
            _ = sender.send((Instant::now() + delay, bytes[..byte_count].to_vec()));
        }
    });
    while let Some((deadline, bytes)) = chunks.recv().await {
        tokio::time::sleep_until(deadline.into()).await;
        writer.write_all(&bytes).await?;
    }
    Ok(())
}

/// Returns the address of a relay to `target`, which runs on the calling thread.
fn start_relay(target: SocketAddr, round_trip: Duration) -> io::Result<SocketAddr> {
    let listener = vireo_transport::bind_listener((target.ip(), 0).into())?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let Ok(target_socket) = TcpStream::connect(target).await else { continue };
            let [(reader, writer), (target_reader, target_writer)] = [socket, target_socket].map(|socket| {
                _ = socket.set_nodelay(true);
                socket.into_split()
            });
            tokio::spawn(copy_with_delay(reader, target_writer, round_trip / 2));
            tokio::spawn(copy_with_delay(target_reader, writer, round_trip / 2));
        }
    });
    Ok(address)
}

fn start_replicas(
    root: &Path,
    replica_count: u8,
    round_trip: Option<Duration>,
) -> anyhow::Result<Vec<Storage>> {
    let listeners =
        (0..REPLICA_COUNT).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    let addresses =
        listeners.into_iter().map(|listener| listener.local_addr()).collect::<Result<Vec<_>, _>>()?;
    let get_dialed_address =
        |address: &SocketAddr| round_trip.map_or(Ok(*address), |delay| start_relay(*address, delay));
    let dialed_addresses = addresses.iter().map(get_dialed_address).collect::<Result<Vec<_>, _>>()?;
    let secret = Secret::generate(&mut rand::rng());
    let start_replica = |index: u8| {
        let group = (replica_count > 1).then(|| {
            let replica_addresses = std::array::from_fn(|index| dialed_addresses[index].to_string());
            GroupConfig::new(
                index,
                addresses[index as usize],
                replica_addresses,
                secret.clone(),
                NetworkId([0; 32]),
            )
        });
        let (data_directory, logs) = (root.join(index.to_string()), vec![LogSpec::new(LOG_NAME)]);
        Ok(Storage::start(StorageConfig { data_directory, logs, files: Vec::new(), group })?)
    };
    (0..replica_count).map(start_replica).collect()
}

/// Returns the CPU time of all threads but the calling one, which generates the load, and how often they were scheduled.
fn read_thread_usage() -> anyhow::Result<(Duration, u64)> {
    let (mut cpu_time, mut switch_count) = (Duration::ZERO, 0);
    for task in std::fs::read_dir("/proc/self/task")? {
        let path = task?.path();
        if !path.ends_with(std::process::id().to_string()) {
            let text = std::fs::read_to_string(path.join("schedstat"))?;
            let fields = text.split_whitespace().map(str::parse).collect::<Result<Vec<u64>, _>>()?;
            cpu_time += Duration::from_nanos(fields[0]);
            switch_count += fields[2];
        }
    }
    Ok((cpu_time, switch_count))
}

/// Returns the latency of each commit, in ascending order.
async fn offer_commits(session: &Session, arguments: &Arguments) -> anyhow::Result<Vec<Duration>> {
    let (sender, mut completions) = mpsc::unbounded_channel::<Instant>();
    let (writer, commit_count) =
        (session.open_writer(LOG_NAME, sender)?, arguments.rate * arguments.duration_s);
    let (mut ticks, mut latencies) =
        (tokio::time::interval(Duration::from_secs(1) / arguments.rate), Vec::new());
    let mut sent_count = 0;
    while latencies.len() < commit_count as usize {
        tokio::select! {
            biased;
            Some(sent_at) = completions.recv() => latencies.push(sent_at.elapsed()),
            _ = ticks.tick(), if sent_count < commit_count => {
                let entry = vec![1; arguments.entry_bytes];
                writer.send_commands([LogCommand::Append { entry, retention_key: 0, on_synced: Some(Instant::now()) }])?;
                sent_count += 1;
            }
            () = session.wait_until_ended() => anyhow::bail!("the session has ended during the measurement"),
        }
    }
    latencies.sort_unstable();
    Ok(latencies)
}

async fn measure_replicas(arguments: &Arguments, replica_count: u8) -> anyhow::Result<()> {
    let root = tempfile::tempdir_in(&arguments.directory)?;
    let replicas =
        start_replicas(root.path(), replica_count, arguments.round_trip_ms.map(Duration::from_millis))?;
    let session = select_all(replicas.iter().map(|replica| Box::pin(replica.wait_for_session()))).await.0?;
    session.mark_active();
    // The last replica may still be recovering.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let idle_start = read_thread_usage()?;
    tokio::time::sleep(Duration::from_secs(arguments.duration_s.into())).await;
    let load_start = read_thread_usage()?;
    let latencies = offer_commits(&session, arguments).await?;
    let load_end = read_thread_usage()?;
    let get_percentile_ms = |percent: usize| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3;
    writeln!(
        stdout(),
        "replica_count {replica_count}: p50 {:.2} ms, p99 {:.2} ms; per commit {:.0} µs of CPU and {:.1} context switches; \
         idle {:.4} cores",
        get_percentile_ms(50),
        get_percentile_ms(99),
        (load_end.0 - load_start.0).as_secs_f64() * 1e6 / latencies.len() as f64,
        (load_end.1 - load_start.1) as f64 / latencies.len() as f64,
        (load_start.0 - idle_start.0).as_secs_f64() / f64::from(arguments.duration_s),
    )?;
    // A clean stop blocks, and needs the relays.
    Ok(tokio::task::spawn_blocking(|| drop(replicas)).await?)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    anyhow::ensure!(
        arguments.rate > 0 && arguments.duration_s > 0,
        "--rate and --duration-s must be positive"
    );
    for _ in 0..arguments.round_count {
        measure_replicas(&arguments, 1).await?;
        measure_replicas(&arguments, REPLICA_COUNT).await?;
    }
    Ok(())
}
