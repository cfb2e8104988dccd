//! What the servers do in a split, step by step. Only the story pushes to its table, so it knows every row.

use std::collections::BTreeMap;

use embedps_protocol::{
    Answer, CutStep, Durability, Op, PushTag, Refusal, RestoreStep, SessionId, Settings, ShardId, Tenancy,
    Tenure,
};
use embedps_sim::{Host, Plan, Trace, World, ms};
use embedps_table::batch::{self, Page};
use embedps_table::{
    Alteration, Aspects, Capacity, Cursor, Eviction, Init, Optimizer, Rate, TableEdit, TableId, TableSpec,
};

use crate::{SEEDS, SHARD};

const CHILD: ShardId = ShardId(1);
const ROWS: u64 = 600;
const SPEC: TableSpec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);

struct Story {
    world: World,
    table: TableId,
    session: SessionId,
}

pub(crate) fn ask_leader(world: &mut World, shard: ShardId, op: &Op) -> Answer {
    let mut answer = None;
    world.eventually(|world| {
        let result = world.ask(world.leader(shard).ok_or("no leader")?, op.clone()).ok_or("no answer")?;
        result.map(|it| answer = Some(it)).map_err(|it| it.to_string())
    });
    answer.unwrap()
}

/// One shard has [`ROWS`] rows of weight 1, which take some seconds to hand over. In the end each must have one owner.
fn tell(stage: impl Fn(&mut Plan), story: impl Fn(&mut Story)) {
    let trace = std::env::var("EMBEDPS_TRACE").ok();
    let _guard = trace.map(|what| Trace { messages: what == "messages", shard: None }.start());
    for seed in 0..SEEDS {
        let mut plan = Plan { splits: true, ..Plan::calm(seed) };
        (plan.settings.shards, plan.workload.workers, plan.limits.copy_bytes_per_s) = (1, 1, 32_000);
        stage(&mut plan);
        let mut world = World::found(plan);
        world.close_worker(0);
        let create = Op::CreateTable { name: "t".into(), spec: SPEC.into() };
        let Answer::Table { table, .. } = ask_leader(&mut world, ShardId::CATALOG, &create) else { panic!() };
        let open = Op::OpenSession { shard: SHARD, key: 7 };
        let Answer::Session(session) = ask_leader(&mut world, SHARD, &open) else { panic!() };
        let mut it = Story { world, table: table.id, session };
        it.push(0);
        story(&mut it);
        it.world.mend_all();
        it.world.settle();
        it.push(0);
        it.push(1);
        let rows = Vec::from_iter(it.owners().into_iter().flat_map(|shard| it.scan(shard, None)));
        assert_eq!(rows.len() as u64, ROWS, "with seed {seed}");
        assert_eq!(BTreeMap::from_iter(rows), (0..ROWS).map(|id| (id, 2.0)).collect());
    }
}

impl Story {
    fn owners(&self) -> Vec<ShardId> {
        self.world.map().unwrap().shard_ids().collect()
    }

    fn tenures(&self) -> Vec<Tenure> {
        self.world.map().unwrap().ranges.tenures().to_vec()
    }

    /// Adds 1 to every row, always in the session that the first shard has opened.
    fn push(&mut self, sequence: u64) {
        let (map, tag) =
            (self.world.map().unwrap(), PushTag { session: self.session, sequence, answered_below: 0 });
        for shard in map.shard_ids() {
            let ids = Vec::from_iter((0..ROWS).filter(|id| map.shard_of(*id) == shard).map(u64::to_le_bytes));
            let (header, values) =
                (batch::header(self.table, 1, ids.len() as u32), (-1f32).to_le_bytes().repeat(ids.len()));
            let batch = [&header[..], ids.as_flattened(), &values].concat().into();
            let push =
                Op::Push { shard, tag, writer: None, claims: [].into(), tables_version: self.table.0, batch };
            let answer = ask_leader(&mut self.world, shard, &push);
            assert!(matches!(answer, Answer::Saved { .. }), "{answer:?}");
        }
    }

    fn scan(&mut self, shard: ShardId, cut: Option<u64>) -> Vec<(u64, f32)> {
        let (mut all, mut next) = (Vec::new(), Some(0));
        while let Some(hash) = next {
            let scan = Op::Scan {
                shard,
                claims: [].into(),
                from: Cursor { table: self.table, hash },
                then: Vec::new(),
                cut,
            };
            let Answer::Rows(pages) = ask_leader(&mut self.world, shard, &scan) else { panic!() };
            let Page { rows, next_hash, .. } = Page::all(&pages).unwrap()[0];
            all.extend(
                rows.ids
                    .iter()
                    .zip(rows.values)
                    .map(|(id, it)| (u64::from_le_bytes(*id), f32::from_le_bytes(*it))),
            );
            next = next_hash;
        }
        all
    }

    fn set_shards(&mut self, shards: u32) -> Result<(), String> {
        match ask_leader(&mut self.world, ShardId::CATALOG, &Op::SetShards { shards }) {
            Answer::Refused(Refusal::Invalid(why)) => Err(why),
            answer => (answer == Answer::Done).then_some(()).ok_or(format!("{answer:?}")),
        }
    }

    /// Returns in the moment in which some node has taken that step.
    fn split_until(&mut self, step: &str) {
        self.set_shards(2).unwrap();
        assert!(
            self.world.run_until(ms(30_000), |world| world.coverage().contains_key(step)),
            "never: {step}"
        );
    }
}

#[test]
fn every_kind_of_cluster_splits_and_its_children_know_the_sessions() {
    for (replicas, durability) in
        [(1, Durability::Disk), (3, Durability::Disk), (3, Durability::Memory), (5, Durability::Disk)]
    {
        tell(
            |plan| {
                (plan.nodes, plan.settings.replicas, plan.settings.durability) =
                    (replicas as usize, replicas, durability)
            },
            |it| {
                it.set_shards(10).unwrap();
                it.world.settle();
                assert_eq!((it.owners().len(), it.tenures().len()), (10, 10));
            },
        );
    }
}

#[test]
fn children_are_born_on_new_nodes_and_are_never_copied() {
    tell(
        |plan| plan.zones = 3,
        |it| {
            (0..6).for_each(|_| _ = it.world.add_node());
            it.world.run_for(ms(10_000));
            let copies = |world: &World| world.reports().values().map(|it| it.counters.copies).sum::<u64>();
            let before = copies(&it.world);
            it.set_shards(6).unwrap();
            it.world.settle();
            for report in it.world.reports().values() {
                assert_eq!(report.replicas.iter().filter(|it| it.shard != ShardId::CATALOG).count(), 2);
            }
            assert_eq!(copies(&it.world), before);
        },
    );
}

#[test]
fn a_crash_of_any_leader_or_of_all_nodes_at_any_step_only_delays_it() {
    for step in
        ["split: a run begins", "split: the parent seals", "split: the parent cedes", "split: recorded"]
    {
        for victim in [Some(SHARD), Some(CHILD), Some(ShardId::CATALOG), None] {
            tell(
                |plan| plan.nodes = 6,
                |it| {
                    it.split_until(step);
                    let nodes =
                        victim.map_or(it.world.running(), |shard| Vec::from_iter(it.world.leader(shard)));
                    nodes.into_iter().for_each(|node| it.world.power_off(node));
                    it.world.run_for(ms(1500));
                    it.world.mend_all();
                    it.world.settle();
                    assert_eq!(it.owners().len(), 2, "{step}, {victim:?}");
                },
            );
        }
    }
}

#[test]
fn a_child_that_is_lost_while_it_is_filled_needs_no_operator() {
    tell(
        |plan| (plan.nodes, plan.settings.durability) = (9, Durability::Memory),
        |it| {
            it.split_until("split: a run begins");
            it.world.run_for(ms(1000));
            for node in it.world.voters(CHILD) {
                it.world.crash(node);
                it.world.start(node);
            }
            it.world.settle();
            assert_eq!((it.tenures()[1], it.owners()), (Tenure::Abandoned, vec![SHARD, ShardId(2)]));
        },
    );
}

#[test]
fn a_cancelled_split_leaves_nothing_behind() {
    tell(
        |_| (),
        |it| {
            it.split_until("split: a run begins");
            it.world.run_for(ms(1000));
            it.set_shards(0).unwrap();
            it.world.settle();
            assert_eq!(it.tenures()[1..], [Tenure::Abandoned]);
            for report in it.world.reports().values() {
                assert!(
                    report.replicas.iter().all(|it| it.shard != CHILD)
                        && report.relics.iter().all(|it| it.shard != CHILD)
                );
            }
        },
    );
}

#[test]
fn the_parent_does_not_seal_while_a_voter_of_the_child_is_away() {
    tell(
        |plan| plan.nodes = 6,
        |it| {
            it.split_until("split: a run begins");
            it.world.run_for(ms(1000));
            it.world.pause(it.world.voters(CHILD)[2]);
            it.world.run_for(ms(15_000));
            assert!(!it.world.coverage().contains_key("split: the parent seals"));
            let leader = it.world.replica(it.world.leader(CHILD).unwrap(), CHILD).unwrap();
            assert!(matches!(leader.tenancy, Some(Tenancy::Filling { is_whole: true, .. })));
        },
    );
}

#[test]
fn a_drain_of_either_group_and_the_split_both_end() {
    for shard in [SHARD, CHILD] {
        tell(
            |plan| plan.nodes = 7,
            |it| {
                it.split_until("split: a run begins");
                it.world.run_for(ms(600));
                it.world.drain(it.world.leader(shard).unwrap());
                it.world.settle();
                assert_eq!(it.owners().len(), 2);
            },
        );
    }
}

#[test]
fn a_cut_from_before_the_split_keeps_all_its_rows_and_a_later_one_has_no_ceded_row() {
    tell(
        |_| (),
        |it| {
            let take = |it: &mut Story, key| {
                let op = Op::Cut { shard: SHARD, step: CutStep::Take { key, tables: vec![it.table] } };
                let Answer::Saved { claim, .. } = ask_leader(&mut it.world, SHARD, &op) else { panic!() };
                Some(claim.claim.position.index)
            };
            let before = take(it, 1);
            it.split_until("split: recorded");
            it.world.run_for(ms(2000));
            let after = take(it, 2);
            assert_eq!(it.scan(SHARD, after), it.scan(SHARD, None));
            it.push(1);
            assert_eq!(BTreeMap::from_iter(it.scan(SHARD, before)), (0..ROWS).map(|id| (id, 1.0)).collect());
            ask_leader(
                &mut it.world,
                SHARD,
                &Op::Cut { shard: SHARD, step: CutStep::Advance { key: 1, to: Cursor::END } },
            );
        },
    );
}

#[test]
fn a_split_that_cannot_be_done_is_refused_at_the_start() {
    tell(
        |_| (),
        |it| {
            for shards in [1, Settings::MAX_SHARDS + 1] {
                assert!(
                    it.set_shards(shards).unwrap_err().contains("must be more than that, and at most 16384")
                );
            }
            let spec = TableSpec { capacity: Some(Capacity { max_rows: 4, evict: Eviction::Lru }), ..SPEC };
            ask_leader(
                &mut it.world,
                ShardId::CATALOG,
                &Op::CreateTable { name: "tiny".into(), spec: spec.into() },
            );
            assert!(it.set_shards(5).unwrap_err().contains("\"tiny\" is too small"));

            it.world.run_for(ms(1000));
            for node in it.world.running() {
                it.world.set_memory_limit(node, it.world.report(node).unwrap().row_bytes * 6 / 5);
                it.world.crash(node);
                it.world.start(node);
            }
            it.world.run_for(ms(5000));
            assert!(it.set_shards(2).unwrap_err().contains("no replica set has room"));
            assert_eq!(it.tenures().len(), 1);
            (0..3).for_each(|_| _ = it.world.add_node_with(1 << 20));
            it.world.run_for(ms(3000));
            it.set_shards(2).unwrap();
        },
    );
}

#[test]
fn a_table_that_gets_a_capacity_while_the_child_is_filled_is_sent_again() {
    tell(
        |_| (),
        |it| {
            it.split_until("split: a run begins");
            it.world.run_for(ms(1500));
            let model =
                TableSpec { capacity: Some(Capacity { max_rows: 2 * ROWS, evict: Eviction::Lru }), ..SPEC };
            let edit = TableEdit::Alter(
                Alteration { aspects: Aspects { lifetime: true, ..Aspects::NONE }, model }.into(),
            );
            let version = it.world.map().unwrap().tables.get(it.table).unwrap().version;
            ask_leader(&mut it.world, ShardId::CATALOG, &Op::EditTable { id: it.table, version, edit });
            it.world.settle();
            assert_eq!((it.world.coverage()["split: a run begins"], it.tenures().len()), (2, 2));
        },
    );
}

#[test]
fn the_parent_does_not_cede_during_a_restore() {
    tell(
        |_| (),
        |it| {
            it.split_until("split: a run begins");
            let (tables_version, tables) =
                (it.world.map().unwrap().tables.version, vec![("r".into(), SPEC, Rate::chosen(1.0))]);
            ask_leader(
                &mut it.world,
                ShardId::CATALOG,
                &Op::Restore(RestoreStep::Begin { key: 1, tables_version, tables }),
            );
            it.world.run_for(ms(15_000));
            assert_eq!(it.owners(), [SHARD]);
            assert!(it.world.status().unwrap().split.unwrap().held_up.unwrap().contains("restore"));
            ask_leader(&mut it.world, ShardId::CATALOG, &Op::Restore(RestoreStep::Abandon { key: 1 }));
            it.world.settle();
            assert_eq!(it.owners(), [SHARD, CHILD]);
        },
    );
}

/// An `alter` returns once a pull of each range has been served for its version. The child has only what it inherited.
#[test]
fn a_parent_that_has_ceded_serves_its_old_range_only_with_the_tables_that_the_child_has() {
    for asks_for_the_change in [false, true] {
        tell(
            |plan| (plan.nodes, plan.settings.replicas) = (6, 1),
            |it| {
                it.split_until("split: the parent seals");
                let (parent, child) = (it.world.leader(SHARD).unwrap(), it.world.leader(CHILD).unwrap());
                // The child opens, and only its parent hears of that.
                let others =
                    Vec::from_iter((0..6).filter(|it| ![parent, child].contains(it)).map(Host::Node));
                it.world.cut(&[Host::Node(child)], &others, true, None);
                let is_open = |world: &World| {
                    world.replica(child, CHILD).unwrap().tenancy.is_some_and(|it| it.range().is_some())
                };
                assert!(it.world.run_until(ms(5000), is_open));
                it.world.run_for(ms(20));
                it.world.isolate(&[child]);
                let before = it.world.map().unwrap().tables.get(it.table).unwrap().version;
                let model = TableSpec { max_gradient: Some(9.0), ..SPEC };
                let aspects = Aspects { optimizer: true, ..Aspects::NONE };
                let edit = TableEdit::Alter(Alteration { aspects, model }.into());
                let alter = Op::EditTable { id: it.table, version: before, edit };
                ask_leader(&mut it.world, ShardId::CATALOG, &alter);
                it.world.run_for(ms(40));

                let after = it.world.map().unwrap().tables.get(it.table).unwrap().version;
                let pull = Op::Pull {
                    shard: SHARD,
                    claims: [].into(),
                    tables_version: if asks_for_the_change { after } else { before },
                    hedge: false,
                    keys: [&batch::header(it.table, 0, 1)[..], &0u64.to_le_bytes()].concat().into(),
                };
                assert!(it.world.replica(child, CHILD).unwrap().tables_version < Some(after));
                assert!(it.world.replica(parent, SHARD).unwrap().tables_version >= Some(after));
                assert_eq!(it.owners(), [SHARD], "the pull would be made for the new range");
                let answer = it.world.ask(parent, pull).unwrap();
                assert_eq!(matches!(answer, Ok(Answer::Rows(_))), !asks_for_the_change, "{answer:?}");
            },
        );
    }
}
