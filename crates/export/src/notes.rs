//! What a caller keeps with a snapshot.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// Below this depth, metadata are compared as text.
const MAX_DEPTH: usize = 64;

/// What the caller keeps with a snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Notes {
    /// JSON, as it was given.
    pub metadata: String,
    /// The subfolder with the dense parameters of the same step, if there is one.
    pub dense: Option<String>,
}

impl Notes {
    /// Whether they differ at most in the order of keys and in spacing. Before release 0.3.0, nothing else told the parts of
    /// one snapshot from those of another.
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        self.dense == other.dense && is_same(&self.metadata, &other.metadata, MAX_DEPTH)
    }
}

/// Numbers are compared as text, since offsets that differ may round to one float.
fn is_same(one: &str, other: &str, depth: usize) -> bool {
    fn both<'a, T: Deserialize<'a>>(one: &'a str, other: &'a str) -> Option<(T, T)> {
        serde_json::from_str(one).ok().zip(serde_json::from_str(other).ok())
    }
    let are_same = |(one, other): (&RawValue, &RawValue)| is_same(one.get(), other.get(), depth - 1);
    if one.trim() == other.trim() {
        true
    } else if depth == 0 {
        false
    } else if let Some((one, other)) = both::<BTreeMap<String, &RawValue>>(one, other) {
        one.keys().eq(other.keys()) && one.into_values().zip(other.into_values()).all(are_same)
    } else if let Some((one, other)) = both::<Vec<&RawValue>>(one, other) {
        one.len() == other.len() && one.into_iter().zip(other).all(are_same)
    } else {
        both::<String>(one, other).is_some_and(|(one, other)| one == other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn metadata_are_compared_by_their_values_and_to_the_last_digit() {
        let is_same = |one, other| is_same(one, other, MAX_DEPTH);
        assert!(is_same(
            r#"{"a": [{"b": 1, "c": "\u00e9"}], "d": 1e999}"#,
            r#"{"d":1e999,"a":[{"c":"é","b":1}]}"#
        ));
        assert!(!is_same("[1180591620717411303424]", "[1180591620717411303425]"));
        assert!(!is_same("[1, 2]", "[2, 1]") && !is_same("[1]", "[1, 2]"));
        assert!(!is_same(r#"{"a": 1}"#, r#"{"b": 1}"#) && !is_same(r#"{"a": 1}"#, r#"{"a": 1, "b": 1}"#));
    }
}
