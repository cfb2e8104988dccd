//! A row that is being pushed does not expire, whatever keeps the pushes from landing.

use std::time::Duration;

use embedps_protocol::{Answer, Claims, Decline, Op, PushTag, Refusal, RestoreStep, SessionId, codec};
use embedps_sim::{DiskHealth, Host, World};
use embedps_table::{Init, Optimizer, Rate, TableId, TableSpec, batch};

use crate::snapshots::insist;
use crate::{SHARD, cast, tell};

const SPEC: TableSpec =
    TableSpec { expire_after_s: Some(4), ..TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0) };
const PAUSE: Duration = Duration::from_millis(200);
const TROUBLE: Duration = Duration::from_secs(10);

/// A client by hand, which adds 1 to one row with each push.
struct Pusher {
    table: TableId,
    id: u64,
    session: SessionId,
    sequence: u64,
    saved: u32,
    claims: Claims,
    /// Whether each push also has an ID that has never been pushed.
    adds_rows: bool,
}

impl Pusher {
    fn new(world: &mut World) -> Self {
        Self::with(world, SPEC)
    }

    fn with(world: &mut World, spec: TableSpec) -> Self {
        let catalog = world.leader(embedps_protocol::ShardId::CATALOG).unwrap();
        let created = world.ask(catalog, Op::CreateTable { name: "brief".into(), spec: Box::new(spec) });
        let Some(Ok(Answer::Table { table, .. })) = created else { panic!("{created:?}") };
        let opened = world.ask(cast(world)[0], Op::OpenSession { shard: SHARD, key: 1 });
        let Some(Ok(Answer::Session(session))) = opened else { panic!("{opened:?}") };
        let id = (0..).find(|id| world.map().unwrap().shard_of(*id) == SHARD).unwrap();
        let mut pusher = Self {
            table: table.id,
            id,
            session,
            sequence: 0,
            saved: 0,
            claims: Claims::default(),
            adds_rows: false,
        };
        pusher.push_for(world, Duration::from_secs(2));
        assert!(pusher.saved > 0);
        pusher
    }

    fn batch(&self, values: &[f32]) -> Vec<u8> {
        let head = batch::header(self.table, values.len() as u32, 1).into_iter().chain(self.id.to_le_bytes());
        head.chain(values.iter().flat_map(|value| value.to_le_bytes())).collect()
    }

    fn push(&self, sequence: u64) -> Op {
        Op::Push {
            shard: SHARD,
            tag: PushTag { session: self.session, sequence, answered_below: self.sequence },
            writer: None,
            claims: Default::default(),
            tables_version: self.table.0,
            batch: self.batch(&[-1.0]).into(),
        }
    }

    /// Sends each push until it is answered, and only then the next.
    fn push_for(&mut self, world: &mut World, span: Duration) {
        let end = world.now() + span;
        while world.now() < end {
            let mut push = self.push(self.sequence);
            if let (true, Op::Push { batch, .. }) = (self.adds_rows, &mut push) {
                let map = world.map().unwrap();
                let id = (self.sequence << 32..).find(|id| map.shard_of(*id) == SHARD).unwrap();
                let new = Self { id, claims: Claims::default(), ..*self };
                *batch = [self.batch(&[-1.0]), new.batch(&[-1.0])].concat().into();
            }
            match world.leader(SHARD).and_then(|leader| world.ask(leader, push)) {
                Some(Ok(Answer::Saved { claim, .. })) => {
                    (self.sequence, self.saved, self.claims) =
                        (self.sequence + 1, self.saved + 1, [claim].into());
                }
                Some(Ok(answer)) => {
                    assert_eq!(answer, Answer::Refused(Refusal::OutOfMemory));
                    self.sequence += 1;
                }
                _ => {}
            }
            world.run_for(PAUSE);
        }
    }

    fn row(&self, world: &mut World) -> Option<Result<Answer, Decline>> {
        let (claims, tables_version) = (self.claims.clone(), self.table.0);
        let keys = self.batch(&[]).into();
        world.ask(cast(world)[0], Op::Pull { shard: SHARD, claims, tables_version, hedge: false, keys })
    }

    fn assert_no_push_is_lost(&self, world: &mut World) {
        let expected = Answer::Rows((self.saved as f32).to_le_bytes().to_vec().into());
        assert_eq!(self.row(world), Some(Ok(expected)), "a row has expired while it was pushed");
    }
}

#[test]
fn a_row_outlives_the_refusal_of_its_pushes() {
    tell(
        |_| (),
        |world| {
            let (mut pusher, [_, full, _]) = (Pusher::new(world), cast(world));
            pusher.adds_rows = true;
            for row_bytes in [1, u64::MAX] {
                let saved = pusher.saved;
                world.crash(full);
                world.set_memory_limit(full, row_bytes);
                world.start(full);
                pusher.push_for(world, TROUBLE);
                assert_eq!(pusher.saved < saved + 10, row_bytes == 1);
            }
            pusher.assert_no_push_is_lost(world);
        },
    );
}

/// Its worker sends the push directly only after a while. The row still expires in the end, beside that paused node.
#[test]
fn a_row_outlives_a_push_that_lies_at_a_paused_entry_node() {
    tell(
        |_| (),
        |world| {
            let (mut pusher, [_, entry_node, _]) = (Pusher::new(world), cast(world));
            pusher.push_for(world, 2 * TROUBLE);
            world.pause(entry_node);
            world.run_for(TROUBLE);
            pusher.push_for(world, PAUSE);
            pusher.assert_no_push_is_lost(world);
            world.run_for(2 * TROUBLE);
            assert_eq!(pusher.row(world), Some(Ok(Answer::Rows(vec![0; 4].into()))), "it is late");
            world.resume(entry_node);
        },
    );
}

#[test]
fn a_row_outlives_a_leader_that_cannot_commit() {
    tell(
        |_| (),
        |world| {
            let (mut pusher, [_, followers @ ..]) = (Pusher::new(world), cast(world));
            for health in [DiskHealth::Full, DiskHealth::Sound] {
                followers.into_iter().for_each(|node| world.set_disk(node, health));
                pusher.push_for(world, TROUBLE);
            }
            pusher.assert_no_push_is_lost(world);
        },
    );
}

/// Nothing is declined, and sweeps are committed, since they pass the line. Only the push's wait can hold up the age.
#[test]
fn a_row_outlives_the_line_in_which_its_push_waits() {
    const AHEAD: u64 = 200;
    tell(
        // One push at a time is under way.
        |plan| (plan.settings.shards, plan.limits.flight_bytes) = (1, 1),
        |world| {
            let mut pusher = Pusher::new(world);
            // A new leader counts no seconds.
            pusher.push_for(world, 2 * TROUBLE);
            let cut = world.cut(&[0, 1].map(Host::Worker), &[0, 1, 2].map(Host::Node), true, None);
            for (a, b) in [(0, 1), (0, 2), (1, 2)] {
                world.delay(a, b, Duration::from_millis(25));
            }
            let leader = cast(world)[0];
            let other = Pusher { id: pusher.id + 1, claims: pusher.claims.clone(), ..pusher };
            let (began, last) = (world.now(), pusher.sequence + AHEAD);
            for push in (pusher.sequence..last).map(|it| other.push(it)).chain([pusher.push(last)]) {
                world.tell(leader, push);
                world.run_for(Duration::from_millis(1));
            }
            // It is repeated until it is answered, and counts once.
            while !matches!(world.ask(leader, pusher.push(last)), Some(Ok(Answer::Saved { .. }))) {
                assert!(world.now() < began + 6 * TROUBLE, "the line does not move");
                world.run_for(PAUSE);
            }
            pusher.saved += 1;
            assert!(world.now() > began + Duration::from_secs(8), "the line is too short");
            pusher.assert_no_push_is_lost(world);
            world.mend(cut);
        },
    );
}

#[test]
fn a_row_outlives_a_leader_that_declines_its_pushes() {
    tell(
        |_| (),
        |world| {
            world.push_alone(TROUBLE);
            let (mut pusher, nodes) = (Pusher::new(world), cast(world));
            nodes.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Full));
            // A sweep finds the disks full. No push is under way that could hold up the age.
            world.run_for(Duration::from_millis(3200));
            pusher.push_for(world, TROUBLE);
            nodes.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Sound));
            pusher.push_for(world, TROUBLE);
            pusher.assert_no_push_is_lost(world);
            world.add_worker();
        },
    );
}

#[test]
fn a_row_outlives_the_wait_for_a_second_replica() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let (pusher, [_, followers @ ..]) = (Pusher::new(world), cast(world));
            // The workers' pushes would hold up the age by themselves.
            world.cut(&[0, 1].map(Host::Worker), &[0, 1, 2].map(Host::Node), true, None);
            followers.into_iter().for_each(|node| world.wipe(node));
            world.expect_refusal();
            world.recover();
            world.run_for(TROUBLE);
            followers.into_iter().for_each(|node| world.start(node));
            assert!(world.run_until(TROUBLE, |world| world.voters(SHARD).len() == 3));
            pusher.assert_no_push_is_lost(world);
        },
    );
}

#[test]
fn a_row_outlives_the_pause_of_a_client_that_the_last_leader_declined() {
    tell(
        |_| (),
        |world| {
            world.push_alone(TROUBLE);
            let (mut pusher, nodes @ [leader, ..]) = (Pusher::new(world), cast(world));
            nodes.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Full));
            world.run_for(Duration::from_millis(3200));
            pusher.push_for(world, TROUBLE);
            world.crash(leader);
            nodes.into_iter().for_each(|node| world.set_disk(node, DiskHealth::Sound));
            world.start(leader);
            // As long as a client pauses that has been declined for a while.
            world.run_for(Duration::from_secs(8));
            pusher.push_for(world, TROUBLE);
            pusher.assert_no_push_is_lost(world);
            world.add_worker();
        },
    );
}

/// The leader has been in office for too long to wait for its forerunner's clients, and has not yet counted a second.
#[test]
fn a_row_outlives_the_pause_of_a_client_that_was_declined_until_the_group_had_regrown() {
    tell(
        |plan| plan.settings.shards = 1,
        |world| {
            let (mut pusher, [_, followers @ ..]) = (Pusher::new(world), cast(world));
            world.cut(&[0, 1].map(Host::Worker), &[0, 1, 2].map(Host::Node), true, None);
            followers.into_iter().for_each(|node| world.wipe(node));
            world.expect_refusal();
            world.recover();
            pusher.push_for(world, 2 * TROUBLE);
            followers.into_iter().for_each(|node| world.start(node));
            world.run_for(Duration::from_secs(8));
            assert_eq!(world.voters(SHARD).len(), 3);
            pusher.assert_no_push_is_lost(world);
        },
    );
}

/// The node could not even hold the push's IDs. The row may be among them, so it gets a whole lifetime, and no more.
#[test]
fn a_row_outlives_a_push_whose_ids_were_not_read() {
    tell(
        |_| (),
        |world| {
            let pusher = Pusher::with(world, TableSpec { expire_after_s: Some(40), ..SPEC });
            world.run_for(Duration::from_secs(35));
            let (session, sequence) = (pusher.session, pusher.sequence);
            let push = Op::Push {
                shard: SHARD,
                tag: PushTag { session, sequence, answered_below: sequence },
                writer: None,
                claims: Default::default(),
                tables_version: pusher.table.0,
                batch: codec::leave_out(&[], 1, vec![0; 4]),
            };
            let refused = Answer::Refused(Refusal::TooLarge { max_bytes: 1 });
            assert_eq!(world.ask(cast(world)[0], push), Some(Ok(refused)));
            world.run_for(Duration::from_secs(5));
            for node in cast(world) {
                world.crash(node);
                world.start(node);
            }
            world.run_for(Duration::from_secs(34));
            pusher.assert_no_push_is_lost(world);
            world.run_for(Duration::from_secs(35));
            assert_eq!(pusher.row(world), Some(Ok(Answer::Rows(vec![0; 4].into()))));
        },
    );
}

#[test]
fn a_push_whose_ids_were_not_read_keeps_no_other_tables_rows() {
    tell(
        |_| (),
        |world| {
            let spec = Box::new(TableSpec { expire_after_s: Some(86_400), ..SPEC });
            let create = Op::CreateTable { name: "lasting".into(), spec };
            let Answer::Table { table, .. } = insist(world, embedps_protocol::ShardId::CATALOG, &create)
            else {
                panic!()
            };
            let mut pusher = Pusher::new(world);
            pusher.push_for(world, 2 * TROUBLE);
            let (mut push, mut keeper) = (pusher.push(pusher.sequence), batch::Keeper::new(64));
            keeper.feed(&batch::header(table.id, 1, 1000));
            if let Op::Push { batch, .. } = &mut push {
                *batch = codec::leave_out(&[], 1, keeper.finish());
            }
            assert_eq!(insist(world, SHARD, &push), Answer::Refused(Refusal::TooLarge { max_bytes: 1 }));
            world.run_for(Duration::from_secs(4 + 2));
            assert_eq!(pusher.row(world), Some(Ok(Answer::Rows(vec![0; 4].into()))), "it is late");
        },
    );
}

#[test]
fn a_row_is_late_by_one_wait_in_line_and_not_by_one_for_each_second() {
    tell(
        |plan| {
            (plan.settings.shards, plan.workload.workers, plan.limits.flight_bytes) = (1, 8, 1);
            plan.client_limits.max_unacknowledged = 2;
        },
        |world| {
            let mut pusher = Pusher::with(world, TableSpec { expire_after_s: Some(32), ..SPEC });
            pusher.push_for(world, 2 * TROUBLE);
            let since = world.now();
            for (a, b) in [(0, 1), (0, 2), (1, 2)] {
                world.delay(a, b, Duration::from_millis(40));
            }
            world.run_for(Duration::from_secs(31));
            pusher.assert_no_push_is_lost(world);
            let wait = *world.acknowledgements(0, since).last().unwrap();
            assert!(wait > Duration::from_secs(1), "the line is too short: {wait:?}");
            world.run_for(Duration::from_secs(1 + 4 + 2) + wait);
            assert_eq!(pusher.row(world), Some(Ok(Answer::Rows(vec![0; 4].into()))), "it is late");
        },
    );
}

#[test]
fn a_restore_stops_the_age_of_its_own_rows_and_of_no_others() {
    tell(
        |_| (),
        |world| {
            let (mut pusher, catalog) = (Pusher::new(world), embedps_protocol::ShardId::CATALOG);
            pusher.push_for(world, 2 * TROUBLE);
            let tables =
                vec![("staged".into(), TableSpec { expire_after_s: Some(16), ..SPEC }, Rate::chosen(1.0))];
            let tables_version = world.map().unwrap().tables.version;
            insist(world, catalog, &Op::Restore(RestoreStep::Begin { key: 7, tables_version, tables }));
            world.run_for(PAUSE);
            let table = world.map().unwrap().tables.staged_by(7).next().unwrap().id;
            let mut loader = Pusher { table, saved: 0, claims: Claims::default(), ..pusher };
            loader.push_for(world, 5 * PAUSE);
            world.run_for(TROUBLE);
            let gone = Some(Ok(Answer::Rows(vec![0; 4].into())));
            assert_eq!(pusher.row(world), gone, "it is late");
            world.run_for(TROUBLE);
            crate::tables::mark_loaded(world);
            insist(world, catalog, &Op::Restore(RestoreStep::Finish { key: 7 }));
            world.run_for(Duration::from_secs(14));
            loader.assert_no_push_is_lost(world);
            world.run_for(Duration::from_secs(6));
            assert!(loader.saved > 0 && loader.row(world) == gone, "it is late");
        },
    );
}

/// The worker's offers arrive, and its push does not. To the leader it is one who offers and never means to send.
#[test]
fn a_row_outlives_a_link_that_carries_offers_and_loses_the_push() {
    tell(
        |_| (),
        |world| {
            let mut pusher = Pusher::new(world);
            pusher.push_for(world, 2 * TROUBLE);
            for _ in 0..12 {
                let Op::Push { shard, tag, .. } = pusher.push(pusher.sequence) else { unreachable!() };
                let granted = world.ask(cast(world)[0], Op::Offer { shard, tag, bytes: 100 });
                assert!(matches!(granted, Some(Ok(Answer::Granted { .. }))), "{granted:?}");
                world.run_for(Duration::from_secs(5));
            }
            pusher.push_for(world, PAUSE);
            pusher.assert_no_push_is_lost(world);
        },
    );
}

/// Others' pushes are saved all the while. Once the worker has gone for good, so has its row.
#[test]
fn a_row_lives_for_as_long_as_its_client_offers_and_is_declined() {
    tell(
        |_| (),
        |world| {
            let pusher = Pusher::with(world, TableSpec { expire_after_s: Some(16), ..SPEC });
            let pushed_at = world.now() - PAUSE;
            let try_until = |world: &mut World, ms| {
                let end = pushed_at + Duration::from_millis(ms);
                while world.now() + 2 * PAUSE < end {
                    let Op::Push { shard, tag, .. } = pusher.push(pusher.sequence) else { unreachable!() };
                    let granted = world.ask(cast(world)[0], Op::Offer { shard, tag, bytes: 100 });
                    assert!(matches!(granted, Some(Ok(Answer::Granted { .. }))), "{granted:?}");
                    let later = pusher.push(pusher.sequence + 1);
                    assert_eq!(world.ask(cast(world)[0], later), Some(Err(Decline::Gap)));
                    world.run_for(PAUSE);
                }
                world.run_for(end - world.now());
            };
            try_until(world, 15_900);
            pusher.assert_no_push_is_lost(world);
            try_until(world, 60_000);
            pusher.assert_no_push_is_lost(world);
            world.run_for(Duration::from_secs(12 + 2));
            assert_eq!(pusher.row(world), Some(Ok(Answer::Rows(vec![0; 4].into()))), "it is late");
        },
    );
}

/// A worker has heard of a table before the shard has, and pauses. That is told with no push landing meanwhile, and again with
/// others' pushes, where the table is the first whose rows expire.
fn tell_of_a_coming_table(meanwhile: fn(&mut World)) {
    for is_quiet in [true, false] {
        tell(|_| (), |world| decline_a_push_for_a_coming_table(world, is_quiet, meanwhile));
    }
}

fn decline_a_push_for_a_coming_table(world: &mut World, is_quiet: bool, meanwhile: fn(&mut World)) {
    if is_quiet {
        world.push_alone(TROUBLE);
    }
    world.run_for(2 * TROUBLE);
    let pusher = is_quiet.then(|| Pusher::new(world));
    let opened = world.ask(cast(world)[0], Op::OpenSession { shard: SHARD, key: 2 });
    let Some(Ok(Answer::Session(session))) = opened else { panic!("{opened:?}") };
    let early = Op::Push {
        shard: SHARD,
        tag: PushTag { session, sequence: 0, answered_below: 0 },
        writer: None,
        claims: Default::default(),
        tables_version: u64::MAX,
        batch: Default::default(),
    };
    assert_eq!(world.ask(cast(world)[0], early), Some(Err(Decline::Behind)));
    let back_at = world.now() + Duration::from_secs(8);
    meanwhile(world);
    let pusher = pusher.unwrap_or_else(|| Pusher::with(world, TableSpec { expire_after_s: Some(1), ..SPEC }));
    world.run_for(back_at - world.now());
    pusher.assert_no_push_is_lost(world);
    if is_quiet {
        world.add_worker();
    }
}

#[test]
fn a_row_outlives_the_pause_of_a_client_that_was_declined_before_its_table_came() {
    tell_of_a_coming_table(|_| ());
}

fn elect(world: &mut World) {
    let leader = cast(world)[0];
    world.crash(leader);
    world.start(leader);
    world.run_for(Duration::from_secs(2));
}

#[test]
fn a_row_outlives_the_pause_of_a_client_that_the_last_leader_declined_before_its_table_came() {
    tell_of_a_coming_table(elect);
}

/// A third client opens a session, and saves one push.
fn push_once(world: &mut World) {
    let Answer::Session(session) = insist(world, SHARD, &Op::OpenSession { shard: SHARD, key: 3 }) else {
        panic!()
    };
    let push = Op::Push {
        shard: SHARD,
        tag: PushTag { session, sequence: 0, answered_below: 0 },
        writer: None,
        claims: Default::default(),
        tables_version: 0,
        batch: Default::default(),
    };
    assert!(matches!(insist(world, SHARD, &push), Answer::Saved { .. }));
}

#[test]
fn a_row_outlives_the_pause_of_a_declined_client_though_another_pushes_once() {
    tell_of_a_coming_table(push_once);
}

#[test]
fn a_row_outlives_the_pause_of_a_declined_client_though_another_pushes_once_to_the_next_leader() {
    let meanwhile = |world: &mut World| {
        elect(world);
        push_once(world);
    };
    tell_of_a_coming_table(meanwhile);
}

#[test]
fn a_row_expires_on_time_though_its_shard_changes_leaders() {
    tell(
        |_| (),
        |world| {
            let pusher = Pusher::with(world, TableSpec { expire_after_s: Some(32), ..SPEC });
            let (pushed_at, leader) = (world.now() - PAUSE, cast(world)[0]);
            world.run_for(TROUBLE);
            world.crash(leader);
            world.start(leader);
            world.run_for(pushed_at + Duration::from_millis(31_500) - world.now());
            pusher.assert_no_push_is_lost(world);
            world.run_for(pushed_at + Duration::from_secs(32 + 4 + 2) - world.now());
            assert_eq!(pusher.row(world), Some(Ok(Answer::Rows(vec![0; 4].into()))), "it is late");
        },
    );
}

#[test]
fn a_row_outlives_the_pushes_of_a_session_that_has_ended() {
    tell(
        |_| (),
        |world| {
            let mut pusher = Pusher::new(world);
            pusher.push_for(world, 2 * TROUBLE);
            insist(world, SHARD, &Op::CloseSession { shard: SHARD, session: pusher.session });
            for _ in 0..10 {
                assert!(matches!(
                    insist(world, SHARD, &pusher.push(pusher.sequence)),
                    Answer::SessionEnded { .. }
                ));
                world.run_for(Duration::from_secs(1));
            }
            pusher.assert_no_push_is_lost(world);
        },
    );
}

/// The first push that the client sends again is to another row, and the second takes 8 s to arrive.
#[test]
fn a_row_outlives_the_backlog_of_a_client_that_has_found_the_new_leader() {
    tell(
        |_| (),
        |world| {
            let mut pusher = Pusher::new(world);
            elect(world);
            let id = (pusher.id + 1..).find(|id| world.map().unwrap().shard_of(*id) == SHARD).unwrap();
            let first = Pusher { id, claims: Claims::default(), ..pusher }.push(pusher.sequence);
            assert!(matches!(insist(world, SHARD, &first), Answer::Saved { .. }));
            pusher.sequence += 1;
            world.run_for(Duration::from_secs(8));
            pusher.push_for(world, PAUSE);
            pusher.assert_no_push_is_lost(world);
        },
    );
}

/// The push needs half a minute on its link, and its client can say nothing meanwhile.
#[test]
fn a_row_outlives_a_granted_push_that_arrives_while_its_leader_is_elected_again() {
    tell(
        |_| (),
        |world| {
            let mut pusher = Pusher::new(world);
            let [leader, relay, other] = cast(world);
            let Op::Push { shard, tag, .. } = pusher.push(pusher.sequence) else { unreachable!() };
            world.tell_as(relay, true, Op::Offer { shard, tag, bytes: 4 << 20 });
            world.run_for(PAUSE);
            [relay, other].into_iter().for_each(|it| world.crash(it));
            // With the longest log, it alone can win.
            world.tell(leader, Op::OpenSession { shard, key: 2 });
            world.run_for(Duration::from_secs(5));
            assert_eq!(world.leader(SHARD), None);
            world.start(relay);
            world.run_for(Duration::from_secs(25));
            assert_eq!(world.leader(SHARD), Some(leader));
            world.start(other);
            pusher.push_for(world, PAUSE);
            pusher.assert_no_push_is_lost(world);
        },
    );
}
