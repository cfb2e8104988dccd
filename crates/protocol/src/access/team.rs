//! Who shares what: all tokens with one prefix are a team, and no team can use up the room of the others.
//!
//! Where room can be taken back, as that of sessions and cuts, the team that holds most gives way. Tables, writers and connections are never
//! taken back, so there a team must [leave some room](Team::share) in advance.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Stands for a prefix in eight bytes: a hash of it, above its length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Team(u64);

impl Team {
    /// The callers without a prefix, who may write to every table.
    pub const UNCONFINED: Self = Self(0);

    /// That of the tokens with this prefix.
    pub fn of(prefix: &str) -> Self {
        let digest = Sha256::new_with_prefix(b"team").chain_update(prefix).finalize();
        Self(u64::from_le_bytes(*digest.first_chunk().expect("it has 32 bytes")) << 8 | prefix.len() as u64)
    }

    /// Its prefix, if the name begins with that and goes on.
    pub fn prefix_in(self, name: &str) -> Option<&str> {
        let (prefix, rest) = name.split_at_checked((self.0 as u8).into())?;
        (!rest.is_empty() && Self::of(prefix) == self).then_some(prefix)
    }

    /// What a team may hold of some room that cannot be taken back: seven eighths of what the others leave.
    pub fn share(room: usize, held_by_others: usize) -> usize {
        let left = room.saturating_sub(held_by_others);
        left - left / 8
    }

    /// For an entry that [names its team](crate::Command::names_its_team).
    pub fn to_payload(self) -> Bytes {
        if self == Self::UNCONFINED { Bytes::new() } else { Bytes::copy_from_slice(&self.0.to_le_bytes()) }
    }

    /// Undoes [`Self::to_payload`].
    pub fn from_payload(payload: &[u8]) -> Self {
        Self(payload.try_into().map_or(0, u64::from_le_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_team_knows_its_names_and_survives_the_log() {
        let team = Team::of("ads.");
        let names = ["ads.t", "ads.", "feed.t", "a", "ads\u{e9}"];
        assert_eq!(names.map(|name| team.prefix_in(name)), [Some("ads."), None, None, None, None]);
        assert_eq!(Team::UNCONFINED.prefix_in("t"), None);
        assert!([team, Team::UNCONFINED].iter().all(|it| Team::from_payload(&it.to_payload()) == *it));
    }
}
