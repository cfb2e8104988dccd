//! Which entry a leader makes of a push: the push itself, a refusal, or the repeat of an earlier answer.
//!
//! Pushes are vetted against the sessions and tables as they will be at the end of the log, so many can be under
//! way at once. Whether an entry takes effect is still decided when it is applied ([`crate::push::sessions`]).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use embedps_protocol::codec::MAX_PAYLOAD_BYTES;
use embedps_protocol::{
    ClusterMap, Command, Decline, Epoch, Level, PushTag, Refusal, Serial, SessionId, SplitStep, Team,
    Tenancy, Time, WriterTag, codec,
};
use embedps_table::{PushVersion, TableSet, batch};

use super::Requests;
use super::lost_tables::LostTables;
use super::room::Fit;
use crate::Screened;
use crate::asker::Asker;
use crate::context::{Env, Outbox};
use crate::grants::Openings;
use crate::memory::Charges;
use crate::push::screening;
use crate::push::writers::Addition;
use crate::view::View;

const CROWDED: &str = "too many of a table's rows would have like hashes for the shard to be copied; use other \
    IDs, or more shards";

/// A push that has found room, or been told that there is none.
pub(super) struct Push {
    pub(super) team: Team,
    pub(super) tag: PushTag,
    pub(super) writer: Option<Box<WriterTag>>,
    pub(super) tables_version: u64,
    pub(super) batch: Bytes,
    pub(super) screened: Option<Screened>,
    pub(super) fit: Fit,
}

/// The entry for a request.
#[derive(Debug)]
pub(crate) struct Vetted {
    /// Another entry that must go into the log just before it.
    pub(crate) before: Option<Command>,
    pub(crate) command: Command,
    pub(crate) payload: Bytes,
}

impl From<Command> for Vetted {
    fn from(command: Command) -> Self {
        Self { before: None, command, payload: Bytes::new() }
    }
}

#[derive(Default)]
pub(super) struct Vetting {
    /// Sessions' next sequence numbers, as they will be at the end of the log.
    next_sequences: BTreeMap<SessionId, u64>,
    openings: Openings,
    /// What teams' entries add to the writers.
    writer_charges: Charges,
    /// In a child, the bequest that will be next at the end of the log, if this leader has logged any.
    next_bequest: Option<Serial>,
    /// When it last turned a push away because its client knew newer tables.
    declined_for_tables: Option<Time>,
    pub(super) lost_tables: LostTables,
}

impl Vetting {
    pub(super) fn tick(&mut self, env: &Env) {
        self.openings.tick(env.now, env.limits.push_patience);
    }

    pub(super) fn handle_applied(&mut self, command: &Command) {
        if let Command::Push(tag) | Command::Write(tag, _) | Command::Refuse(tag, _) = command
            && self.next_sequences.get(&tag.session) == Some(&tag.sequence.wrapping_add(1))
        {
            self.next_sequences.remove(&tag.session);
        }
    }

    /// Whether a client has lately seemed to know newer tables.
    pub(super) fn lacks_tables(&self, env: &Env) -> bool {
        self.declined_for_tables.is_some_and(|at| env.now - at < env.limits.push_patience)
    }

    /// Whether the `added` writers fit in their team's share, to which they are then charged. Declines if that depends on unapplied entries.
    pub(super) fn let_in(
        &mut self,
        view: &View,
        tables: &TableSet,
        added: Option<Addition>,
    ) -> Result<bool, Decline> {
        let Some(added) = added else { return Ok(true) };
        let logged_bytes = self.writer_charges.after(view.machine.applied()) as usize;
        let session_bytes = view.env.limits.session_bytes / view.env.replicas.max(1);
        if !view.machine.state().writers.is_within_share(&added, logged_bytes, session_bytes, tables) {
            return if logged_bytes == 0 { Ok(false) } else { Err(Decline::Busy) };
        }
        self.writer_charges.add(view.env.ticks, view.log().last().index + 1, added.bytes() as u64);
        Ok(true)
    }

    /// No opening may end a session of its own team that is new, or still waits for its first turn. Its client would open another and go to
    /// the back of the line, so with more clients than sessions, hardly any would get anything done.
    pub(super) fn vet_command(
        &mut self,
        view: &View,
        out: &mut Outbox,
        inbox: &Requests,
        team: Team,
        command: Command,
    ) -> Result<Vetted, Decline> {
        let is_owned = command.names_its_team() && view.machine.state().level() >= Level::SECOND;
        let team = if is_owned { team } else { Team::UNCONFINED };
        let vetted = Vetted { before: None, command, payload: team.to_payload() };
        let Command::OpenSession { key, max_sessions, .. } = vetted.command else { return Ok(vetted) };
        // Until the last one is applied, there is no telling whom this one would end.
        let is_next =
            self.openings.is_next(team, key) && self.openings.last_index() <= view.machine.applied();
        let new_after = view.machine.applied_earlier().unwrap_or(0);
        let may_end = |(session, has_pushed): (SessionId, bool)| {
            is_next && session.index <= new_after && (has_pushed || !inbox.is_waiting(session))
        };
        // A push that is in the log spares its session, and any other may end in its place.
        let sessions = &view.machine.state().sessions;
        let is_spared = |id| self.next_sequences.get(&id).copied() > sessions.next_sequence(id);
        let doomed: Vec<_> = sessions.would_end_of(team, max_sessions as usize).collect();
        let is_unsure = doomed.iter().any(|(id, _)| is_spared(*id));
        if !doomed.into_iter().all(may_end) || (is_unsure && !sessions.all_of(team).all(may_end)) {
            out.cover("opening declined until its turn");
            self.openings.keep_place(view.env.now, team, key);
            return Err(Decline::Busy);
        }
        self.openings.admit(team, key, view.engine.log().last().index + 1);
        Ok(vetted)
    }

    /// A step that will be ignored is logged for its answer alone.
    pub(super) fn vet_split(
        &mut self,
        view: &View,
        asker: Asker,
        step: Box<SplitStep>,
        payload: Bytes,
        fit: Fit,
    ) -> Result<Vetted, Decline> {
        let (&SplitStep::Inherit(serial, _), Some(Tenancy::Filling { range, next, .. })) =
            (&*step, view.tenancy())
        else {
            return Ok(Command::Split(step).into());
        };
        let next = self.next_bequest.unwrap_or(next);
        if asker.epoch != Epoch::of(Some(range)) {
            Err(Decline::NotHere)
        } else if serial < next {
            Ok(Command::Split(step).into())
        } else if serial > next && serial.number > 0 {
            Err(Decline::Gap)
        } else if fit == Fit::TooMuch {
            Err(Decline::Busy)
        } else {
            self.next_bequest = Some(serial.next());
            Ok(Vetted { before: None, command: Command::Split(step), payload })
        }
    }

    /// The entry for a push. Even a refusal goes through the log, so that it holds for every retry, and so
    /// that a deposed leader cannot give one.
    pub(super) fn vet_push(
        &mut self,
        view: &View,
        out: &mut Outbox,
        inbox: &mut Requests,
        tables: &TableSet,
        push: Push,
    ) -> Result<Vetted, Decline> {
        let Push { team, tag, writer, tables_version, batch, screened, fit } = push;
        let proposed = self.next_sequences.get(&tag.session).copied();
        match proposed.or_else(|| view.machine.state().sessions.next_sequence(tag.session)) {
            Some(next) if tag.sequence == next => {}
            Some(next) if tag.sequence > next && tag.answered_below <= next => {
                out.cover("push declined for a gap");
                return Err(Decline::Gap);
            }
            next => {
                out.counters.repeated_pushes += 1;
                // Its answer is that the session has ended, but its rows must stay alive as if it were refused.
                let (level, why) =
                    (view.machine.state().level(), Refusal::Invalid("the session has ended".into()));
                let keeping = next.is_none().then(|| refuse(level, tables, tag, why, &batch));
                let keeping = keeping.filter(|it| it.before.is_some() || !it.payload.is_empty());
                return Ok(keeping.unwrap_or(Command::Repeat(tag).into()));
            }
        }
        let version @ PushVersion { tables_version, .. } = tables_version.into();
        if tables_version > tables.version {
            self.declined_for_tables = Some(view.env.now);
            return Err(Decline::Behind);
        }
        let map = view.env.map.clone().ok_or(Decline::Uninitialized)?;
        let added = writer.as_ref().and_then(|it| view.machine.state().writers.added_by_push(team, it));
        let is_let_in = self.let_in(view, tables, added)?;
        self.next_sequences.insert(tag.session, tag.sequence + 1);
        inbox.count_pusher(tag.session);
        let verdict = screening::check(&batch, (map.seed, view.range()), tables, screened.as_ref());
        let verdict = verdict.and_then(|()| self.lost_tables.check(view, &batch));
        let verdict = verdict.and_then(|()| screening::check_names(&batch, tables, version));
        let verdict = verdict.and_then(|()| screening::check_sparing(&batch, tables, map.level));
        let verdict = verdict.and_then(|()| screening::check_packing(&batch, map.level));
        let verdict = verdict.and_then(|()| check_size(view, &map, &batch)).and_then(|()| match &writer {
            Some(writer) => check_follower(tables, tables_version, writer, &batch)
                .and_then(|()| check_write(view, tables, writer, &batch, fit)),
            None => check_memory(fit),
        });
        match verdict.and_then(|()| is_let_in.then_some(()).ok_or(Refusal::TooManyWriters)) {
            Ok(()) => {
                let command = writer.map_or(Command::Push(tag), |writer| Command::Write(tag, writer));
                Ok(Vetted { before: None, command, payload: batch })
            }
            Err(refusal) => {
                out.cover("push refused");
                out.counters.refused_pushes += 1;
                Ok(refuse(view.machine.state().level(), tables, tag, refusal, &batch))
            }
        }
    }
}

pub(super) fn check_size(view: &View, map: &ClusterMap, batch: &[u8]) -> Result<(), Refusal> {
    let max_bytes = map.max_part_bytes(view.members());
    if batch.len() as u64 > max_bytes { Err(Refusal::TooLarge { max_bytes }) } else { Ok(()) }
}

/// A follower's push may have been under way for as long as an outage has lasted, and the copy may have been trained meanwhile.
pub(super) fn check_follower(
    tables: &TableSet,
    known_version: u64,
    writer: &WriterTag,
    batch: &[u8],
) -> Result<(), Refusal> {
    let copy = batch::sections(batch).flatten().next().and_then(|section| tables.get(section.table));
    let promoted = copy.filter(|it| it.version > known_version && it.is_retuned());
    let mut names = promoted.into_iter().flat_map(|it| it.former_names.iter().chain([&it.name]));
    if names.any(|name| *writer.name == WriterTag::name_of_follower(name)) {
        return Err(Refusal::Invalid("the copy's optimizer has changed since its follower opened it".into()));
    }
    Ok(())
}

/// A batch that the shard has already needs no memory, and must be reported as saved.
fn check_write(
    view: &View,
    tables: &TableSet,
    writer: &WriterTag,
    batch: &[u8],
    fit: Fit,
) -> Result<(), Refusal> {
    writer.batch.iter().try_for_each(|numbered| screening::check_number(numbered, tables))?;
    check_memory(fit).or_else(|full| match view.machine.state().writers.judge(writer) {
        Ok(held) if batch::sections(batch).flatten().all(|section| held.contains(&section.table)) => Ok(()),
        Err(Refusal::Fenced) => Err(Refusal::Fenced),
        _ => Err(full),
    })
}

fn check_memory(fit: Fit) -> Result<(), Refusal> {
    match fit {
        Fit::Fits(_) => Ok(()),
        Fit::TooMuch => Err(Refusal::OutOfMemory),
        Fit::OutOfDisk => Err(Refusal::OutOfDisk),
        Fit::Crowded => Err(Refusal::Invalid(CROWDED.into())),
    }
}

/// A refusal carries the batch's IDs, so that their rows do not expire. Where it cannot name them all, an entry before it keeps whole tables.
fn refuse(level: Level, tables: &TableSet, tag: PushTag, refusal: Refusal, payload: &[u8]) -> Vetted {
    let batch = codec::named_rows(payload);
    let kept = Some(batch::keeping(batch, tables)).filter(|it| it.len() <= MAX_PAYLOAD_BYTES);
    let mut unread =
        codec::kept_ids(payload).map_or_else(BTreeSet::new, |it| batch::unread_tables(it, tables));
    if kept.is_none() {
        unread.extend(batch::sections(batch).flatten().map(|section| section.table));
    }
    unread.retain(|id| tables.get(*id).is_some_and(|table| table.spec.expire_after_s.is_some()));
    Vetted {
        before: (!unread.is_empty()).then(|| match level {
            Level::FIRST => Command::KeepAll,
            _ => Command::KeepTables(unread.into_iter().collect()),
        }),
        command: Command::Refuse(tag, refusal),
        payload: kept.unwrap_or_default().into(),
    }
}
