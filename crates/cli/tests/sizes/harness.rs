//! A local cluster with a secret and a memory limit, and connections that say whatever the test wants.

use std::process::Command;
use std::time::{Duration, Instant};

use embedps_client::{Client, Config, Gradients, Keys};
use embedps_local::{Launch, LocalCluster};
use embedps_net::{Callee, Connection, Credentials, Purpose, Sources};
use embedps_protocol::{
    Address, Answer, Decline, NodeReport, Op, Phase, Ranges, Request, Response, Role, ShardId,
};
use embedps_table::{Init, Optimizer, Table, TableSpec};

pub(crate) const PATIENCE: Duration = Duration::from_secs(90);
pub(crate) const MIB: u64 = 1 << 20;
const SECRET: &str = "a secret that only these tests know";

pub(crate) fn scaled<T>(quick: T, full: T) -> T {
    if std::env::var_os("EMBEDPS_FULL_SIZE").is_some() { full } else { quick }
}

fn program() -> String {
    std::env::var("EMBEDPS_PROGRAM").unwrap_or(env!("CARGO_BIN_EXE_embedps").into())
}

fn sources(role: Role) -> Sources {
    let of = |token: &str| Sources { token: Some(token.into()), ..Sources::default() };
    let tokens = || Credentials::new(of(SECRET)).unwrap().tokens(role, &Default::default()).unwrap();
    if role == Role::Owner { of(SECRET) } else { of(&tokens()[0]) }
}

pub(crate) struct Cluster {
    pub(crate) nodes: LocalCluster,
    /// Has a train token.
    pub(crate) client: Client,
    memory_bytes: u64,
}

impl Cluster {
    /// Every node holds every shard.
    pub(crate) async fn start(nodes: usize, shards: u32, memory_bytes: u64) -> Self {
        let command = ["env".into(), format!("EMBEDPS_TOKEN={SECRET}").into(), program().into()];
        let serve_args = vec!["--memory-limit".into(), memory_bytes.to_string().into()];
        let launch = Launch { threads: Some(2), serve_args, ..Launch::new(command.into(), nodes) };
        let local = LocalCluster::start(launch).unwrap();
        let init = run(&local, &format!("init --nodes {nodes} --replicas {nodes} --shards {shards}"));
        assert!(init.status.success(), "{init:?}");
        let config = Config { credentials: sources(Role::Train), ..Config::new(local.addresses().to_vec()) };
        Self { client: Client::connect(config, PATIENCE).await.unwrap(), nodes: local, memory_bytes }
    }

    /// Creates tables whose names have so many bytes, and returns the last.
    pub(crate) async fn create_tables(&self, count: usize, name_bytes: usize, dim: u32) -> Table {
        let spec = TableSpec::new(dim, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let numbers = (self.client.tables(PATIENCE).await.unwrap().len()..).take(count);
        let mut names = Vec::from_iter(numbers.map(|nth| format!("{nth:0name_bytes$}")));
        let last = names.pop().unwrap();
        for names in names.chunks(scaled(100, 1)) {
            let creations =
                names.iter().map(|name| Op::CreateTable { name: name.clone(), spec: Box::new(spec) });
            self.insist(ShardId::CATALOG, Role::Train, creations.collect()).await;
        }
        self.client.create_table(&last, spec, PATIENCE).await.unwrap()
    }

    /// Holds that a push to every shard of a table that has had none is saved, and read back.
    pub(crate) async fn assert_serves(&self, table: &Table) {
        let ids = &Vec::from_iter(0..20 * self.client.map().shards.len() as u64);
        let values = &vec![-1.0; ids.len() * table.spec.dim as usize];
        self.client.push_many(&[Gradients { table, ids, values }], PATIENCE).await.unwrap();
        self.client.flush(PATIENCE).await.unwrap();
        let rows = self.client.pull_many(&[Keys { table, ids }], PATIENCE).await.unwrap().to_vec(0);
        assert!(rows.iter().all(|value| *value == table.rate.lr));
    }

    /// Waits until every replica has caught up, and holds that they are identical.
    pub(crate) async fn assert_heals(&self) {
        let began = Instant::now();
        loop {
            let status = run(&self.nodes, "status --json").stdout;
            if serde_json::from_slice::<serde_json::Value>(&status).is_ok_and(|it| it["healthy"] == true) {
                break;
            }
            assert!(began.elapsed() < PATIENCE, "the cluster does not heal");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        let verify = run(&self.nodes, "verify --timeout 90");
        assert!(verify.status.success(), "{verify:?}");
    }

    pub(crate) async fn assert_within_memory(&self) {
        for node in self.running() {
            let peak_bytes = self.report(node).await.counters.peak_resident_bytes;
            println!("node {node} has taken {} MiB of {}", peak_bytes / MIB, self.memory_bytes / MIB);
            assert!(peak_bytes < self.memory_bytes);
        }
    }

    fn running(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.nodes.addresses().len()).filter(|node| self.nodes.pid(*node).is_some())
    }

    pub(crate) async fn report(&self, node: usize) -> NodeReport {
        match self.dial(node, Role::Owner).await.ask(Op::Inspect).await {
            Ok(Answer::Report(report)) => *report,
            other => panic!("{other:?}"),
        }
    }

    pub(crate) async fn dial(&self, node: usize, role: Role) -> Raw {
        let credentials = Credentials::new(sources(role)).unwrap();
        Raw(
            embedps_net::connect(&self.nodes.addresses()[node], Callee::Seed, Purpose::Client, &credentials)
                .await
                .unwrap(),
            self.client.map().ranges.clone(),
        )
    }

    pub(crate) async fn leader(&self, shard: ShardId) -> usize {
        let began = Instant::now();
        for node in self.running().cycle() {
            if self
                .report(node)
                .await
                .replicas
                .iter()
                .any(|it| it.shard == shard && it.phase == Phase::Leading)
            {
                return node;
            }
            assert!(began.elapsed() < PATIENCE, "shard {shard} has no leader");
        }
        unreachable!()
    }

    /// Has the shard's leader answer them all, whatever it declines at first and wherever the lead moves.
    pub(crate) async fn insist(&self, shard: ShardId, role: Role, mut ops: Vec<Op>) -> Vec<Answer> {
        let (began, mut answers) = (Instant::now(), Vec::new());
        while !ops.is_empty() {
            let Raw(Connection { mut reader, mut writer, .. }, ranges) =
                self.dial(self.leader(shard).await, role).await;
            let mut is_answered = vec![false; ops.len()];
            let sending = async {
                for (id, op) in (0..).zip(&ops) {
                    writer.write(request(&ranges, id, op.clone())).await.unwrap();
                }
            };
            let receiving = async {
                for _ in 0..ops.len() {
                    let Response { id, result, .. } = reader.read().await.unwrap();
                    is_answered[id as usize] = result.is_ok();
                    answers.extend(result);
                }
            };
            tokio::time::timeout(PATIENCE, async { tokio::join!(sending, receiving) }).await.unwrap();
            let mut is_answered = is_answered.into_iter();
            ops.retain(|_| is_answered.next() == Some(false));
            assert!(began.elapsed() < PATIENCE, "shard {shard} keeps declining");
        }
        answers
    }
}

fn run(nodes: &LocalCluster, line: &str) -> std::process::Output {
    let addresses: Vec<_> = nodes.addresses().iter().map(Address::as_str).collect();
    let environment = [("EMBEDPS_ADDRESS", addresses.join(",")), ("EMBEDPS_TOKEN", SECRET.into())];
    Command::new(program()).args(line.split_whitespace()).envs(environment).output().unwrap()
}

fn request(ranges: &Ranges, id: u64, op: Op) -> Request {
    Request { cluster: None, relay: false, id, epoch: ranges.epoch_for(&op), op }
}

pub(crate) struct Raw(Connection, Ranges);

impl Raw {
    /// Says whether the node has kept the connection.
    pub(crate) async fn send(&mut self, op: Op) -> bool {
        self.0.writer.write(request(&self.1, 0, op)).await.is_ok()
    }

    pub(crate) async fn receive(&mut self) -> Result<Answer, Decline> {
        tokio::time::timeout(PATIENCE, self.0.reader.read::<Response>()).await.unwrap().unwrap().result
    }

    async fn ask(&mut self, op: Op) -> Result<Answer, Decline> {
        assert!(self.send(op).await);
        self.receive().await
    }
}
