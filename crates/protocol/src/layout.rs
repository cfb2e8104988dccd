//! The layouts of a message's head, one for each level.
//!
//! Later levels have added fields to messages, and postcard cannot pass over a field. So each head says which layout it has, and
//! [`Message::layout`](crate::codec::Message::layout) chooses it. A layout leaves out the fields of later levels, which arrive as their
//! defaults. Nothing that is stored has such a field.
//!
//! Serde hands no context down to a field, so the layout is the thread's for as long as the codec works on one head.

use std::cell::Cell;

use serde::{Deserialize, Deserializer};

use crate::Level;

/// Which fields a head has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Layout {
    /// Those of level 1.
    First,
    /// And those of level 2.
    Second,
    /// And those of level 3.
    Third,
    /// All.
    Fourth,
}

thread_local!(static CURRENT: Cell<Layout> = const { Cell::new(Layout::Fourth) });

impl Layout {
    /// Serializes and deserializes in this layout during `work`.
    pub fn during<T>(self, work: impl FnOnce() -> T) -> T {
        struct Restore(Layout);
        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0);
            }
        }
        let _restore = Restore(CURRENT.replace(self));
        work()
    }

    /// The fullest that every node of a cluster at this level reads.
    pub fn of(level: Level) -> Self {
        match level {
            _ if level >= Level::FOURTH => Self::Fourth,
            Level::THIRD => Self::Third,
            _ => Self::second_if(level == Level::SECOND),
        }
    }

    pub(crate) fn second_if(is_needed: bool) -> Self {
        if is_needed { Self::Second } else { Self::First }
    }
}

pub(crate) fn is_first() -> bool {
    CURRENT.get() == Layout::First
}

/// The `skip_serializing_if` of a field that level 2 has added.
pub(crate) fn omits<T>(_: &T) -> bool {
    is_first()
}

/// Its `deserialize_with`.
pub(crate) fn added<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    if is_first() { Ok(T::default()) } else { T::deserialize(from) }
}

/// The `skip_serializing_if` of a field that level 3 has added.
pub fn omits_before_3<T>(_: &T) -> bool {
    CURRENT.get() < Layout::Third
}

/// Its `deserialize_with`.
pub fn added_in_3<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    if CURRENT.get() < Layout::Third { Ok(T::default()) } else { T::deserialize(from) }
}

/// The `skip_serializing_if` of a field that level 4 has added.
pub fn omits_before_4<T>(_: &T) -> bool {
    CURRENT.get() < Layout::Fourth
}

/// Its `deserialize_with`.
pub fn added_in_4<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    if CURRENT.get() < Layout::Fourth { Ok(T::default()) } else { T::deserialize(from) }
}

/// For a list that is never empty, and of which the first layout has only the first item.
pub(crate) mod one_or_list {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub(crate) fn serialize<S: Serializer, T: Serialize>(list: &[T], to: S) -> Result<S::Ok, S::Error> {
        match list {
            [item, ..] if super::is_first() => item.serialize(to),
            _ => list.serialize(to),
        }
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
        from: D,
    ) -> Result<Vec<T>, D::Error> {
        let list = if super::is_first() { vec![T::deserialize(from)?] } else { Vec::deserialize(from)? };
        if list.is_empty() { Err(D::Error::invalid_length(0, &"an item")) } else { Ok(list) }
    }
}
