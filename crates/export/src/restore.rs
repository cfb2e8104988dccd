//! Loads a snapshot into staged tables, and then has the catalog put them all in place with one change.
//!
//! Until that change nothing that a client can see is touched, so whatever fails before it has changed nothing.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use embedps_admin::Purpose;
use embedps_table::Table;

use crate::columns::Widths;
use crate::folder::Folder;
use crate::job::Job;
use crate::load::{Source, load};
use crate::manifest::{Listed, Manifest};
use crate::notes::Notes;
use crate::positions::{Disputes, ShardPositions};
use crate::reader::{ColumnNames, Layout};
use crate::staging::Staging;
use crate::subject::{Described, Snapshot};

/// How the error of a restore that has changed nothing begins, also if it could not connect.
pub const NOTHING_RESTORED: &str = "nothing was restored";
/// For a caller that has no job: the default of the commands.
const MANIFEST_PATIENCE: Duration = Duration::from_secs(120);

/// What a restore has done.
pub struct Restored {
    /// The JSON that the snapshot was given.
    pub metadata: String,
    /// As they now are.
    pub tables: Vec<Table>,
    /// In all tables.
    pub rows: u64,
    /// One for each writer that cannot go on.
    pub warnings: Vec<String>,
}

/// Replaces the named tables, or all that the snapshot holds. The job's client must have no other work, and its part is ignored.
pub async fn restore(job: &Job<'_>, names: Option<&[String]>) -> Result<Restored> {
    let folder = Folder::open(job.location, job.patience).context(NOTHING_RESTORED)?;
    let parts = read_parts(&folder).await.context(NOTHING_RESTORED)?;
    let Snapshot { notes, tables, .. } = &parts[0].about;
    let tables = choose_tables(tables, names).context(NOTHING_RESTORED)?;
    let mut positions = ShardPositions::merge(parts.iter().map(|part| &part.about.writers));
    positions.keep_tables(&tables.iter().map(|it| &*it.table).collect());
    let mut disputes = Disputes::new();
    let is_own = parts[0].source.starts_with(&format!("{}/", job.client.map().cluster));
    if !is_own {
        disputes = positions.keep_only_agreed();
    }
    let tables = tables.iter().map(|it| (it.table.clone(), it.definition, it.rate())).collect();
    let rows =
        |table: &Table| files_of(&parts, &table.name).fold(0, |sum, file| file.rows.saturating_add(sum));
    let fill = async |table: &Table| {
        let sources: Vec<_> = files_of(&parts, &table.name).map(Source::listed).collect();
        let layout = Layout { names: ColumnNames::default(), widths: Widths::whole(&table.spec) };
        load(job, &folder, &sources, table, &layout, rows(table)).await
    };
    let (before, staging) = (
        job.client.map(),
        Staging { job, purpose: Purpose::Restore, is_own, positions: &positions, rows: &rows },
    );
    let (tables, unlisted) = staging.run(tables, fill).await?;
    let (rows, mut warnings) = (tables.iter().map(rows).sum(), positions.warnings(&disputes, &unlisted));
    warnings.extend(tables.iter().filter_map(|new| undone_alteration(before.tables.named(&new.name)?, new)));
    Ok(Restored { metadata: notes.metadata.clone(), tables, rows, warnings })
}

/// A job that restores at each start would otherwise lose a limit that an operator has added, and nobody would know.
fn undone_alteration(old: &Table, new: &Table) -> Option<String> {
    (old.origin == new.origin && new.spec.with(old.spec.altered, &old.spec) != new.spec).then(|| {
        format!("table {:?} was altered, and now has the snapshot's definition again; alter it anew if you need that", new.name)
    })
}

/// Those of a snapshot whose parts are all there, and the names of its tables.
pub async fn snapshot_notes(location: &str) -> Result<(Notes, Vec<String>)> {
    let Snapshot { notes, tables, .. } =
        read_parts(&Folder::open(location, MANIFEST_PATIENCE)?).await?.remove(0).about;
    Ok((notes, tables.into_iter().map(|it| it.table).collect()))
}

/// At least one.
pub(crate) async fn read_parts(folder: &Folder) -> Result<Vec<Manifest<Snapshot>>> {
    let parts = Manifest::<Snapshot>::read_all(folder, &folder.list().await?).await?;
    let Some(first) = parts.first() else { bail!("there is no finished snapshot at {}", folder.location) };
    ensure!(
        parts.iter().all(|part| part.about.notes.is_like(&first.about.notes)),
        "the parts in {} have different metadata, so they are not of one snapshot",
        folder.location
    );
    ensure!(!first.about.tables.is_empty(), "the snapshot has no table");
    Ok(parts)
}

fn choose_tables<'a>(held: &'a [Described], names: Option<&[String]>) -> Result<Vec<&'a Described>> {
    let Some(names) = names else { return Ok(held.iter().collect()) };
    ensure!(!names.is_empty(), "the list of tables is empty; leave it out to restore all");
    if let Some(name) = names.iter().find(|name| held.iter().all(|it| it.table != **name)) {
        let held: Vec<_> = held.iter().map(|it| format!("{:?}", it.table)).collect();
        bail!("the snapshot has no table {name:?}; it holds {}", embedps_client::abridge(&held));
    }
    Ok(held.iter().filter(|it| names.contains(&it.table)).collect())
}

pub(crate) fn files_of<'a>(
    parts: &'a [Manifest<Snapshot>],
    table: &'a str,
) -> impl Iterator<Item = &'a Listed> {
    parts.iter().flat_map(|part| &part.files).filter(move |file| file.table.as_deref() == Some(table))
}

#[cfg(test)]
mod tests {
    use embedps_table::{Init, Optimizer, TableSpec};

    use super::*;
    use crate::job::Part;

    async fn is_one_snapshot(metadata: [&str; 2]) -> bool {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::open(path.path().to_str().unwrap(), Duration::ZERO).unwrap();
        for (index, metadata) in (0..).zip(metadata) {
            let definition = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
            let tables = vec![Described { table: "t".into(), definition, lr: 1.0, lr_is_chosen: false }];
            let about = Snapshot {
                notes: Notes { metadata: metadata.into(), dense: None },
                tables,
                writers: ShardPositions::default(),
            };
            let part = Part { index, count: 2 };
            let manifest = Manifest::new("source".into(), about, part, Vec::new());
            folder.create(&part.manifest_name(), manifest.encode().unwrap()).await.unwrap();
        }
        read_parts(&folder).await.is_ok()
    }

    #[tokio::test]
    async fn parts_with_different_notes_are_not_one_snapshot() {
        assert!(is_one_snapshot(["1", "1"]).await);
        assert!(!is_one_snapshot(["1", "2"]).await, "they are taken for one");
    }
}
