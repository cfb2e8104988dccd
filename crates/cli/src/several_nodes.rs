//! `embedps serve` with several data folders: one node for each, in a process of its own.
//!
//! So a disk that fails takes only its own node. Each process runs the same command line, with `--part` added.
//! A node's address is its name, so a folder keeps its port wherever it stands in the line, and whichever others are left out.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use embedps_node::Siblings;
use embedps_protocol::Address;

use crate::args::{MIN_MEMORY_LIMIT, Serve};
use crate::output::Outcome;
use crate::service::stop_signal;

const WATCH_PERIOD: Duration = Duration::from_millis(200);
const RESTART_PAUSE: Duration = Duration::from_secs(2);

/// It names the nodes' [board](Siblings::board). A program that has been rolled back would refuse an option.
const BOARD_VARIABLE: &str = "EMBEDPS_SIBLINGS";

/// A folder whose node is further above the first port is taken to be of another line.
const MAX_PORT_OFFSET: usize = 256;

fn port(address: &Address) -> Option<usize> {
    address.as_str().rsplit(':').next()?.parse().ok()
}

/// How far above the `first` address each folder's node is, given the nodes that the folders belong to. The others get the
/// lowest ports that are free, so an empty disk takes the place of the one that it replaces.
fn port_offsets(first: &Address, owners: &[Option<Address>]) -> Vec<usize> {
    let mut taken = BTreeSet::new();
    let own = Vec::from_iter(owners.iter().map(|owner| {
        let offset =
            port(owner.as_ref().filter(|it| it.host() == first.host())?)?.checked_sub(port(first)?)?;
        (offset < MAX_PORT_OFFSET && taken.insert(offset)).then_some(offset)
    }));
    let mut free = (0..).filter(|offset| !taken.contains(offset));
    own.into_iter().filter_map(|offset| offset.or_else(|| free.next())).collect()
}

/// The arguments of the node for one folder.
pub(crate) fn share(all: &Serve, part: usize, port_offset: usize) -> Outcome<Serve> {
    let nodes = all.data.len();
    let moved = |address: &Address| {
        let port = port(address).and_then(|port| u16::try_from(port.checked_add(port_offset)?).ok());
        let port =
            port.ok_or(format!("{nodes} nodes need {nodes} ports from {address} on; choose a lower one"))?;
        Ok::<_, String>(Address::from(format!("{}:{port}", address.host()).as_str()))
    };
    let memory_bytes =
        all.memory_limit.unwrap_or_else(embedps_node::default_memory_limit_bytes) / nodes as u64;
    if memory_bytes < MIN_MEMORY_LIMIT.0 {
        let least = MIN_MEMORY_LIMIT * nodes as u64;
        return Err(format!("{nodes} nodes share the memory limit, so it must be at least {least}").into());
    }
    let threads = match all.threads {
        Some(threads) => usize::from(threads).div_ceil(nodes),
        None => embedps_node::default_threads(memory_bytes, nodes),
    };
    Ok(Serve {
        listen: moved(&all.listen)?,
        advertise: all.advertise.as_ref().map(moved).transpose()?,
        http: all.http.as_ref().map(moved).transpose()?,
        data: vec![all.data.get(part).ok_or("--part names no folder")?.clone()],
        memory_limit: Some(memory_bytes),
        threads: Some(threads as u16),
        ..all.clone()
    })
}

/// The place of this process, if it is one of the nodes of a command.
pub(crate) fn siblings(all: &Serve) -> Option<Siblings> {
    Some(Siblings { nth: all.part?, count: all.data.len(), board: std::env::var_os(BOARD_VARIABLE)?.into() })
}

/// Runs until it is stopped, or until none of its nodes runs. `line` is this program's whole command line.
pub(crate) async fn run(line: Vec<OsString>, all: Serve) -> Outcome {
    if all.data.iter().collect::<BTreeSet<_>>().len() < all.data.len() {
        return Err("--data names a folder twice; give one on each disk".into());
    }
    let owners = Vec::from_iter(all.data.iter().map(|folder| embedps_node::folder_owner(folder)));
    let offsets = port_offsets(all.advertise.as_ref().unwrap_or(&all.listen), &owners);
    let shares =
        (0..all.data.len()).map(|part| share(&all, part, offsets[part])).collect::<Outcome<Vec<_>>>()?;
    let (stop, (_open, board)) = (stop_signal()?, Siblings::board(all.data.len())?);
    let start = |(part, share): (usize, Serve)| Node::start(&line, part, offsets[part], share.listen, &board);
    let mut nodes = shares.into_iter().enumerate().map(start).collect::<Outcome<Vec<_>>>()?;
    tokio::select! {
        outcome = keep_running(&mut nodes) => return outcome,
        () = stop => {}
    }
    // All at once, since each may have its rows to write.
    nodes.iter_mut().for_each(|node| drop(node.process.stdin.take()));
    let mut outcome = Ok(());
    for node in &mut nodes {
        let status = node.process.wait()?;
        if !status.success() {
            outcome = Err(format!("node {} has ended ({status})", node.address).into());
        }
    }
    outcome
}

async fn keep_running(nodes: &mut [Node]) -> Outcome {
    while nodes.iter().any(|node| node.ended_at.is_none()) {
        tokio::time::sleep(WATCH_PERIOD).await;
        nodes.iter_mut().try_for_each(Node::watch)?;
    }
    Err("every node has ended".into())
}

struct Node {
    address: Address,
    command: Command,
    /// It stops in good order when its standard input closes, and so never outlives this process.
    process: Child,
    ended_at: Option<Instant>,
}

impl Node {
    fn start(
        line: &[OsString],
        part: usize,
        port_offset: usize,
        address: Address,
        board: &Path,
    ) -> Outcome<Self> {
        let mut command = Command::new(&line[0]);
        command.args(&line[1..]).args(["--part", &part.to_string()]).stdin(Stdio::piped()).process_group(0);
        command.env(BOARD_VARIABLE, board);
        // A program that has been rolled back lacks the option.
        if port_offset != part {
            command.args(["--port-offset", &port_offset.to_string()]);
        }
        Ok(Self { address, process: command.spawn()?, command, ended_at: None })
    }

    fn watch(&mut self) -> Outcome {
        match (self.ended_at, self.process.try_wait()?) {
            (Some(ended_at), _) if ended_at.elapsed() >= RESTART_PAUSE => match self.command.spawn() {
                Ok(process) => (self.process, self.ended_at) = (process, None),
                // An error would end the other nodes, and a supervisor would kill them while they save their rows.
                Err(error) => {
                    tracing::warn!("cannot restart node {} yet: {error}", self.address);
                    self.ended_at = Some(Instant::now());
                }
            },
            (None, Some(status)) => {
                tracing::warn!("node {} has ended ({status})", self.address);
                self.ended_at = Some(Instant::now());
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_keeps_its_port_and_a_new_one_gets_the_lowest_that_is_free() {
        let offsets = |owners: &[&str]| {
            port_offsets(
                &"a:10".into(),
                &Vec::from_iter(owners.iter().map(|it| (!it.is_empty()).then(|| (*it).into()))),
            )
        };
        assert_eq!(offsets(&["", "", ""]), [0, 1, 2]);
        assert_eq!(offsets(&["a:12", "a:11"]), [2, 1]);
        assert_eq!(offsets(&["a:10", "a:12", "", ""]), [0, 2, 1, 3]);
        assert_eq!(
            offsets(&["a:11", "a:11", "b:12", "a:9"]),
            [1, 0, 2, 3],
            "those nodes must refuse their folders"
        );
    }
}
