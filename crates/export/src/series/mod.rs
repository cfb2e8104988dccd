//! A series of snapshots in one folder, each in a subfolder that is named for the time just after its cut.

mod choice;
mod holds;
mod markers;
mod marks;
mod names;
mod order;
mod parts;
mod read_back;
mod retention;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::mem::take;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use embedps_client::abridge;
use embedps_protocol::ShardId;
use embedps_table::Cursor;

pub use self::choice::parse_time;
pub(crate) use self::choice::{open_chosen, open_named};
pub(crate) use self::holds::Hold;
use self::marks::Marks;
use self::names::{new_name, time_of};
use self::order::Order;
use self::parts::{Board, Plan};
use self::read_back::read_back;
use self::retention::{Retention, delete_snapshot};
use crate::absent::check_vacancies;
use crate::cut::{Ticket, cut};
use crate::finished::Finished;
use crate::folder::Folder;
use crate::increment::{BadParent, Parent};
use crate::job::{Job, Part};
use crate::leases::{Progress, hold};
use crate::manifest::{Manifest, is_manifest, sha256};
use crate::notes::Notes;
use crate::snapshot::{Moment, Written, write_part};
use crate::staging::beside;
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
    /// The tables that it [lacks](Written::left_out).
    pub left_out: usize,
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
            return self.join(warn).await;
        }
        self.check_folder(&warn).await?;
        let names = self.present_names(&warn).await?;
        let (mut may_build, mut may_repeat) = (self.schedule.is_incremental, true);
        loop {
            let mut has_made_room = false;
            let leading = async {
                let parent = if may_build { self.find_parent().await? } else { None };
                self.lead(names.as_deref(), notes, parent, &warn, &mut has_made_room).await
            };
            match Box::pin(leading).await {
                Err(error) if error.is::<BadParent>() && take(&mut may_build) => {
                    warn(format!("{error:#}. So this one is full"));
                }
                Err(error) if has_made_room && take(&mut may_repeat) => {
                    warn(format!("{error:#}. What earlier runs had left is now deleted, so it tries again"));
                }
                other => return other,
            }
        }
    }

    /// A restore refuses a folder that is itself a snapshot, and also holds a series. One that an earlier release has begun goes on.
    async fn check_folder(&self, warn: impl Fn(String)) -> Result<()> {
        let (listing, location) = (self.folder.listing().await?, &self.folder.location);
        if listing.files.keys().any(|name| is_manifest(name)) {
            let fact = format!("{location} is itself a snapshot or an export");
            ensure!(
                self.marks.marked(&listing.files).next().is_some(),
                "{fact}; give the series another folder"
            );
            warn(format!(
                "{fact}, so a restore cannot tell which is meant; move its files to a folder of their own"
            ));
        }
        Ok(())
    }

    /// Leaves out the tables that have been dropped. A name that the series has never held stays, as the mistake that it is.
    async fn present_names(&self, warn: impl Fn(String)) -> Result<Option<Vec<String>>> {
        let Some(names) = &self.names else { return Ok(None) };
        let map = self.job.admin.whole_map(&self.job.client.map(), self.job.patience).await?;
        check_vacancies(&map, &Vec::from_iter(names.iter().map(String::as_str)))?;
        let tables = BTreeSet::from_iter(map.tables.visible().map(|it| &it.name));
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
            if self.marks.is_finished(&name).await? {
                return Ok(Some(name));
            }
        }
        Ok(None)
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

    /// If it fails, it tells whether it has since deleted other snapshots, which may be what fills the disk.
    async fn lead(
        &self,
        names: Option<&[String]>,
        notes: &Notes,
        parent: Option<Parent>,
        warn: impl Fn(String),
        has_made_room: &mut bool,
    ) -> Result<Taken> {
        let Self { job, marks, .. } = self;
        let order = Order::of(&self.folder.listing().await?);
        let ticket = cut(job, names, notes.clone()).await?;
        let (name, time) = new_name();
        let shards: Vec<Progress> =
            ticket.cuts.iter().map(|(it, _)| (ShardId(it.shard), Cursor::START.into())).collect();
        let writing = async {
            order.append(&self.folder, &name).await?;
            marks.add(&name).await?;
            let mut parent = parent.filter(|parent| parent.suits(&ticket));
            if let Some(Parent { name: older, .. }) = &parent {
                marks.add_need(&name, older).await?;
                // Another run's retention may have looked for that need too early.
                if !marks.is_there_to_stay(older).await? || self.newest().await?.as_ref() != Some(older) {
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
        let checking = async {
            let snapshot =
                beside(hold(job, ticket.key, &shards, Box::pin(writing)), marks.pulse(&name)).await?;
            embedps_net::failpoints::reach("snapshot: it has been read back");
            marks.note_checked(&name).await.map(|()| snapshot)
        };
        let snapshot = Box::pin(checking).await;
        let tables = snapshot.as_ref().ok().map(Finished::table_names);
        let mut retention = Retention::new(marks, self.schedule.keep, (order.next(), &name), tables);
        let pruned = Box::pin(retention.prune()).await;
        *has_made_room = retention.deleted > 0;
        let snapshot = snapshot?;
        let location = &snapshot.folder.location;
        let written = Written::new(location, job.part, &snapshot.parts);
        written.warning().into_iter().for_each(warn);
        let pruned = pruned.with_context(|| format!("{location} is written, but older snapshots are left"));
        let (bytes, left_out) = (snapshot.bytes(), written.left_out.len());
        Ok(Taken { time, bytes, left_out, said: pruned.map(|more| written.said + &more) })
    }

    /// Without a period it also stays for a second try of part 0's, such as a full snapshot in place of an incremental one.
    async fn join(&self, warn: impl Fn(String)) -> Result<Taken> {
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
            let (is_marked, is_finished) =
                (self.marks.has(&name).await?, self.marks.is_finished(&name).await?);
            let error = match written {
                Ok(own) if is_finished => {
                    let (bytes, written) = (own.bytes(), Written::new(&folder.location, job.part, &[own]));
                    written.warning().into_iter().for_each(warn);
                    let time = time_of(&name).unwrap_or_else(SystemTime::now);
                    return Ok(Taken {
                        time,
                        bytes,
                        left_out: written.left_out.len(),
                        said: Ok(written.said),
                    });
                }
                Ok(_) => anyhow::anyhow!("another part of {} has failed", folder.location),
                Err(error) => error,
            };
            // Part 0 may have cleared the folder before this one stopped writing.
            if !is_marked && !is_finished {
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
        let checked = read_back(&folder, &own).await;
        checked.with_context(|| format!("the snapshot in {} cannot be read back", folder.location))?;
        Ok(own)
    }
}
