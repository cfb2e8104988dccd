#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| drop(embedps_hostile::attack_splits(input)));
