//! What `Table.stats` returns.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_admin::Admin;
use embedps_client::{Client, Error, Outage};
use embedps_protocol::Refusal;
use embedps_table::Usage;

pub(crate) type TableStats = BTreeMap<&'static str, u64>;

pub(crate) async fn table_stats(
    client: &Client,
    admin: &Admin,
    name: &str,
    timeout: Duration,
) -> Result<TableStats, Error> {
    let (table, mut parts, mut outages) = (client.open_table(name, timeout).await?, Vec::new(), Vec::new());
    for (shard, answer) in admin.usage(client.map(), table.id, timeout).await {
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
    Ok(parts.into_iter().sum::<Usage>().named().into())
}
