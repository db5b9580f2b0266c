//! The clock by which the core and its front ends order requests. See `journal/request-order.md`.

use std::{
    io::{self, IoSliceMut},
    os::fd::AsRawFd,
    sync::LazyLock,
    time::{Duration, Instant},
};

use nix::{
    getsockopt_impl, libc, sockopt_impl,
    sys::{
        socket::{
            ControlMessageOwned, MsgFlags, getsockopt, recvmsg, setsockopt, sockopt::ReceiveTimestampns,
        },
        time::TimeSpec,
    },
};
use rustix::time::{ClockId, clock_gettime};
use tokio::net::{TcpListener, TcpStream};

use crate::api::Arrival;

/// The clock's id, and the instant at which it showed [`Arrival::ORIGIN_US`].
static ORIGIN: LazyLock<(u64, Instant)> = LazyLock::new(|| (rand::random(), Instant::now()));

// The start of `struct tcp_info`. Its first byte is `tcpi_state`, and its last word `tcpi_last_data_recv`, in ms.
sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; 14]);
const TCP_ESTABLISHED: u8 = 1;
/// `tcpi_last_data_recv` counts ticks, of which the kernel has at least 100 a second.
const MAX_TICK: Duration = Duration::from_millis(10);
const MAX_READING_GAP_US: u64 = 100;

/// Reads this clock and that of the kernel's packet timestamps, until no preemption has separated the two readings.
fn read_both_clocks() -> (u64, Duration) {
    loop {
        let time_us = read_arrival_clock().time_us;
        let kernel_time = clock_gettime(ClockId::Realtime).try_into().unwrap_or_default();
        if read_arrival_clock().time_us - time_us <= MAX_READING_GAP_US {
            return (time_us, kernel_time);
        }
    }
}

pub(super) fn get_clock_id() -> u64 {
    ORIGIN.0
}

/// Converts a time of this process's clock. One from before that clock's start becomes the start.
pub(super) fn convert_to_instant(time_us: u64) -> Instant {
    ORIGIN.1 + Duration::from_micros(time_us.saturating_sub(Arrival::ORIGIN_US))
}

/// Never decreases within a process.
pub(crate) fn read_arrival_clock() -> Arrival {
    Arrival { clock_id: ORIGIN.0, time_us: Arrival::ORIGIN_US + ORIGIN.1.elapsed().as_micros() as u64 }
}

/// Makes the kernel date the input of each connection, also before it is accepted.
pub(super) fn enable_timestamps(listener: &TcpListener) -> io::Result<()> {
    Ok(setsockopt(listener, ReceiveTimestampns, &true)?)
}

/// Returns a lower bound on the time since the last data of a connection whose input has ended, and otherwise zero.
fn read_closed_input_age(stream: &TcpStream) -> io::Result<Duration> {
    let [first_word, .., last_data_age_ms] = getsockopt(stream, TcpInfo)?;
    let age = compute_min_age(last_data_age_ms);
    Ok(if first_word.to_ne_bytes()[0] == TCP_ESTABLISHED { Duration::ZERO } else { age })
}

fn compute_min_age(last_data_age_ms: u32) -> Duration {
    Duration::from_millis(last_data_age_ms.into()).saturating_sub(MAX_TICK)
}

/// Returns the number of bytes read into `buffer`, and the time at which the last of them reached the host.
pub(super) fn read_dated_bytes(stream: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, u64)> {
    let (mut slices, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeSpec));
    let message = recvmsg::<()>(stream.as_raw_fd(), &mut slices, Some(&mut control), MsgFlags::empty())?;
    // The kernel merges the end of input, and its timestamp, into unread bytes.
    let min_age = read_closed_input_age(stream)?;
    let (now_us, kernel_time) = read_both_clocks();
    let age = match message.cmsgs()?.next() {
        Some(ControlMessageOwned::ScmTimestampns(time)) => kernel_time.saturating_sub(time.into()),
        _ => Duration::ZERO,
    };
    Ok((message.bytes, now_us.saturating_sub(age.max(min_age).as_micros() as u64)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Data that arrives just after a tick is reported as one tick old until just before the second one.
    #[test]
    #[should_panic(expected = "the request looks newer")]
    fn date_no_unread_request_of_a_closed_connection_after_its_arrival() {
        let (actual_age, reported_age_ms) = (Duration::from_millis(19), 10);
        assert!(compute_min_age(reported_age_ms) >= actual_age, "the request looks newer");
    }
}
