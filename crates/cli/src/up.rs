//! `embedps up`: a cluster on this machine, which ends with the command.

use std::ffi::OsString;
use std::time::Duration;

use embedps_admin::{Admin, Error};
use embedps_local::{Launch, LocalCluster};
use embedps_net::signals::{SIGHUP, SIGINT, SIGTERM, Signals};
use embedps_net::{Credentials, Sources};
use embedps_protocol::{Address, Settings};

use crate::args;
use crate::output::{Outcome, show, tell};

const DEFAULT_PORT: u16 = 7400;
const START_TIMEOUT: Duration = Duration::from_secs(120);
const RESTART_PATIENCE: Duration = Duration::from_secs(15);
const WATCH_PERIOD: Duration = Duration::from_millis(200);

pub(crate) async fn run(this: Vec<OsString>, args: args::Up) -> Outcome {
    let settings = args.shape.settings(args.nodes)?.sized_for(args.nodes, 1);
    // The nodes inherit the environment, so what they would refuse is best found here.
    let sources = Sources::from_env();
    let scheme = if sources.tls_ca.is_some() { "https" } else { "http" };
    let credentials = Credentials::for_node(sources)?;
    // Whoever has set a secret asks for the key, as on any cluster, since this output may go to a log.
    let key = if credentials.has_given_secret() {
        String::new()
    } else {
        format!("#key={}", credentials.page_key()?)
    };
    let page = args.http.as_ref().map(|address| format!("{scheme}://{address}/{key}"));
    let nodes = args.nodes as usize;
    let first_port = match args.port {
        Some(0) => None,
        Some(port) => Some(port),
        // A node's address is its name, so data that is kept needs the same ports next time.
        None => (args.data.is_some() || embedps_local::are_free(DEFAULT_PORT, nodes)).then_some(DEFAULT_PORT),
    };

    // Caught before there is anything to clean up.
    let (mut interrupt, mut others) = (Signals::new(&[SIGINT])?, Signals::new(&[SIGTERM, SIGHUP])?);
    let keeps_data = args.data.is_some();
    let mut cluster = LocalCluster::start(Launch {
        first_port,
        data: args.data,
        keeps_data,
        threads: std::thread::available_parallelism().ok().map(|cores| cores.get().div_ceil(nodes)),
        http: args.http,
        ..Launch::new(this, nodes)
    })?;
    tokio::select! {
        outcome = form_and_watch(&mut cluster, settings, credentials, page) => return outcome,
        _ = interrupt.next() => {}
        _ = others.next() => {}
    }
    if !keeps_data {
        return Ok(());
    }
    // In memory mode, killing the nodes would lose the rows that the folder is meant to keep.
    tokio::select! {
        outcome = stop(&mut cluster) => outcome,
        _ = interrupt.next() => Err("the stop was cut short, which counts as a crash of the nodes".into()),
    }
}

async fn stop(cluster: &mut LocalCluster) -> Outcome {
    cluster.begin_stop()?;
    while (0..cluster.addresses().len()).any(|node| cluster.pid(node).is_some()) {
        tokio::time::sleep(WATCH_PERIOD).await;
        for (node, status) in cluster.exited().into_iter().filter(|(_, status)| !status.success()) {
            tell(&format!("node {} has ended ({status})", cluster.addresses()[node]));
        }
    }
    Ok(())
}

async fn form_and_watch(
    cluster: &mut LocalCluster,
    settings: Settings,
    credentials: Credentials,
    page: Option<String>,
) -> Outcome {
    let addresses = cluster.addresses().to_vec();
    let admin = Admin::new(addresses.clone(), credentials);
    let status = match admin.init(addresses.len() as u32, settings, START_TIMEOUT, |_| {}).await {
        Err(Error::AlreadyInitialized(_)) => {
            tell("The data folder holds a cluster, which keeps the settings that it was made with.");
            match admin.wait_until_healthy(RESTART_PATIENCE).await {
                // It may need `embedps recover`, and that needs the nodes running.
                Err(error @ Error::TimedOut { .. }) => {
                    tell(&format!("warning: {error}"));
                    admin.status().await?
                }
                other => other?,
            }
        }
        other => other?,
    };

    let mut text =
        format!("A cluster of {} shards, {} replicas each, is up.\n", status.shards.len(), status.replicas);
    for (node, address) in addresses.iter().enumerate() {
        let (pid, folder) = (cluster.pid(node).unwrap_or(0), cluster.folder(node));
        text += &format!("  {address}  pid {pid}  {}\n", folder.display());
    }
    text.extend(page.map(|page| format!("Its status page is {page}\n")));
    let list = addresses.iter().map(Address::as_str).collect::<Vec<_>>().join(",");
    show(format_args!("{text}\nexport EMBEDPS_ADDRESS={list}\n\nCtrl-C stops it.\n"))?;

    // Killing a node is the first thing that people try, so the others go on.
    while (0..addresses.len()).any(|node| cluster.pid(node).is_some()) {
        tokio::time::sleep(WATCH_PERIOD).await;
        for (node, status) in cluster.exited() {
            tell(&format!("node {} has ended ({status})", addresses[node]));
        }
    }
    Err("every node has ended".into())
}
