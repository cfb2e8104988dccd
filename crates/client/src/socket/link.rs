//! The one connection to a node. It is made when there is something to send, and made again after a failure.
//!
//! The core paces the attempts: a node whose connection has failed gets only probes, ever more rarely. A
//! member's name that leads to another node is such a failure, so the name is looked up again.
//!
//! The kernel ends a connection whose bytes go unconfirmed. But they may be confirmed and never read, as by a proxy
//! that is stuck, and the core sends nothing more until its probe is answered. So that silence is a failure too.
//! A node sends pulses while a request is arriving, so one that drains slowly out of buffers on the way is no silence.
//! The same goes for one that finds those buffers full.

use std::mem::replace;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use embedps_net::{
    Backlog, Connection, Error, LOOK_PERIOD, LandingReader, MAX_SILENT_LOOKS, Outbox, Reader, SendQueue,
};
use embedps_protocol::{Address, Level};
use tokio::sync::Notify;
use tokio::time::{MissedTickBehavior, interval};

use super::driver::Driver;
use super::flow::FlowMeter;
use super::introduction;

const MAX_BATCH_RESPONSES: usize = 64;

pub(super) async fn run(driver: Arc<Driver>, node: Address, outbox: Outbox, holds: Arc<Notify>) {
    // Whether the last connection was made, and then broke. A node that refuses one is down, and its link is not in doubt.
    let mut has_broken = false;
    loop {
        tokio::select! {
            () = outbox.filled() => {}
            () = holds.notified() => {}
        }
        let Some(callee) = driver.callee(&node) else { return };
        let made = driver.names.connect_worker(&node, callee, &driver.credentials).await;
        let made = made.and_then(|connection| driver.link_made(&node, connection));
        let is_in_doubt = replace(&mut has_broken, made.is_ok());
        let error = match made {
            Ok(Connection { reader, mut writer, pass, .. }) => {
                driver.lock().hear_levels(pass.access.levels);
                let needs_echo = is_in_doubt && pass.access.levels.newest >= Level::FOURTH;
                let echo = needs_echo.then(|| driver.lock().core.echo_for(&node)).flatten();
                let socket = writer.send_queue();
                driver.release_held(&node, pass.access.levels);
                let releasing = async {
                    loop {
                        holds.notified().await;
                        driver.release_held(&node, pass.access.levels);
                    }
                };
                let writing = async {
                    match echo {
                        Some(echo) => outbox.queue_first(echo),
                        None => outbox.filled().await,
                    }
                    if pass.access.levels.newest >= Level::THIRD {
                        outbox.queue_first(introduction::request());
                    }
                    writer.drain(&outbox).await
                };
                tokio::select! {
                    never = releasing => never,
                    result = writing => result.err().unwrap_or(Error::Closed),
                    error = receive(&driver, &node, (reader, socket), &outbox) => error,
                }
            }
            Err(error) => error,
        };
        driver.link_failed(&node, error);
    }
}

/// The answers to one message come together, and the core takes them in together: under one lock, and before it acts.
async fn receive(
    driver: &Arc<Driver>,
    node: &Address,
    (reader, socket): (Reader, Option<SendQueue>),
    outbox: &Outbox,
) -> Error {
    let (mut answers, find) =
        (LandingReader::new(reader), |response: &_, bytes| driver.landing(node, response, bytes));
    let (mut responses, mut looks) = (Vec::new(), interval(LOOK_PERIOD));
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut arrived_bytes, mut silent_looks, mut backlog) = (0, 0, Backlog::default());
    let mut meter = FlowMeter::default();
    loop {
        let mut next = tokio::select! {
            biased;
            next = answers.read(find) => Some(next),
            _ = looks.tick() => {
                let reader = answers.reader();
                let is_still = replace(&mut arrived_bytes, reader.arrived_bytes()) == arrived_bytes;
                let is_asked = || outbox.queued_bytes() == 0 && driver.lock().core.awaits_probe(node);
                let is_held_up = backlog.look(reader);
                let is_silent = is_still && (is_held_up || is_asked());
                silent_looks = if is_silent { silent_looks + 1 } else { 0 };
                if silent_looks == MAX_SILENT_LOOKS {
                    return Error::TimedOut;
                }
                if let Some(flow) = meter.look(arrived_bytes, socket) {
                    let _ = driver.act(|state, now| state.core.note_flow(now, node, flow));
                }
                continue;
            }
        };
        meter.note_response();
        while let Some(Ok(response)) = next.take_if(|next| next.is_ok()) {
            responses.push(response);
            if responses.len() < MAX_BATCH_RESPONSES {
                next = if_ready(answers.read(find));
            }
        }
        let _ = driver.act(|state, now| {
            state.hear(node);
            responses.drain(..).for_each(|it| state.core.handle_response(now, node, it));
        });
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
