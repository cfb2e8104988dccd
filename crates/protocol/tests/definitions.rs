//! A table's definition gains settings without changing the bytes of those that are stored.

use embedps_table::{Capacity, Eviction, Init, Optimizer, Storage, TableSpec};

const PLAIN: TableSpec = TableSpec::new(3, Optimizer::Sgd { lr: 2.0 }, Init::Zeros, 9);

#[test]
fn a_definition_of_format_5_keeps_its_bytes() {
    let spec = TableSpec { expire_after_s: Some(7), storage: Storage::Float16, ..PLAIN };
    let bytes = [3, 0, 0, 0, 0, 64, 0, 9, 0, 0, 0, 0, 0, 0, 1, 7, 0, 1];
    assert_eq!(postcard::to_stdvec(&spec).unwrap(), bytes);
    assert_eq!(postcard::from_bytes(&bytes), Ok(spec));
}

#[test]
fn later_settings_read_back_and_so_does_what_follows_them() {
    let capacity = Some(Capacity { max_rows: 1 << 40, evict: Eviction::Lfu });
    for storage in [Storage::Float32, Storage::Float16] {
        let spec =
            TableSpec { storage, capacity, decoupled_weight_decay: 0.5, initial_accumulator: 0.1, ..PLAIN };
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&(spec, 77u8)).unwrap()), Ok((spec, 77u8)));
    }
}
