//! The last lines of the process's log, kept so that `status` can show what has just happened on every node.

use std::collections::VecDeque;
use std::fmt::{self, Write};
use std::sync::Mutex;

use embedps_protocol::{Event, ShardId, Time};
use tracing::field::{Field, Visit};
use tracing::{Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

const MAX_EVENTS: usize = 32;
const MAX_TEXT_BYTES: usize = 240;

/// A process has one log, and runs one node.
static RING: Mutex<VecDeque<(Time, Event)>> = Mutex::new(VecDeque::new());

/// Add this to the process's logger, filtered to `INFO`, and the node's reports carry its recent events.
pub struct EventRing;

impl<S: Subscriber> Layer<S> for EventRing {
    fn on_event(&self, event: &tracing::Event, _: Context<S>) {
        let level = *event.metadata().level();
        let mut line = Line::default();
        event.record(&mut line);
        // It will be shown on terminals.
        let mut text = (line.message + &line.fields).replace(char::is_control, " ");
        text.truncate(text.floor_char_boundary(MAX_TEXT_BYTES));
        let event = Event { age: Default::default(), grave: level <= Level::WARN, shard: line.shard, text };

        let mut ring = RING.lock().expect("a panic aborts the process");
        if ring.len() == MAX_EVENTS {
            // One fault brings a line for each shard, and those must not push out the fault itself.
            let oldest = ring.iter().take(MAX_EVENTS / 2).position(|(_, event)| !event.grave);
            ring.remove(oldest.unwrap_or(0));
        }
        ring.push_back((embedps_net::now(), event));
    }
}

pub(super) fn recent(now: Time) -> Vec<Event> {
    let ring = RING.lock().expect("a panic aborts the process");
    ring.iter().map(|(at, event)| Event { age: now - *at, ..event.clone() }).collect()
}

#[derive(Default)]
struct Line {
    message: String,
    shard: Option<ShardId>,
    fields: String,
}

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        match field.name() {
            "message" => self.message = format!("{value:?}"),
            "shard" => self.shard = Some(format!("{value:?}").parse().map_or(ShardId::CATALOG, ShardId)),
            // Without these, the starts of a thousand nodes are one event.
            "address" | "data" => {}
            name => drop(write!(self.fields, ", {name}={value:?}")),
        }
    }
}
