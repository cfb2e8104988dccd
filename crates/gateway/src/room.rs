//! A bound on the rows of all calls together, from before they are looked up until their last byte is sent.

use std::sync::Arc;

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::Status;

/// In the largest responses.
const LARGEST_AT_ONCE: usize = 8;

pub(crate) struct Room(Arc<Semaphore>);

/// One call's part of the room. Put it among the response's extensions.
#[derive(Clone)]
pub(crate) struct Share {
    _permit: Arc<OwnedSemaphorePermit>,
}

struct Unsent {
    bytes: Bytes,
    _share: Share,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Room {
    pub(crate) fn new(largest_bytes: u32) -> Self {
        Self(Semaphore::new(largest_bytes as usize * LARGEST_AT_ONCE).into())
    }

    /// To queue would let calls that wait for a shard that is down make all others late.
    pub(crate) fn take(&self, bytes: u32) -> Result<Share, Status> {
        match self.0.clone().try_acquire_many_owned(bytes) {
            Ok(permit) => Ok(Share { _permit: permit.into() }),
            Err(_) => Err(Status::unavailable("the gateway is overloaded; try again, or add gateways")),
        }
    }
}

/// A connection takes a response's bytes at once, and keeps them for as long as its caller does not read. So they carry the share.
pub(crate) async fn hold_until_sent(mut response: Response) -> Response {
    let Some(share) = response.extensions_mut().remove::<Share>() else { return response };
    let hold = move |bytes| Bytes::from_owner(Unsent { bytes, _share: share.clone() });
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&hold))))
}
