//! What `Table.stats` returns.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_admin::Admin;
use embedps_client::{Client, Error, Outage};
use embedps_protocol::Refusal;
use embedps_table::{Table, Usage};
use tokio::time::{Instant, sleep};

const PAUSE: Duration = Duration::from_millis(25);

pub(crate) type TableStats = BTreeMap<&'static str, u64>;

pub(crate) async fn table_stats(
    client: &Client,
    admin: &Admin,
    opened: &Table,
    timeout: Duration,
) -> Result<TableStats, Error> {
    let began = Instant::now();
    let (mut left, mut missing) = (timeout, None);
    loop {
        // The catalog and the shards each take a round among their replicas, and the table has seldom been replaced.
        let known = client.map().tables.present(opened).cloned();
        let early = async { Some((known.as_ref()?.id, usage(client, admin, known.clone()?, left).await)) };
        let (table, early) = tokio::join!(client.present_table(opened, left), early);
        let table = table?;
        let id = table.id;
        let max_rows = table.spec.max_rows();
        let usage = match early {
            Some((asked, usage @ (Ok(_) | Err(Error::Unavailable(_))))) if asked == id => usage,
            _ => usage(client, admin, table, timeout.saturating_sub(began.elapsed())).await,
        };
        left = timeout.saturating_sub(began.elapsed());
        if matches!(usage, Err(Error::TableDropped(_))) && missing.replace(id) != Some(id) {
            // A restore may have replaced it, which only the catalog can tell.
            client.tables(left).await?;
            continue;
        }
        let (usage, is_spared) = usage?;
        // Otherwise some shard has yet to hear of a lower `max_rows`, or to shrink to it.
        if usage.rows <= max_rows || is_spared || left.is_zero() {
            return Ok(usage.named().into());
        }
        sleep(PAUSE).await;
    }
}

/// Also whether some shard [stays above its part](embedps_table::batch::Page::is_spared).
async fn usage(
    client: &Client,
    admin: &Admin,
    table: Table,
    timeout: Duration,
) -> Result<(Usage, bool), Error> {
    let (mut parts, mut outages) = (Vec::new(), Vec::new());
    for (shard, answer) in
        admin.last_pages(client.map(), table.id, timeout, |it| (it.usage, it.is_spared)).await
    {
        match answer {
            Ok(part) => parts.push(part),
            Err(embedps_admin::Error::Refused(Refusal::TableDropped(_))) => {
                return Err(Error::TableDropped(table.name));
            }
            Err(embedps_admin::Error::Refused(refusal)) => return Err(Error::Refused(refusal)),
            Err(error) => outages.push(Outage { shard, reason: error.to_string() }),
        }
    }
    if !outages.is_empty() {
        return Err(Error::Unavailable(outages));
    }
    Ok((parts.iter().map(|(usage, _)| *usage).sum(), parts.iter().any(|(_, is_spared)| *is_spared)))
}
