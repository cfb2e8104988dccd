//! Order, or ask: `embedps recover` starts from the source that contains all others, and otherwise the operator names one.

use std::fmt;

use embedps_protocol::ShardId;

use crate::text::group_names;
use crate::{Error, RecoveryPlan};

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

/// The first that contains all others, or `None` if the operator must choose.
///
/// Only those that contain the `kept` one compete, so naming a source never loses what has gone on from it.
pub(crate) fn choose<'a, T>(
    all: &'a [T],
    kept: Option<&T>,
    contains: impl Fn(&T, &T) -> bool,
) -> Option<&'a T> {
    let rivals = Vec::from_iter(all.iter().filter(|it| kept.is_none_or(|kept| contains(it, kept))));
    rivals.iter().copied().find(|it| rivals.iter().all(|other| contains(it, other)))
}

/// As `--keep` names it.
fn keep_option(shard: ShardId) -> String {
    match shard {
        ShardId::CATALOG => "--keep catalog=SOURCE".into(),
        ShardId(number) => format!("--keep {number}=SOURCE"),
    }
}

impl RecoveryPlan {
    /// Fails while the operator has a source to name.
    pub fn check_forks(&self) -> Result<(), Error> {
        let Some(first) = self.forks.first() else { return Ok(()) };
        Err(Error::Invalid(format!(
            "nothing was changed: only you can choose what to keep of {}. Add `{}`{}, with a source that the plan lists",
            group_names(&Vec::from_iter(self.forks.iter().map(|it| it.shard))),
            keep_option(first.shard),
            if self.forks.len() > 1 { " and so on for each" } else { "" },
        )))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kept_source_gives_way_only_to_one_that_has_gone_on_from_it() {
        let chosen = |all: &[&'static str], kept: Option<&'static str>| {
            choose(all, kept.as_ref(), |one, other| one.starts_with(other)).copied()
        };
        assert_eq!(chosen(&["a", "abc", "ab"], None), Some("abc"));
        let forked = ["a", "ab", "abc", "ax"];
        assert_eq!(chosen(&forked, None), None);
        let kept = ["a", "ab", "ax"].map(|kept| chosen(&forked, Some(kept)));
        assert_eq!(kept, [None, Some("abc"), Some("ax")]);
    }
}
