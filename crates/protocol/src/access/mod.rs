//! What a connection may ask, and what it may be told.
//!
//! The node that holds the connection applies both, before it relays a request and after the answer has come back. So no other
//! part needs to know who is asking. Every match here names all requests or answers, so a new one does not compile until it has a rule.

#![deny(clippy::wildcard_enum_match_arm)]

pub mod copies;
mod prefix;
mod redaction;
mod role;
mod team;

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;

pub use self::prefix::Prefix;
pub use self::role::Role;
pub use self::team::Team;
use crate::{Answer, ClusterMap, Decline, Levels, Op, Refusal};

/// A request goes on, or gets this result at once.
pub type Admission = ControlFlow<Result<Answer, Decline>>;

/// What a caller has proved in its handshake.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Access {
    /// Of its token.
    pub role: Role,
    /// The only names that its token is for.
    pub prefix: Option<Prefix>,
    /// Those that the program at the connection's other end speaks.
    pub levels: Levels,
}

impl Access {
    /// That of its prefix.
    pub fn team(&self) -> Team {
        self.prefix.as_ref().map_or(Team::UNCONFINED, Prefix::team)
    }

    /// It may change the request, so that it reaches nothing outside the prefix. `map` gives the node's.
    pub fn admit(&self, op: &mut Op, map: impl FnOnce() -> Option<Arc<ClusterMap>>) -> Admission {
        let needed = op.needs(self.prefix.is_some());
        if self.role < needed {
            if self.role == Role::Train
                && let Some((id, version, edit)) = copies::edit_in(op)
                && let Some(admission) = map().and_then(|map| copies::admit(id, version, edit, &map.tables))
            {
                return admission;
            }
            return refuse(format!("this needs {needed}, and the client has {}", self.role));
        }
        // It needs no entry in the log, since no copy of it can be applied.
        if op.has_too_many_sections() {
            return refuse(format!(
                "a request may have {} sections; send one for each table",
                Op::MAX_SECTIONS
            ));
        }
        if self.prefix.is_none() && !op.follows_level() {
            return Continue(());
        }
        match (map(), &self.prefix) {
            (Some(map), _) if op.follows_level() && !self.levels.contains(map.level) => refuse(format!(
                "the cluster is at level {}, and this program speaks level {}; use the release that the nodes run",
                map.level, self.levels
            )),
            (Some(map), Some(prefix)) => prefix.confine(op, &map.tables),
            (None, Some(_)) => Break(Err(Decline::Uninitialized)),
            (_, None) => Continue(()),
        }
    }

    /// Leaves of an answer what the caller may see, and can decode. No request with a prefix is admitted without a map.
    pub fn fit(&self, answer: &mut Answer, map: Option<&Arc<ClusterMap>>) {
        if let Some((prefix, map)) = self.prefix.as_ref().zip(map) {
            prefix.redact(answer, map);
        }
        answer.adapt_to(self.levels);
    }
}

fn refuse(why: String) -> Admission {
    Break(Ok(Answer::Refused(Refusal::Invalid(why))))
}
