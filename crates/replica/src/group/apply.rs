//! Feeds the committed entries to the [machine](crate::machine), and carries out what they mean for the rest of the replica.

use super::{Replica, Stage};
use crate::consensus::Role;
use crate::context::Context;
use crate::machine::{Applied, Event, Host};

impl Replica {
    /// Applies committed entries, as far as the rows keep up.
    pub(super) fn apply_committed(&mut self, cx: &mut Context) {
        while let Some(Applied { entry, outcome, event }) = self.apply_next(cx) {
            match event {
                Some(Event::Pushed { rows }) if self.is_leader() => self.client_rows += rows,
                Some(Event::NewMembers) => self.follow_members(cx),
                Some(Event::TableCameBack) => {
                    self.abandon_uncut_checkpoint(cx);
                    if !self.is_whole() {
                        self.restart_copy(cx);
                    }
                }
                Some(Event::Halt(loss)) => self.halt(cx, loss),
                Some(Event::Pushed { .. }) | None => {}
            }
            if let Some(leader) = &mut self.leader {
                leader.handle_applied(&entry, outcome);
            }
        }
    }

    fn apply_next(&mut self, cx: &mut Context) -> Option<Applied> {
        let host = Host {
            commit: self.meta.commit,
            history: &self.meta.members.history,
            history_age: self.history_age(cx),
            is_exact: matches!(self.stage, Stage::Joined { .. }),
        };
        self.machine.apply_next(&cx.env, &mut cx.out, &mut cx.memory, self.engine.log_mut(), &host)
    }

    fn follow_members(&mut self, cx: &mut Context) {
        let members = self.machine.members().clone();
        self.peers.meet_all(&members);
        if let Some((role, term)) = self.engine.role().zip(self.engine.term()) {
            if !members.is_voter(self.meta.id) && role != Role::Follower {
                cx.cover("leader or candidate removed");
                self.engine.step_down(term);
            }
            self.recount(cx);
            self.absorb(cx, Vec::new());
        }
        self.adopt_members(cx, members);
    }

    pub(crate) fn end_cut_for_room(&mut self, cx: &mut Context, index: u64) {
        self.machine.end_cut_for_room(&mut cx.out, index);
    }
}
