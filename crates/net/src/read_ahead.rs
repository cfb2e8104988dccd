//! Reads all of a node's answers to a step, or many records of TLS, in one system call, through a buffer that a thread's connections share.
//!
//! A worker has hundreds of connections, and each is read twice a step. Buffers of their own would be out of the cache
//! every time. So a connection holds one only while it has unread bytes in it.

use std::cell::Cell;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

/// A read of this size goes straight to its place.
const BUFFER_BYTES: usize = 64 << 10;
/// So do the next few, which are mostly the end of that answer, and the head of one as large.
const DIRECT_READS: u32 = 4;

thread_local!(static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });

pub(crate) struct ReadAhead<R> {
    pub(crate) stream: R,
    buffer: Vec<u8>,
    buffer_bytes: usize,
    taken_bytes: usize,
    direct_reads: u32,
}

impl<R> ReadAhead<R> {
    pub(crate) fn new(stream: R) -> Self {
        Self::with_capacity(BUFFER_BYTES, stream)
    }

    pub(crate) fn with_capacity(buffer_bytes: usize, stream: R) -> Self {
        Self { stream, buffer: Vec::new(), buffer_bytes, taken_bytes: 0, direct_reads: 0 }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for ReadAhead<R> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { stream, buffer, buffer_bytes, taken_bytes, direct_reads } = self.get_mut();
        let mut result = Poll::Ready(Ok(()));
        if buffer.is_empty() {
            let is_large = out.remaining() >= *buffer_bytes;
            if is_large || *direct_reads > 0 {
                ready!(Pin::new(stream).poll_read(cx, out))?;
                *direct_reads = if is_large { DIRECT_READS } else { *direct_reads - 1 };
                return result;
            }
            (*buffer, *taken_bytes) = (SPARE.take(), 0);
            buffer.reserve_exact(*buffer_bytes);
            result = pin!(stream.read_buf(buffer)).poll(cx).map_ok(drop);
        }
        let unread = &buffer[*taken_bytes..];
        let taken = &unread[..unread.len().min(out.remaining())];
        out.put_slice(taken);
        *taken_bytes += taken.len();
        if *taken_bytes == buffer.len() {
            buffer.clear();
            SPARE.set(std::mem::take(buffer));
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn streams_that_take_turns_on_a_thread_keep_their_own_bytes() {
        let sizes = [1, 500, BUFFER_BYTES, 3, 3 * BUFFER_BYTES, 7, 7, 7, 7, 7, BUFFER_BYTES - 1, 20_000];
        let sent = [251, 241]
            .map(|period| Vec::from_iter((0..sizes.iter().sum()).map(|at: usize| (at % period) as u8)));
        let mut streams = sent.each_ref().map(|bytes| (ReadAhead::new(&bytes[..]), Vec::new()));
        for size in sizes {
            for (stream, got) in &mut streams {
                let mut piece = vec![0; size];
                stream.read_exact(&mut piece).await.unwrap();
                got.extend(piece);
            }
        }
        for ((mut stream, got), sent) in streams.into_iter().zip(&sent) {
            assert!(got == *sent);
            assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
        }
    }
}
