//! Prints the `tracing` events of a run, the simulator's and the nodes' alike, with the true time and the host.
//!
//! Tracing draws no dice, so a traced run is the same run.

use std::cell::Cell;
use std::fmt::{self, Write};
use std::time::Duration;

use tracing::field::{Field, Visit};
use tracing::subscriber::DefaultGuard;
use tracing::{Event, Level, Metadata, Subscriber, span};

use crate::Host;

thread_local! {
    static SCENE: Cell<(Duration, Host)> = const { Cell::new((Duration::ZERO, Host::Operator)) };
}

/// Says whose code is about to run, and when.
pub(crate) fn enter(now: Duration, host: Host) {
    SCENE.set((now, host));
}

pub(crate) fn scene() -> (Duration, Host) {
    SCENE.get()
}

/// What to print.
#[derive(Clone, Debug, Default)]
pub struct Trace {
    /// Besides faults and what the nodes log: every message, disk request and call of a worker.
    pub messages: bool,
    /// Leaves out events about any other shard. A number, or `catalog`.
    pub shard: Option<String>,
}

impl Trace {
    /// Prints this thread's events until the guard is dropped.
    pub fn start(self) -> DefaultGuard {
        tracing::subscriber::set_default(self)
    }
}

#[derive(Default)]
struct Line {
    shard: Option<String>,
    text: String,
}

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        match field.name() {
            "shard" => self.shard = Some(format!("{value:?}")),
            "message" => self.text.insert_str(0, &format!("{value:?}")),
            name => write!(self.text, " {name}={value:?}").expect("a String accepts any text"),
        }
    }
}

impl Subscriber for Trace {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        !metadata.is_span() && (self.messages || *metadata.level() <= Level::DEBUG)
    }

    fn event(&self, event: &Event<'_>) {
        let mut line = Line::default();
        event.record(&mut line);
        if self.shard.is_none() || line.shard.is_none() || self.shard == line.shard {
            let (now, host) = scene();
            let shard = line.shard.map(|shard| format!("[{shard}] ")).unwrap_or_default();
            println!("{:10.6} {host:<3} {shard}{}", now.as_secs_f64(), line.text);
        }
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}
