//! A deletion whose IDs are packed, so that a node with little memory can take millions of them in one atomic push.
//!
//! Each ID is its distance from the one before, in groups of seven bits, lowest first. All but the last byte of a distance have
//! the top bit set. Distances of 0 fill the last word, and name the last ID again. Any bytes stand for some IDs.

use crate::TableId;
use crate::batch::{HEADER_BYTES, PACKED_DELETION, header};

const MORE: u8 = 0x80;

/// The section that deletes these IDs, or nothing if there are none. It is smallest if they are sorted. It needs level 2.
pub fn packed_deletion(table: TableId, ids: impl IntoIterator<Item = u64>) -> Vec<u8> {
    let (mut bytes, mut last) = (vec![0; HEADER_BYTES], 0);
    for id in ids {
        let mut distance = id.wrapping_sub(std::mem::replace(&mut last, id));
        while distance >= MORE.into() {
            bytes.push(distance as u8 | MORE);
            distance >>= 7;
        }
        bytes.push(distance as u8);
    }
    let words = (bytes.len() - HEADER_BYTES).div_ceil(8);
    bytes[..HEADER_BYTES].copy_from_slice(&header(table, PACKED_DELETION << 16, words as u32));
    bytes.resize(if words == 0 { 0 } else { HEADER_BYTES + 8 * words }, 0);
    bytes
}

pub(crate) fn unpack(packed: &[u8]) -> impl Iterator<Item = u64> + Clone {
    packed.split_inclusive(|byte| byte & MORE == 0).scan(0u64, |id, groups| {
        *id = id.wrapping_add(groups.iter().rfold(0, |high, byte| high << 7 | u64::from(byte & !MORE)));
        Some(*id)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::{Action, Keeper, divide, sections};

    const TABLE: TableId = TableId(1);
    const IDS: [u64; 7] = [0, 127, 255, 256, 1 << 40, u64::MAX, 3];

    #[test]
    fn the_ids_come_back_and_the_filling_adds_none() {
        for count in 1..=IDS.len() {
            let batch = packed_deletion(TABLE, IDS[..count].iter().copied());
            let section = sections(&batch).next().unwrap().unwrap();
            let mut ids = Vec::from_iter(section.each_id());
            ids.dedup();
            assert_eq!(
                (section.action, section.byte_len(), &ids[..]),
                (Action::Delete, batch.len(), &IDS[..count])
            );
        }
        assert!(unpack(&[0xff; 24]).eq([u64::MAX]));
    }

    #[test]
    fn a_split_gives_each_owner_its_ids() {
        let mut parts = vec![Vec::new(); 3];
        divide(&packed_deletion(TABLE, IDS), &mut parts, |id| id as usize % 2);
        let expected =
            [0, 1, 2].map(|part| packed_deletion(TABLE, IDS.into_iter().filter(|id| id % 2 == part)));
        assert!(parts == expected && parts[2].is_empty());
    }

    #[test]
    fn its_words_are_not_taken_for_ids_to_keep() {
        let plain = |action: Action| [&action.header(TABLE, 0, 1)[..], &[7; 8]].concat();
        let mut keeper = Keeper::new(1024);
        keeper.feed(&[packed_deletion(TABLE, IDS), plain(Action::Delete)].concat());
        assert_eq!(keeper.finish(), plain(Action::Keep));
    }
}
