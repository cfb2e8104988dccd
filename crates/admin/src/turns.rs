//! Runs of `embedps recover` take turns.
//!
//! Two that chose different nodes for a group would begin two histories, which halt when they meet. So a run holds the turn
//! of every node that has something of its groups, from its last look at the cluster until its orders are carried out.
//! The next one then sees what it has done. Nodes that do not answer are passed over, so safety rests on none of this.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use embedps_protocol::{Address, Answer, Op, TURN_LEASE};
use futures_util::future::{Either, join_all, select};

use crate::ask::QUICK;
use crate::patience::RETRY_PAUSE;
use crate::{Error, Io, Recovery, RecoveryPlan};

const RENEWAL_PAUSE: Duration = Duration::from_millis(500);
/// A node that misses the end of a turn lets it run out.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(250);

struct Turn<'a, I> {
    io: &'a I,
    run: u64,
    nodes: BTreeSet<&'a Address>,
}

impl<I: Io> Recovery<'_, I> {
    /// Does the work while no other run does any on the plan's nodes.
    pub(crate) async fn in_turn<T>(
        &self,
        plan: &RecoveryPlan,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let nodes =
            plan.restarts.iter().flat_map(|it| it.remains.iter().map(|it| &it.node).chain([&it.node]));
        let turn = Turn { io: self.io, run: self.io.random(), nodes: nodes.collect() };
        let outcome = async {
            turn.take().await?;
            match select(pin!(work), pin!(turn.keep())).await {
                Either::Left((outcome, _)) => outcome,
            }
        };
        let outcome = outcome.await;
        turn.release().await;
        outcome
    }
}

impl<I: Io> Turn<'_, I> {
    /// Waits for long enough that the turn of a killed run ends.
    async fn take(&self) -> Result<(), Error> {
        let deadline = self.io.now() + 2 * TURN_LEASE;
        loop {
            let holders = join_all(self.nodes.iter().map(|node| self.ask(node, true, QUICK))).await;
            let Some(other) = holders.into_iter().flatten().filter(|run| *run != self.run).min() else {
                return Ok(());
            };
            if self.io.now() >= deadline {
                let why = "nothing was changed: another `embedps recover` is at work. Run this one again if that fails";
                return Err(Error::Invalid(why.into()));
            }
            // Of two that each have some of the nodes, one must let go.
            if other < self.run {
                self.release().await;
            }
            self.io.sleep(RETRY_PAUSE).await;
        }
    }

    /// Each node by itself, so that a silent one costs no other's turn.
    async fn keep(&self) -> Infallible {
        let renew = async |node: &&Address| -> Infallible {
            loop {
                self.ask(node, true, QUICK).await;
                self.io.sleep(RENEWAL_PAUSE).await;
            }
        };
        join_all(self.nodes.iter().map(renew)).await;
        std::future::pending().await
    }

    async fn release(&self) {
        join_all(self.nodes.iter().map(|node| self.ask(node, false, RELEASE_TIMEOUT))).await;
    }

    /// The run that has this node's turn, if it tells of one.
    async fn ask(&self, node: &Address, is_wanted: bool, timeout: Duration) -> Option<u64> {
        match self.io.ask(node, None, Op::Turn { run: self.run, is_wanted }, timeout).await {
            Ok(Ok(Answer::Turn(holder))) => holder,
            _ => None,
        }
    }
}
