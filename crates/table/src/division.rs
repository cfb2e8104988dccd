//! Divides a [batch](crate::batch) by its IDs, for a shard that has been split since the batch was made.

use crate::batch::{HEADER_BYTES, located_sections, packed_deletion};
use crate::links::unlinked;

/// Appends each ID of the batch, with its values, to the one of `parts` that `part_of` names.
///
/// Sections and IDs keep their order, and values their bits. A part gets no section of which it has no ID.
pub fn divide(batch: &[u8], parts: &mut [Vec<u8>], part_of: impl Fn(u64) -> usize) {
    for (start, section) in located_sections(batch) {
        if !section.packed_ids.is_empty() {
            for (nth, part) in parts.iter_mut().enumerate() {
                part.extend(packed_deletion(
                    section.table,
                    section.each_id().filter(|id| part_of(*id) == nth),
                ));
            }
            continue;
        }
        let header = unlinked(*batch[start..].first_chunk().expect("a section has one")).to_le_bytes();
        let homes = section.ids.iter().map(|id| part_of(u64::from_le_bytes(*id)));
        let mut places = Vec::from_iter(homes.zip(0..));
        places.sort_unstable();
        for own in places.chunk_by(|one, next| one.0 == next.0) {
            let part = &mut parts[own[0].0];
            part.reserve(section.byte_len().div_ceil(places.len()) * own.len() + HEADER_BYTES);
            part.extend_from_slice(&header[..HEADER_BYTES - size_of::<u32>()]);
            part.extend((own.len() as u32).to_le_bytes());
            own.iter().for_each(|(_, at)| part.extend_from_slice(&section.ids[*at as usize]));
            own.iter().for_each(|(_, at)| part.extend_from_slice(section.row(*at).as_flattened()));
            part.extend(section.rate_factor.into_iter().flat_map(f32::to_le_bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TableId;
    use crate::batch::{Action, import_header, scheduled_header};

    #[test]
    fn each_part_is_the_batch_that_would_have_been_made_of_its_ids() {
        let batch = |ids: &[u64]| {
            let (keys, count) =
                (Vec::from_iter(ids.iter().flat_map(|id| id.to_le_bytes())), ids.len() as u32);
            let values = Vec::from_iter(ids.iter().flat_map(|id| [*id as u8; 12]));
            let scheduled = [&scheduled_header(TableId(1), 3, count)[..], &keys, &values, &[0, 0, 0, 63]];
            let imported = [&import_header(TableId(2), 3, count)[..], &keys, &values];
            let deleted = [&Action::Delete.header(TableId(3), 0, count)[..], &keys];
            [scheduled.concat(), imported.concat(), deleted.concat()].concat()
        };
        let mut parts = vec![Vec::new(); 3];
        divide(&batch(&[9, 2, 3, 8, 9]), &mut parts, |id| id as usize % 3);
        assert_eq!(parts, [batch(&[9, 3, 9]), Vec::new(), batch(&[2, 8])]);
    }
}
