//! The one connection to a node. It is made when there is something to send, and made again after a failure.
//!
//! The core paces the attempts: a node whose connection has failed gets only probes, ever more rarely. A
//! member's name that leads to another node is such a failure, so the name is looked up again.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use embedps_net::{Callee, Connection, Error, Outbox, Purpose, Reader};
use embedps_protocol::Address;

use super::driver::Driver;

const MAX_BATCH_RESPONSES: usize = 64;

pub(super) async fn run(driver: Arc<Driver>, node: Address, callee: Callee, outbox: Outbox) {
    loop {
        outbox.filled().await;
        let error = match embedps_net::connect(&node, callee, Purpose::Client, &driver.credentials).await {
            Ok(Connection { reader, mut writer, .. }) => tokio::select! {
                result = writer.drain(&outbox) => result.err().unwrap_or(Error::Closed),
                error = receive(&driver, &node, reader) => error,
            },
            Err(error) => error,
        };
        driver.link_failed(&node, error);
    }
}

/// The answers to one message come together, and the core takes them in together: under one lock, and before it acts.
async fn receive(driver: &Arc<Driver>, node: &Address, mut reader: Reader) -> Error {
    let mut responses = Vec::new();
    loop {
        let mut next = Some(reader.read().await);
        while let Some(Ok(response)) = next.take_if(|next| next.is_ok()) {
            responses.push(response);
            if responses.len() < MAX_BATCH_RESPONSES {
                next = if_ready(reader.read());
            }
        }
        driver.act(|state, now| responses.drain(..).for_each(|it| state.core.handle_response(now, node, it)));
        if let Some(Err(error)) = next {
            return error;
        }
    }
}

fn if_ready<T>(future: impl Future<Output = T>) -> Option<T> {
    match pin!(future).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => Some(result),
        Poll::Pending => None,
    }
}
