//! What the fuzzers have found, written out. Unlike their inputs, these mean the same after the protocol changes.
//! Also what takes a changed note to bring about.

use embedps_protocol::peer::{Beat, Body, Note, RaftKind};
use embedps_protocol::{Command, Entry, Phase, Position, Time};
use embedps_replica::disk::Trust;

use crate::node::Attack;

/// Runs three nodes through a restart of all, and lets `tamper` change each note. It must find some to change.
fn restart_with(trust: Trust, mut tamper: impl FnMut(&mut Note) -> bool) -> Attack<'static> {
    let mut attack = Attack::begin(&[]);
    (0..3).for_each(|node| attack.cluster.restart(node, Some(trust)));
    let mut changed = false;
    for _ in 0..200 {
        let notes = attack.cluster.in_flight.iter_mut().flat_map(|(_, frame)| &mut frame.notes);
        notes.for_each(|note| changed |= tamper(note));
        attack.round();
    }
    assert!(changed);
    attack
}

#[test]
fn entries_in_a_vote_do_not_reach_the_log() {
    let stowaway = Entry {
        position: Position { term: 1, index: 1 << 40, ..Position::default() },
        command: Command::Noop,
        payload: "".into(),
    };
    let mut attack = restart_with(Trust::Current, |note| match note {
        Note::Replica { body: Body::Raft(message), .. } if message.kind == RaftKind::VoteResponse => {
            message.entries.push(stowaway.clone());
            true
        }
        _ => false,
    });
    attack.expect_service();
}

#[test]
fn a_vote_from_an_earlier_life_elects_nobody() {
    let mut attack = restart_with(Trust::Unproven, |note| match note {
        Note::Replica { lives, body: Body::Raft(message), .. } if message.kind == RaftKind::VoteResponse => {
            lives.0.clear();
            true
        }
        _ => false,
    });
    let machines = attack.cluster.machines.iter();
    let mut replicas = machines.flat_map(|machine| machine.node.report(Time::default()).replicas);
    assert!(replicas.all(|replica| replica.phase != Phase::Leading), "an earlier life's vote counts");
    attack.expect_service();
}

fn has_halted(attack: &Attack) -> bool {
    let machines = attack.cluster.machines.iter();
    machines.flat_map(|machine| machine.node.report(Time::default()).replicas).any(|it| it.halted.is_some())
}

/// So it looks to a follower when a majority has forgotten its votes, and has elected another in the same term.
#[test]
fn an_append_from_a_second_leader_of_a_term_halts_its_follower() {
    let attack = restart_with(Trust::Current, |note| match note {
        Note::Replica { body: Body::Raft(message), .. } if message.kind == RaftKind::Append => {
            message.position.reign.0 ^= 1;
            true
        }
        _ => false,
    });
    assert!(has_halted(&attack), "two logs are spliced");
}

#[test]
fn a_follower_halts_when_its_leader_has_committed_another_entry_in_the_place_of_its_own() {
    let attack = restart_with(Trust::Current, |note| match note {
        Note::Replica { committed: Some(committed), body: Body::Status(status), .. }
            if matches!(status.beat, Some(Beat::Leads { .. })) =>
        {
            committed.reign.0 ^= 1;
            true
        }
        _ => false,
    });
    assert!(has_halted(&attack), "two histories go on");
}

/// So it looks to a deposed leader, whose appends nobody takes, when its successor has committed an older entry.
#[test]
fn a_leader_that_lacks_a_committed_entry_does_not_halt_by_itself_within_its_term() {
    let mut attack = Attack::begin(&[]);
    for _ in 0..40 {
        for (_, frame) in &mut attack.cluster.in_flight {
            frame.notes.retain(|note| !matches!(note, Note::Replica { body: Body::Raft(_), .. }));
            for note in &mut frame.notes {
                if let Note::Replica { committed: Some(committed), body: Body::Status(status), .. } = note
                    && matches!(status.beat, Some(Beat::Follows { .. }))
                {
                    committed.index = 1000;
                }
            }
        }
        attack.round();
    }
    assert!(attack.cluster.machines.iter().any(|it| it.node.coverage().contains_key("halt proposed")));
    assert!(!has_halted(&attack), "a false alarm");
}
