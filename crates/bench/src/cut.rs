//! Cuts a local node off, with nftables rules that touch only the cluster's own ports.
//!
//! All nodes have one address, so a node's calls are told by the group that it runs in. Packets are dropped as
//! they arrive: a sender whose own firewall dropped them would know, and one behind a broken switch does not.

use std::io::Read;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use embedps_local::LocalCluster;

/// The rules go when the pipe closes, so they cannot outlive this process.
const SCRIPT: &str = r#"nft "table ip $0 { $1 }" && echo && { cat; nft "delete table ip $0"; }"#;
const NEEDS: &str = "cutting a node off needs root, the program `nft`, and a kernel with nftables";

/// Dropping it ends the cut.
pub(crate) struct Cut(Child);

impl Cut {
    /// Fails if this machine does not allow a cut.
    pub(crate) fn check() -> Result<()> {
        Cut::with_rules(&[]).map(drop)
    }

    pub(crate) fn begin(nodes: &LocalCluster, victim: usize, from_workers: bool) -> Result<Cut> {
        let all = || 0..nodes.addresses().len();
        let ports = all().map(|node| nodes.port(node).to_string()).collect::<Vec<_>>().join(",");
        let groups = all().map(|node| nodes.group(node).to_string()).collect::<Vec<_>>().join(",");
        let port = nodes.port(victim);
        let mut rules = vec![format!("meta skgid {} tcp dport {{ {ports} }}", nodes.group(victim))];
        if from_workers {
            rules.extend([format!("tcp dport {port}"), format!("tcp sport {port}")]);
        } else {
            rules.push(format!("meta skgid {{ {groups} }} tcp dport {port}"));
        }
        Cut::with_rules(&rules)
    }

    fn with_rules(rules: &[String]) -> Result<Cut> {
        let mark = std::process::id();
        let rules: String =
            rules.iter().map(|rule| format!("oif lo {rule} meta mark set {mark}; ")).collect();
        let chains = format!(
            "chain sent {{ type filter hook output priority 0; {rules} }}; \
             chain arrived {{ type filter hook input priority 0; iif lo meta mark {mark} drop; }};"
        );
        let mut shell = Command::new("sh");
        shell.args(["-c", SCRIPT, &format!("embedps-bench-{mark}"), &chains]);
        shell.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
        let mut cut = Cut(shell.spawn().context(NEEDS)?);
        ensure!(cut.0.stdout.take().is_some_and(|mut said| said.read_exact(&mut [0]).is_ok()), NEEDS);
        Ok(cut)
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        // Waiting closes the pipe.
        let _ = self.0.wait();
    }
}
