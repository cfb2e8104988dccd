//! The commands that talk to a running cluster: what they print, and when they fail.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};

use bytesize::ByteSize;
use embedps_admin::{Force, PurgeOptions, Recovery, RecoveryOptions};
use embedps_export::SnapshotBackup;
use embedps_net::signals::{SIGINT, Signals};
use embedps_net::{Credentials, Terms};
use embedps_protocol::Role;

use crate::args::{self, RepairsAction, TokenRole, UpgradeAction};
use crate::output::{Outcome, show, tell};

pub(crate) async fn init(args: args::Init) -> Outcome {
    let settings = args.shape.settings(args.nodes)?;
    show(args.cluster.admin()?.init(args.nodes, settings, args.timeout, tell).await?)
}

/// Without `--check`, it succeeds whenever it can say how the cluster is, well or not.
pub(crate) async fn status(args: args::Status) -> Outcome {
    if args.page_key {
        return show(Credentials::from_env()?.page_key()? + "\n");
    }
    let status = args.cluster.admin()?.status().await?;
    if args.json {
        show(serde_json::to_string_pretty(&status)? + "\n")?
    } else {
        show(&status)?
    }
    if args.check && !status.well { Err("not all is well with the cluster".into()) } else { Ok(()) }
}

pub(crate) fn token(args: args::Token) -> Outcome {
    let role = match args.role {
        TokenRole::Train => Role::Train,
        TokenRole::Read => Role::Read,
    };
    show(Credentials::from_env()?.tokens(role, &Terms::new(args.prefix, args.expires))?.join("\n") + "\n")
}

pub(crate) async fn quota(args: args::Quota) -> Outcome {
    let admin = args.cluster.admin()?;
    if let Some(prefix) = args.prefix {
        admin.set_quota(prefix, args.size).await?;
    }
    let line = |(prefix, reserved, most)| {
        format!("The tables under \"{prefix}\" reserve {} of {}.\n", ByteSize(reserved), ByteSize(most))
    };
    let lines: String = admin.quotas().await?.into_iter().map(line).collect();
    show(if lines.is_empty() { "There are no quotas.\n" } else { &lines })
}

pub(crate) async fn verify(args: args::Verify) -> Outcome {
    let verification = args.cluster.admin()?.verify(args.timeout).await?;
    show(&verification)?;
    if verification.is_identical() { Ok(()) } else { Err("not every shard was found identical".into()) }
}

pub(crate) async fn drain(args: args::Drain) -> Outcome {
    Credentials::from_env()?.require_owner()?;
    let (admin, mut nodes) = (args.cluster.admin()?, args.nodes.into_iter().collect());
    let outcome = if args.undo {
        admin.undo_drain(&nodes).await?;
        "takes its share again"
    } else if args.reboot {
        admin.drain(&nodes, tell).await?;
        let drained_at = tokio::time::Instant::now();
        nodes
            .iter()
            .try_for_each(|node| show(format_args!("{node} has no replicas, and can be rebooted.\n")))?;
        if let Some(command) = args.with {
            let run = move || std::process::Command::new("sh").arg("-c").arg(command).status();
            let status = tokio::task::spawn_blocking(run).await??;
            // A reboot often ends the very connection that has asked for it.
            if !status.success() {
                tell(&format!("the command has failed ({status}); if no reboot follows, reboot by hand"));
            }
        }
        admin.take_back_after_restart(&nodes, drained_at, tell).await?;
        "has restarted, and takes its share again"
    } else {
        let map = admin.drain(&nodes, tell).await?;
        for node in admin.check_nothing_set_aside(map, &nodes).await? {
            show(format_args!(
                "{node} has no replicas any more. It does not answer, so its disk may have files that are set aside. If it has \
                 raised that alarm, keep the disk.\n"
            ))?;
            nodes.remove(&node);
        }
        "is empty, and can be shut down"
    };
    nodes.iter().try_for_each(|node| show(format_args!("{node} {outcome}.\n")))
}

pub(crate) async fn split(args: args::Split) -> Outcome {
    Credentials::from_env()?.require_owner()?;
    let admin = args.cluster.admin()?;
    let mut interrupt = Signals::new(&[SIGINT])?;
    let splitting = async {
        match args.shards {
            Some(shards) => admin.split(shards, tell).await,
            None => admin.cancel_split(tell).await,
        }
    };
    tokio::select! {
        shards = splitting => show(format_args!("The cluster has {} shards.\n", shards?)),
        _ = interrupt.next() => {
            Err("interrupted, but the cluster goes on with what it was told; see `embedps status`, or run `embedps split --cancel`".into())
        }
    }
}

pub(crate) async fn repairs(args: args::Repairs) -> Outcome {
    let paused = args.action.map(|action| action == RepairsAction::Pause);
    if paused.is_some() || args.grace.is_some() {
        Credentials::from_env()?.require_owner()?;
    }
    let (paused, grace) = args.cluster.admin()?.set_repairs(paused, args.grace).await?;
    let state = if paused { "paused" } else { "on" };
    show(format_args!("Repairs are {state}. The grace period is {grace:?}.\n"))
}

pub(crate) async fn upgrade(args: args::Upgrade) -> Outcome {
    let admin = args.cluster.admin()?;
    match args.action {
        UpgradeAction::Status if args.json => {
            show(serde_json::to_string_pretty(&admin.upgrade_status().await?)? + "\n")
        }
        UpgradeAction::Status => show(admin.upgrade_status().await?),
        UpgradeAction::Finalize => {
            Credentials::from_env()?.require_owner()?;
            let level = admin.finalize_upgrade().await?;
            show(format_args!("The cluster is at level {level}, the newest that its nodes speak.\n"))
        }
    }
}

pub(crate) async fn recover(args: args::Recover) -> Outcome {
    Credentials::from_env()?.require_owner()?;
    let mut keep = BTreeMap::new();
    for (group, source) in args.keep.iter().flat_map(|(groups, it)| groups.iter().map(move |id| (*id, it))) {
        if keep.insert(group, source.clone()).is_some_and(|other| other != *source) {
            return Err(format!("--keep names two sources for {group}; give it one").into());
        }
    }
    let unchanged = |error| format!("nothing was changed: {error:#}");
    let snapshot = match &args.from {
        Some(location) => Some(
            SnapshotBackup::open(location, args.empty, args.same_table, args.timeout)
                .await
                .map_err(unchanged)?,
        ),
        None => None,
    };
    let options = RecoveryOptions {
        force: args.force.unwrap_or_default(),
        empty: args.empty,
        snapshot: snapshot.as_ref().map(|it| it.cuts().into()),
        keep,
    };
    let admin = args.cluster.admin()?;
    let plan = Recovery::new(&admin).plan(&options).await?;
    show(&plan)?;
    plan.lines.check(&options)?;
    plan.check_forks()?;
    if let Some((snapshot, map)) = snapshot.as_ref().zip(plan.refilled_map.as_ref()) {
        for name in snapshot.check(map, &plan.refilled_tables).map_err(unchanged)? {
            show(format_args!("The snapshot has no table {name:?}, which will be EMPTY on its shards.\n"))?;
        }
        for name in snapshot.with_other_rates(map, &plan.refilled_tables) {
            show(format_args!(
                "The learning rate of table {name:?} was altered since the snapshot. For the same rows, replay each batch \
                 at the rate that it had.\n"
            ))?;
        }
    }
    if !plan.restarts.is_empty() {
        if !args.yes {
            confirm()?;
        }
        let recovery = Recovery::new(&admin);
        let work =
            recovery.carry_out(&plan, &options, snapshot.as_ref().map(|it| it as _), args.timeout, tell);
        match &snapshot {
            Some(snapshot) => snapshot.while_held(work).await.map_err(unchanged)??,
            None => work.await?,
        };
        show(
            "They serve pulls again. Pushes and changes to tables wait until a majority of the replicas are rebuilt; \
             `embedps status` shows how far that is. Pulls wait too where a majority survived without the last pushes.\n",
        )?;
    } else if !plan.waiting.is_empty() {
        return Err("some shards do not serve; try again soon".into());
    }
    plan.closed_text().map_or(Ok(()), |closed| Err(format!("some shards stay closed: {closed}").into()))
}

pub(crate) async fn purge(args: args::Purge) -> Outcome {
    Credentials::from_env()?.require_owner()?;
    let shards =
        if let Some(Force::Groups(shards)) = args.shards { Vec::from_iter(shards) } else { Vec::new() };
    let admin = args.cluster.admin()?;
    let options = PurgeOptions { nodes: args.node, shards, force: args.force };
    let mut purge = admin.plan_purge(&options).await?;
    show(&purge)?;
    if !purge.files.is_empty() {
        if !args.yes {
            confirm()?;
        }
        let planned = purge.files.len();
        purge = admin.purge(&purge, &options).await?;
        match purge.files.len() {
            deleted if deleted == planned => show("They are deleted.\n")?,
            deleted => show(format_args!(
                "The cluster has changed meanwhile, so {deleted} of those {planned} are deleted.\n"
            ))?,
        }
    }
    if purge.spared.is_empty() {
        return Ok(());
    }
    Err("some files stay; wait until `embedps status` shows no problem with their shards, or pass --force"
        .into())
}

fn confirm() -> Outcome {
    if !io::stdin().is_terminal() {
        return Err(
            "nothing was changed, as there is no terminal to ask on; pass --yes to accept the loss".into()
        );
    }
    tell("This cannot be undone. Type yes to go ahead:");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    if answer.trim().eq_ignore_ascii_case("yes") { Ok(()) } else { Err("nothing was changed".into()) }
}
