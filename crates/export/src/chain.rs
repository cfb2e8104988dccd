//! An incremental snapshot, with those that it builds on. Its rows are those of a full one, after each later one's [steps](crate::delta).
//!
//! A shard's rows and its admission counts are a *sequence* each. The manifest has a digest of every sequence as it was read from
//! the shard, so a reader gets those very rows or an error.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use embedps_protocol::ShardId;
use embedps_table::TableSpec;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::columns::{CHUNK_FLOATS, Columns, Widths};
use crate::cut::Ticket;
use crate::delta::{Digest, Patched, Row, Rows};
use crate::folder::Folder;
use crate::manifest::{Listed, Manifest, check_sum};
use crate::reader::{ColumnNames, Reader};
use crate::subject::{Increment, Sequence, Snapshot};

/// A reader has a file open for each incremental snapshot, and each costs it a few nanoseconds a row.
pub(crate) const MAX_INCREMENTS: usize = 64;

/// The full snapshot comes first, and there may be no other.
pub(crate) struct Chain(Vec<Link>);

/// What reading needs of one snapshot.
struct Link {
    folder: Folder,
    /// By the positions that the files know: the ID and the definition.
    tables: Vec<(u64, TableSpec)>,
    /// In their order, each with the position of its table unless several share it.
    files: BTreeMap<Sequence, Vec<(Option<usize>, Listed)>>,
    digests: BTreeMap<Sequence, Digest>,
}

impl Link {
    fn new(folder: Folder, parts: &[Manifest<Snapshot>]) -> Result<Self> {
        let Manifest { source, about: Snapshot { tables: held, .. }, .. } = &parts[0];
        let tables =
            Vec::from_iter(Ticket::tables_in(source).zip(held).map(|(id, it)| (id.0, it.definition)));
        ensure!(tables.len() == held.len(), "the snapshot in {} is of an earlier release", folder.location);
        let (positions, mut files) =
            (BTreeMap::from_iter(held.iter().map(|it| &it.table).zip(0..)), BTreeMap::<_, Vec<_>>::new());
        for file in parts.iter().flat_map(|part| &part.files) {
            let Some((ShardId(shard), _)) = file.place() else { continue };
            let only = file.table.as_ref().and_then(|name| positions.get(name).copied());
            files
                .entry(Sequence { shard, is_counts: file.has_counts() })
                .or_default()
                .push((only, file.clone()));
        }
        files.values_mut().for_each(|files| files.sort_by_cached_key(|(only, file)| (*only, file.place())));
        let increments = parts.iter().flat_map(|part| &part.about.increment);
        Ok(Self { folder, tables, files, digests: increments.flat_map(|it| it.sequences.clone()).collect() })
    }

    /// Opens them one by one, as they are needed. That blocks.
    fn open_files(&self, sequence: Sequence) -> impl Iterator<Item = Result<(Option<usize>, File)>> + use<> {
        let (folder, runtime) = (self.folder.clone(), Handle::current());
        self.files.get(&sequence).cloned().into_iter().flatten().map(move |(only, listed)| {
            let (own_folder, name, (sender, opened)) =
                (folder.clone(), listed.name.clone(), oneshot::channel());
            runtime.spawn(async move { _ = sender.send(own_folder.read(&name).await) });
            let mut file = opened.blocking_recv()??;
            check_sum(&listed.name, &mut file, &listed.sha256)
                .with_context(|| format!("the snapshot in {} cannot be used", folder.location))?;
            Ok((only, file))
        })
    }

    fn bytes(&self) -> u64 {
        self.files.values().flatten().map(|(_, file)| file.bytes).sum()
    }
}

impl Chain {
    /// The one that ends with these parts. Every snapshot in it must be finished, and every file there with its right size.
    pub(crate) async fn open(folder: &Folder, parts: &[Manifest<Snapshot>]) -> Result<Self> {
        let (mut links, mut next) =
            (vec![Link::new(folder.clone(), parts)?], parts[0].about.increment.clone());
        while let Some(Increment { parent, parent_source, .. }) = next {
            let opening = async {
                ensure!(links.len() <= MAX_INCREMENTS, "the chain is longer than any that embedps writes");
                let folder = folder.parent().context("there is no folder beside it")?.0.subfolder(&parent)?;
                let parts = Manifest::<Snapshot>::read_all(&folder, &folder.list().await?).await?;
                let first =
                    parts.first().with_context(|| format!("there is no snapshot at {}", folder.location))?;
                ensure!(first.source == parent_source, "{} holds another snapshot", folder.location);
                Ok((Link::new(folder, &parts)?, first.about.increment.clone()))
            };
            let (link, older) = opening.await.with_context(|| {
                format!(
                    "the snapshot in {} is incremental, and needs the folder {parent} beside it",
                    folder.location
                )
            })?;
            links.push(link);
            next = older;
        }
        links.reverse();
        Ok(Self(links))
    }

    /// Whether one more may build on it. So a restore reads about twice a full snapshot, and never more than three times.
    pub(crate) fn may_grow(&self) -> bool {
        self.0.len() <= MAX_INCREMENTS
            && self.0[1..].iter().map(Link::bytes).sum::<u64>() <= self.0[0].bytes()
    }

    fn newest(&self) -> &Link {
        &self.0[self.0.len() - 1]
    }

    /// Those of its newest snapshot, if that is incremental.
    pub(crate) fn sequences(self: &Arc<Self>) -> impl Iterator<Item = (Replay, Digest)> {
        self.newest().digests.iter().map(|(sequence, digest)| (self.replay(*sequence), *digest))
    }

    pub(crate) fn replay(self: &Arc<Self>, sequence: Sequence) -> Replay {
        Replay { chain: self.clone(), sequence }
    }
}

/// One sequence of a chain's newest snapshot. Reading it blocks, and needs a thread of the runtime.
#[derive(Clone)]
pub(crate) struct Replay {
    chain: Arc<Chain>,
    pub(crate) sequence: Sequence,
}

impl Replay {
    pub(crate) fn rows(&self) -> impl Rows + use<> {
        let (Self { chain, sequence }, full) = (self, &self.chain.0[0]);
        let files = Box::new(full.open_files(*sequence));
        let mut rows: Box<dyn Rows> =
            Box::new(Full { tables: full.tables.clone(), files, chunks: VecDeque::new(), at: 0 });
        for link in chain.0[1..].iter().filter(|link| link.files.contains_key(sequence)) {
            let buffered = |(_, file)| Box::new(BufReader::new(file)) as Box<dyn BufRead>;
            rows = Box::new(Patched::new(rows, link.open_files(*sequence).map(move |it| it.map(buffered))));
        }
        Checked { rows, digest: Digest::default(), expected: chain.newest().digests.get(sequence).copied() }
    }

    /// As [`Reader::read_tables`].
    pub(crate) fn read_tables(
        &self,
        shapes: &[(Widths, usize)],
        mut take: impl FnMut(usize, Columns) -> Result<()>,
    ) -> Result<()> {
        let (tables, mut rows, mut row) = (&self.chain.newest().tables, self.rows(), Row::default());
        let mut has_row = rows.read(&mut row)?;
        while has_row {
            let nth = tables.binary_search_by_key(&row.table, |(id, _)| *id).ok();
            let nth = nth.context("it has rows of an unknown table")?;
            let ((id, spec), (widths, max_rows), mut chunk) = (&tables[nth], shapes[nth], Columns::default());
            let max_rows = (CHUNK_FLOATS / (2 + widths.vector + widths.state)).min(max_rows).max(1);
            while has_row && row.table == *id && chunk.ids.len() < max_rows {
                chunk.add_row(&row, (!self.sequence.is_counts).then_some(widths))?;
                has_row = rows.read(&mut row)?;
            }
            if spec.expire_after_s.is_none()
                && spec.capacity.is_none()
                && chunk.uses.iter().all(|it| *it == 0.0)
            {
                chunk.uses.clear();
            }
            take(nth, chunk)?;
        }
        Ok(())
    }
}

/// A sequence of a full snapshot. It holds one file in memory.
struct Full {
    tables: Vec<(u64, TableSpec)>,
    files: Box<dyn Iterator<Item = Result<(Option<usize>, File)>>>,
    chunks: VecDeque<(usize, Columns)>,
    /// In the first of those.
    at: usize,
}

impl Rows for Full {
    fn read(&mut self, row: &mut Row) -> Result<bool> {
        loop {
            match self.chunks.front() {
                Some((nth, chunk)) if self.at < chunk.ids.len() => {
                    chunk.copy_row(self.at, row);
                    (row.table, self.at) = (self.tables[*nth].0, self.at + 1);
                    return Ok(true);
                }
                Some(_) => (_, self.at) = (self.chunks.pop_front(), 0),
                None => {
                    let Some((only, file)) = self.files.next().transpose()? else { return Ok(false) };
                    let shapes =
                        Vec::from_iter(self.tables.iter().map(|(_, it)| (Widths::whole(it), usize::MAX)));
                    Reader::open(file)?.read_tables(
                        &ColumnNames::default(),
                        only,
                        &shapes,
                        |nth, chunk| {
                            self.chunks.push_back((nth, chunk));
                            Ok(())
                        },
                    )?;
                }
            }
        }
    }
}

/// It fails at the end unless the rows were the expected ones.
struct Checked {
    rows: Box<dyn Rows>,
    digest: Digest,
    /// A full snapshot has only the checksums of its files.
    expected: Option<Digest>,
}

impl Rows for Checked {
    fn read(&mut self, row: &mut Row) -> Result<bool> {
        let has_row = self.rows.read(row)?;
        match self.expected {
            Some(_) if has_row => self.digest.add(row),
            Some(expected) => {
                ensure!(self.digest == expected, "its chain does not give the rows that it was taken of")
            }
            None => {}
        }
        Ok(has_row)
    }
}
