//! Counts the rows that clients ask for, by table and by client, from a sample whose cost hardly grows with the load.
//!
//! In each second the first requests are all counted. From then on a request is counted with a chance in proportion to its size, and
//! stands for all those that were passed over. That chance halves whenever another [`STAGE_COST`] has been spent. It is fixed
//! before the request is looked at, so the sums are right on average, and a client with few large requests is not missed.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use embedps_protocol::{ClientLoad, ClientName, ClusterMap, Demand, Load, Op, Prefix, Request, Time};
use embedps_table::{TableId, batch, mix};

/// In sections, each of which takes some tens of nanoseconds to count.
const STAGE_COST: u64 = 8192;
/// What a request costs beside its sections.
const REQUEST_COST: u64 = 8;
const STAGES_PERIOD: Duration = Duration::from_secs(1);
/// In the stage before the first that samples, a request of this size would be sure to count.
const FIRST_SURE_BYTES: u64 = 1 << 10;
/// A row in a push takes about so many times its key.
const PULL_WEIGHT: u64 = 32;
/// In one window. Any more count as others.
const MAX_COUNTED_CLIENTS: usize = 1024;

/// Who is at the other end of one connection.
pub(crate) struct Caller {
    /// Makes its draws differ from those of other connections.
    salt: u64,
    host: IpAddr,
    prefix: Option<Prefix>,
    name: OnceLock<ClientName>,
}

#[derive(Default)]
pub(crate) struct DemandMeter {
    /// In this period.
    spent: AtomicU64,
    counts: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    period_began: Time,
    /// The one before, and the one that is open.
    windows: [Window; 2],
}

/// Its loads are rows, until they are divided by the time.
#[derive(Clone, Default)]
struct Window {
    tables: BTreeMap<TableId, Load>,
    clients: BTreeMap<(Option<ClientName>, Option<Prefix>), Client>,
    other_clients: Load,
}

#[derive(Clone)]
struct Client {
    load: Load,
    hosts: BTreeSet<IpAddr>,
    since: Time,
}

impl Caller {
    pub(crate) fn new(salt: u64, host: IpAddr, prefix: Option<Prefix>) -> Self {
        Self { salt: mix(salt), host: host.to_canonical(), prefix, name: OnceLock::new() }
    }

    /// Only the first name counts, so a connection cannot crowd out the names of others.
    pub(crate) fn introduce(&self, name: &str) {
        self.name.get_or_init(|| ClientName::new(name));
    }
}

impl DemandMeter {
    /// For each request that its token allows. `map` is asked only for one that is counted.
    pub(crate) fn note(
        &self,
        caller: &Caller,
        request: &Request,
        map: impl FnOnce() -> Option<(Time, Arc<ClusterMap>)>,
    ) {
        let (payload, is_pull) = match &request.op {
            Op::Pull { keys, .. } => (keys, true),
            Op::Push { batch, .. } => (batch, false),
            _ => return,
        };
        let bytes = payload.len() as u64 * if is_pull { PULL_WEIGHT } else { 1 };
        let sure_bytes = match self.spent.load(Relaxed) / STAGE_COST {
            0 => 1,
            stage => FIRST_SURE_BYTES << stage.min(32),
        };
        if mix(caller.salt ^ request.id) & (sure_bytes - 1) >= bytes {
            return;
        }
        let Some((now, map)) = map() else { return };
        let weight = (sure_bytes as f64 / bytes as f64).max(1.0);
        let (mut find, mut all, mut cost) = (map.tables.finder(), Load::default(), REQUEST_COST);
        let [before, open] = &mut self.counts().windows;
        for section in batch::sections(payload).flatten() {
            let rows = section.ids.len() as f64 * weight;
            let (pulled_rows_per_s, pushed_rows_per_s) = if is_pull { (rows, 0.0) } else { (0.0, rows) };
            let load = Load { pulled_rows_per_s, pushed_rows_per_s };
            if find(section.table).is_some() {
                *open.tables.entry(section.table).or_default() += load;
            }
            all += load;
            cost += 1;
        }
        self.spent.fetch_add(cost, Relaxed);
        let key = (caller.name.get().cloned(), caller.prefix.clone());
        if open.clients.len() >= MAX_COUNTED_CLIENTS && !open.clients.contains_key(&key) {
            return open.other_clients += all;
        }
        let since = before.clients.get(&key).map_or(now, |it| it.since);
        let new = Client { load: Load::default(), hosts: BTreeSet::new(), since };
        open.clients.entry(key).or_insert(new).add(all, [caller.host]);
    }

    pub(super) fn tick(&self, now: Time) {
        let began = &mut self.counts().period_began;
        if now - *began >= STAGES_PERIOD {
            *began = now;
            self.spent.store(0, Relaxed);
        }
    }

    pub(super) fn open_window(&self) {
        let [before, open] = &mut self.counts().windows;
        *before = std::mem::take(open);
    }

    /// The two windows have lasted so many `seconds`.
    pub(super) fn demand(&self, now: Time, seconds: f64) -> Demand {
        let [mut all, open] = self.counts().windows.clone();
        open.tables.into_iter().for_each(|(table, load)| *all.tables.entry(table).or_default() += load);
        for (key, client) in open.clients {
            all.clients
                .entry(key)
                .and_modify(|it| it.add(client.load, client.hosts.clone()))
                .or_insert(client);
        }
        all.other_clients += open.other_clients;
        let describe = |((name, prefix), client): (_, Client)| ClientLoad {
            name,
            prefix,
            hosts: client.hosts.iter().map(ToString::to_string).collect(),
            active_for: now - client.since,
            load: client.load / seconds,
        };
        let mut demand = Demand {
            tables: all.tables.into_iter().map(|(table, load)| (table, load / seconds)).collect(),
            clients: all.clients.into_iter().map(describe).collect(),
            other_clients: all.other_clients / seconds,
        };
        demand.keep_busiest_clients();
        demand
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.counts.lock().expect("a panic aborts the process")
    }
}

impl Client {
    fn add(&mut self, load: Load, hosts: impl IntoIterator<Item = IpAddr>) {
        self.load += load;
        self.hosts.extend(hosts.into_iter().take(ClientLoad::MAX_HOSTS - self.hosts.len()));
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::{ClusterId, Durability, Epoch, Placement, Settings, ShardId};
    use embedps_table::{Init, Optimizer, Table, TableSet, TableSpec};

    use super::*;

    fn map() -> Arc<ClusterMap> {
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let tables = [1, 2].map(|id| Table::new(TableId(id), format!("t{id}"), spec)).into();
        let settings =
            Settings { shards: 1, replicas: 1, durability: Durability::Disk, grace: Settings::DEFAULT_GRACE };
        let placement = Placement { members: Default::default(), target: Vec::new() };
        let empty = ClusterMap::new(ClusterId(1), settings, vec![placement.clone()], placement);
        Arc::new(ClusterMap { tables: TableSet { version: 2, tables }, ..empty })
    }

    fn caller(nth: u64, name: &str) -> Caller {
        let caller = Caller::new(nth, [10, 0, 0, nth as u8].into(), None);
        caller.introduce(name);
        caller
    }

    fn pull(table: u64, rows: u32) -> Request {
        let keys = [&batch::header(TableId(table), 0, rows)[..], &vec![0; 8 * rows as usize]].concat().into();
        let op = Op::Pull { shard: ShardId(0), claims: [].into(), tables_version: 2, hedge: false, keys };
        Request { cluster: None, id: 0, relay: false, epoch: Epoch::SOLE, op }
    }

    #[test]
    fn few_of_a_crowds_requests_are_read_and_a_lone_backfill_is_found_among_them() {
        let (meter, map, mut read) = (DemandMeter::default(), map(), 0);
        let (workers, backfill) =
            (Vec::from_iter((1..=3000).map(|nth| caller(nth, "train"))), caller(0, "fill"));
        let (small, large) = (pull(1, 20), pull(2, 10_000));
        for id in 0..100 {
            for (caller, request) in workers.iter().map(|it| (it, &small)).chain([(&backfill, &large)]) {
                meter.note(caller, &Request { id, ..request.clone() }, || {
                    read += 1;
                    Some((Time::default(), map.clone()))
                });
            }
        }
        assert!(read < 10_000, "{read} of 300,100 requests were read");
        let Demand { tables, clients, .. } = meter.demand(Time::default(), 1.0);
        let [train, fill] = &clients[..] else { panic!("{clients:?}") };
        assert_eq!(tables, [(TableId(1), train.load), (TableId(2), fill.load)]);
        assert!((train.load.pulled_rows_per_s / 6e6 - 1.0).abs() < 0.05, "{train:?}");
        assert_eq!((fill.load.pulled_rows_per_s, &fill.hosts[..]), (1e6, &["10.0.0.0".to_string()][..]));
        assert_eq!(train.hosts.len(), ClientLoad::MAX_HOSTS);
    }

    #[test]
    fn made_up_names_and_tables_take_bounded_room_and_are_forgotten() {
        let (meter, map) = (DemandMeter::default(), map());
        for nth in 0..5000 {
            meter.tick(Time::default() + STAGES_PERIOD * nth as u32);
            meter.note(&caller(nth, &nth.to_string()), &pull(nth + 3, 1), || {
                Some((Time::default(), map.clone()))
            });
        }
        assert_eq!(meter.counts().windows[1].clients.len(), MAX_COUNTED_CLIENTS);
        let demand = meter.demand(Time::default(), 1.0);
        assert_eq!((demand.tables.len(), demand.clients.len()), (0, Demand::MAX_CLIENTS));
        assert_eq!(demand.other_clients.rows_per_s(), (5000 - Demand::MAX_CLIENTS) as f64);
        (0..2).for_each(|_| meter.open_window());
        assert_eq!(meter.demand(Time::default(), 1.0), Demand::default());
    }
}
