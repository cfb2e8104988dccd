use embedps_protocol::codec::encoded_bytes;
use embedps_protocol::{Level, WriterOp, fingerprint};

use super::*;

const ROOM_BYTES: u32 = 200_000;
const USERS: TableId = TableId(1);
const VIDEOS: TableId = TableId(2);

fn take(writers: &mut Writers, index: u64, holder: u64, seen: u64) -> bool {
    let page = writers.apply(index, &WriterOp::Take { name: "w".into(), holder, seen }, ROOM_BYTES);
    page.unwrap().writers.iter().any(|writer| writer.holder == Some(fingerprint(holder)))
}

fn push(
    writers: &mut Writers,
    holder: u64,
    number: u64,
    tables: &[(TableId, u64)],
) -> Result<Vec<TableId>, Refusal> {
    let tag = WriterTag { name: "w".into(), holder, batch: Some(Batch { number, tables: tables.into() }) };
    writers.judge(&tag).inspect(|_| writers.advance(&tag))
}

#[test]
fn a_reservation_holds_room_for_the_first_batch_until_its_table_or_writer_goes() {
    let reserve = |writers: &mut Writers, holder, tables: &[TableId], max_bytes| {
        let op = WriterOp::Reserve { name: "w".into(), holder, tables: tables.into() };
        writers.apply_at(Level::SECOND, 3, &op, max_bytes).map(|_| writers.bytes)
    };
    let writers = &mut Writers::default();
    assert!(take(writers, 2, 7, 1));
    let bytes = |positions| WriterState::room_bytes("w", positions);
    assert_eq!(reserve(writers, 8, &[USERS], ROOM_BYTES), Ok(bytes(0)), "it is fenced");
    assert_eq!(reserve(writers, 7, &[USERS], 0), Err(Refusal::TooManyWriters));
    assert_eq!(reserve(writers, 7, &[VIDEOS, USERS, VIDEOS], ROOM_BYTES), Ok(bytes(2)));
    assert_eq!(reserve(writers, 7, &[USERS], 0), Ok(bytes(2)));
    assert!(writers.for_snapshot().all(|it| it.positions.is_empty()));

    let loaded = &mut postcard::from_bytes::<Writers>(&postcard::to_stdvec(writers).unwrap()).unwrap();
    loaded.set_additions(writers.additions().unwrap());
    assert_eq!((push(loaded, 7, 0, &[(USERS, 0)]), loaded.bytes), (Ok(vec![]), bytes(2)));
    assert_eq!(push(loaded, 7, 0, &[(TableId(3), 0)]), Err(Refusal::TooManyWriters));
    loaded.follow_tables(&TableSet { version: 9, tables: Vec::new() });
    assert_eq!(loaded.memory_bytes(), bytes(0));
    writers.remove("w", 0);
    assert_eq!(writers.memory_bytes(), 0);
}

#[test]
fn a_new_process_fences_the_old_one_and_skips_its_batches_table_by_table() {
    let writers = &mut Writers::default();
    assert!(take(writers, 2, 7, 1));
    assert_eq!(push(writers, 7, 10, &[(USERS, 0)]), Ok(vec![]));
    assert!(take(writers, 4, 8, 3));
    assert_eq!(push(writers, 7, 10, &[(VIDEOS, 0)]), Err(Refusal::Fenced));
    assert_eq!(push(writers, 8, 0, &[(USERS, 11), (VIDEOS, 0)]), Ok(vec![USERS]));
    assert_eq!(push(writers, 8, 10, &[(USERS, 11), (VIDEOS, 1)]), Ok(vec![USERS]));
    assert_eq!(push(writers, 8, 11, &[(USERS, 11), (VIDEOS, 11)]), Ok(vec![]));
}

#[test]
fn three_thousand_writers_have_room_for_200_tables() {
    let spec = crate::testing::Scene::new().map_mut().tables.tables[0].spec;
    let table = |id: u64| embedps_table::Table::new(TableId(id), id.to_string(), spec);
    let tables = TableSet { version: 200, tables: (1..=200).map(table).collect() };
    let (mut writers, names) =
        (Writers::default(), (0..3000).map(|nth| Arc::<str>::from(format!("rank-{nth}"))));
    for name in names.clone() {
        // A node of 16 GiB with 128 replicas has that much for each.
        writers.max_bytes =
            writers.room_bytes(&WriterOp::Look { name: name.clone() }, 26 << 20, &tables) as usize;
        writers.enrol(&name, false).unwrap().holder = Some(1);
    }
    for name in names {
        let batch = Batch { number: 0, tables: tables.tables.iter().map(|it| (it.id, 0)).collect() };
        let tag = WriterTag { name, holder: 1, batch: Some(batch) };
        writers.judge(&tag).unwrap();
        writers.advance(&tag);
    }
}

#[test]
fn no_batch_overtakes_one_that_the_shard_lacks() {
    let writers = &mut Writers::default();
    take(writers, 2, 7, 1);
    push(writers, 7, 10, &[(USERS, 0)]).unwrap();
    assert_eq!(push(writers, 7, 30, &[(USERS, 21)]), Err(Refusal::LacksBatch { position: 11 }));
    assert_eq!(push(writers, 7, 20, &[(USERS, 11)]), Ok(vec![]));
}

#[test]
fn no_batch_is_taken_or_skipped_at_an_unknown_position_until_the_writer_is_forgotten() {
    let (writers, positions) = (&mut Writers::default(), vec![(USERS, Batch::UNKNOWN_POSITION)]);
    let raise = WriterOp::Raise { writers: vec![WriterState { name: "w".into(), holder: None, positions }] };
    writers.apply(1, &raise, ROOM_BYTES).unwrap();
    take(writers, 3, 7, 2);
    for number in [0, Batch::MAX_NUMBER] {
        let outcome = push(writers, 7, number, &[(USERS, 0), (VIDEOS, 0)]);
        assert_eq!(outcome, Err(Refusal::UnknownPosition), "a batch passes for saved");
    }
    assert_eq!(push(writers, 7, 0, &[(VIDEOS, 0)]), Ok(vec![]));
    writers.apply(5, &WriterOp::Forget { name: "w".into(), seen: 4 }, ROOM_BYTES).unwrap();
    take(writers, 7, 8, 6);
    assert_eq!(push(writers, 8, 0, &[(USERS, 0)]), Ok(vec![]));
}

#[test]
fn a_full_shard_stops_the_writers_that_it_has_no_room_for_until_it_is_told_to_forget_them() {
    let writers = &mut Writers::default();
    take(writers, 2, 7, 1);
    push(writers, 7, 10, &[(VIDEOS, 0)]).unwrap();
    let raise = WriterOp::Raise { writers: vec![WriterState::unlisted(&[USERS, VIDEOS].into())] };
    writers.apply(3, &raise, 0).unwrap();
    let page = writers.apply(4, &WriterOp::Look { name: "w".into() }, ROOM_BYTES).unwrap();
    assert_eq!(page.writers[0].positions, [(USERS, Batch::UNKNOWN_POSITION), (VIDEOS, 11)]);
    assert_eq!(push(writers, 7, 0, &[(USERS, 0)]), Err(Refusal::UnknownPosition), "it may count twice");
    assert_eq!(push(writers, 7, 11, &[(VIDEOS, 11)]), Ok(vec![]));
    let forget = WriterOp::Forget { name: WriterState::UNLISTED.into(), seen: 4 };
    writers.apply(5, &forget, ROOM_BYTES).unwrap();
    assert_eq!(push(writers, 7, 0, &[(USERS, 0)]), Ok(vec![]));
}

#[test]
fn late_copies_neither_bring_back_a_holder_nor_forget_a_later_one() {
    let (writers, forget) = (&mut Writers::default(), WriterOp::Forget { name: "w".into(), seen: 5 });
    assert!(take(writers, 2, 7, 1) && take(writers, 4, 8, 3) && !take(writers, 5, 7, 1));
    assert_eq!(writers.apply(6, &forget, ROOM_BYTES).unwrap().writers, []);
    assert_eq!(writers.memory_bytes(), 0);
    assert!(!take(writers, 7, 8, 3) && take(writers, 9, 9, 8));
    let kept = writers.apply(10, &forget, ROOM_BYTES).unwrap().writers;
    assert_eq!(kept.first().and_then(|it| it.holder), Some(fingerprint(9)), "a later holder is forgotten");
}

#[test]
fn nobody_can_push_with_what_a_look_tells() {
    let writers = &mut Writers::default();
    take(writers, 2, 7, 1);
    let page = writers.apply(3, &WriterOp::Look { name: "w".into() }, ROOM_BYTES).unwrap();
    let told = page.writers[0].holder.unwrap();
    assert_eq!(push(writers, told, 10, &[(USERS, 0)]), Err(Refusal::Fenced), "the key is told");
}

#[test]
fn a_full_shard_refuses_new_names_and_lists_all_the_others() {
    let mut writers = Writers::default();
    let mut enrol = |nth: u64| {
        let state =
            WriterState { name: nth.to_string().into(), holder: None, positions: vec![(USERS, u64::MAX)] };
        writers.apply(nth, &WriterOp::Raise { writers: vec![state] }, ROOM_BYTES)
    };
    let count = (0..).take_while(|nth| enrol(*nth).is_ok()).count();
    assert_eq!((enrol(u64::MAX), enrol(0).is_ok()), (Err(Refusal::TooManyWriters), true));
    assert!(
        2 * encoded_bytes(&writers) < writers.memory_bytes() && writers.memory_bytes() < ROOM_BYTES as usize
    );

    let (mut listed, mut pages) = (Vec::<WriterState>::new(), 0);
    loop {
        let after = listed.last().map_or("".into(), |last| last.name.clone());
        let page = writers.apply(0, &WriterOp::List { after }, ROOM_BYTES).unwrap();
        listed.extend(page.writers);
        pages += 1;
        if !page.more {
            break;
        }
    }
    assert!(listed.len() == count && pages > 1, "{} of {count} in {pages} pages", listed.len());
}

#[test]
fn only_names_that_nobody_holds_and_whose_tables_are_gone_are_strays() {
    let (writers, tables) = (&mut Writers::default(), TableSet { version: USERS.0, tables: Vec::new() });
    let state = |(name, table): (&str, _)| WriterState {
        name: name.into(),
        holder: None,
        positions: vec![(table, 5)],
    };
    let raise = |states: &[_]| WriterOp::Raise { writers: states.iter().copied().map(state).collect() };
    writers.apply(1, &raise(&[("w", USERS), ("both", USERS), ("both", VIDEOS)]), ROOM_BYTES).unwrap();
    take(writers, 3, 7, 2);
    let before = writers.clone();
    assert!(!writers.has_strays(&tables), "a writer passes for a stray");
    writers.apply(4, &raise(&[("stray", USERS)]), ROOM_BYTES).unwrap();
    assert!(writers.has_strays(&tables));
    writers.forget_strays(&tables);
    assert_eq!(*writers, before);
}

#[test]
fn positions_go_with_their_table_but_wait_for_one_that_is_still_to_come() {
    let writers = &mut Writers::default();
    take(writers, 2, 7, 1);
    let empty_bytes = writers.memory_bytes();
    push(writers, 7, 10, &[(USERS, 0), (VIDEOS, 0)]).unwrap();
    writers.follow_tables(&TableSet { version: USERS.0, tables: Vec::new() });
    assert_eq!(writers.after("").next().unwrap().positions, [(VIDEOS, 11)]);
    assert_eq!(writers.memory_bytes(), empty_bytes + POSITION_BYTES);
}
