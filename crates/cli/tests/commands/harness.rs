//! A local cluster with one table, whose every row counts the pushes made so far.

use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use embedps_client::{Client, Config, Gradients, Keys};
use embedps_local::{Launch, LocalCluster};
use embedps_protocol::Address;
use embedps_table::{Init, Optimizer, TableSpec};
use serde_json::Value;

pub(crate) const PROGRAM: &str = env!("CARGO_BIN_EXE_embedps");
pub(crate) const ROWS: usize = 2000;
const PATIENCE: Duration = Duration::from_secs(60);
const SPEC: TableSpec = TableSpec::new(4, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);

pub(crate) struct Cluster {
    pub(crate) nodes: LocalCluster,
}

impl Cluster {
    /// With these further options to `embedps init`.
    pub(crate) fn start(nodes: usize, options: &str) -> Self {
        let launch = Launch { threads: Some(1), ..Launch::new(vec![PROGRAM.into()], nodes) };
        let cluster = Self { nodes: LocalCluster::start(launch).unwrap() };
        cluster.succeeds(&format!("init --nodes {nodes} --shards 4 --timeout 60 {options}"));
        cluster
    }

    pub(crate) fn command(&self, line: &str) -> Command {
        let addresses: Vec<_> = self.nodes.addresses().iter().map(Address::as_str).collect();
        let mut command = embedps(line);
        command.env("EMBEDPS_ADDRESS", addresses.join(","));
        command
    }

    pub(crate) fn succeeds(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "embedps {line}: {}", text(&output));
        String::from_utf8(output.stdout).unwrap()
    }

    pub(crate) fn status(&self) -> Value {
        serde_json::from_str(&self.succeeds("status --json")).unwrap()
    }

    pub(crate) fn wait_for(&self, holds: impl Fn(&Value) -> bool) {
        wait_until(|| holds(&self.status()), || self.succeeds("status"));
    }

    pub(crate) fn wait_until_settled(&self) {
        self.wait_for(|status| status["healthy"] == true && status["moving"] == false);
    }

    /// Adds one to every row.
    pub(crate) fn push(&self) {
        self.with_table(async |client, Keys { table, ids }| {
            let values = &vec![-1.0; ids.len() * SPEC.dim as usize];
            let ack = client.push_many(&[Gradients { table, ids, values }], PATIENCE).await.unwrap();
            client.flush(PATIENCE).await.unwrap();
            assert!(ack.wait().await.is_saved());
        });
    }

    /// Holds that every row shows this many pushes, on every replica.
    pub(crate) fn assert_pushes(&self, count: u8) {
        let verdict = self.succeeds("verify --timeout 60");
        assert!(verdict.contains(&format!("4 of 4 shards are identical, with {ROWS} rows")), "{verdict}");
        // Another client's pushes may take this long to show.
        std::thread::sleep(embedps_protocol::MAX_STALENESS);
        self.with_table(async |client, keys| {
            let rows = client.pull_many(&[keys], PATIENCE).await.unwrap().to_vec(0);
            assert_eq!(rows.iter().find(|&&value| value != f32::from(count)), None);
        });
    }

    fn with_table(&self, work: impl AsyncFnOnce(&Client, Keys)) {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let client =
                Client::connect(Config::new(self.nodes.addresses().to_vec()), PATIENCE).await.unwrap();
            let table = client.create_table("counts", SPEC, PATIENCE).await.unwrap();
            work(&client, Keys { table: &table, ids: &(0..ROWS as u64).collect::<Vec<_>>() }).await;
            client.close(PATIENCE).await.unwrap();
        });
    }
}

pub(crate) fn embedps(line: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(line.split_whitespace()).stdin(Stdio::null());
    command
}

/// Holds that the command fails, and says this.
pub(crate) fn assert_fails(command: &mut Command, saying: &str) {
    let output = command.output().unwrap();
    assert!(
        output.status.code() == Some(1) && text(&output).contains(saying),
        "{command:?}: {}",
        text(&output)
    );
}

pub(crate) fn wait_until(mut holds: impl FnMut() -> bool, explain: impl Fn() -> String) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "timed out: {}", explain());
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}
