//! Makes one byte stream of several connections, by giving each in turn a fixed number of bytes.
//!
//! Many networks limit a single TCP flow to a fraction of the link. The bytes keep their order, so nothing above this
//! can tell it from one connection, and small messages still share their packets.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

/// A socket's buffer takes all of it, so the next connection is filled while this one sends.
const STRIPE_BYTES: usize = 256 << 10;

pub(crate) struct Striped<S> {
    streams: Vec<S>,
    current: usize,
    /// Of the current one's stripe.
    left_bytes: usize,
}

impl<S> Striped<S> {
    pub(crate) fn new(streams: Vec<S>) -> Self {
        Self { streams, current: 0, left_bytes: STRIPE_BYTES }
    }

    fn begin_next(&mut self) {
        (self.current, self.left_bytes) = ((self.current + 1) % self.streams.len(), STRIPE_BYTES);
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Striped<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.left_bytes == 0 {
            this.begin_next();
        }
        let mut stripe = (&mut this.streams[this.current]).take(this.left_bytes as u64);
        ready!(Pin::new(&mut stripe).poll_read(cx, buffer))?;
        this.left_bytes = stripe.limit() as usize;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Striped<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        if this.left_bytes == 0 {
            // TLS may hold back the end of the stripe, without which the reader would never come to the next.
            ready!(Pin::new(&mut this.streams[this.current]).poll_flush(cx))?;
            this.begin_next();
        }
        let mut room_bytes = this.left_bytes;
        let slices = Vec::from_iter(slices.iter().map_while(|slice| {
            let bytes = (room_bytes > 0).then_some(slice.len().min(room_bytes))?;
            room_bytes -= bytes;
            Some(io::IoSlice::new(&slice[..bytes]))
        }));
        let written = ready!(Pin::new(&mut this.streams[this.current]).poll_write_vectored(cx, &slices))?;
        this.left_bytes -= written;
        Poll::Ready(Ok(written))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        Pin::new(&mut this.streams[this.current]).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        for stream in &mut self.get_mut().streams {
            ready!(Pin::new(stream).poll_shutdown(cx))?;
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::{Answer, Response};
    use tokio::io::{BufWriter, duplex};

    use super::*;
    use crate::{Reader, Writer};

    #[tokio::test]
    async fn messages_of_any_size_arrive_in_order_through_writers_that_hold_bytes_back() {
        let pair = |_| {
            let (near, far) = duplex(50_000);
            (Writer::new(BufWriter::with_capacity(70_000, near)), Reader::new(far))
        };
        let (writers, readers): (Vec<_>, Vec<_>) = (0..3).map(pair).unzip();
        let (mut writer, mut reader) = (Writer::striped(writers), Reader::striped(readers));
        let sizes = [10, STRIPE_BYTES - 50, 100, 7 * STRIPE_BYTES, 1, STRIPE_BYTES];
        let messages = sizes.map(|bytes| {
            Response::bare(0, Ok(Answer::Rows((0..bytes).map(|at| (at % 251) as u8).collect())))
        });
        let writing = async {
            for message in messages.clone() {
                writer.write(message).await.unwrap();
            }
        };
        let reading = async {
            for message in &messages {
                assert!(reader.read::<Response>().await.unwrap() == *message);
            }
        };
        tokio::join!(writing, reading);
    }
}
