//! Catches two majorities in one group, from Raft's messages alone.
//!
//! A split group may never get as far as a wrong answer, because an acknowledgement takes more than a commit.
//! It is one fault away from it all the same.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::peer::{RaftKind, RaftMessage};
use embedps_protocol::{Command, HistoryId, Membership, Position, ReplicaId, ShardId};

/// Two runs of `recover` that do not know of each other may use the same terms and indexes.
pub(crate) type Group = (ShardId, HistoryId);

#[derive(Default)]
pub(crate) struct Agreement {
    /// The term of each index that a replica has called committed.
    committed: BTreeMap<(Group, u64), u64>,
    /// The replicas that have spoken in each group, and so have been its members.
    speakers: BTreeMap<Group, BTreeSet<ReplicaId>>,
    /// The index of the newest committed membership that is known to name each replica.
    named_at: BTreeMap<(Group, ReplicaId), u64>,
    /// For each proposed change of members, the earlier speakers that it leaves out.
    left_out: BTreeMap<(Group, Position), Vec<ReplicaId>>,
}

impl Agreement {
    /// A sole voter commits changes without sending them, so one may first be seen after a later member has spoken.
    /// That member was told of its place before it spoke, and is not taken for removed.
    pub(crate) fn saw_members(&mut self, shard: ShardId, members: &Membership) {
        let group = (shard, members.history.id);
        for member in members.members() {
            let index = self.named_at.entry((group, member.id)).or_default();
            *index = members.index.max(*index);
        }
    }

    pub(crate) fn saw_committed(&mut self, group @ (shard, _): Group, commit: Position) {
        let term = *self.committed.entry((group, commit.index)).or_insert(commit.term);
        assert!(
            term == commit.term,
            "two entries are committed at one index: shard {shard}, {commit:?} and that of term {term}"
        );
    }

    pub(crate) fn saw_raft(
        &mut self,
        group @ (shard, _): Group,
        (from, to): (ReplicaId, ReplicaId),
        message: &RaftMessage,
    ) {
        let commit = message.commit;
        self.saw_committed(group, commit);

        let speakers = self.speakers.entry(group).or_default();
        speakers.insert(from);
        for entry in &message.entries {
            if let Command::Members { voters, learners, .. } = &entry.command {
                let is_out = |id: &ReplicaId| voters.iter().chain(learners).all(|member| member.id != *id);
                let is_earlier = |id: &ReplicaId| {
                    self.named_at.get(&(group, *id)).is_none_or(|index| *index <= entry.position.index)
                };
                let left_out = || speakers.iter().copied().filter(is_out).filter(is_earlier).collect();
                self.left_out.entry((group, entry.position)).or_insert_with(left_out);
            }
        }
        if message.kind == RaftKind::PreVote {
            // A committed entry vouches for those before it in its own term.
            let mut known = self.left_out.range((group, Position { index: 0, ..commit })..=(group, commit));
            assert!(
                known.all(|(_, left_out)| !left_out.contains(&to)),
                "a candidate counts on a voter that it knows to be removed: shard {shard}, {to:?}, as of {commit:?}"
            );
        }
    }
}
