//! The clock by which the core and its front ends order requests. See `journal/request-order.md`.

use std::{
    io::{self, IoSliceMut},
    os::fd::AsRawFd,
    sync::LazyLock,
    time::{Duration, Instant},
};

use nix::sys::{
    socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt::ReceiveTimestampns},
    time::TimeSpec,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::net::{TcpListener, TcpStream};

/// The origin is a Unix time, so that the readings of a gateway's successive processes are comparable.
static ORIGIN: LazyLock<(Instant, Duration)> = LazyLock::new(|| (Instant::now(), read_kernel_time()));

/// Reads the clock of the kernel's packet timestamps.
fn read_kernel_time() -> Duration {
    clock_gettime(ClockId::Realtime).try_into().unwrap_or_default()
}

/// Never decreases within a process.
pub(crate) fn read_arrival_clock_us() -> u64 {
    (ORIGIN.1 + ORIGIN.0.elapsed()).as_micros() as u64
}

/// Makes the kernel date the input of each connection, also before it is accepted.
pub(super) fn enable_timestamps(listener: &TcpListener) -> io::Result<()> {
    Ok(setsockopt(listener, ReceiveTimestampns, &true)?)
}

/// Returns the number of bytes read into `buffer`, and the time at which the last of them reached the host.
pub(super) fn read_dated_bytes(stream: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, u64)> {
    let (mut slices, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeSpec));
    let message = recvmsg::<()>(stream.as_raw_fd(), &mut slices, Some(&mut control), MsgFlags::empty())?;
    let age = match message.cmsgs()?.next() {
        Some(ControlMessageOwned::ScmTimestampns(time)) => read_kernel_time().saturating_sub(time.into()),
        _ => Duration::ZERO,
    };
    Ok((message.bytes, read_arrival_clock_us().saturating_sub(age.as_micros() as u64)))
}
