//! What the nodes have said of themselves, and why some have said nothing.

use std::collections::BTreeMap;

use embedps_protocol::{Address, NodeReport};

/// What each node that answered said about itself, at about one moment.
pub type Reports = BTreeMap<Address, NodeReport>;

/// Of each node that was asked and gave no report.
pub(crate) type Silences = BTreeMap<Address, Silence>;

/// Why a node gave no report.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Silence {
    /// In words.
    pub(crate) why: String,
    /// Whether a node runs there, and turned this command away. It may well be serving.
    pub(crate) turned_away: bool,
    /// Whether other nodes have heard it since.
    pub(crate) is_heard: bool,
}
