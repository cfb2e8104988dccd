//! The two checked encodings that every file is made of: a few words, and a value followed by its bulk.
//!
//! Each takes a seed that says where the bytes belong. Bytes that are intact but in the wrong place, such as
//! those left in a recycled file, are then as unsound as bytes that have changed.

use serde::Serialize;
use serde::de::DeserializeOwned;
use twox_hash::XxHash3_64;

pub(crate) fn checksum(seed: u64, bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, bytes)
}

/// The words, and then their checksum.
pub(crate) fn encode_words(seed: u64, words: &[u64]) -> Vec<u8> {
    let mut bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
    bytes.extend(checksum(seed, &bytes).to_le_bytes());
    bytes
}

/// Undoes [`encode_words`] on the start of `bytes`.
pub(crate) fn decode_words<const N: usize>(seed: u64, bytes: &[u8]) -> Option<[u64; N]> {
    let (words, _) = bytes.get(..8 * (N + 1))?.as_chunks();
    let sound = u64::from_le_bytes(words[N]) == checksum(seed, &bytes[..8 * N]);
    sound.then(|| std::array::from_fn(|at| u64::from_le_bytes(words[at])))
}

pub(crate) fn body_checksum(seed: u64, fields: &[u8], bulk: &[u8]) -> u64 {
    checksum(checksum(seed, fields), bulk)
}

/// The bytes to write before `bulk`, and the checksum of both.
pub(crate) fn encode_body(seed: u64, value: &impl Serialize, bulk: &[u8]) -> (Vec<u8>, u64) {
    let fields = postcard::to_stdvec(value).expect("a Vec accepts every value");
    let sum = body_checksum(seed, &fields, bulk);
    (fields, sum)
}

/// The value and its bulk, if they have this checksum.
pub(crate) fn decode_body<T: DeserializeOwned>(seed: u64, body: &[u8], sum: u64) -> Option<(T, &[u8])> {
    let (value, bulk) = postcard::take_from_bytes(body).ok()?;
    let fields = &body[..body.len() - bulk.len()];
    (body_checksum(seed, fields, bulk) == sum).then_some((value, bulk))
}
