//! Takes room for an admitted call's message, and for all that is made of it, before the message is read.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use http_body_util::BodyExt;
use tonic::Status;

use crate::Limits;
use crate::byte_pool::{BytePermit, BytePool, LARGEST_AT_ONCE};
use crate::deadline::Deadline;
use crate::limits::{MAX_KEYS, max_message_bytes};

/// In gRPC, a flag and the message's length.
const PREFIX_BYTES: usize = 5;
/// A call's task, its stream and its smallest buffers.
const CALL_BYTES: usize = 16 << 10;
/// An ID is held in the message, decoded, in the plan, in its shard's request and in the answer's masks.
const COPIES_OF_IDS: usize = 6;
/// Each of a request's keys holds its table's definition, however few bytes name that.
const KEYS_BYTES: usize = 512;
/// How long a call that has been refused may go on arriving. It holds no room meanwhile.
const DISCARD_TIME: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(crate) struct Requests {
    room: BytePool,
    max_message_bytes: usize,
}

impl Requests {
    /// They get half as much room as the rows do, or what the largest need.
    pub(crate) fn new(limits: Limits) -> Self {
        let max_message_bytes = max_message_bytes(limits);
        let largest = cost_bytes(max_message_bytes) + MAX_KEYS * KEYS_BYTES;
        Self {
            room: BytePool::new(LARGEST_AT_ONCE * largest.max(limits.row_bytes as usize / 2)),
            max_message_bytes,
        }
    }

    pub(crate) async fn take_for_keys(&self, count: usize) -> Result<BytePermit, Status> {
        self.room.take(count * KEYS_BYTES).await
    }

    /// Of a message that is too long or is cut short, it returns enough for the service to say so.
    async fn receive(&self, body: &mut Body) -> Result<(Vec<u8>, BytePermit), Status> {
        let mut message = Vec::new();
        self.room.take(CALL_BYTES).await?.wait_for(read(body, &mut message, PREFIX_BYTES)).await??;
        let announced =
            message.get(1..).and_then(<[u8]>::first_chunk).map(|it| u32::from_be_bytes(*it) as usize);
        let bytes = announced.filter(|bytes| *bytes <= self.max_message_bytes).unwrap_or(0);
        let share = self.room.take(cost_bytes(bytes)).await?;
        share.wait_for(read(body, &mut message, PREFIX_BYTES + bytes)).await??;
        share.wait_for(discard(body)).await?;
        Ok((message, share))
    }
}

fn cost_bytes(message_bytes: usize) -> usize {
    CALL_BYTES + COPIES_OF_IDS * message_bytes
}

pub(crate) async fn count(
    State(requests): State<Requests>,
    Extension(deadline): Extension<Deadline>,
    request: Request,
    next: Next,
) -> Response {
    let (head, mut body) = request.into_parts();
    match deadline.limit("the request has not arrived in time", requests.receive(&mut body)).await {
        Ok((message, share)) => {
            match share.wait_for(next.run(Request::from_parts(head, message.into()))).await {
                Ok(response) => Arc::new(share).hold_until_sent(response),
                Err(status) => status.into_http(),
            }
        }
        Err(status) => {
            // Bytes that arrive for a call that has ended count as errors, and too many of those end the connection.
            let _ = tokio::time::timeout(deadline.left().min(DISCARD_TIME), discard(&mut body)).await;
            status.into_http()
        }
    }
}

/// Until `message` has at least so many bytes, or the body ends.
async fn read(body: &mut Body, message: &mut Vec<u8>, bytes: usize) -> Result<(), Status> {
    message.reserve_exact(bytes.saturating_sub(message.len()));
    while message.len() < bytes
        && let Some(frame) = body.frame().await
    {
        let frame = frame.map_err(|error| Status::cancelled(error.to_string()))?;
        message.extend_from_slice(frame.data_ref().map_or(&[], |data| data));
    }
    Ok(())
}

async fn discard(body: &mut Body) {
    while let Some(Ok(_)) = body.frame().await {}
}
