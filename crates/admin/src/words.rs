//! Writes numbers, ages, lists and columns for people to read.

use std::fmt::{self, Display};

use embedps_protocol::ShardId;
use serde::Serializer;

/// Of a longer list, only this many are named.
pub(crate) const MAX_NAMED: usize = 8;

/// Of more nodes or shards than this, only some get a line: those in trouble, and then the busiest.
pub(crate) const MAX_LINES: usize = 24;

/// A rate or a count, displayed in three or four digits.
pub(crate) struct Count(pub(crate) f64);

impl Display for Count {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match [(1e9, "G"), (1e6, "M"), (1e3, "k")].into_iter().find(|(unit, _)| self.0 >= *unit) {
            Some((unit, suffix)) => write!(f, "{:.1}{suffix}", self.0 / unit),
            None => write!(f, "{:.0}", self.0),
        }
    }
}

/// Seconds, displayed in the largest unit of which they make two.
pub(crate) struct Age(pub(crate) f64);

impl Display for Age {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let units = [(86_400.0, "d"), (3600.0, "h"), (60.0, "min")];
        let (seconds, unit) = units.into_iter().find(|unit| self.0 >= 2.0 * unit.0).unwrap_or((1.0, "s"));
        write!(f, "{:.0} {unit}", self.0 / seconds)
    }
}

pub(crate) fn columns<const N: usize>(head: [&str; N], lines: impl Iterator<Item = [String; N]>) -> String {
    let lines: Vec<_> = [head.map(String::from)].into_iter().chain(lines).collect();
    let widths: [usize; N] =
        std::array::from_fn(|at| lines.iter().map(|line| line[at].len()).max().unwrap_or(0));
    let padded = lines.iter().map(|line| {
        let cells: String = line.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        format!("{}\n", cells.trim_end())
    });
    padded.collect()
}

/// As "a, b, c", or "a, b, c and 40 more".
pub(crate) fn listed(items: &[impl Display]) -> String {
    let named = items.iter().take(MAX_NAMED).map(ToString::to_string).collect::<Vec<_>>().join(", ");
    if items.len() > MAX_NAMED { format!("{named} and {} more", items.len() - MAX_NAMED) } else { named }
}

/// As "shard 3", or "the catalog and shards 0, 1".
pub(crate) fn group_names(ids: &[ShardId]) -> String {
    let shards: Vec<_> = ids.iter().filter(|&&id| id != ShardId::CATALOG).collect();
    let noun = if shards.len() == 1 { "shard" } else { "shards" };
    match (shards.len() < ids.len(), shards.is_empty()) {
        (true, true) => "the catalog".into(),
        (true, false) => format!("the catalog and {noun} {}", listed(&shards)),
        (false, _) => format!("{noun} {}", listed(&shards)),
    }
}

pub(crate) fn number_or_name<S: Serializer>(id: &ShardId, serializer: S) -> Result<S::Ok, S::Error> {
    if *id == ShardId::CATALOG { serializer.collect_str(id) } else { serializer.serialize_u32(id.0) }
}

/// Passes on each line of progress that differs from the one before.
pub(crate) fn without_repeats(mut progress: impl FnMut(&str)) -> impl FnMut(&str) {
    let mut last = String::new();
    move |line| {
        if line != last {
            progress(line);
            line.clone_into(&mut last);
        }
    }
}
