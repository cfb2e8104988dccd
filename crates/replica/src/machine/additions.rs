//! The fields that level 3 has added to the replicated state, as checkpoints, copies and a split's heritage hold them.
//!
//! A new field is a new variant. It is written only when it differs from its default, which it must not before level 3. So a
//! program of level 2 reads every state of its own level.

use serde::{Deserialize, Serialize};

use super::load_marks::LoadMarks;
use super::state::{State, marked, take_marked};
use crate::push::writers::Ids;

#[derive(Serialize, Deserialize)]
enum Addition {
    LoadMarks(LoadMarks),
    WriterIds(Ids),
}

impl State {
    /// It has no bytes if all those fields have their defaults.
    pub(super) fn encode_additions(&self) -> impl Serialize {
        let additions = [
            self.load_marks.clone().map(Addition::LoadMarks),
            self.writers.ids.clone().map(Addition::WriterIds),
        ];
        let additions = Vec::from_iter(additions.into_iter().flatten());
        marked((!additions.is_empty()).then_some(additions))
    }

    /// Undoes [`Self::encode_additions`], and returns the rest.
    pub(super) fn take_additions<'a>(&mut self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (additions, rest) = take_marked::<Vec<Addition>>(bytes)?;
        for addition in additions.into_iter().flatten() {
            match addition {
                Addition::LoadMarks(marks) => self.load_marks = Some(marks),
                Addition::WriterIds(ids) => self.writers.ids = Some(ids),
            }
        }
        Some(rest)
    }
}
