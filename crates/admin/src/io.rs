//! All that `embedps recover` and a survey need from the world: requests, time and chance.
//!
//! Their logic is written against [`Io`] alone, so the future of a run is a state machine that opens no socket and reads no clock.
//! [`Admin`] drives it over the network. The simulator drives the same one step by step, and may drop it at any step.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};

use embedps_net::Callee;
use embedps_protocol::{Address, Answer, ClusterId, ClusterMap, Op, ShardId, WorkerMap};
use tokio::time::Instant;

use crate::ask::{Question, Reply};
use crate::caller::Caller;
use crate::{Admin, Error};

/// The world, as an operator's command sees it.
pub trait Io {
    /// Since any fixed moment. It never goes back.
    fn now(&self) -> Duration;

    /// By the wall clock, which may be wrong.
    fn since_epoch(&self) -> Duration;

    /// For the names of a run and of its histories.
    fn random(&self) -> u64;

    /// How long a node may take over what it answers from memory.
    fn quick(&self) -> Duration;

    /// Lets that time pass.
    fn sleep(&self, span: Duration) -> impl Future<Output = ()>;

    /// Sends one request, and gives up on it after `limit` of silence.
    fn call(
        &self,
        node: &Address,
        callee: Callee,
        question: Question,
        limit: Duration,
    ) -> impl Future<Output = Reply>;

    /// Asks the shard's voters until one answers, for as long as the `patience` lasts. A refusal is an error.
    fn ask_shard(
        &self,
        routes: Arc<WorkerMap>,
        shard: ShardId,
        op: Op,
        patience: Duration,
    ) -> impl Future<Output = Result<Answer, Error>>;

    /// The addresses that the operator has given. They need not be their nodes' names.
    fn seeds(&self) -> &[Address];

    /// The map of any node that the operator has named.
    fn first_map(&self) -> impl Future<Output = Result<Arc<ClusterMap>, Error>>;

    /// Fails if one of those nodes belongs to another cluster.
    fn check_seeds(&self, cluster: ClusterId) -> impl Future<Output = Result<(), Error>>;

    /// [Calls](Self::call) the member of exactly this name.
    fn ask(
        &self,
        node: &Address,
        cluster: Option<ClusterId>,
        question: impl Into<Question>,
        limit: Duration,
    ) -> impl Future<Output = Reply> {
        self.call(node, Callee::Member(cluster), question.into(), limit)
    }
}

impl Io for Admin {
    fn now(&self) -> Duration {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        START.elapsed()
    }

    fn since_epoch(&self) -> Duration {
        UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn random(&self) -> u64 {
        embedps_net::random()
    }

    fn quick(&self) -> Duration {
        self.links.quick()
    }

    async fn sleep(&self, span: Duration) {
        tokio::time::sleep(span).await;
    }

    async fn call(&self, node: &Address, callee: Callee, question: Question, limit: Duration) -> Reply {
        self.links.call(node, callee, question, limit).await
    }

    async fn ask_shard(
        &self,
        routes: Arc<WorkerMap>,
        shard: ShardId,
        op: Op,
        patience: Duration,
    ) -> Result<Answer, Error> {
        Caller::new(self, routes, shard, patience).insist(op, Some).await
    }

    fn seeds(&self) -> &[Address] {
        &self.seeds
    }

    async fn first_map(&self) -> Result<Arc<ClusterMap>, Error> {
        self.map_of_any_seed().await
    }

    async fn check_seeds(&self, cluster: ClusterId) -> Result<(), Error> {
        Ok(self.check_cluster(cluster).await?)
    }
}
