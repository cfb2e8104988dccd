//! Who asks a node for rows, and of which tables. Like all [activity](crate::Activity), it is only for people to read.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use embedps_table::TableId;
use serde::{Deserialize, Serialize};

use crate::{Load, Prefix};

/// Of the pulls and pushes of the last seconds. Under load it is estimated from a sample.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    /// Those that were asked for.
    pub tables: Vec<(TableId, Load)>,
    /// The busiest first.
    pub clients: Vec<ClientLoad>,
    /// Of those that are not listed.
    pub other_clients: Load,
}

/// All connections with one name and one prefix, such as the workers of a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClientLoad {
    /// Clients of release 0.4.0 and earlier give none.
    pub name: Option<ClientName>,
    /// Of their tokens.
    pub prefix: Option<Prefix>,
    /// Some of the addresses that they call from.
    pub hosts: Vec<String>,
    /// Without a pause of over a few seconds.
    pub active_for: Duration,
    /// What they ask for together.
    pub load: Load,
}

/// What a client calls itself. Nothing proves it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClientName(Arc<str>);

impl Demand {
    /// In one list.
    pub const MAX_CLIENTS: usize = 16;
    /// Stands in place of a name for all that a list leaves out.
    pub const OTHERS: &str = "(others)";

    /// Puts the clients in order, and counts those that are too many among the others.
    pub fn keep_busiest_clients(&mut self) {
        self.clients.sort_by(|a, b| b.load.rows_per_s().total_cmp(&a.load.rows_per_s()));
        let listed = self.clients.len().min(Self::MAX_CLIENTS);
        self.clients.drain(listed..).for_each(|client| self.other_clients += client.load);
    }
}

impl ClientLoad {
    /// A client with so many may have more.
    pub const MAX_HOSTS: usize = 4;

    /// Its name, or a word for having none.
    pub fn title(&self) -> &str {
        self.name.as_ref().map_or("(unnamed)", |name| &name.0)
    }
}

impl ClientName {
    const MAX_BYTES: usize = 64;

    /// Shortens the text, and makes it safe for a terminal.
    pub fn new(text: &str) -> Self {
        Self(text[..text.floor_char_boundary(Self::MAX_BYTES)].replace(char::is_control, " ").into())
    }
}

impl fmt::Display for ClientName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}
