//! Cuts a byte stream into messages, each in a buffer of exactly its size.
//!
//! Payloads are slices of that buffer and may live long, in a log's cache, so it must hold nothing else.
//! Small messages come through a shared buffer, many to a system call; of a large one, only what had
//! already arrived there is copied, and the rest is read straight into place.
//!
//! A node has thousands of connections, and most are waiting. Those hand their empty buffer to the next that its thread reads.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use embedps_protocol::codec::{self, MAX_MESSAGE_BYTES, Message};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::striped::Striped;
use crate::traffic::{Meter, TURN_BYTES};
use crate::{Arrivals, Error};

/// Small, because a node that is behind may have one for each of thousands of clients.
const BUFFER_BYTES: usize = 16 << 10;

thread_local!(static SPARE: Cell<BytesMut> = Cell::default());

/// The receiving direction of a connection. After an error it is of no further use.
pub struct Reader {
    stream: Box<dyn AsyncRead + Send + Unpin>,
    buffer: BytesMut,
    /// How much is read into that at a time.
    pub(crate) buffer_bytes: usize,
    /// The message under way, and its final length.
    partial: Option<(Vec<u8>, usize)>,
    arrivals: Arrivals,
    pub(crate) meter: Meter,
}

impl Reader {
    /// Reads messages from any stream.
    pub fn new(stream: impl AsyncRead + Send + Unpin + 'static) -> Self {
        Self {
            stream: Box::new(stream),
            buffer: BytesMut::new(),
            buffer_bytes: BUFFER_BYTES,
            partial: None,
            arrivals: Arrivals::default(),
            meter: Meter::receiving(),
        }
    }

    /// Reads what a [`Writer::striped`](crate::Writer::striped) writes to these connections, given in the same order.
    pub fn striped(mut readers: Vec<Self>) -> Self {
        if readers.len() == 1 {
            return readers.remove(0);
        }
        let open = |it: Self| (AsyncReadExt::chain(io::Cursor::new(it.buffer), it.stream), it.meter);
        let (streams, meters) = readers.into_iter().map(open).unzip();
        Self { meter: Meter::receiving().of_all(meters), ..Self::new(Striped::new(streams)) }
    }

    /// All that has arrived, whether or not its messages are whole.
    pub fn arrived_bytes(&self) -> u64 {
        self.arrivals.bytes()
    }

    /// The same count, for looking at during a read.
    pub fn arrivals(&self) -> Arrivals {
        self.arrivals.clone()
    }

    /// What has arrived and belongs to no message that has been read.
    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Waits for the next message, and returns its length and as much as has arrived of it. That is all of a message
    /// that fits in the buffer, and at least the length of another's head. No read may have been cancelled before.
    pub async fn peek(&mut self) -> Result<(usize, &[u8]), Error> {
        let length = self.announced_bytes().await?;
        let end = size_of::<u32>() + length;
        while self.buffer.len() < if end <= BUFFER_BYTES { end } else { 2 * size_of::<u32>() } {
            self.arrivals().unless_silent(self.fill()).await?;
        }
        Ok((length, &self.buffer[size_of::<u32>()..end.min(self.buffer.len())]))
    }

    /// The next messages, as far as they lie whole in the buffer.
    pub fn buffered_messages(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.buffer[..if self.partial.is_none() { self.buffer.len() } else { 0 }];
        std::iter::from_fn(move || {
            let length = rest.try_get_u32_le().ok()?;
            rest.split_off(..length as usize)
        })
    }

    /// Reads the first of those.
    pub fn read_buffered(&mut self) -> Option<Bytes> {
        let message = Bytes::copy_from_slice(self.buffered_messages().next()?);
        self.buffer.advance(size_of::<u32>() + message.len());
        Some(message)
    }

    /// The next message that is no pulse, or [`Error::Closed`]. Cancelling the call loses nothing.
    pub async fn read<M: Message>(&mut self) -> Result<M, Error> {
        loop {
            let bytes = self.read_bytes().await?;
            if !bytes.is_empty() {
                return Ok(codec::decode(bytes)?);
            }
        }
    }

    /// As [`Reader::read`], but not yet decoded. A pulse is empty.
    pub async fn read_bytes(&mut self) -> Result<Bytes, Error> {
        loop {
            self.meter.share_thread().await;
            if self.partial.is_none()
                && let Ok(length) = self.buffer.try_get_u32_le()
            {
                let length = length as usize;
                if length > MAX_MESSAGE_BYTES {
                    return Err(Error::Oversized { bytes: length, limit_bytes: MAX_MESSAGE_BYTES });
                }
                self.partial = Some((Vec::with_capacity(length), length));
            }
            if let Some((message, length)) = &mut self.partial {
                message.put((&mut self.buffer).take(*length - message.len()));
                if message.len() == *length {
                    let message = std::mem::take(message);
                    self.partial = None;
                    return Ok(message.into());
                }
            }
            self.fill().await?;
        }
    }

    /// The length that the next message claims. No memory is set aside for it yet.
    pub async fn announced_bytes(&mut self) -> Result<usize, Error> {
        loop {
            match (&self.partial, self.buffer.first_chunk()) {
                (Some((_, length)), _) => return Ok(*length),
                (None, Some(length)) => return Ok(u32::from_le_bytes(*length) as usize),
                (None, None) => self.fill().await?,
            }
        }
    }

    /// As [`Reader::read_bytes`], but only the message's head is kept, behind its length. So a message that is too
    /// large to hold can still be answered. `watch` sees the payloads go by. After a cancelled call the reader is of no further use.
    pub async fn read_head(
        &mut self,
        max_head_bytes: usize,
        mut watch: impl FnMut(&[u8]),
    ) -> Result<Bytes, Error> {
        assert!(self.partial.is_none(), "another read was cancelled");
        while self.buffer.len() < 2 * size_of::<u32>() {
            self.fill().await?;
        }
        let (mut left_bytes, head_bytes) =
            (self.buffer.get_u32_le() as usize, codec::head_bytes(&self.buffer));
        if head_bytes > max_head_bytes {
            return Err(Error::Oversized { bytes: head_bytes, limit_bytes: max_head_bytes });
        }
        let mut head = Vec::new();
        loop {
            let arrived = &self.buffer[..left_bytes.min(self.buffer.len())];
            let (of_head, of_payloads) =
                arrived.split_at(arrived.len().min(size_of::<u32>() + head_bytes - head.len()));
            head.extend_from_slice(of_head);
            watch(of_payloads);
            left_bytes -= arrived.len();
            self.buffer.advance(arrived.len());
            if left_bytes == 0 {
                return Ok(head.into());
            }
            self.meter.share_thread().await;
            self.fill().await?;
        }
    }

    /// Gives up the next message, even if it is partly read, and frees its memory at once. Returns its first bytes when
    /// the last has gone by. After a cancelled call the reader is of no further use.
    pub async fn pass_over(&mut self, kept_bytes: usize) -> Result<Vec<u8>, Error> {
        let mut left_bytes = self.announced_bytes().await?;
        let mut kept = Vec::new();
        match self.partial.take() {
            Some((message, _)) => {
                left_bytes -= message.len();
                kept.extend(message.iter().take(kept_bytes));
            }
            None => self.buffer.advance(size_of::<u32>()),
        }
        loop {
            let arrived = left_bytes.min(self.buffer.len());
            kept.extend(self.buffer[..arrived].iter().take(kept_bytes - kept.len()));
            self.buffer.advance(arrived);
            left_bytes -= arrived;
            if left_bytes == 0 {
                return Ok(kept);
            }
            self.meter.share_thread().await;
            self.fill().await?;
        }
    }

    /// If the next message is large and its head is not, that head and the size of the rest. Nothing is taken yet.
    pub(crate) async fn large_head(&mut self) -> Result<Option<(Bytes, usize)>, Error> {
        let length = self.announced_bytes().await?;
        while self.partial.is_none() && (BUFFER_BYTES..=MAX_MESSAGE_BYTES).contains(&length) {
            let arrived = &self.buffer[size_of::<u32>()..];
            let head_bytes = size_of::<u32>() + codec::head_bytes(arrived);
            match arrived.get(..head_bytes) {
                _ if head_bytes > self.buffer_bytes / 2 => break,
                Some(head) => return Ok(Some((Bytes::copy_from_slice(head), length - head_bytes))),
                None => self.fill().await?,
            }
        }
        Ok(None)
    }

    /// Takes what [`Reader::large_head`] has shown. The rest must be taken by [`Reader::poll_payload`].
    pub(crate) fn skip_head(&mut self) {
        self.buffer.advance(size_of::<u32>());
        self.buffer.advance(size_of::<u32>() + codec::head_bytes(&self.buffer));
    }

    /// Takes at least one byte and at most so many, into `out` or to be dropped. Says how many.
    pub(crate) fn poll_payload(
        &mut self,
        cx: &mut Context,
        most_bytes: usize,
        mut out: Option<&mut [u8]>,
    ) -> Poll<Result<usize, Error>> {
        if self.buffer.is_empty() {
            if let Some(out) = out.as_mut().filter(|_| most_bytes >= self.buffer_bytes) {
                let read_bytes =
                    ready!(pin!(self.stream.read(&mut out[..most_bytes.min(TURN_BYTES)])).poll(cx))?;
                return Poll::Ready(self.count(read_bytes).map(|()| read_bytes));
            }
            ready!(pin!(self.fill()).poll(cx))?;
        }
        let taken_bytes = self.buffer.len().min(most_bytes);
        out.into_iter().for_each(|out| out[..taken_bytes].copy_from_slice(&self.buffer[..taken_bytes]));
        self.buffer.advance(taken_bytes);
        Poll::Ready(Ok(taken_bytes))
    }

    async fn fill(&mut self) -> Result<(), Error> {
        let read_bytes = poll_fn(|cx| self.poll_stream(cx)).await?;
        self.count(read_bytes)
    }

    fn poll_stream(&mut self, cx: &mut Context) -> Poll<io::Result<usize>> {
        let Self { stream, buffer, buffer_bytes, partial, .. } = self;
        let is_lent = *buffer_bytes == BUFFER_BYTES;
        let result = match partial {
            Some((message, length)) if length >= buffer_bytes => {
                let missing = *length - message.len();
                pin!(stream.read_buf(&mut message.limit(missing.min(TURN_BYTES)))).poll(cx)
            }
            _ => {
                if is_lent && buffer.is_empty() && !buffer.try_reclaim(BUFFER_BYTES) {
                    *buffer = SPARE.take();
                }
                buffer.reserve(*buffer_bytes - buffer.len());
                pin!(stream.read_buf(buffer)).poll(cx)
            }
        };
        if result.is_pending() && is_lent && buffer.is_empty() && buffer.try_reclaim(BUFFER_BYTES) {
            SPARE.set(std::mem::take(buffer));
        }
        result
    }

    fn count(&mut self, read_bytes: usize) -> Result<(), Error> {
        self.meter.count(read_bytes);
        self.arrivals.count(read_bytes);
        if read_bytes == 0 { Err(Error::Closed) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn a_reader_that_waits_holds_a_buffer_only_for_bytes_that_have_arrived() {
        let [(mut near, mut reader), (_other_near, mut other)] =
            [(); 2].map(|()| duplex(64)).map(|(near, far)| (near, Reader::new(far)));
        near.write_all(&[1, 0, 0, 0, 7, 1, 0]).await.unwrap();
        assert_eq!(reader.read_bytes().await.unwrap(), [7][..]);
        assert!(reader.read_bytes().now_or_never().is_none() && other.read_bytes().now_or_never().is_none());
        near.write_all(&[0, 0, 8]).await.unwrap();
        assert_eq!(reader.read_bytes().await.unwrap(), [8][..]);
        assert!(reader.read_bytes().now_or_never().is_none());
        assert_eq!([reader.buffer.capacity(), other.buffer.capacity()], [0, 0]);
    }
}
