//! Framing: the payload's length as a little-endian `u32`, the channel byte, and the payload.

use std::io::{self, IoSlice};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use vireo_protocol::wire::Channel;

const HEADER_BYTES: usize = 5;
/// Bounds the number of messages as well as their bytes under every quota.
const MIN_CHARGED_BYTES: usize = 256;

/// Returns what a payload of `payload_bytes` counts towards a quota.
pub(crate) fn get_charged_bytes(payload_bytes: usize) -> usize {
    payload_bytes.max(MIN_CHARGED_BYTES)
}

pub(crate) struct Frame {
    pub(crate) channel: Channel,
    pub(crate) payload: Bytes,
}

impl Frame {
    pub(crate) const STATUS_REQUEST: Self = Self { channel: Channel::Status, payload: Bytes::new() };

    fn encode_header(&self) -> [u8; HEADER_BYTES] {
        let [a, b, c, d] = (self.payload.len() as u32).to_le_bytes();
        [a, b, c, d, self.channel as u8]
    }
}

/// Reads a header, and returns the channel and the length of the payload that follows. The channel is `None` if this
/// release does not know it.
pub(crate) async fn read_header(
    reader: &mut (impl AsyncRead + Unpin),
    get_max_payload_bytes: impl FnOnce() -> usize,
) -> io::Result<(Option<Channel>, usize)> {
    let mut header = [0; HEADER_BYTES];
    reader.read_exact(&mut header).await?;
    let (payload_bytes, channel): (u32, u8) = borsh::from_slice(&header)?;
    // A quota can change while the connection is idle.
    let max_payload_bytes = get_max_payload_bytes();
    if payload_bytes as usize > max_payload_bytes {
        let message =
            format!("payload of {payload_bytes} bytes exceeds max_payload_bytes {max_payload_bytes}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok((borsh::from_slice(&[channel]).ok(), payload_bytes as usize))
}

pub(crate) async fn read_payload(
    reader: &mut (impl AsyncRead + Unpin),
    payload_bytes: usize,
) -> io::Result<Vec<u8>> {
    let mut payload = Vec::with_capacity(payload_bytes);
    let mut reader = reader.take(payload_bytes as u64);
    while payload.len() < payload_bytes {
        if reader.read_buf(&mut payload).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(payload)
}

/// Writes `frames` in one vectored call, so that they share TLS records and system calls.
pub(crate) async fn write_frames(writer: &mut (impl AsyncWrite + Unpin), frames: &[Frame]) -> io::Result<()> {
    let headers: Vec<_> = frames.iter().map(Frame::encode_header).collect();
    let mut slices: Vec<_> = std::iter::zip(&headers, frames)
        .flat_map(|(header, frame)| [IoSlice::new(header), IoSlice::new(&frame.payload)])
        .collect();
    let mut unwritten = slices.as_mut_slice();
    while !unwritten.is_empty() {
        match writer.write_vectored(unwritten).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            byte_count => IoSlice::advance_slices(&mut unwritten, byte_count),
        }
    }
    writer.flush().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn keep_the_encoding_of_a_frame() {
        let (frame, mut bytes) =
            (Frame { channel: Channel::ToVenue, payload: vec![7, 8].into() }, Vec::new());
        write_frames(&mut bytes, &[frame]).await.unwrap();
        assert_eq!(bytes, [2, 0, 0, 0, 4, 7, 8]);
        assert_eq!(read_header(&mut &bytes[..], || 2).await.unwrap(), (Some(Channel::ToVenue), 2));
    }
}
