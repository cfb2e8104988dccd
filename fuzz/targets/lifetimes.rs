#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| embedps_hostile::attack_lifetimes(input));
