//! One run of `embedps recover --force`, which may meet a shard that still serves.

use super::replica::{Entry, Replica};
use super::{Flaw, LOSS, NEEDLESS, Rules, State};
use crate::search::Steps;

#[derive(Clone, Hash)]
pub(super) struct Command {
    has_snapshot: bool,
    planned: Source,
    /// Whether the operator has named that.
    is_kept: bool,
    has_stopped: bool,
}

#[derive(Clone, Hash, PartialEq)]
struct Source {
    copy: Replica,
    /// Whether it has every push of its entries.
    is_whole: bool,
}

impl State {
    pub(super) fn end_command(&mut self) {
        self.command = None;
        self.nodes.iter_mut().for_each(|node| node.answers = false);
    }
}

impl Rules {
    pub(super) fn run_command(&self, state: &State, steps: &mut Steps<State>) {
        match &state.command {
            None if state.left.recovers > 0 => self.plan(state, steps),
            None => {}
            Some(command) if !command.has_stopped => {
                steps.push(("the replicas stop", state.after(|it| self.stop(it))));
            }
            Some(command) => steps.push(("the history begins", state.after(|it| self.begin(it, command)))),
        }
    }

    fn plan(&self, state: &State, steps: &mut Steps<State>) {
        for (heard, has_snapshot) in (1..8).flat_map(|heard| [(heard, false), (heard, true)]) {
            if has_snapshot && state.snapshot.is_none() {
                continue;
            }
            let seen = state.after(|it| (0..3).for_each(|at| it.nodes[at].answers = heard >> at & 1 == 1));
            let sources = self.sources(&seen, has_snapshot);
            let chosen = self.choose(&sources, None);
            let is_needless = chosen.is_none() && can_tell(&seen, &sources);
            for planned in sources.iter().filter(|it| chosen.is_none_or(|chosen| chosen == *it)) {
                let (planned, is_kept) = (planned.clone(), chosen.is_none());
                let command = Some(Command { has_snapshot, planned, is_kept, has_stopped: false });
                let name = if is_kept { "the operator names a source" } else { "a plan is drawn" };
                steps
                    .push((name, State { command, broken: is_needless.then_some(NEEDLESS), ..seen.clone() }));
            }
        }
    }

    fn stop(&self, state: &mut State) {
        for node in state.nodes.iter_mut().filter(|it| it.answers) {
            node.votes = false;
            if let Some(copy) = node.copy.as_mut().filter(|_| self.flaw == Some(Flaw::ForgetsCommit)) {
                copy.committed = copy.log.len();
            }
        }
        state.command.iter_mut().for_each(|command| command.has_stopped = true);
    }

    fn begin(&self, state: &mut State, command: &Command) {
        let sources = self.sources(state, command.has_snapshot);
        let chosen = match self.flaw {
            Some(Flaw::NoReview) => Some(&command.planned),
            _ => self.choose(&sources, command.is_kept.then_some(&command.planned)),
        };
        let host =
            state.nodes.iter().position(|it| it.answers && it.copy.as_ref() == chosen.map(|it| &it.copy));
        let host = host.or(state.nodes.iter().position(|it| it.answers)).expect("some node answers");
        state.end_command();
        // The command gives up, and the operator gets a new plan.
        let Some(Source { copy, is_whole }) = chosen else { return };
        let held = sources.iter().fold(0, |rows, it| rows | it.copy.rows);
        if held & state.acknowledged & !copy.rows != 0 && !command.is_kept {
            state.broken = Some(LOSS);
        }
        state.histories += 1;
        // Rows to which no lineage leads count as an update of the first entry.
        let base = if *is_whole { copy.clone() } else { Replica { rows: copy.rows, ..Replica::default() } };
        let entry = Entry { history: state.histories, ..state.new_reign(!is_whole && copy.rows != 0) };
        state.commit(base.with(entry, 0), &[host]);
        (0..3).for_each(|at| state.nodes[at].votes = at == host);
        (state.is_ordinary, state.left.recovers) = (false, state.left.recovers - 1);
    }

    /// The most up to date come first, and the snapshot last.
    fn sources(&self, state: &State, has_snapshot: bool) -> Vec<Source> {
        let copies = state.nodes.iter().filter(|it| it.answers).filter_map(|it| it.copy.clone());
        let mut sources = Vec::from_iter(copies.map(|copy| Source { copy, is_whole: true }));
        sources.sort_by_key(|it| std::cmp::Reverse((it.copy.last().reign, it.copy.log.len())));
        sources.extend(state.snapshot.iter().filter(|_| has_snapshot).map(|it| Source {
            copy: it.copy.clone(),
            is_whole: it.is_whole || self.flaw == Some(Flaw::TrustsPartialSnapshots),
        }));
        sources
    }

    fn contains(&self, one: &Source, other: &Source) -> bool {
        let (own, theirs) = (one.copy.ancestry(self.flaw), other.copy.ancestry(self.flaw));
        match self.flaw {
            _ if one == other => true,
            Some(Flaw::RanksByCount) => one.copy.rows.count_ones() >= other.copy.rows.count_ones(),
            _ if !one.is_whole => theirs.last_update == 0,
            Some(Flaw::NoRaftRule) => own.contains(&theirs),
            _ => own.contains(&theirs) || own.overrules(&theirs),
        }
    }

    fn choose<'a>(&self, sources: &'a [Source], kept: Option<&Source>) -> Option<&'a Source> {
        let rivals =
            Vec::from_iter(sources.iter().filter(|it| kept.is_none_or(|kept| self.contains(it, kept))));
        rivals.iter().copied().find(|it| rivals.iter().all(|other| self.contains(it, other)))
    }
}

/// Whether the sources allow no doubt. That is so after an ordinary loss, unless only a snapshot that is not whole has the last
/// entries. After a fork it is so if one source has all rows of the others, and each has an unbroken lineage.
fn can_tell(state: &State, sources: &[Source]) -> bool {
    let is_behind = |it: &Source| {
        let has_it = |other: &Source| {
            [&other.copy.log, &other.copy.inherited].iter().any(|log| log.starts_with(&it.copy.log))
        };
        sources.iter().any(|other| other.is_whole && has_it(other))
    };
    let is_unbroken = |it: &Source| it.is_whole && it.copy.log[0].reign == 0;
    let has_all = |it: &Source| sources.iter().all(|other| other.copy.rows & !it.copy.rows == 0);
    (state.is_ordinary && sources.iter().all(|it| it.is_whole || is_behind(it)))
        || (sources.iter().all(is_unbroken) && sources.iter().any(has_all))
}
