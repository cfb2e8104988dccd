//! Which entry a leader makes of a push: the push itself, a refusal, or the repeat of an earlier answer. And those that it adds
//! by itself, for the passing of time.
//!
//! Pushes are vetted against the sessions and tables as they will be at the end of the log, so many can be under
//! way at once. Whether an entry takes effect is still decided when it is applied ([`crate::push::sessions`]).

use bytes::Bytes;
use embedps_protocol::codec::{self, MAX_PAYLOAD_BYTES};
use embedps_protocol::{Command, CutStep, Decline, PushTag, Refusal, SessionId, ShardId, WriterTag};
use embedps_table::{Sweep, batch};

use super::Replica;
use super::room::Fit;
use crate::context::Context;
use crate::push::screening::{self, Screened};

const CROWDED: &str = "too many of a table's rows would have like hashes for the shard to be copied; use other \
    IDs or, if the table has admission, more candidates";

impl Replica {
    /// No opening may end a session that is new, or still waits for its first turn. Its client would open another and go to
    /// the back of the line, so with more clients than sessions, hardly any would get anything done.
    pub(super) fn vet_command(
        &mut self,
        cx: &mut Context,
        command: Command,
    ) -> Result<(Command, Bytes), Decline> {
        // The node has checked these against the tables of its map.
        if matches!(command, Command::Noop | Command::Cut(CutStep::Take { .. }))
            && self.shard != ShardId::CATALOG
            && !cx.map.as_ref().is_some_and(|map| self.has_tables_of(map))
        {
            return Err(Decline::Behind);
        }
        if let (&Command::OpenSession { key, max_sessions, .. }, Some(leader)) = (&command, &mut self.leader)
        {
            // Until the last one is applied, there is no telling whom this one would end.
            let is_next =
                leader.openings.is_next(key) && leader.openings.last_index() <= self.machine.applied();
            let new_after = self.machine.applied_earlier().unwrap_or(0);
            let may_end = |(session, has_pushed): (SessionId, bool)| {
                is_next && session.index <= new_after && (has_pushed || !leader.inbox.is_waiting(session))
            };
            // A push that is in the log spares its session, and any other may end in its place.
            let sessions = &self.machine.state().sessions;
            let is_spared = |id| leader.next_sequences.get(&id).copied() > sessions.next_sequence(id);
            let doomed: Vec<_> = sessions.would_end(max_sessions as usize).collect();
            let is_unsure = doomed.iter().any(|(id, _)| is_spared(*id));
            if !doomed.into_iter().all(may_end) || (is_unsure && !sessions.all().all(may_end)) {
                cx.cover("opening declined until its turn");
                leader.openings.keep_place(cx.now, key);
                return Err(Decline::Busy);
            }
            leader.openings.admit(key, self.engine.log().last().index + 1);
        }
        Ok((command, Bytes::new()))
    }

    /// The entry for a push. Even a refusal goes through the log, so that it holds for every retry, and so
    /// that a deposed leader cannot give one.
    pub(super) fn vet_push(
        &mut self,
        cx: &mut Context,
        tag: PushTag,
        writer: Option<Box<WriterTag>>,
        tables_version: u64,
        (batch, screened): (Bytes, Option<Screened>),
        fit: Fit,
    ) -> Result<(Command, Bytes), Decline> {
        let proposed = self.leader_mut().next_sequences.get(&tag.session).copied();
        match proposed.or_else(|| self.machine.state().sessions.next_sequence(tag.session)) {
            Some(next) if tag.sequence == next => {}
            Some(next) if tag.sequence > next && tag.answered_below <= next => {
                cx.cover("push declined for a gap");
                return Err(Decline::Gap);
            }
            _ => {
                cx.out.counters.repeated_pushes += 1;
                return Ok((Command::Repeat(tag), Bytes::new()));
            }
        }
        if tables_version > self.tables_at_end().version {
            self.leader_mut().declined_for_tables = Some(cx.now);
            return Err(Decline::Behind);
        }
        let map = cx.map.clone().ok_or(Decline::Uninitialized)?;
        self.leader_mut().next_sequences.insert(tag.session, tag.sequence + 1);
        self.leader_mut().inbox.count_pusher(tag.session);
        let verdict = screening::check(&batch, self.shard, &map, self.tables_at_end(), screened.as_ref());
        let verdict = verdict.and_then(|()| self.check_size(&map, &batch)).and_then(|()| match &writer {
            Some(writer) => self.check_write(writer, &batch, fit),
            None => check_memory(fit),
        });
        match verdict {
            Ok(()) => Ok((writer.map_or(Command::Push(tag), |writer| Command::Write(tag, writer)), batch)),
            Err(refusal) => {
                cx.cover("push refused");
                cx.out.counters.refused_pushes += 1;
                Ok((Command::Refuse(tag, refusal), self.keep_rows(cx, &batch)))
            }
        }
    }

    /// What a refusal carries, so that the batch's rows do not expire. If it cannot name them all, an entry before it keeps every row.
    fn keep_rows(&mut self, cx: &mut Context, payload: &[u8]) -> Bytes {
        let batch = codec::named_rows(payload);
        let is_cut_short = codec::left_out(payload).is_some() && batch::sections(batch).any(|it| it.is_err());
        let kept =
            Some(batch::keeping(batch, self.tables_at_end())).filter(|it| it.len() <= MAX_PAYLOAD_BYTES);
        if kept.is_none() || is_cut_short {
            self.propose(cx, Command::KeepAll, Bytes::new());
        }
        kept.unwrap_or_default().into()
    }

    /// A batch that the shard has already needs no memory, and must be reported as saved.
    fn check_write(&self, writer: &WriterTag, batch: &[u8], fit: Fit) -> Result<(), Refusal> {
        writer
            .batch
            .iter()
            .try_for_each(|numbered| screening::check_number(numbered, self.tables_at_end()))?;
        check_memory(fit).or_else(|full| match self.machine.state().writers.judge(writer) {
            Ok(held) if batch::sections(batch).flatten().all(|section| held.contains(&section.table)) => {
                Ok(())
            }
            Err(Refusal::Fenced) => Err(Refusal::Fenced),
            _ => Err(full),
        })
    }

    /// At each tick. See [`crate::push::Aging`].
    pub(super) fn age(&mut self, cx: &mut Context) {
        if !self.is_in_office() || (self.durable && cx.disk.log_full) || self.has_too_few_replicas(cx) {
            return;
        }
        if self.tables_at_end().tables.iter().all(|it| it.spec.expire_after_s.is_none()) {
            let has_sessions = self.machine.state().sessions.len() > 0;
            self.leader_mut().aging.rest(cx.now, has_sessions);
        }
        let Some(rows) = self.rows_to_sweep_each_second() else { return };
        // No push can keep a row alive while its table is being restored.
        if self
            .machine
            .state()
            .tables
            .tables
            .iter()
            .any(|it| it.staged.is_some() && it.spec.expire_after_s.is_some())
        {
            return;
        }
        let (age_s, leader) = (self.machine.state().age_s, self.leader_mut());
        if let Some(sweep) = leader.aging.poll(cx.now, age_s, rows, leader.oldest_unanswered()) {
            self.propose(cx, Command::Sweep(sweep), Bytes::new());
        }
    }

    /// `None` if no table's rows expire.
    fn rows_to_sweep_each_second(&self) -> Option<u64> {
        let share = |(table, rows): &(_, u64)| {
            Some(
                rows / u64::from(Sweep::pass_s(
                    self.machine.state().tables.get(*table)?.spec.expire_after_s?,
                )),
            )
        };
        self.machine.rows().counts().iter().filter_map(share).reduce(|sum, rows| sum + rows)
    }
}

fn check_memory(fit: Fit) -> Result<(), Refusal> {
    match fit {
        Fit::Fits(_) => Ok(()),
        Fit::TooMuch => Err(Refusal::OutOfMemory),
        Fit::OutOfDisk => Err(Refusal::OutOfDisk),
        Fit::Crowded => Err(Refusal::Invalid(CROWDED.into())),
    }
}
