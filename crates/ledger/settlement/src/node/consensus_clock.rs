//! The clock of Simplex, which runs slower by the committee's [`Slowdown`].
//!
//! Simplex takes its timeouts as constants, and asserts an order among them. It measures all of them on the clock of
//! its runtime context, so a slower clock lengthens them together. Its safety depends on no clock.

use std::{
    fmt::Display,
    net::{IpAddr, SocketAddr},
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Network, Resolver, SinkOf, Spawner, Storage, StreamOf,
    Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use parking_lot::Mutex;
use rand::{TryCryptoRng, TryRng};
use tokio::{task::JoinSet, time::Instant};

use super::{
    consensus::Context,
    journal_storage::{JournalBlob, JournalStorage},
    view_timer::ViewTimer,
};
use crate::{Slowdown, slowdown::ViewDurations};

/// The kernel repeats a lost SYN only after 1 s, and then 2 s, which would prolong every partition.
const CONNECT_ATTEMPT_INTERVAL: Duration = Duration::from_millis(250);

/// The label under which Simplex creates the context of the task that runs the timers of views.
const VOTER_LABEL: &str = "voter";

struct State {
    view_durations: ViewDurations,
    slowdown: Slowdown,
    /// When `slowdown` was last computed.
    updated_at: Instant,
    /// The clock's reading at `updated_at`.
    reading: SystemTime,
}

impl State {
    fn get_reading(&self, now: Instant) -> SystemTime {
        self.reading + (now - self.updated_at).div_f64(self.slowdown.get_factor())
    }
}

/// It is monotonic, so a step of the system's clock changes no timeout.
pub(super) struct ConsensusClock {
    started_at: Instant,
    state: Mutex<State>,
    pub view_timer: Arc<ViewTimer>,
}

impl ConsensusClock {
    pub fn start(view_timer: Arc<ViewTimer>) -> Self {
        let started_at = Instant::now();
        let state = State {
            view_durations: ViewDurations::default(),
            slowdown: Slowdown::NONE,
            updated_at: started_at,
            reading: SystemTime::now(),
        };
        Self { started_at, state: Mutex::new(state), view_timer }
    }

    pub fn get_slowdown(&self) -> Slowdown {
        self.state.lock().slowdown
    }

    /// Records a notarization, nullification or finalization of `view`.
    pub fn record_certificate(&self, view: u64) {
        let mut state = self.state.lock();
        let now = Instant::now();
        (state.reading, state.updated_at) = (state.get_reading(now), now);
        state.view_durations.record_certificate(now - self.started_at, view);
        let slowdown = state.view_durations.compute_slowdown();
        if std::mem::replace(&mut state.slowdown, slowdown) == Slowdown::NONE && slowdown != Slowdown::NONE {
            tracing::info!(view, factor = slowdown.get_factor(), "views are slow; raising their timeouts");
        }
    }
}

/// A runtime context whose clock is a [`ConsensusClock`], and whose only partition is the journal.
pub(super) struct ConsensusContext {
    inner: Context,
    clock: Arc<ConsensusClock>,
    journal: JournalStorage,
    is_voter: bool,
    /// From [`Self::bind_listener`] until the network takes it.
    listener: Arc<Mutex<Option<<Context as Network>::Listener>>>,
}

impl ConsensusContext {
    /// The context's clock records no view, so it never slows.
    pub fn new(inner: Context, journal: JournalStorage) -> Self {
        let clock = Arc::new(ConsensusClock::start(Arc::default()));
        Self { inner, clock, journal, is_voter: false, listener: Arc::default() }
    }

    /// Binds the listener that the next [`Network::bind`] returns. The network panics if its own call fails.
    pub async fn bind_listener(&self, address: SocketAddr) -> Result<(), Error> {
        let listener = self.inner.bind(address).await?;
        *self.listener.lock() = Some(listener);
        Ok(())
    }

    pub fn with_clock(self, clock: Arc<ConsensusClock>) -> Self {
        Self { clock, ..self }
    }
}

/// A sleep keeps the slowdown that it starts with. That changes only as Simplex leaves a view, and so renews its timer.
impl Clock for ConsensusContext {
    fn current(&self) -> SystemTime {
        let state = self.clock.state.lock();
        state.get_reading(Instant::now())
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        let scaled =
            Duration::try_from_secs_f64(duration.as_secs_f64() * self.clock.get_slowdown().get_factor());
        self.inner.sleep(scaled.unwrap_or(Duration::MAX))
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        let sleep = self.sleep(deadline.duration_since(self.current()).unwrap_or_default());
        let (view_timer, is_voter) = (self.clock.view_timer.clone(), self.is_voter);
        async move {
            tokio::select! {
                biased;
                () = view_timer.wait_for_expiry(), if is_voter => {}
                () = sleep => {}
            }
        }
    }
}

impl governor::clock::Clock for ConsensusContext {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for ConsensusContext {}

impl Supervisor for ConsensusContext {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self {
            inner: self.inner.child(label),
            clock: self.clock.clone(),
            journal: self.journal.clone(),
            is_voter: label == VOTER_LABEL,
            listener: self.listener.clone(),
        }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl Spawner for ConsensusContext {
    fn shared(self, blocking: bool) -> Self {
        Self { inner: self.inner.shared(blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { inner: self.inner.dedicated(), ..self }
    }

    fn spawn<F, Fut, T>(self, run: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, clock, journal, is_voter, listener } = self;
        inner.spawn(move |inner| run(Self { inner, clock, journal, is_voter, listener }))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl Metrics for ConsensusContext {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl Storage for ConsensusContext {
    type Blob = JournalBlob;

    async fn open_versioned(
        &self,
        _: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let (blob, length) = self.journal.open_blob(name);
        Ok((blob, length, *versions.end()))
    }

    async fn remove(&self, _: &str, name: Option<&[u8]>) -> Result<(), Error> {
        match name {
            Some(name) => self.journal.remove_blob(name),
            None => self.journal.list_names().iter().try_for_each(|name| self.journal.remove_blob(name)),
        }
    }

    async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.journal.list_names())
    }
}

impl Network for ConsensusContext {
    type Listener = <Context as Network>::Listener;

    async fn bind(&self, _: SocketAddr) -> Result<Self::Listener, Error> {
        self.listener.lock().take().ok_or(Error::BindFailed)
    }

    async fn dial(&self, address: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        let mut attempts = JoinSet::new();
        loop {
            let context = self.inner.child("attempt");
            attempts.spawn(async move { context.dial(address).await });
            if let Ok(Some(result)) =
                tokio::time::timeout(CONNECT_ATTEMPT_INTERVAL, attempts.join_next()).await
            {
                return result.unwrap_or(Err(Error::ConnectionFailed));
            }
        }
    }
}

impl Resolver for ConsensusContext {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.inner.resolve(host).await
    }
}

impl TryRng for ConsensusContext {
    type Error = <Context as TryRng>::Error;

    fn try_next_u32(&mut self) -> Result<u32, Self::Error> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Self::Error> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Self::Error> {
        self.inner.try_fill_bytes(destination)
    }
}

impl TryCryptoRng for ConsensusContext {}
