//! The operator runs `embedps recover`. That is the [command's own loop](crate::command), and the checks watch its orders.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use embedps_admin::{Error, Lines, Recovery, RecoveryOptions, RecoveryPlan, Reply, Restart};
use embedps_protocol::{Address, Answer, ClusterMap, Op, OrderStep, ShardId};
use tracing::info;

use crate::World;
use crate::command::Circumstances;
use crate::dice::ms;

/// Its `--timeout`.
const TIMEOUT_MS: u64 = 60_000;
/// The errors that the cluster may cause by itself, as when a worker shows a claim meanwhile. No order may fail.
const FAIR_ENDS: [&str; 3] = ["the cluster has changed since", "halted again", "still no service from"];

impl World {
    /// Watches the cluster, and returns the plan with the newest map. It is `None` if the command draws none.
    pub fn watch_and_plan(&mut self, options: &RecoveryOptions) -> Option<(RecoveryPlan, Arc<ClusterMap>)> {
        self.draw_plan(options).map(|(plan, _)| plan).zip(self.map())
    }

    /// Also returns the options, with the operator's answers to the plan's questions.
    pub(crate) fn draw_plan(&mut self, options: &RecoveryOptions) -> Option<(RecoveryPlan, RecoveryOptions)> {
        let (mut options, mut untried) = (options.clone(), Vec::new());
        loop {
            let draw = async |io: &_| Recovery::new(io).plan(&options).await;
            let plan = self.run_command(Circumstances::default(), &mut |_, _, _| (), draw)?;
            if plan.as_ref().is_err_and(|error| error.to_string().contains("an earlier release runs on")) {
                self.count("recover: the operator upgrades the nodes first");
                self.replace_old_release();
                continue;
            }
            let plan = plan.inspect_err(|error| info!("recover draws no plan: {error}")).ok()?;
            let mut answered = choose_sources(&plan, &options);
            if plan.lines.is_undecided && !options.keep.contains_key(&ShardId::CATALOG) {
                untried = self.lines_to_try(&plan.lines);
            }
            if plan.lines.check(&options).is_err() {
                answered.keep.extend(untried.pop().map(|node| (ShardId::CATALOG, node.to_string())));
            }
            if answered == options {
                return Some((plan, options));
            }
            options = answered;
        }
    }

    /// Of several lines of maps, the operator keeps [the one that a story names](Self::kept_line), or else any that is accepted.
    fn lines_to_try(&mut self, lines: &Lines) -> Vec<Address> {
        info!("{lines}");
        let may_have_forked = self.has_rolled_back || self.was_recovered(ShardId::CATALOG);
        assert!(may_have_forked, "recover asks needlessly: {lines}");
        let mut nodes = lines.rivals.iter().flat_map(|line| &line.nodes);
        if let Some(named) = nodes.find(|node| Some(self.numbers[*node]) == self.kept_line) {
            return vec![named.clone()];
        }
        let mut firsts = Vec::from_iter(lines.rivals.iter().filter_map(|line| line.nodes.first().cloned()));
        let turn = self.dice.below(firsts.len());
        firsts.rotate_left(turn);
        firsts
    }

    /// Carries out the plan, unless the command crashes when it has sent so many requests.
    ///
    /// Unless it `waits` for the groups, it is ended once their histories have begun, so that the next faults meet them at their weakest.
    /// `on_begin` is called before each order that begins a history.
    pub(crate) fn run_recover(
        &mut self,
        (plan, options): (&RecoveryPlan, &RecoveryOptions),
        crashes_after: Option<usize>,
        waits: bool,
        mut on_begin: impl FnMut(&mut Self, ShardId),
    ) -> Option<Result<(), Error>> {
        plan.restarts.iter().for_each(|restart| self.expect_restart(restart));
        let run = async |io: &_| {
            let recovery = Recovery::new(io);
            recovery.carry_out(plan, options, None, ms(TIMEOUT_MS), |line| info!("{line}")).await.map(drop)
        };
        let (mut begun, have_all_begun) = (BTreeSet::new(), Cell::new(false));
        let is_interrupted = (!waits).then_some(&have_all_begun);
        let circumstances = Circumstances { crashes_after, is_interrupted, hidden: &[] };
        let mut watch = |world: &mut Self, op: &Op, reply: Option<&Reply>| {
            if let (Op::Recover(order), None) = (op, reply)
                && order.step == OrderStep::Begin
            {
                on_begin(world, order.shard);
            }
            begun.extend(world.watch_order(&plan.restarts, op, reply));
            have_all_begun.set(begun.len() == plan.restarts.len());
        };
        let outcome = self.run_command(circumstances, &mut watch, run);
        let outcome = outcome.or(is_interrupted.filter(|it| it.get()).map(|_| Ok(())));
        info!("recover ends with {outcome:?}");
        if let Some(Err(error)) = &outcome {
            let is_excused = FAIR_ENDS.iter().any(|it| error.to_string().contains(it));
            assert!(is_excused, "recover fails: {error}");
        }
        self.count(match outcome {
            None => "recover: the command crashes",
            Some(Err(_)) => "recover: the command fails",
            Some(Ok(())) => "recover: the command succeeds",
        });
        outcome
    }

    /// Gives only this restart's orders. The nodes that are given up stay out of the command's sight.
    pub fn restart_group(&mut self, restart: Restart, map: &Arc<ClusterMap>) {
        self.expect_restart(&restart);
        let plan = RecoveryPlan { restarts: vec![restart], ..RecoveryPlan::default() };
        let run = async |io: &_| Recovery::new(io).only_give_orders(&plan, map, ms(TIMEOUT_MS)).await;
        let circumstances = Circumstances { hidden: &plan.restarts[0].given_up, ..Circumstances::default() };
        let mut watch = |world: &mut Self, op: &Op, reply: Option<&Reply>| {
            _ = world.watch_order(&plan.restarts, op, reply)
        };
        if let Some(Err(error)) = self.run_command(circumstances, &mut watch, run) {
            panic!("recover fails: {error}");
        }
    }

    /// Returns the group whose history has begun.
    fn watch_order(&mut self, planned: &[Restart], op: &Op, reply: Option<&Reply>) -> Option<ShardId> {
        let order = match op {
            Op::Recover(order) if order.step == OrderStep::Begin => order,
            Op::Split { .. } if reply.is_none() => {
                self.count("disaster: a split is ruled out");
                return None;
            }
            _ => return None,
        };
        let planned = planned.iter().find(|it| it.shard == order.shard);
        match reply {
            None => {
                let undone = planned.filter(|it| it.range == order.range).and_then(|it| it.undoes);
                let pending = undone.filter(|child| self.ranges().parent_of(*child).is_some());
                assert!(
                    pending.is_none(),
                    "a late message could still end a split that recover undoes: {pending:?}"
                );
            }
            Some(Ok(Ok(Answer::Done))) => {
                if planned.is_some_and(|it| it.source != order.source) {
                    self.count("disaster: another source is chosen after the stop");
                }
                self.referee.tenancies.saw_restart(order.shard);
                return Some(order.shard);
            }
            Some(_) => {}
        }
        None
    }
}

/// Where the plan asks, the operator keeps the source for which it shows the most pushes.
fn choose_sources(plan: &RecoveryPlan, options: &RecoveryOptions) -> RecoveryOptions {
    let mut options = options.clone();
    let pushes = |what: &str| what.split(' ').find_map(|word| word.parse::<u64>().ok());
    for fork in &plan.forks {
        info!("{fork}");
        let best = fork.sources.iter().rev().max_by_key(|(_, what)| pushes(what));
        options.keep.extend(best.map(|(name, _)| (fork.shard, name.clone())));
    }
    options
}
