//! One short line of trace for each thing that goes into a node or comes out of it.

use embedps_protocol::peer::{Body, Frame, Note};
use embedps_protocol::{Answer, Entry, MapUpdate, Op, Response};
use embedps_replica::Output;
use embedps_replica::disk::{CheckpointOp, DiskEvent, LogOp, Record};
use embedps_table::Piece;
use tracing::{Level, trace};

use crate::machine::Input;

pub(crate) fn input(input: &Input) {
    if !tracing::enabled!(Level::TRACE) {
        return;
    }
    match input {
        Input::Request(from, request) => match (&request.op, request.id) {
            (Op::Pull { shard, claims, .. }, id) => {
                trace!(%shard, "<- {from} #{id} Pull {:?}", claims.iter().map(|it| it.claim).collect::<Vec<_>>())
            }
            (Op::Push { shard, tag, .. }, id) => trace!(%shard, "<- {from} #{id} {tag:?}"),
            (Op::Recover(it), id) => {
                trace!(shard = %it.shard, history = ?it.history, source = ?it.source, "<- {from} #{id} Recover")
            }
            (op, id) => trace!("<- {from} #{id} {op:?}"),
        },
        Input::Frame(frame) => notes(&format!("<- {}", frame.from), frame),
        Input::Disk(DiskEvent::SetAside { shard, id, kept }) => {
            trace!(%shard, "{id:?} is set aside: {}", kept.is_some())
        }
        Input::Disk(DiskEvent::Entries { shard, ticket, entries }) => {
            trace!(%shard, "disk read {ticket:?}: {:?}", entries.as_deref().map(span));
        }
        Input::Disk(DiskEvent::ReadFailed(shard, _)) => trace!(%shard, "a read fails"),
        Input::Disk(DiskEvent::Piece { shard, ticket, piece }) => {
            trace!(%shard, "disk read {ticket:?}: {:?}", piece.as_ref().map(range));
        }
        Input::Disk(DiskEvent::Written { shard, ticket, ok }) => trace!(%shard, ok, "written {ticket:?}"),
        Input::Disk(DiskEvent::Synced(ticket)) => trace!("synced {ticket:?}"),
        Input::Seed(seed, nodes, _) => trace!("{seed} leads to {nodes:?}"),
        Input::Disk(DiskEvent::Head { .. }) | Input::Rows(..) | Input::Page(..) | Input::Stop => {}
    }
}

pub(crate) fn output(output: &Output) {
    if !tracing::enabled!(Level::TRACE) {
        return;
    }
    match output {
        Output::Response(to, Response { id, result, .. }) => {
            let to = if to.0 == u64::MAX { "op".into() } else { format!("w{}", to.0) };
            match result {
                Ok(Answer::Rows(_)) => trace!("-> {to} #{id} Rows"),
                Ok(Answer::Map(_) | Answer::WorkerMap(_)) => trace!("-> {to} #{id} Map"),
                Ok(answer) => trace!("-> {to} #{id} {answer:?}"),
                Err(decline) => trace!("-> {to} #{id} declined: {decline:?}"),
            }
        }
        Output::Frame(to, _, frame) => notes(&format!("-> {to}"), frame),
        Output::Log(LogOp::Write { ticket, records }) => records.iter().for_each(|record| match record {
            Record::Levels(levels) => trace!("write {ticket:?} {levels:?}"),
            Record::MapDeltas(deltas) => trace!("write {ticket:?} {} changes of the map", deltas.len()),
            Record::Pledge(pledge) => trace!("write {ticket:?} {pledge:?}"),
            Record::Map(map) => trace!("write {ticket:?} map {}", map.version),
            Record::Meta(shard, meta) => trace!(%shard, "write {ticket:?} {meta:?}"),
            Record::Entry(shard, entry) => {
                trace!(%shard, "write {ticket:?} {} {:?}", span(std::slice::from_ref(entry)), entry.command);
            }
            Record::Parked(_) => {}
            Record::Clear(shard) => trace!(%shard, "write {ticket:?} Clear"),
        }),
        Output::Log(op @ (LogOp::Trim { shard, .. } | LogOp::Park { shard } | LogOp::Read { shard, .. })) => {
            trace!(%shard, "{op:?}")
        }
        Output::Log(LogOp::Aside(op)) => trace!("{op:?}"),
        Output::Checkpoint(shard, op) => match op {
            CheckpointOp::Begin(head) => trace!(%shard, "checkpoint Begin {:?}", head.position),
            CheckpointOp::Add { ticket, piece } => trace!(%shard, "checkpoint {ticket:?} {}", range(piece)),
            op => trace!(%shard, "checkpoint {op:?}"),
        },
        Output::MarkLife(life) => trace!("marks {life:?}"),
        Output::Permit(shard, None) => trace!(%shard, "its read permit is withdrawn"),
        Output::Meet(_) | Output::Rows(..) | Output::Page(..) | Output::Permit(..) | Output::Fatal(_) => {}
    }
}

fn notes(way: &str, frame: &Frame) {
    for note in &frame.notes {
        match note {
            Note::Replica { shard, body, .. } => trace!(%shard, "{way} {}", self::body(body)),
            Note::Invite { shard, members, .. } => trace!(%shard, "{way} Invite {members:?}"),
            Note::Map(MapUpdate::Whole(map)) => trace!("{way} map {}", map.version),
            Note::Probe { .. } => trace!("{way} Probe"),
            Note::Forward { from, to, .. } => trace!("{way} Forward from {from} to {to}"),
            Note::Fragment(it) => trace!("{way} Fragment {} at {}", it.id, it.offset),
            note => trace!("{way} {note:?}"),
        }
    }
}

fn body(body: &Body) -> String {
    match body {
        Body::Raft(it) => format!(
            "{:?}{} term={} at={}.{} commit={} {}",
            it.kind,
            if it.reject { " REJECT" } else { "" },
            it.term,
            it.position.term,
            it.position.index,
            it.commit.index,
            span(&it.entries),
        ),
        Body::Parcel { parcel: Some(it), .. } => format!(
            "Parcel start={:?} applied={} {} {}",
            it.start.as_ref().map(|start| start.position),
            it.applied,
            span(&it.entries),
            it.piece.as_ref().map(range).unwrap_or_default(),
        ),
        body => format!("{body:?}"),
    }
}

/// As `term.index`.
fn span(entries: &[Entry]) -> String {
    let place = |entry: &Entry| format!("{}.{}", entry.position.term, entry.position.index);
    match entries {
        [] => String::new(),
        [only] => place(only),
        [first, .., last] => format!("{}..={}", place(first), place(last)),
    }
}

fn range(Piece { from, to, stamp, .. }: &Piece) -> String {
    format!("piece {}/{:x}..{}/{:x} stamp={stamp}", from.table.0, from.hash, to.table.0, to.hash)
}
