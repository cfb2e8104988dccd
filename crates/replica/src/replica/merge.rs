//! An experiment: the leader sums the gradients that wait for it, and logs them as one entry.

use std::collections::BTreeMap;

use bytes::Bytes;
use embedps_table::batch::{self, Action, Section};
use embedps_table::cpu::vectorized;
use embedps_table::{TableSet, Wire, mix};

pub(super) fn can_merge(batch: &[u8], tables: &TableSet) -> bool {
    batch::sections(batch).flatten().all(|section| {
        section.action == Action::Update
            && tables.get(section.table).is_some_and(|it| it.spec.wire == Wire::Float32)
    })
}

pub(super) fn merge(batches: &[Bytes]) -> Bytes {
    let mut tables: BTreeMap<_, Vec<Section>> = BTreeMap::new();
    for section in batches.iter().flat_map(|batch| batch::sections(batch).flatten()) {
        tables.entry(section.table).or_default().push(section);
    }
    let mut out = Vec::with_capacity(batches.iter().map(Bytes::len).sum());
    for (table, sections) in tables {
        let (dim, count) = (sections[0].dim as usize, sections.iter().map(|it| it.ids.len()).sum::<usize>());
        let mut slots = vec![u32::MAX; (2 * count).next_power_of_two()];
        let (mask, mut ids, mut ranks) =
            (slots.len() - 1, Vec::with_capacity(count), Vec::with_capacity(count));
        for id in sections.iter().flat_map(|section| section.ids) {
            let mut slot = mix(u64::from_le_bytes(*id)) as usize & mask;
            while ids.get(slots[slot] as usize).is_some_and(|other| other != id) {
                slot = (slot + 1) & mask;
            }
            if slots[slot] == u32::MAX {
                slots[slot] = ids.len() as u32;
                ids.push(*id);
            }
            ranks.push(slots[slot] as usize);
        }
        out.extend(batch::header(table, dim as u32, ids.len() as u32));
        out.extend_from_slice(ids.as_flattened());
        let start = out.len();
        vectorized(
            #[inline(always)]
            || {
                let rows = sections.iter().flat_map(|section| section.values.chunks_exact(dim));
                for (row, rank) in rows.zip(ranks) {
                    let at = start + rank * dim * 4;
                    if at == out.len() {
                        out.extend_from_slice(row.as_flattened());
                    } else {
                        for (sum, value) in out[at..at + dim * 4].as_chunks_mut().0.iter_mut().zip(row) {
                            let exact = f32::from_le_bytes(*sum) + f32::from_le_bytes(*value);
                            *sum = exact.clamp(f32::MIN, f32::MAX).to_le_bytes();
                        }
                    }
                }
            },
        );
    }
    out.into()
}
