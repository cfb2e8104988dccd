//! The one connection to a node. It is made when there is something to send, and made again after a failure.
//!
//! The core paces the attempts: a node whose connection has failed gets only probes, ever more rarely. A
//! member's name that leads to another node is such a failure, so the name is looked up again.

use std::sync::Arc;

use embedps_net::{Callee, Connection, Error, Outbox, Purpose, Reader};
use embedps_protocol::Address;

use super::driver::Driver;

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

async fn receive(driver: &Arc<Driver>, node: &Address, mut reader: Reader) -> Error {
    loop {
        match reader.read().await {
            Ok(response) => driver.act(|state, now| state.core.handle_response(now, node, response)),
            Err(error) => return error,
        }
    }
}
