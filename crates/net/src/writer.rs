//! Writes messages from the buffers they lie in, as many to a system call as are waiting.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, Bytes};
use embedps_protocol::codec::{self, Message};
use embedps_protocol::spare::give_back;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::traffic::{Meter, TURN_BYTES};
use crate::{Error, Outbox, outbox};

const MAX_SLICES: usize = 256;

/// The sending direction of a connection. After an error it is of no further use.
pub struct Writer {
    stream: Box<dyn AsyncWrite + Send + Unpin>,
    /// Taken on and not yet written.
    batch: VecDeque<Bytes>,
    pub(crate) meter: Meter,
}

impl Writer {
    /// Writes messages to any stream.
    pub fn new(stream: impl AsyncWrite + Send + Unpin + 'static) -> Self {
        Self { stream: Box::new(stream), batch: VecDeque::new(), meter: Meter::sending() }
    }

    /// Writes one message, for those who need no [`Outbox`].
    pub async fn write(&mut self, message: impl Message) -> Result<(), Error> {
        self.batch.extend(outbox::frame(codec::encode(message)).0);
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
        let mut room = TURN_BYTES;
        let slices: Vec<_> = (self.batch.iter().take(MAX_SLICES))
            .map_while(|chunk| {
                let slice = &chunk[..chunk.len().min(room)];
                room -= slice.len();
                (!slice.is_empty()).then(|| IoSlice::new(slice))
            })
            .collect();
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
}
