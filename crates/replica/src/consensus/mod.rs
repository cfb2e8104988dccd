//! Who should lead a group, and when to elect another.

mod voters;

pub(crate) use self::voters::Voters;
