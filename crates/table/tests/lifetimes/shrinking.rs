//! A large table reaches a lower capacity in small steps, alike on all replicas and in a copy that is made meanwhile.

use super::eviction::{bounded, push, redefinition};
use super::*;

const ROWS: u64 = 200_000;
const GOAL_ROWS: u64 = 30_000;

#[test]
fn no_step_evicts_much_and_only_cold_rows_go() {
    let aging = TableSpec { expire_after_s: Some(1000), ..PLAIN };
    for old in [PLAIN, aging, bounded(ROWS + ROWS / 16, Eviction::Lru), bounded(2 * ROWS, Eviction::Lru)] {
        let (new, mut index, mut max_rows) = (bounded(GOAL_ROWS, Eviction::Lru), 3, ROWS + ROWS / 16);
        let mut replicas = [shard(old), shard(old).striped(Striping { stripes: 8, min_rows: 300 })];
        for rows in &mut replicas {
            push(rows, 0..ROWS);
            rows.set_age(900);
            push(rows, 0..1000);
            rows.shrink(2, TABLE, ShrinkStep::Hold(max_rows));
            rows.change_tables(3, &redefinition(new));
            assert_eq!(rows.row_counts(), [(TABLE, ROWS)], "the change itself evicts");
        }
        while replicas[0].do_chore() {}
        while max_rows > GOAL_ROWS {
            let next_max_rows = GOAL_ROWS.max(max_rows / 2);
            let step = |nth: u32| ShrinkStep::Advance(Shrinking { max_rows, next_max_rows, hash: nth << 27 });
            let (mut copy, mut next, mut log) = (Rows::hollow(SEED), Cursor::START, Vec::new());
            copy.set_tables(&tables(new));
            copy.shrink(0, TABLE, step(0));
            let feed = |rows: &mut Rows, (index, nth): (u64, u32)| {
                let before = rows.row_counts()[0].1;
                rows.shrink(index, TABLE, step(nth));
                assert!(before - rows.row_counts()[0].1 <= 8192, "a step evicts more than a pool's surplus");
                rows.apply(index + 1, &section(Action::Update, (index << 20..).take(100), &[-1.0]));
            };
            for nth in 0..32 {
                index += 2;
                replicas.iter_mut().for_each(|rows| feed(rows, (index, nth)));
                log.extend((nth > 0).then_some((index, nth)));
                // The pieces are ahead of the copy's log, and on either side of the steps.
                if next != Cursor::END && (nth % 8 > 3 || nth == 31) {
                    let piece = replicas[1].cut(next, index + 1, if nth == 31 { 1 << 30 } else { 1000 });
                    copy.install(&piece).unwrap();
                    next = piece.to;
                }
                if nth % 8 == 7 {
                    log.drain(..).for_each(|entry| feed(&mut copy, entry));
                }
            }
            assert!(replicas.iter().all(|rows| digests(rows) == digests(&copy)), "replicas differ");
            max_rows = next_max_rows;
        }
        replicas.iter_mut().for_each(|rows| rows.shrink(index + 2, TABLE, ShrinkStep::End));
        assert_eq!(digests(&replicas[0]), digests(&replicas[1]));
        let left = contents(&replicas[1]);
        assert!((GOAL_ROWS * 9 / 10..=GOAL_ROWS).contains(&(left.len() as u64)), "{} rows", left.len());
        let mut new_ids = (5..=index).step_by(2).flat_map(|index| (index << 20..).take(100));
        assert!(new_ids.all(|id| left.contains_key(&id)), "a new row is gone");
        assert!(old == PLAIN || (0..1000).all(|id| left.contains_key(&id)), "a warm row is gone");
    }
}

/// Each pool evicts by itself, so the line between the rows that stay and those that go is never sharp.
#[test]
fn a_table_that_has_shrunk_keeps_its_newest_rows() {
    let new = bounded(GOAL_ROWS, Eviction::Lru);
    for mut max_rows in [GOAL_ROWS, 8 * GOAL_ROWS] {
        let mut rows = shard(bounded(max_rows, Eviction::Lru));
        (0..ROWS).step_by(100).for_each(|first| push(&mut rows, first..first + 100));
        rows.shrink(2, TABLE, ShrinkStep::Hold(max_rows));
        rows.change_tables(3, &redefinition(new));
        while max_rows > GOAL_ROWS {
            for hash in (0..32).map(|nth| nth << 27) {
                let step = Shrinking { max_rows, next_max_rows: max_rows / 2, hash };
                rows.shrink(4, TABLE, ShrinkStep::Advance(step));
            }
            max_rows /= 2;
        }
        rows.shrink(5, TABLE, ShrinkStep::End);
        let (left, line) = (contents(&rows), ROWS - GOAL_ROWS);
        let misplaced = (0..ROWS).filter(|id| left.contains_key(id) != (*id >= line));
        let blur_rows = misplaced.map(|id| id.abs_diff(line)).max().unwrap_or(0);
        assert!(blur_rows < GOAL_ROWS / 10, "a row is evicted {blur_rows} places out of its turn");
    }
}
