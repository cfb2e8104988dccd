//! A series of snapshots in one folder, each in a subfolder that is named for the time just after its cut.

mod choice;
mod names;
mod parts;
mod retention;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use embedps_client::abridge;
use embedps_protocol::ShardId;
use embedps_table::Cursor;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;

pub(crate) use self::choice::open_chosen;
pub use self::choice::parse_time;
use self::names::{new_name, time_of};
use self::parts::{Board, Plan};
use self::retention::{Marks, delete_snapshot};
use crate::cut::{Ticket, cut};
use crate::finished::Finished;
use crate::folder::Folder;
use crate::increment::{BadParent, Parent};
use crate::job::{Job, PARALLEL_LOADS, Part};
use crate::leases::{Progress, hold};
use crate::manifest::{Manifest, are_all_parts_in, check_sum, sha256};
use crate::notes::Notes;
use crate::snapshot::{Moment, describe, write_part};
use crate::subject::Snapshot;

/// Which snapshots of the same tables form one series, and how they are taken.
pub struct Schedule {
    /// If there is one, it alone tells the series, so that the other fields can change.
    pub name: Option<String>,
    /// How many stay, if not all.
    pub keep: Option<usize>,
    /// Unless something else starts each run.
    pub period: Option<Duration>,
    /// Whether a snapshot builds on the last one where it can.
    pub is_incremental: bool,
}

/// One process's share of a series. Part 0 takes the cuts and deletes old snapshots, and the others only write their shards.
pub struct Series<'a> {
    job: &'a Job<'a>,
    schedule: &'a Schedule,
    /// Those of the tables, if not all.
    names: Option<Vec<String>>,
    folder: Folder,
    marks: Marks,
    board: Board,
    /// Tables that it is known to have held.
    held: RefCell<BTreeSet<String>>,
}

/// A snapshot that is complete.
pub struct Taken {
    /// Just after its cut.
    pub time: SystemTime,
    /// Of its files of rows.
    pub bytes: u64,
    /// What was done, or why older snapshots are left.
    pub said: Result<String>,
}

impl<'a> Series<'a> {
    /// It is at the job's location.
    pub fn open(job: &'a Job<'a>, mut names: Option<Vec<String>>, schedule: &'a Schedule) -> Result<Self> {
        names.iter_mut().for_each(|names| names.sort());
        // What "all tables" are depends on the token.
        let id = (job.client.map().cluster, &names, job.admin.prefix().filter(|_| names.is_none()));
        let id = (id, schedule.name.as_ref().ok_or((schedule.keep.unwrap_or(0), schedule.period)));
        let id = format!("{:.16}", sha256(&*serde_json::to_vec(&id)?)?);
        let folder = Folder::open(job.location, job.patience)?;
        let (marks, board) = (Marks::new(&folder, &id), Board::new(&folder, &id, job)?);
        Ok(Self { job, schedule, names, folder, marks, board, held: RefCell::default() })
    }

    /// That of its newest complete snapshot.
    pub async fn last_time(&self) -> Result<Option<SystemTime>> {
        Ok(self.newest().await?.as_deref().and_then(time_of))
    }

    /// Adds a snapshot. Any part but 0 waits for that one to begin it. `warn` hears what an operator should know of a success.
    pub async fn take(&self, notes: &Notes, warn: impl Fn(String)) -> Result<Taken> {
        if self.job.part.index > 0 {
            return self.join().await;
        }
        let names = self.present_names(&warn).await?;
        if self.schedule.is_incremental {
            let building = async { self.lead(names.as_deref(), notes, self.find_parent().await?).await };
            match Box::pin(building).await {
                Err(error) if error.is::<BadParent>() => warn(format!("{error:#}. So this one is full")),
                other => return other,
            }
        }
        Box::pin(self.lead(names.as_deref(), notes, None)).await
    }

    /// Leaves out the tables that have been dropped. A name that the series has never held stays, as the mistake that it is.
    async fn present_names(&self, warn: impl Fn(String)) -> Result<Option<Vec<String>>> {
        let Some(names) = &self.names else { return Ok(None) };
        let tables = self.job.client.tables(self.job.patience).await?;
        let tables = BTreeSet::from_iter(tables.into_iter().map(|it| it.name));
        let (present, gone): (Vec<_>, Vec<_>) = names.iter().cloned().partition(|it| tables.contains(it));
        if gone.is_empty() || present.is_empty() {
            return Ok(Some(names.clone()));
        }
        let mut older = self.marks.list().await?.into_iter();
        while !gone.iter().all(|name| self.held.borrow().contains(name)) {
            let Some(name) = older.next() else { return Ok(Some(names.clone())) };
            let held = self.marks.tables_in(&name).await.unwrap_or_default();
            self.held.borrow_mut().extend(held);
        }
        let gone = Vec::from_iter(gone.iter().map(|name| format!("{name:?}")));
        warn(format!("left out, since no table has that name any more: {}", abridge(&gone)));
        Ok(Some(present))
    }

    /// The name of its newest snapshot whose parts are all there.
    async fn newest(&self) -> Result<Option<String>> {
        for name in self.marks.list().await? {
            if self.is_finished(&name).await? {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    async fn is_finished(&self, name: &str) -> Result<bool> {
        Ok(are_all_parts_in(&self.folder.subfolder(name)?.list().await?))
    }

    async fn find_parent(&self) -> Result<Option<Parent>> {
        let Some(name) = self.newest().await? else { return Ok(None) };
        Ok(Some(self.open_parent(&name).await?).filter(|parent| parent.chain.may_grow()))
    }

    async fn open_parent(&self, name: &str) -> Result<Parent> {
        let opening = async {
            let folder = self.folder.subfolder(name)?;
            ensure!(!folder.is_link(), "{} has been moved elsewhere", folder.location);
            Parent::open(name, &Finished::alone(folder).await?).await
        };
        opening.await.context(BadParent)
    }

    async fn lead(&self, names: Option<&[String]>, notes: &Notes, parent: Option<Parent>) -> Result<Taken> {
        let Self { job, marks, .. } = self;
        let earlier = marks.list().await?;
        let ticket = cut(job, names, notes.clone()).await?;
        let (name, time) = new_name();
        let shards: Vec<Progress> =
            ticket.cuts.iter().map(|(it, _)| (ShardId(it.shard), Cursor::START.into())).collect();
        let writing = async {
            marks.add(&name).await?;
            let mut parent = parent.filter(|parent| parent.suits(&ticket));
            if let Some(Parent { name: older, .. }) = &parent {
                marks.add_need(&name, older).await?;
                // A run that has finished a newer one may have looked for that note too early.
                if self.newest().await?.as_ref() != Some(older) {
                    parent = None;
                }
            }
            let plan = Plan { ticket: ticket.to_string(), parent: parent.as_ref().map(|it| it.name.clone()) };
            self.board
                .lead(&name, &plan, Box::pin(self.write(&name, ticket.clone(), parent.as_ref())))
                .await?;
            shards.iter().for_each(|(_, read_to)| read_to.set(Cursor::END));
            Finished::with_chain(self.folder.subfolder(&name)?).await
        };
        let written = match hold(job, ticket.key, &shards, Box::pin(writing)).await {
            Ok(written) => written,
            Err(error) => {
                // It may be what fills the disk, and must not count as one to keep.
                let _ = marks.delete(&name).await;
                return Err(error);
            }
        };
        let (location, said) =
            (&written.folder.location, describe(&written.folder.location, job.part, &written.parts));
        let pruning = async {
            marks.note_overtaken(&earlier, &name).await?;
            marks.prune(&name, written.table_names(), self.schedule.keep).await
        };
        let pruned =
            pruning.await.with_context(|| format!("{location} is written, but older snapshots are left"));
        Ok(Taken { time, bytes: written.bytes(), said: pruned.map(|more| said + &more) })
    }

    /// Without a period it also stays for a second try of part 0's, such as a full snapshot in place of an incremental one.
    async fn join(&self) -> Result<Taken> {
        let (Self { job, board, .. }, mut failure) = (self, None);
        loop {
            let Some((name, Plan { ticket, parent })) =
                board.await_plan(self.schedule.period.is_some()).await?
            else {
                let why = || anyhow::anyhow!("nobody runs part 0/{} with the same options", job.part.count);
                return Err(failure.unwrap_or_else(why));
            };
            let writing = async {
                let parent = match &parent {
                    Some(older) => Some(self.open_parent(older).await?),
                    None => None,
                };
                self.write(&name, ticket.parse()?, parent.as_ref()).await
            };
            let (written, folder) =
                (board.follow(&name, Box::pin(writing)).await, self.folder.subfolder(&name)?);
            let is_finished = self.is_finished(&name).await?;
            let error = match written {
                Ok(own) if is_finished => {
                    let (bytes, said) = (own.bytes(), describe(&folder.location, job.part, &[own]));
                    return Ok(Taken {
                        time: time_of(&name).unwrap_or_else(SystemTime::now),
                        bytes,
                        said: Ok(said),
                    });
                }
                Ok(_) => anyhow::anyhow!("another part of {} has failed", folder.location),
                Err(error) => error,
            };
            // Part 0 may have cleared the folder before this one stopped writing.
            if !is_finished && !self.marks.has(&name).await? {
                delete_snapshot(&folder).await?;
            }
            if self.schedule.period.is_some() {
                return Err(error);
            }
            failure = Some(error);
        }
    }

    /// Writes this part, unless an earlier run has, and reads it back.
    async fn write(&self, name: &str, ticket: Ticket, parent: Option<&Parent>) -> Result<Manifest<Snapshot>> {
        let (folder, part) = (self.folder.subfolder(name)?, self.job.part);
        let own = if part != Part::WHOLE && folder.has(&part.manifest_name()).await? {
            Manifest::read_part(&folder, &part.manifest_name()).await?
        } else {
            let job = Job { location: &folder.location, ..*self.job };
            write_part(&job, Moment::Cut(ticket), parent, |_| Ok(())).await?
        };
        let checks = stream::iter(own.files.clone()).map(async |listed| {
            let mut file = folder.read(&listed.name).await?;
            spawn_blocking(move || check_sum(&listed.name, &mut file, &listed.sha256)).await?
        });
        let checked = checks.buffer_unordered(PARALLEL_LOADS).try_collect::<()>().await;
        checked.with_context(|| format!("the snapshot in {} cannot be read back", folder.location))?;
        Ok(own)
    }
}
