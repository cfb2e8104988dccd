use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use embedps_net::Scattered;
use embedps_protocol::ShardId;
use embedps_table::{Wire, mix};
use proptest::prelude::*;

use super::*;
use crate::core::tests::{map, table};

fn values(section: &batch::Section) -> Vec<f32> {
    section.values.iter().map(|value| f32::from_le_bytes(*value)).collect()
}

fn batches(plan: PushPlan) -> Vec<(ShardId, Bytes)> {
    let join = |(shard, payload): (_, Payload)| match &payload {
        Payload::Own(bytes) => (shard, bytes.clone()),
        Payload::Lent(lent) => (shard, Bytes::from(lent.pieces().concat()).split_to(payload.len())),
    };
    plan.parts.into_iter().map(join).collect()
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
        for (shard, batch) in batches(PushPlan::new(&map, &gradients).unwrap()) {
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
    fn each_id_of_each_run_is_placed_at_its_own_row(runs in prop::collection::vec((0..4usize, ids()), 0..8), shards in 1..20u32) {
        let (map, runs) = (map(shards), Vec::from_iter(runs.iter().map(|(nth, ids)| (*nth, &ids[..]))));
        let given: Vec<_> = runs.iter().flat_map(|(nth, ids)| ids.iter().map(|id| (*id, *nth as i32))).collect();
        let (layout, mut places) = (Layout::new(&map, 4, &runs).unwrap(), vec![-1; given.len()]);
        layout.write_places(&runs, &mut places);
        let (ids, tables) = layout.keys();
        let keys: Vec<_> = ids.into_iter().zip(tables).collect();
        prop_assert!(keys.is_sorted_by_key(|(id, table)| (map.shard_of(*id), *table)));
        prop_assert_eq!(keys.len(), BTreeSet::from_iter(&given).len());
        prop_assert_eq!(Vec::from_iter(places.iter().map(|place| keys[*place as usize])), given);
    }

    #[test]
    fn matrices_give_the_same_batches_as_gradients_by_id(
        ids in [ids(), ids(), ids()],
        shards in 1..20u32,
        wire in prop::sample::select(&[Wire::Float32, Wire::Bfloat16, Wire::Int8]),
        [is_packed, borrow] in any::<[bool; 2]>(),
    ) {
        let (mut map, mut tables) = (map(shards), [table(1, 3), table(2, 3), table(3, 5)]);
        tables.iter_mut().for_each(|table| table.spec.wire = wire);
        std::sync::Arc::make_mut(&mut map).tables.tables = tables.to_vec();
        let ids = ids.map(|ids| Vec::from_iter(BTreeSet::from_iter(ids)));
        let row = |table: &Table, id: u64| Vec::from_iter((0..table.spec.dim).map(|at| (mix(id ^ table.id.0) % 999) as f32 - at as f32));
        let values = [0, 1, 2].map(|nth| Vec::from_iter(ids[nth].iter().flat_map(|id| row(&tables[nth], *id))));
        let gradients = [0, 1, 2].map(|nth| Gradients { table: &tables[nth], ids: &ids[nth], values: &values[nth] });
        let expected = PushPlan::scheduled(&map, &gradients, &[0.5, 2.0]).unwrap();

        let layouts = [&ids[..2], &ids[2..]].map(|ids| Layout::of(&map, ids.iter().map(Vec::as_slice)).unwrap());
        let matrices = [(&tables[..2], &layouts[0], &[0.5, 2.0][..]), (&tables[2..], &layouts[1], &[])];
        let matrices = matrices.map(|(tables, layout, rate_factors)| {
            let ((ids, owners), mut values) = (layout.keys(), Vec::new());
            let form = if is_packed { wire } else { Wire::Float32 };
            ids.into_iter().zip(owners).for_each(|(id, nth)| form.pack(&row(&tables[nth as usize], id), &mut values));
            GradientMatrix { tables, layout, values: values.into(), is_packed, rate_factors, largest: None }
        });
        let plan = PushPlan::of_matrices(&map, &matrices, borrow).unwrap();
        prop_assert!((plan.largest - expected.largest).abs() <= expected.largest / 200.0);
        prop_assert_eq!(&plan.trained, &expected.trained);
        prop_assert_eq!(batches(plan), batches(expected));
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
    let parts = batches(plan(&[f32::MAX, f32::MIN, f32::MAX, f32::MIN]).unwrap());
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
    for (shard, batch) in batches(push(&gradients).unwrap()) {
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
