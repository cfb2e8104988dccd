//! What a log does to the state at each level. Replicas of two releases must agree on every byte of it; see golden/README.md.

use bytes::Bytes;
use embedps_protocol::{
    Batch, Command, HashRange, Level, PushTag, Refusal, SessionId, ShardId, SplitStep, WriterOp, WriterTag,
};
use embedps_table::{Sweep, TableChanges};

use super::State;
use crate::testing::{Scene, TABLE, gradient, position, tag};

/// From index 2 on.
fn log() -> Vec<Command> {
    let open = Command::OpenSession { key: 9, max_sessions: 2, max_refusal_bytes: 1000 };
    let [first, second] = [2, 3].map(|index| SessionId { index, key: 9 });
    let writers = |op| Command::Writers { op: Box::new(op), max_bytes: 1 << 20 };
    let write = |sequence, holder, number, after| {
        let batch = Some(Batch { number, tables: vec![(TABLE, after)] });
        Command::Write(tag(second, sequence), Box::new(WriterTag { name: "w".into(), holder, batch }))
    };
    vec![
        open.clone(),
        open.clone(),
        Command::Push(tag(first, 0)),
        Command::Push(tag(first, 0)),
        Command::Push(tag(first, 5)),
        Command::Refuse(tag(first, 1), Refusal::OutOfMemory),
        Command::Push(tag(first, 1)),
        Command::Push(PushTag { answered_below: 2, ..tag(first, 2) }),
        writers(WriterOp::Take { name: "w".into(), holder: 4, seen: 0 }),
        write(0, 4, 10, 0),
        write(1, 4, 10, 0),
        write(2, 4, 30, 20),
        write(3, 5, 11, 11),
        Command::Sweep(Sweep { age_s: 300, part: 0, parts: 1 }),
        Command::KeepAll,
        open,
        Command::Push(tag(first, 3)),
        Command::Tables(TableChanges { version: 2, defined: Vec::new(), dropped: vec![TABLE] }),
        Command::Push(tag(second, 4)),
        writers(WriterOp::Forget { name: "w".into(), seen: 4 }),
        Command::CloseSession(second),
        Command::Level(Level::FIRST),
    ]
}

fn states(log: Vec<Command>) -> String {
    let mut scene = Scene::new();
    let mut now = String::new();
    for command in log {
        let has_rows = matches!(command, Command::Push(_) | Command::Write(..));
        scene.apply(command, if has_rows { gradient() } else { Bytes::new() });
        let bytes = scene.machine.state().encode();
        assert_eq!(State::decode(&bytes).unwrap().encode(), bytes);
        now += &format!("entry {}: {}\n", scene.machine.applied(), hex::encode(bytes));
    }
    now
}

#[test]
fn a_log_leaves_the_same_states() {
    let now = states(log());
    assert!(now == include_str!("../../../../golden/level-1/states.txt"), "the states are now:\n{now}");
}

#[test]
fn a_split_leaves_the_same_states() {
    let split = |step| Command::Split(Box::new(step));
    let now = states(vec![
        Command::Level(Level::SECOND),
        split(SplitStep::Renounce { child: ShardId(1) }),
        split(SplitStep::Cede {
            child: ShardId(2),
            range: HashRange { first: 1 << 63, last: u64::MAX },
            seal: position(19),
        }),
    ]);
    assert!(now == include_str!("../../../../golden/level-2/states.txt"), "the states are now:\n{now}");
}
