//! A worker that follows updates has the map that it would have been sent whole, and both are small.

use std::sync::Arc;

use embedps_protocol::codec::encoded_bytes;
use embedps_protocol::*;
use embedps_table::{Init, Optimizer, Rate, TableEdit, TableSpec, mix};

const SPEC: TableSpec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);

fn node(nth: u64) -> Address {
    format!("embedps-{nth}.embedps.svc:7400").as_str().into()
}

fn placement(first_node: u64, index: u64) -> Placement {
    let member = |nth| Member { id: ReplicaId(mix(nth)), node: node(nth) };
    let nodes = first_node..first_node + 3;
    let members = Membership { index, voters: nodes.clone().map(member).collect(), ..Membership::default() };
    Placement { members, target: nodes.map(node).collect() }
}

fn map(nodes: u64, shards: u32) -> ClusterMap {
    let settings =
        Settings { shards, replicas: 3, durability: Durability::Disk, grace: Settings::DEFAULT_GRACE };
    let placements = (0..u64::from(shards)).map(|shard| placement(3 * shard % nodes, 1)).collect();
    ClusterMap {
        nodes: (0..nodes).map(|nth| (node(nth), NodeInfo::new("zone".into(), 1 << 36))).collect(),
        ..ClusterMap::new(ClusterId(1), settings, placements, placement(0, 1))
    }
}

/// Makes the changes, has the worker follow them, and returns the size of its update.
fn follow(map: &mut ClusterMap, worker: &mut Arc<WorkerMap>, changes: Vec<Change>) -> usize {
    let from = map.lineage.last();
    let delta = MapDelta { from, to: Position { index: map.version + 1, ..from }, changes };
    assert!(map.apply(&delta));
    let sent =
        postcard::to_stdvec(&WorkerMapUpdate::since(worker.known(), delta.changes.iter(), map)).unwrap();
    *worker = postcard::from_bytes::<WorkerMapUpdate>(&sent).unwrap().apply(Some(worker)).unwrap();
    assert!(Some(&*worker) == WorkerMap::of(map).as_ref(), "the worker misses {:?}", delta.changes);
    sent.len()
}

#[test]
fn updates_add_up_to_the_whole_map() {
    let mut map = map(6, 5);
    let mut worker = WorkerMap::of(&map).unwrap();
    for step in 0..2000 {
        let draw = |nth: u64| {
            let [kind, a, b] = [0, 1, 2].map(|part| mix(step << 8 | nth << 4 | part));
            let (name, shard) = (format!("t{}", b % 6), ShardId((a % 6) as u32));
            let shard = if shard.0 == 5 { ShardId::CATALOG } else { shard };
            let table = map.tables.tables.get(a as usize % 4).map(|it| (it.id, it.version));
            Some(match kind % 10 {
                0 => Change::Node(node(a % 8), (b % 2 == 0).then(|| NodeInfo::new(String::new(), b >> 30))),
                1 => Change::Target(shard, placement(b % 8, 0).target),
                2 => Change::Members(shard, placement(b % 8, step).members),
                3 | 4 => Change::CreateTable(name, SPEC),
                5 => Change::DropTable(table?.0),
                6 => Change::SetRate { id: table?.0, version: table?.1, rate: Rate::chosen(0.5) },
                7 => Change::EditTable { id: table?.0, version: table?.1, edit: TableEdit::Rename(name) },
                8 => Change::Restore(RestoreStep::Finish { key: 1 }),
                _ => {
                    let (tables_version, tables) =
                        (map.tables.version, vec![(name, SPEC, Rate::chosen(1.0))]);
                    Change::Restore(RestoreStep::Begin { key: 1, tables_version, tables })
                }
            })
        };
        let changes = (0..=step % 3).filter_map(draw).collect();
        follow(&mut map, &mut worker, changes);
    }
}

#[test]
fn a_worker_follows_a_split_from_its_reservation_to_its_end() {
    let mut map = map(6, 2);
    let (mut worker, [parent, child]) = (WorkerMap::of(&map).unwrap(), [0, 2].map(ShardId));
    let touch = |shard| Change::Target(shard, vec![node(0)]);
    let range = HashRange { first: 1 << 62, ..map.ranges.of(parent).unwrap() };
    map.shards.push(placement(3, 1));
    map.ranges = Ranges::new([map.ranges.tenures(), &[Tenure::Pending { parent, range }]].concat()).unwrap();
    follow(&mut map, &mut worker, vec![touch(child)]);
    assert!(worker.location(child).is_some() && worker.shard_ids().count() == 2);

    map.ranges = worker.ranges.with_opened(child).unwrap();
    follow(&mut map, &mut worker, vec![touch(parent), touch(child)]);
    assert!((0..100).any(|id| worker.shard_of(id) == child));
}

#[test]
fn an_update_for_another_map_is_not_applied() {
    let mut map = map(3, 1);
    let (old, mut worker) = (WorkerMap::of(&map).unwrap(), WorkerMap::of(&map).unwrap());
    follow(&mut map, &mut worker, vec![Change::CreateTable("t".into(), SPEC)]);
    let update = WorkerMapUpdate::since(worker.known(), [].iter(), &map);
    assert_eq!([update.apply(Some(&old)), update.apply(None)], [None, None]);
}

#[test]
fn the_largest_cluster_has_a_small_map_and_tiny_updates() {
    let mut map = map(1536, 8192);
    let (whole_bytes, mut worker) =
        (encoded_bytes(&WorkerMapUpdate::whole(&map)), WorkerMap::of(&map).unwrap());
    let update_bytes =
        follow(&mut map, &mut worker, vec![Change::Members(ShardId(7), placement(9, 2).members)]);
    println!(
        "the cluster's map: {}; a worker's: {whole_bytes}; an update: {update_bytes}",
        encoded_bytes(&map)
    );
    assert!(whole_bytes < 200_000 && update_bytes < 200);
}
