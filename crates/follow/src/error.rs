//! What ends a follower, or makes it try again.

use embedps_client::Outcome;
use embedps_protocol::{Prefix, Refusal};

use crate::record;

/// Why a follower has ended, or must try again.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error(
        "this follower is fenced, because another has been started for a table of its own, or an `embedps recover` \
         at --to has made a shard forget this one; start it again only if no other follower runs"
    )]
    Fenced,
    #[error(
        "table {0:?} at --from is a copy of that at --to, which would lose its optimizer's state. If the two are not \
         swapped, drop table {records:?} at --from first",
        records = record::TABLE
    )]
    Swapped(String),
    #[error(
        "table {0:?} at --to has rows or an optimizer, and is not recorded as a follower's copy. Check that nobody has trained it, and \
         that --from and --to are not swapped. To replace its rows with those at --from, and delete all others, add --overwrite {0:?}"
    )]
    Occupied(String),
    #[error(
        "table {table:?} at --to may no longer be the copy that a follower wrote: it has been replaced, or it has or has had a \
         learning rate. Check that nobody has trained it. To replace its rows with those at --from, and delete all others, give \
         --overwrite {table:?} --overwrite-version {version}"
    )]
    Reclaimed { table: String, version: u64 },
    #[error(
        "table {0:?} at --to has a learning rate, and before level 4 a follower would overwrite training on it unnoticed. Run \
         `embedps upgrade finalize` there, or call `set_lr(0)` on that table"
    )]
    Trainable(String),
    #[error(
        "table {table:?} would be under the quota for \"{prefix}\" at --to, which needs a max_rows, and a copy evicts nothing. Lift \
         that quota with `embedps quota`, or leave this table out, with --prefix or by naming the others"
    )]
    UnderQuota { table: String, prefix: Prefix },
    #[error("{0}")]
    Unfit(String),
    #[error("table {table:?} at --to {flaw}; drop it there, and it is made anew")]
    UnfitCopy { table: String, flaw: &'static str },
    #[error(
        "table {0:?} does not fit beside the tables at --to, and is copied once it does. Add nodes there, raise \
         --memory-limit or drop a table; or leave this one out, with --prefix or by naming the others"
    )]
    NoRoom(String),
    #[error("table {0:?} at --to has changed since it was opened")]
    Changed(String),
    #[error(
        "table {table:?} at --to would round the rows that are pulled, since it has another wire than at --from. Its rows \
         are still copied. Run `embedps tables alter {table:?} --wire float32` there, or ask for its wire with --wire"
    )]
    Rounds { table: String },
    #[error(
        "{0} now leads to another cluster than at this follower's start; if that was made anew, start the follower again"
    )]
    OtherCluster(&'static str),
    #[error(transparent)]
    Client(embedps_client::Error),
    #[error(transparent)]
    Admin(#[from] embedps_admin::Error),
    #[error("a node sent rows that do not fit the request")]
    Malformed(#[from] embedps_table::batch::Malformed),
}

impl From<embedps_client::Error> for Error {
    fn from(error: embedps_client::Error) -> Self {
        if error.is_fenced() { Self::Fenced } else { Self::Client(error) }
    }
}

impl Error {
    /// For a rename, a swap or a drop at the destination.
    pub(crate) fn of_edit(table: &str, error: embedps_client::Error) -> Self {
        let embedps_client::Error::Refused(refusal) = error else { return error.into() };
        Self::Unfit(format!(
            "--to refuses to rename or drop a copy of table {table:?}: {refusal}. If that copy was begun \
             before the cluster had level 3, give the follower the cluster's secret"
        ))
    }

    /// Whether it ends the whole follower, since no later try can do better.
    pub(crate) fn is_final(&self) -> bool {
        use embedps_client::Error::Panicked;
        matches!(self, Self::Fenced | Self::Swapped(_) | Self::OtherCluster(_) | Self::Client(Panicked(_)))
    }

    /// Whether one table at the destination cannot be used until somebody acts, though others may.
    pub(crate) fn is_unfit_copy(&self) -> bool {
        matches!(
            self,
            Self::UnfitCopy { .. }
                | Self::Occupied(_)
                | Self::Reclaimed { .. }
                | Self::Trainable(_)
                | Self::UnderQuota { .. }
        )
    }

    /// Whether the destination has refused a push for lack of memory or disk space, or would.
    pub(crate) fn is_lack_of_room(&self) -> bool {
        let Self::Client(embedps_client::Error::Push(reports)) = self else {
            return matches!(self, Self::NoRoom(_));
        };
        let mut outcomes = reports.iter().flat_map(|report| &report.shards);
        outcomes.any(|(_, outcome)| {
            matches!(outcome, Outcome::Refused(Refusal::OutOfMemory | Refusal::OutOfDisk))
        })
    }
}
