//! Order, or ask: `embedps recover` starts from the source that contains all others, and otherwise the operator names one.

use std::fmt;

use embedps_protocol::ShardId;

use crate::words::group_names;

/// A group for which no source contains all others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fork {
    /// Or the catalog.
    pub shard: ShardId,
    /// What `--keep` may name, each with what it holds, in words.
    pub sources: Vec<(String, String)>,
    /// What `--keep` has named, which settles nothing.
    pub kept: Option<String>,
}

/// As `--keep` names it.
pub(crate) fn keep_option(shard: ShardId) -> String {
    match shard {
        ShardId::CATALOG => "--keep catalog=SOURCE".into(),
        ShardId(number) => format!("--keep {number}=SOURCE"),
    }
}

impl fmt::Display for Fork {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "CHOOSE for {} with `{}`: ", group_names(&[self.shard]), keep_option(self.shard))?;
        match &self.kept {
            None => write!(f, "no source is known to hold all that the others do.")?,
            Some(name) => write!(f, "{name:?} is no source, or several have gone on from it.")?,
        }
        writeln!(f, " Pushes that only the others hold are not kept.")?;
        self.sources.iter().try_for_each(|(name, what)| writeln!(f, "  {name}: {what}"))
    }
}
