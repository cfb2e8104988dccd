//! Writes messages from the buffers they lie in, as many to a system call as are waiting.

use std::collections::VecDeque;
use std::time::Duration;

use embedps_protocol::codec::{self, Message};
use embedps_protocol::spare::give_back;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::chunk::Chunk;
use crate::striped::Striped;
use crate::traffic::{Meter, TURN_BYTES};
use crate::{Error, Outbox, SendQueue, outbox};

/// As many as the kernel takes.
const MAX_SLICES: usize = 1024;
/// The least for which the kernel takes a connection to have been idle.
const PAUSE: Duration = Duration::from_millis(200);

/// The sending direction of a connection. After an error it is of no further use.
pub struct Writer {
    stream: Box<dyn AsyncWrite + Send + Unpin>,
    /// Taken on and not yet written.
    batch: VecDeque<Chunk>,
    pub(crate) meter: Meter,
}

impl Writer {
    /// Writes messages to any stream.
    pub fn new(stream: impl AsyncWrite + Send + Unpin + 'static) -> Self {
        Self { stream: Box::new(stream), batch: VecDeque::new(), meter: Meter::sending() }
    }

    /// Spreads what it writes over these connections, for a [`Reader::striped`](crate::Reader::striped).
    pub fn striped(mut writers: Vec<Self>) -> Self {
        if writers.len() == 1 {
            return writers.remove(0);
        }
        let (streams, meters) = writers.into_iter().map(|it| (it.stream, it.meter)).unzip();
        Self { meter: Meter::sending().of_all(meters), ..Self::new(Striped::new(streams)) }
    }

    /// Writes one message, for those who need no [`Outbox`].
    pub async fn write(&mut self, message: impl Message) -> Result<(), Error> {
        self.batch.extend(outbox::frame(codec::encode(message)).0.into_iter().map(Chunk::Whole));
        while !self.batch.is_empty() {
            self.write_some().await?;
        }
        Ok(self.stream.flush().await?)
    }

    /// Writes whatever the outbox receives, until it is closed and empty.
    pub async fn drain(&mut self, outbox: &Outbox) -> Result<(), Error> {
        loop {
            if self.batch.is_empty() {
                give_back(&mut self.batch);
                self.stream.flush().await?;
                outbox.filled().await;
                if outbox.written_at().is_none_or(|at| at.elapsed() >= PAUSE) {
                    self.send_queue().into_iter().for_each(SendQueue::expect_dialogue);
                }
            }
            outbox.take_into(&mut self.batch);
            if self.batch.is_empty() {
                return Ok(());
            }
            outbox.written(self.write_some().await?, self.batch.len());
        }
    }

    async fn write_some(&mut self) -> Result<usize, Error> {
        self.meter.share_thread().await;
        let (mut slices, mut room_bytes, mut chunks) = (Vec::new(), TURN_BYTES, self.batch.iter());
        while let Some(chunk) = chunks.next().filter(|_| room_bytes > 0 && slices.len() < MAX_SLICES) {
            chunk.list(&mut slices, &mut room_bytes);
        }
        slices.truncate(MAX_SLICES);
        let written = self.stream.write_vectored(&slices).await?;
        if written == 0 {
            return Err(Error::Closed);
        }
        self.meter.count(written);

        let mut left = written;
        while let Some(chunk) = self.batch.front_mut() {
            if left < chunk.len() {
                chunk.advance(left);
                break;
            }
            left -= chunk.len();
            self.batch.pop_front();
        }
        Ok(written)
    }

    /// `None` unless it writes to a socket.
    pub fn send_queue(&self) -> Option<SendQueue> {
        self.meter.socket().map(SendQueue)
    }
}
