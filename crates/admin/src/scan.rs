//! Reads one shard's rows of a table page by page, while pushes keep arriving and nodes fail.
//!
//! A scan first gets a claim from the leader, and reads only from voters that have applied it. So it sees every
//! push that was acknowledged before it began, and at a cut no later one. Pages are ranges of a hash that is the same on
//! every replica, so any voter can go on where another stopped, and no row is read twice.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::{
    Answer, CutOrigin, CutStep, HistoryId, Op, ShardId, SignedClaim, WorkerMap, WriterPage, WriterState,
};
use embedps_table::{Cursor, TableId};

use crate::caller::{Caller, saved};
use crate::{Admin, Error};

/// Enough to follow a shard that has moved. The next renewal tries again.
const RENEWAL_PATIENCE: Duration = Duration::from_millis(500);

/// A scan under way.
pub struct Scan<'a> {
    caller: Caller<'a>,
    claim: SignedClaim,
    /// Whether it reads the rows as they were at that claim.
    is_cut: bool,
}

/// Keeps one shard's cut alive, and lets go of what has been read.
pub struct CutLease<'a> {
    caller: Caller<'a>,
    key: u64,
}

pub(crate) fn writer_page(answer: Answer) -> Option<WriterPage> {
    if let Answer::Writers(page) | Answer::CutWriters(page) = answer { Some(page) } else { None }
}

impl Admin {
    /// Begins a scan of rows that go on changing. It and each of its pages fail after `patience` without an answer.
    pub async fn scan(
        &self,
        map: Arc<WorkerMap>,
        shard: ShardId,
        patience: Duration,
    ) -> Result<Scan<'_>, Error> {
        let mut caller = Caller::new(self, map.clone(), shard, patience);
        let claim = caller.insist(Op::Barrier { shard }, saved).await?;
        Ok(Scan::new(caller, self.begin_read((&map, shard), claim, patience).await?, false))
    }

    /// Begins a scan of the rows as they were at a [cut](Self::cut). Its pages fail if no replica has that any longer.
    pub fn scan_cut(
        &self,
        map: Arc<WorkerMap>,
        shard: ShardId,
        cut: SignedClaim,
        patience: Duration,
    ) -> Scan<'_> {
        Scan::new(Caller::new(self, map, shard, patience), cut, true)
    }

    /// Has the shard keep these tables as they are now, and says at which entry. The cut needs a [`CutLease`] with its key.
    pub async fn cut(
        &self,
        map: Arc<WorkerMap>,
        shard: ShardId,
        key: u64,
        tables: Vec<TableId>,
        patience: Duration,
    ) -> Result<SignedClaim, Error> {
        let op = Op::Cut { shard, step: CutStep::Take { key, tables } };
        let claim = Caller::new(self, map.clone(), shard, patience).insist(op, saved).await?;
        self.begin_read((&map, shard), claim, patience).await
    }

    /// It may be used before the cut is taken.
    pub fn cut_lease(&self, map: Arc<WorkerMap>, shard: ShardId, key: u64) -> CutLease<'_> {
        CutLease { caller: Caller::new(self, map, shard, RENEWAL_PATIENCE).hearing_all_out(), key }
    }
}

impl<'a> Scan<'a> {
    fn new(mut caller: Caller<'a>, claim: SignedClaim, is_cut: bool) -> Self {
        // It stands at the leader, which has the most to do.
        caller.pass_on();
        Self { caller, claim, is_cut }
    }

    /// The shard's writers at the cut, which was taken with this key.
    pub async fn writers(&mut self, key: u64) -> Result<Vec<WriterState>, Error> {
        let (shard, index, mut writers) = (self.shard(), self.claim.claim.position.index, Vec::new());
        loop {
            let op = Op::CutWriters { shard, key, index, skip: writers.len() as u32 };
            let page = self.caller.insist(op, writer_page).await?;
            writers.extend(page.writers);
            if !page.more {
                return Ok(writers);
            }
        }
    }

    /// Where the shard came from at the cut, which was taken with this key. It needs level 3.
    pub async fn origin(&mut self, key: u64) -> Result<CutOrigin, Error> {
        let op = Op::CutOrigin { shard: self.shard(), key, index: self.claim.claim.position.index };
        self.caller.insist(op, |it| if let Answer::CutOrigin(it) = it { Some(*it) } else { None }).await
    }

    /// Whose rows it reads.
    pub fn shard(&self) -> ShardId {
        self.caller.shard
    }

    /// That of the leader which let it begin. After a `recover`, the map may take a moment longer to say so.
    pub fn history(&self) -> HistoryId {
        self.claim.claim.history
    }

    /// The bytes of the [`embedps_table::batch::Page`] that starts here.
    pub async fn page(&mut self, from: Cursor) -> Result<Bytes, Error> {
        self.pages(from, &[]).await
    }

    /// As [`Self::page`], [followed](embedps_table::batch::Page::all) by the first pages of as many of these tables as fit.
    pub async fn pages(&mut self, from: Cursor, then: &[TableId]) -> Result<Bytes, Error> {
        let then = then[..then.len().min(Op::MAX_READ_TABLES - 1)].to_vec();
        let cut = self.is_cut.then_some(self.claim.claim.position.index);
        let op = Op::Scan { shard: self.shard(), claims: [self.claim].into(), from, then, cut };
        self.caller.insist(op, |answer| if let Answer::Rows(page) = answer { Some(page) } else { None }).await
    }
}

impl CutLease<'_> {
    /// Says that the rows from `to` on are still wanted.
    pub async fn renew(&mut self, to: Cursor) -> Result<(), Error> {
        let op = Op::Cut { shard: self.caller.shard, step: CutStep::Advance { key: self.key, to } };
        self.caller.insist(op, saved).await.map(drop)
    }
}
