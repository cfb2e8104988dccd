//! Reads the payload of a large message straight to where its receiver wants it.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use embedps_protocol::codec::{self, Message};

use crate::{Error, Reader};

/// Memory that a payload is read into, from front to back. Its owner may take it back at any time.
pub trait Landing: Send + Sync {
    /// Shows `read` some of what is left, and is told how much of that is now filled. False once it has been taken back.
    fn fill(&self, read: &mut dyn FnMut(&mut [u8]) -> usize) -> bool;
}

/// A [`Reader`] of one type of message.
pub struct LandingReader<M> {
    reader: Reader,
    /// The message under way, where its payload goes, and how much of that has yet to come.
    landing: Option<(M, Arc<dyn Landing>, usize)>,
}

impl<M: Message> LandingReader<M> {
    /// Takes the reader over between two messages.
    pub fn new(reader: Reader) -> Self {
        Self { reader, landing: None }
    }

    /// For what it knows of the connection.
    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    /// As [`Reader::read`]. `find` is shown each large message with one payload before that has come, and its size. If it
    /// gives a landing of exactly that size, the message is returned without its payload once all of that has gone by.
    pub async fn read(&mut self, find: impl Fn(&M, usize) -> Option<Arc<dyn Landing>>) -> Result<M, Error> {
        let Self { reader, landing } = self;
        loop {
            let Some((_, room, left_bytes)) = landing else {
                if let Some((head, payload_bytes)) = reader.large_head().await?
                    && let Ok(message) = codec::decode_head(head, payload_bytes)
                    && let Some(room) = find(&message, payload_bytes)
                {
                    reader.skip_head();
                    *landing = Some((message, room, payload_bytes));
                } else if let bytes = reader.read_bytes().await?
                    && !bytes.is_empty()
                {
                    return Ok(codec::decode(bytes)?);
                }
                continue;
            };
            while *left_bytes > 0 {
                reader.meter.share_thread().await;
                let most_bytes = *left_bytes;
                *left_bytes -= poll_fn(|cx| {
                    let mut result = Poll::Pending;
                    let is_open = room.fill(&mut |out| {
                        result = reader.poll_payload(cx, out.len().min(most_bytes), Some(out));
                        if let Poll::Ready(Ok(bytes)) = result { bytes } else { 0 }
                    });
                    if is_open { result } else { reader.poll_payload(cx, most_bytes, None) }
                })
                .await?;
            }
            return Ok(landing.take().expect("it was there above").0);
        }
    }
}
