//! Takes, lists and forgets writers' names, and asks where to resume. Each call needs an answer from every shard.
//!
//! A name changes hands in two rounds: a look at all shards, and then a request that has no effect where the name has changed
//! hands since that look. A process that fails on any shard starts over. So of two that both succeed, one looked after the
//! other had taken some shard, and then it cannot have lost any shard to that one: the later holds them all.
//! The look also compares the name's [IDs](WriterPage::id), so that a shard that has missed its forgetting blocks the writer.
//!
//! A child has its parent's writers as they were at the split, so a shard's answer holds for all of the range that it was asked
//! about. A call starts over if a shard is split before it has answered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use embedps_protocol::{
    Answer, Batch, Decline, Op, Ranges, ShardId, Time, WriterIds, WriterOp, WriterPage, WriterState,
    fingerprint,
};
use embedps_table::{Table, TableId};

use super::asking::Asking;
use super::context::{Attempt, Context, Task, Topic};
use super::writer::Writer;
use super::{CallId, Output};
use crate::Error;

/// A call about writers.
#[derive(Clone, Debug, PartialEq)]
pub enum WriterCall {
    /// Makes this client the writer of that name, and fences the process that was.
    Take(Arc<str>),
    /// Reads this writer's positions in these tables, reserves room for those that it lacks, and lets their numbers begin again.
    Resume(Vec<TableId>),
    /// Reads all writers' positions.
    List,
    /// Forgets a writer's positions, and fences its process.
    Forget(Arc<str>),
    /// As `Take`, but only for the pushes that bring its key. The client's others stay as they are.
    TakeAside(Arc<str>),
    /// Reads this writer's positions in tables that are [new to it](super::Core::unread_tables).
    Join(Vec<Table>),
    /// Reads the positions of any writer.
    Look(Arc<str>),
    /// As `Look`, but gives the greatest position of all shards.
    Furthest(Arc<str>),
    /// Raises the writer's positions to these, as a restore does, and with the same rights.
    Raise(WriterState),
}

/// By writer and table, the least position of all shards: each has every batch below it. One that is not listed is 0.
/// It is [`Batch::UNKNOWN_POSITION`] if any shard's is.
pub type Positions = BTreeMap<Arc<str>, BTreeMap<TableId, u64>>;

#[derive(Default)]
pub(super) struct WriterCalls {
    calls: BTreeMap<CallId, Call>,
    /// The requests that lack an answer, by serial number. Each round has new ones, so no answer is taken for another's.
    requests: BTreeMap<u64, (CallId, Asking, WriterOp)>,
    /// Of the names that [`WriterCall::TakeAside`] has taken, until they are fetched.
    pub keys_aside: BTreeMap<Arc<str>, u64>,
    /// The IDs that [`WriterCall::Forget`] has given to names, until they are fetched.
    pub next_ids: BTreeMap<Arc<str>, u64>,
}

struct Call {
    what: WriterCall,
    /// The name that it is about, or where its list starts.
    name: Arc<str>,
    /// The request of its first round.
    look: WriterOp,
    deadline: Time,
    /// When it is to start with a look.
    starts_at: Option<Time>,
    /// As they were at that look.
    ranges: Ranges,
    /// Likewise: the tables that were in place.
    tables: Vec<Table>,
    failures: u32,
    /// Once the name is being taken, with this key, or forgotten.
    is_changing: bool,
    holder: Option<u64>,
    /// For a name that is being forgotten.
    next_id: u64,
    round: Round,
}

/// What the shards have answered so far.
#[derive(Default)]
struct Round {
    seen: BTreeMap<ShardId, u64>,
    holders: BTreeSet<Option<u64>>,
    ids: WriterIds,
    positions: BTreeMap<Arc<str>, BTreeMap<TableId, ShardsByPosition>>,
}

/// How many shards have a position of one writer in one table, and which.
#[derive(Clone, Default)]
struct ShardsByPosition {
    shards: usize,
    positions: BTreeSet<u64>,
}

impl Round {
    fn add(&mut self, shard: ShardId, page: WriterPage) {
        self.ids.add(&page);
        self.holders.insert(page.writers.first().and_then(|writer| writer.holder));
        for writer in page.writers {
            let tables = self.positions.entry(writer.name).or_default();
            for (table, position) in writer.positions {
                let ShardsByPosition { shards, positions } = tables.entry(table).or_default();
                *shards += 1;
                positions.insert(position);
            }
        }
        if !page.more {
            self.seen.insert(shard, page.index);
        }
    }

    /// All the positions that shards have.
    fn known(&self, name: &str, table: TableId) -> BTreeSet<u64> {
        let found = self.positions.get(name).and_then(|tables| tables.get(&table));
        let ShardsByPosition { shards, mut positions } = found.cloned().unwrap_or_default();
        // Also if a call to forget the name has reached only some shards.
        if positions.contains(&Batch::UNKNOWN_POSITION) {
            return [Batch::UNKNOWN_POSITION].into();
        }
        positions.extend((shards < self.seen.len()).then_some(0));
        positions
    }

    fn pick(&self, one_of: fn(&mut BTreeSet<u64>) -> Option<u64>) -> Positions {
        let pick = |name, table| (table, one_of(&mut self.known(name, table)).unwrap_or(0));
        let writers = self.positions.iter();
        writers
            .map(|(name, tables)| (name.clone(), tables.keys().map(|id| pick(name, *id)).collect()))
            .collect()
    }
}

impl WriterCalls {
    pub(super) fn start(
        &mut self,
        cx: &mut Context,
        writer: Option<&Writer>,
        (id, what): (CallId, WriterCall),
        deadline: Time,
    ) -> Result<(), Error> {
        let name = match &what {
            WriterCall::Take(name) if **name == *WriterState::UNLISTED => {
                return Err(Error::Invalid(format!("a writer's name cannot be {name:?}, which is reserved")));
            }
            WriterCall::Take(name)
            | WriterCall::TakeAside(name)
            | WriterCall::Forget(name)
            | WriterCall::Look(name)
            | WriterCall::Furthest(name)
            | WriterCall::Raise(WriterState { name, .. }) => {
                embedps_protocol::check_writer_name(name).map_err(Error::Invalid)?;
                name.clone()
            }
            WriterCall::Resume(_) | WriterCall::Join(_) => writer.ok_or_else(Error::no_writer)?.name.clone(),
            WriterCall::List => "".into(),
        };
        let look = match (&what, writer) {
            (WriterCall::List, _) => WriterOp::List { after: name.clone() },
            (WriterCall::Raise(state), _) => WriterOp::Raise { writers: vec![state.clone()] },
            (WriterCall::Resume(tables), Some(writer)) => {
                let tables = Vec::from_iter(BTreeSet::from_iter(tables.iter().copied()));
                WriterOp::Reserve { name: name.clone(), holder: writer.holder, tables }
            }
            _ => WriterOp::Look { name: name.clone() },
        };
        let (starts_at, ranges, round) = (Some(cx.now), cx.routing().ranges.clone(), Round::default());
        let call = Call {
            what,
            name,
            look,
            deadline,
            starts_at,
            ranges,
            tables: Vec::new(),
            failures: 0,
            is_changing: false,
            holder: None,
            next_id: 0,
            round,
        };
        self.calls.insert(id, call);
        cx.wake(Task::Writers(id));
        Ok(())
    }

    pub(super) fn shard_of(&self, serial: u64) -> Option<ShardId> {
        self.requests.get(&serial).map(|(_, asking, _)| asking.shard)
    }

    /// The shard has a new leader.
    pub(super) fn wake(&self, cx: &mut Context, shard: ShardId) {
        let waiting = self.requests.iter().filter(|(_, (_, asking, _))| asking.shard == shard);
        waiting.for_each(|(serial, _)| cx.wake(Task::Writer(*serial)));
    }

    pub(super) fn drive_call(&mut self, cx: &mut Context, id: CallId) -> Option<Time> {
        let call = self.calls.get_mut(&id)?;
        if cx.now >= call.deadline {
            let owing: Vec<_> =
                call.ranges.owners().filter(|shard| !call.round.seen.contains_key(shard)).collect();
            let outages = owing.into_iter().map(|shard| cx.outage(shard)).collect();
            self.end(cx, id, Err(Error::Unavailable(outages)));
            return None;
        }
        let (deadline, op) = (call.deadline, call.look.clone());
        if call.starts_at.take_if(|at| *at <= cx.now).is_none() {
            return Some(call.starts_at.map_or(deadline, |at| at.min(deadline)));
        }
        call.ranges = cx.routing().ranges.clone();
        let in_place = cx.map.current.iter().flat_map(|map| map.tables.visible());
        call.tables = in_place.cloned().collect();
        call.ranges.owners().for_each(|shard| self.ask(cx, id, shard, op.clone()));
        Some(deadline)
    }

    pub(super) fn drive(&mut self, cx: &mut Context, serial: u64) -> Option<Time> {
        let (id, asking, op) = self.requests.get_mut(&serial)?;
        let (id, shard) = (*id, asking.shard);
        let call = self.calls.get_mut(&id).expect("a call outlasts its requests");
        if call.ranges.of(shard) != cx.routing().ranges.of(shard) {
            (call.is_changing, call.starts_at, call.round) = (false, Some(cx.now), Round::default());
            self.requests.retain(|_, (call, ..)| *call != id);
            cx.wake(Task::Writers(id));
            return None;
        }
        Some(asking.drive(cx, Topic::Writer(serial), |_| Op::Writers { shard, op: op.clone() }))
    }

    pub(super) fn handle(
        &mut self,
        cx: &mut Context,
        writer: &mut Option<Writer>,
        (serial, attempt): (u64, Attempt),
        result: Result<Answer, Decline>,
    ) {
        let Some((id, asking, _)) = self.requests.get_mut(&serial) else { return };
        let (id, shard) = (*id, asking.shard);
        cx.wake(Task::Writer(serial));
        let page = match result {
            Ok(Answer::Writers(page)) => page,
            Ok(Answer::Refused(refusal)) => return self.end(cx, id, Err(Error::Refused(refusal))),
            _ => return asking.declined(cx, attempt),
        };
        self.requests.remove(&serial);
        if let Some(last) = page.writers.last().filter(|_| page.more) {
            self.ask(cx, id, shard, WriterOp::List { after: last.name.clone() });
        }
        let Call { round, ranges, .. } = self.calls.get_mut(&id).expect("a call outlasts its requests");
        round.add(shard, page);
        if round.seen.len() == ranges.owners().count() {
            self.end_round(cx, writer, id);
        }
    }

    fn end_round(&mut self, cx: &mut Context, writer: &mut Option<Writer>, id: CallId) {
        let call = self.calls.get_mut(&id).expect("the caller has found it");
        let (round, name) = (std::mem::take(&mut call.round), call.name.clone());
        let is_held_by = |holder: Option<u64>| round.holders == [holder.map(fingerprint)].into();
        match &call.what {
            WriterCall::Take(_) | WriterCall::TakeAside(_) | WriterCall::Forget(_) if !call.is_changing => {
                let holder = (!matches!(call.what, WriterCall::Forget(_))).then(|| cx.draw_key());
                let next_id = round.ids.highest.saturating_add(1);
                (call.is_changing, call.holder, call.next_id) = (true, holder, next_id);
                for (shard, seen) in round.seen {
                    let name = name.clone();
                    let op = match holder {
                        Some(holder) => WriterOp::TakeId { name, holder, seen, ids: round.ids },
                        None => WriterOp::ForgetId { name, seen, next_id },
                    };
                    self.ask(cx, id, shard, op);
                }
                return;
            }
            WriterCall::Take(_) | WriterCall::TakeAside(_) | WriterCall::Forget(_)
                // A shard that has been recovered since the look has no holder, but keeps the name.
                if !is_held_by(call.holder) || (call.holder.is_none() && !round.positions.is_empty()) =>
            {
                (call.is_changing, call.starts_at) = (false, Some(cx.backoff(call.failures, cx.now)));
                call.failures += 1;
                return cx.wake(Task::Writers(id));
            }
            WriterCall::Take(_) => {
                let writer =
                    writer.insert(Writer::new(name.clone(), call.holder.expect("it was drawn above")));
                writer.inherited.extend(round.positions.values().flat_map(BTreeMap::keys));
                call.tables.iter().for_each(|table| writer.resume(table.id, round.known(&name, table.id)));
                writer.note_tables(&call.tables);
            }
            WriterCall::Resume(_) | WriterCall::Join(_) => {
                let writer = writer.as_mut().expect("the call began with one");
                writer.is_fenced |= !is_held_by(Some(writer.holder));
                if writer.is_fenced {
                    return self.end(cx, id, Err(Error::Fenced(name)));
                }
                if let WriterCall::Resume(tables) = &call.what {
                    tables.iter().for_each(|table| writer.resume(*table, round.known(&name, *table)));
                } else if let WriterCall::Join(tables) = &call.what {
                    tables.iter().for_each(|table| writer.join(table, round.known(&name, table.id)));
                }
                writer.note_tables(&call.tables);
            }
            WriterCall::TakeAside(_) => self.keys_aside.extend(call.holder.map(|key| (name, key))),
            WriterCall::Furthest(_) => return self.end(cx, id, Ok(round.pick(BTreeSet::pop_last))),
            // A shard ignores the request for an absent name if it has forgotten any other since the look. The next writer gets the
            // highest ID that a shard has, and would be blocked if the catalog had recorded a higher one.
            WriterCall::Forget(_) => _ = self.next_ids.insert(name, call.next_id.min(round.ids.highest)),
            WriterCall::List | WriterCall::Look(_) | WriterCall::Raise(_) => {}
        }
        self.end(cx, id, Ok(round.pick(BTreeSet::pop_first)));
    }

    fn ask(&mut self, cx: &mut Context, id: CallId, shard: ShardId, op: WriterOp) {
        let serial = cx.serial();
        self.requests.insert(serial, (id, Asking::new(shard, cx.now), op));
        cx.wake(Task::Writer(serial));
    }

    pub(super) fn cancel(&mut self, id: CallId) {
        if self.calls.remove(&id).is_some() {
            self.requests.retain(|_, (call, ..)| *call != id);
        }
    }

    pub(super) fn close(&mut self, cx: &mut Context) {
        let calls = std::mem::take(self).calls.into_keys();
        cx.outputs.extend(calls.map(|id| Output::Writers(id, Err(Error::Closed))));
    }

    fn end(&mut self, cx: &mut Context, id: CallId, result: Result<Positions, Error>) {
        self.cancel(id);
        cx.outputs.push(Output::Writers(id, result));
    }
}
