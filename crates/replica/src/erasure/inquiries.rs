//! Asks a group's voters whether they hold an entry, as a replica that [parts](crate::trust::Parting) would.
//!
//! An answer counts only for a few seconds after its question, since the members may have lost their disks by then.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::peer::{Body, Note};
use embedps_protocol::{HashRange, History, Position, ReplicaId, ShardId};
use rand::Rng;

use super::Contents;
use super::question::Question;
use crate::context::{Env, Outbox};
use crate::nonce::nonce;

/// A question is repeated each election timeout, and all answers are forgotten after so many.
const ROUNDS: u64 = 10;

/// What the members have lately said. Better answers are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    Unproven,
    /// They hold the entry, but are a minority, as after `recover`. Or they have it in memory alone.
    Held,
    Safe,
}

#[derive(Default)]
pub(crate) struct Inquiries {
    /// The name under which it asks. No replica has it.
    asker: Option<ReplicaId>,
    asked: BTreeSet<(ShardId, Position)>,
    answers: BTreeMap<(ShardId, Position), Verdict>,
}

impl Inquiries {
    /// At each tick.
    pub(crate) fn tick(&mut self, env: &Env) {
        let round_ticks = env.limits.election_ticks as u64;
        if env.ticks.is_multiple_of(round_ticks * ROUNDS) {
            *self = Self::default();
        } else if env.ticks.is_multiple_of(round_ticks) {
            self.asked.clear();
        }
    }

    /// Asks about files of the shard, unless it has just done so.
    pub(crate) fn judge(
        &mut self,
        (env, out, rng): (&Env, &mut Outbox, &mut impl Rng),
        shard: ShardId,
        contents: &Contents,
    ) -> Verdict {
        let question = env.map.as_ref().and_then(|map| contents.question(map, shard));
        question.map_or(Verdict::Unproven, |it| self.ask((env, out, rng), it))
    }

    /// Asks the other shards that now own a part of the range which files of this shard had at that entry.
    ///
    /// An heir has all that its parent had, unless `recover` has restarted it. Then it must hold the entry, which proves
    /// something only if that `is_last` of the files.
    pub(crate) fn ask_heirs(
        &mut self,
        (env, out, rng): (&Env, &mut Outbox, &mut impl Rng),
        shard: ShardId,
        (range, entry): (HashRange, Position),
        is_last: bool,
    ) -> Verdict {
        let Some(map) = &env.map else { return Verdict::Unproven };
        let heirs = map.ranges.shares(range).map(|(owner, _)| owner).filter(|it| *it != shard);
        let verdicts = heirs.map(|heir| {
            let since = map.shards[heir.0 as usize].members.index;
            let question = match History::has_begun_between(entry.index, since) {
                false => Question::of_life(heir),
                true if is_last => Question { shard: heir, entry, claim: None },
                true => return Verdict::Unproven,
            };
            self.ask((env, out, rng), question)
        });
        verdicts.min().unwrap_or(Verdict::Safe)
    }

    /// Whether a checkpoint whose pushes are [safe](Verdict::Safe) may go.
    ///
    /// In memory mode a repair does not wait for a disk that has no room, so all voters may have an old checkpoint or none.
    /// Should they crash, this one is the best that `recover` could find.
    pub(crate) fn may_do_without_checkpoint(
        &mut self,
        (env, out, rng): (&Env, &mut Outbox, &mut impl Rng),
        shard: ShardId,
    ) -> bool {
        !env.is_in_memory(shard)
            || env.map.as_ref().is_some_and(|map| map.ranges.is_abandoned(shard))
            || self.ask((env, out, rng), Question::of_life(shard)) == Verdict::Safe
    }

    fn ask(&mut self, (env, out, rng): (&Env, &mut Outbox, &mut impl Rng), question: Question) -> Verdict {
        let Question { shard, entry, claim } = question;
        let verdict = self.answers.get(&(shard, entry)).copied().unwrap_or(Verdict::Unproven);
        if let Some(members) = env.placement(shard).map(|it| &it.members)
            && verdict != Verdict::Safe
            && self.asked.insert((shard, entry))
        {
            let from = *self.asker.get_or_insert_with(|| ReplicaId(nonce(rng)));
            for voter in &members.voters {
                let note = Note::Replica {
                    shard,
                    from,
                    to: voter.id,
                    lives: Default::default(),
                    history: members.history.id,
                    committed: Some(claim.unwrap_or_default()),
                    last_update: None,
                    body: Body::Parting { last_update: entry, is_sure: claim.is_some() },
                };
                out.send(&voter.node, note);
            }
        }
        verdict
    }

    /// A note has come for a replica that is not here.
    pub(crate) fn hear(&mut self, env: &Env, shard: ShardId, to: ReplicaId, body: &Body) {
        if let Body::Dismissed { members, last_update, is_sure: true, .. } = body
            && self.asker == Some(to)
            && env.placement(shard).is_some_and(|it| {
                it.members.history.id == members.history.id && !it.members.is_newer_than(members)
            })
        {
            let verdict = if env.is_held_by_majority(members) { Verdict::Safe } else { Verdict::Held };
            self.answers.insert((shard, *last_update), verdict);
        }
    }
}
