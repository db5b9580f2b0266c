//! One session of a replica: a core that is built from the stored state, and its front ends.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Context;
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::JoinSet,
};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_market::Market;
use vireo_market_sync::{MarketFollower, UpdatesFile};
use vireo_protocol::Lineage;
use vireo_replication::{Session, StartKind};
use vireo_runtime::{CoreSetup, LeaseHolder, NodeConfig, SystemClock, WallClock, read_changes, run_core};
use vireo_transport::{Endpoint, derive_anonymous_key};

use super::{
    Replica,
    held_header::{HeldHeaderWriter, read_held_header},
    members::MembersSource,
    storage::{SessionMarketStore, SessionStorage},
};
use crate::{
    EventCache, GatewayCore,
    api::GatewayClient,
    front_end::{Directory, FrontEnd, LedgerClock, Listener, Protocol, Readiness, Sessions},
    storage::{LOG_DIRECTORY, check_log_entries},
    venue_lists::VenueLists,
};

/// The end of a session waits this long for the front ends' threads. Only a report that scans the disk takes longer.
const FRONT_END_STOP_TIMEOUT: Duration = Duration::from_millis(100);

impl Replica<'_> {
    /// Returns once `wait_for_stop` has completed and the gateway's ports are closed.
    pub(super) fn run_session<F: Future<Output = anyhow::Result<()>> + Send + 'static>(
        &self,
        session: &Session,
        serve_front_end: impl Fn(FrontEnd) -> F,
        wait_for_stop: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let (config, data_directory) = (self.process.config, &self.process.config.data_directory);
        let cache = session.get_cache();
        let event_cache = std::thread::spawn(move || cache.map(EventCache::open).unwrap_or_default());
        self.runtime.block_on(session.wait_until_readable())?;
        let mut configuration = self.initial_configuration.clone();
        read_changes(&config.get_changes_file(), &mut configuration)?;
        let market =
            Arc::new(UpdatesFile::in_directory(data_directory).update_market(self.initial_market.clone())?);
        let held_header = read_held_header(data_directory)?;

        let front_ends = list_front_ends(config);
        let source = MembersSource {
            path: self.members_file.clone(),
            front_end_keys: front_ends.iter().map(|(.., key)| *key).collect(),
            sessions: Sessions::default(),
            session: Some(session.clone()),
        };
        let (members, credentials) = source.read_members(&market)?;
        let lineage = Lineage::new(&configuration);
        let (directory_sender, directory) =
            watch::channel(Directory { market: market.clone(), credentials, lineage });
        let (ledger_clock, trusted_peers) = (LedgerClock::default(), members.list_api_keys().collect());

        let (sessions, front_end_keys) = (source.sessions.clone(), source.front_end_keys.clone());
        let is_takeover = session.get_start_kind() == StartKind::Takeover;
        let recover_core = || {
            let entries = self.runtime.block_on(session.read_log(LOG_DIRECTORY))?;
            check_log_entries(data_directory, &entries)?;
            let log_receipt_time = self.runtime.block_on(session.read_receipt_time(LOG_DIRECTORY))?;
            let venue_lists =
                self.runtime.block_on(VenueLists::open(self.venues_file.clone(), data_directory, session))?;
            let entries = Vec::from_iter(entries.into_iter().map(|entry| entry.bytes));
            let node = self.process.create_context(configuration.clone(), entries.into_iter());
            let (own_key, seed) = (node.signing_key.get_public_key(), node.seed.clone());
            let table = self.runtime.block_on(session.open_table())?;
            let event_cache = event_cache.join().expect("decoding does not panic");
            let core = GatewayCore::new(node, table, market.clone(), members, event_cache)?
                .with_anonymous_key(derive_anonymous_key(&self.process.secret).get_public_key())
                .with_held_header(held_header)
                .with_host_clock(|_| SystemClock.get_unix_time_ms())
                .with_takeover(is_takeover)
                .with_directory(directory_sender.clone())
                .with_sessions(sessions, front_end_keys)
                .with_front_end_clocks(ledger_clock.clone(), log_receipt_time)
                .with_venue_lists(venue_lists);
            anyhow::Ok((self.runtime.block_on(core.with_archives(session, data_directory))?, own_key, seed))
        };
        let (core_sender, core_receiver) = oneshot::channel();
        let create_core = async {
            let (core, own_key, seed) = core_receiver.await??;
            let (store, directory_sender) = (SessionMarketStore(session.clone()), directory_sender.clone());
            Ok(MarketFollower::new(core, market.clone(), store, own_key, &seed).with_observer(
                move |core, now_ms, market| {
                    update_directory(core, now_ms, market, &source, &directory_sender)
                },
            ))
        };

        let completions = mpsc::unbounded_channel();
        let storage = Box::new(SessionStorage {
            session: session.clone(),
            log_writer: session.open_writer(LOG_DIRECTORY, completions.0.clone())?,
            held_header: HeldHeaderWriter::new(session.clone(), *configuration.get_network_id(), held_header),
            is_active: false,
        });
        let holder = create_lease_holder(session.clone());
        let setup =
            CoreSetup { configuration: configuration.clone(), trusted_peers, storage, completions, holder };

        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(config.worker_thread_count)
            .thread_name("front-end")
            .enable_all()
            .build()?;
        let run_services = async |endpoint: Endpoint| {
            let tls_files = config.tls_certificate_file.as_deref().zip(config.tls_key_file.as_deref());
            let (mut tasks, mut metrics_sources) = (JoinSet::new(), Vec::new());
            for (protocol, address, key) in front_ends {
                let peer = endpoint.connect_local_peer(key).await;
                let _runtime_guard = runtime.enter();
                let listener = Listener::bind(protocol, address, tls_files)?.with_shared_address(config)?;
                metrics_sources.push(listener.register_metrics());
                let client = GatewayClient::start_local(peer);
                tasks.spawn(serve_front_end(FrontEnd {
                    protocol,
                    listener,
                    readiness: Readiness::start_polling(client.clone()),
                    ledger_clock: ledger_clock.clone(),
                    client,
                    directory: directory.clone(),
                    configuration: configuration.clone(),
                    data_directory: data_directory.clone(),
                    session: session.clone(),
                }));
            }
            while let Some(result) = tasks.join_next().await {
                result.context("a front end has panicked")??;
            }
            Ok(())
        };
        let result = std::thread::scope(|scope| {
            // A dial and the lease take four round trips. Any other start opens no port before it has checked its log.
            if is_takeover {
                scope.spawn(|| drop(core_sender.send(recover_core())));
            } else {
                drop(core_sender.send(Ok(recover_core()?)));
            }
            run_core(&self.process, setup, create_core, run_services, wait_for_stop)
        });
        runtime.shutdown_timeout(FRONT_END_STOP_TIMEOUT);
        result
    }
}

fn create_lease_holder(session: Session) -> LeaseHolder {
    LeaseHolder {
        id: session.get_holder_id(),
        is_takeover: session.get_start_kind() == StartKind::Takeover,
        is_fenced: Arc::new(move || session.is_fenced()),
    }
}

/// Hosts the members that `market` admits at this gateway, and shows it to the front ends.
fn update_directory(
    core: &mut GatewayCore,
    now_ms: u64,
    market: &Arc<Market>,
    source: &MembersSource,
    directory_sender: &watch::Sender<Directory>,
) {
    let mut credentials = directory_sender.borrow().credentials.clone();
    if core.lacks_member(market) {
        let result = source.read_members(market).and_then(|(members, credentials)| {
            core.add_members(now_ms, market, members).map(|()| credentials)
        });
        match result {
            Ok(new_credentials) => credentials = Arc::new(new_credentials.with_users_of(&credentials)),
            Err(error) => tracing::error!("cannot host an admitted member: {error:#}"),
        }
    }
    directory_sender
        .send_modify(|directory| (directory.market, directory.credentials) = (market.clone(), credentials));
}

/// Returns each configured front end with a new key. Its secret is discarded, so no socket can present it.
fn list_front_ends(config: &NodeConfig) -> Vec<(Protocol, SocketAddr, PublicKey)> {
    let generate_key = || SigningKey::generate(&mut rand::rng()).get_public_key();
    [(Protocol::Rest, config.rest_listen_address), (Protocol::Fix, config.fix_listen_address)]
        .into_iter()
        .filter_map(|(protocol, address)| Some((protocol, address?, generate_key())))
        .collect()
}
