use std::collections::BTreeMap;

use embedps_table::mix;
use proptest::prelude::*;

use super::*;
use crate::core::tests::{map, table};

fn values(section: &batch::Section) -> Vec<f32> {
    section.values.iter().map(|value| f32::from_le_bytes(*value)).collect()
}

/// Few enough to repeat, and the extremes.
fn ids() -> impl Strategy<Value = Vec<u64>> {
    prop::collection::vec(prop_oneof![0..20u64, Just(u64::MAX), any::<u64>()], 0..100)
}

proptest! {
    #[test]
    fn a_push_holds_each_id_once_on_its_shard_with_its_sum(first in ids(), second in ids(), shards in 1..20u32) {
        let (map, tables) = (map(shards), [table(1, 1), table(2, 3)]);
        let ramp: Vec<_> = (0..300).map(|value| value as f32).collect();
        let gradients = [(&tables[0], &first), (&tables[1], &second)]
            .map(|(table, ids)| Gradients { table, ids, values: &ramp[..ids.len() * table.spec.dim as usize] });
        let mut expected = BTreeMap::new();
        for Gradients { table, ids, values } in gradients {
            for (id, row) in ids.iter().zip(values.chunks(table.spec.dim as usize)) {
                let sum = expected.entry((table.id, *id)).or_insert(vec![0.0; row.len()]);
                sum.iter_mut().zip(row).for_each(|(sum, value)| *sum += value);
            }
        }
        for (shard, batch) in PushPlan::new(&map, &gradients).unwrap().parts {
            for section in batch::sections(&batch).map(Result::unwrap) {
                for (id, row) in section.ids.iter().zip(values(&section).chunks(section.dim as usize)) {
                    let id = u64::from_le_bytes(*id);
                    prop_assert_eq!(map.shard_of(id), shard);
                    prop_assert_eq!(expected.remove(&(section.table, id)), Some(row.to_vec()));
                }
            }
        }
        prop_assert!(expected.is_empty());
    }

    #[test]
    fn a_pull_gives_each_id_its_row_or_nan(first in ids(), second in ids(), shards in 1..20u32) {
        let (map, tables) = (map(shards), [table(1, 1), table(2, 3)]);
        let row = |table: u64, id: u64| vec![(mix(id ^ table) % 1000) as f32; 2 * table as usize - 1];
        let keys = [Keys { table: &tables[0], ids: &first }, Keys { table: &tables[1], ids: &second }];
        let plan = PullPlan::new(&map, &keys).unwrap();
        let mut pulled = Pulled::default();
        for (shard, keys, answer_bytes) in plan.parts.iter().filter(|part| part.0 != ShardId(1)) {
            let rows: Vec<f32> = batch::sections(keys)
                .map(Result::unwrap)
                .flat_map(|s| s.ids.iter().flat_map(move |id| row(s.table.0, u64::from_le_bytes(*id))))
                .collect();
            prop_assert_eq!(4 * rows.len(), *answer_bytes);
            pulled.rows.insert(*shard, bytemuck::cast_slice(&rows).to_vec().into());
        }
        let rows = plan.assemble(pulled);
        for (nth, Keys { table, ids }) in keys.into_iter().enumerate() {
            let (out, available) = (rows.to_vec(nth), rows.available(nth));
            for ((id, got), ok) in ids.iter().zip(out.chunks(table.spec.dim as usize)).zip(available) {
                prop_assert_eq!(ok, map.shard_of(*id) != ShardId(1));
                let is_right = if ok { got == row(table.id.0, *id) } else { got.iter().all(|x| x.is_nan()) };
                prop_assert!(is_right);
            }
        }
    }
}

#[test]
fn a_sum_saturates_but_infinity_is_refused() {
    let plan = |values| PushPlan::new(&map(1), &[Gradients { table: &table(1, 2), ids: &[7, 7], values }]);
    let parts = plan(&[f32::MAX, f32::MIN, f32::MAX, f32::MIN]).unwrap().parts;
    assert_eq!(values(&batch::sections(&parts[0].1).next().unwrap().unwrap()), [f32::MAX, f32::MIN]);
    for bad in [&[0.0, 0.0, 0.0, f32::INFINITY][..], &[f32::NAN, 0.0, 0.0, 0.0], &[0.0; 3]] {
        assert!(matches!(plan(bad), Err(Error::Invalid(_))));
    }
}

#[test]
fn a_call_that_threads_share_keeps_every_row_and_finds_a_nan_anywhere() {
    let (map, table) = (map(7), table(1, 64));
    let ids: Vec<_> = (0..70_000).map(|at| mix(at) % 30_000).collect();
    let mut gradients: Vec<_> = ids.iter().flat_map(|id| [*id as f32; 64]).collect();
    let push = |values: &[f32]| PushPlan::new(&map, &[Gradients { table: &table, ids: &ids, values }]);

    // A pull of the same IDs asks for them in the same order, so the sums can stand in for its answers.
    let mut pulled = Pulled::default();
    for (shard, batch) in push(&gradients).unwrap().parts {
        let sums = batch::sections(&batch).next().unwrap().unwrap().values;
        pulled.rows.insert(shard, batch.slice_ref(sums.as_flattened()));
    }
    let rows = PullPlan::new(&map, &[Keys { table: &table, ids: &ids }]).unwrap().assemble(pulled);
    let mut counts = vec![0; 30_000];
    ids.iter().for_each(|id| counts[*id as usize] += 1);
    assert!(
        rows.to_vec(0).into_iter().eq(ids.iter().flat_map(|id| [(id * counts[*id as usize]) as f32; 64]))
    );

    gradients[54_321 * 64 + 63] = f32::NAN;
    assert!(push(&gradients).unwrap_err().to_string().contains(&format!("ID {} in", ids[54_321])));
}
