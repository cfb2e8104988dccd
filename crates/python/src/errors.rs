//! Turns the client's errors into the exceptions that `embedps._errors` defines.

use std::collections::BTreeSet;

use embedps_client::{Error, Outage, Outcome, PushReport};
use embedps_protocol::ShardId;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

mod python {
    use pyo3::import_exception;

    import_exception!(embedps._errors, ClosedTooSoon);
    import_exception!(embedps._errors, ConnectError);
    import_exception!(embedps._errors, Error);
    import_exception!(embedps._errors, Fenced);
    import_exception!(embedps._errors, PushError);
    import_exception!(embedps._errors, ShardUnavailable);
    import_exception!(embedps._errors, SnapshotError);
    import_exception!(embedps._errors, TableConflict);
    import_exception!(embedps._errors, TableNotFound);
    import_exception!(embedps._errors, TableRestored);
}

pub(crate) fn exception(error: Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::Invalid(_) => PyValueError::new_err(message),
        Error::Unavailable(outages) => python::ShardUnavailable::new_err((message, shards(&outages))),
        Error::Fenced(_) => python::Fenced::new_err(message),
        Error::Push(reports) | Error::EarlierPush(reports) if reports.iter().any(PushReport::is_fenced) => {
            let [saved, refused, in_doubt] = outcomes(&reports);
            python::Fenced::new_err((message, saved, refused, in_doubt))
        }
        Error::Push(reports) | Error::EarlierPush(reports) => {
            let [saved, refused, in_doubt] = outcomes(&reports);
            python::PushError::new_err((message, saved, refused, in_doubt))
        }
        Error::Abandoned { outages, reports } => {
            let [saved, refused, in_doubt] = outcomes(&reports);
            python::ClosedTooSoon::new_err((message, shards(&outages), saved, refused, in_doubt))
        }
        Error::NoSuchTable(_)
        | Error::TableDropped(_)
        | Error::TableRenamed { .. }
        | Error::NameTaken { .. } => python::TableNotFound::new_err(message),
        Error::TableRestored(_) => python::TableRestored::new_err(message),
        Error::TableConflict { .. } | Error::TableExists(_) => python::TableConflict::new_err(message),
        Error::Connect(_) => python::ConnectError::new_err(message),
        Error::Refused(_)
        | Error::MayBeRepeat { .. }
        | Error::UnknownPosition { .. }
        | Error::Closed
        | Error::Panicked(_) => python::Error::new_err(message),
    }
}

pub(crate) fn snapshot(message: String) -> PyErr {
    python::SnapshotError::new_err(message)
}

/// For a read that has gone past the client's core, to the shards. `what` says what has failed.
pub(crate) fn of_read(what: &str, error: &anyhow::Error) -> PyErr {
    let shards = match (error.downcast_ref::<Error>(), error.downcast_ref()) {
        (Some(error), _) => return exception(error.clone()),
        (_, Some(embedps_admin::Error::Unserved { shard, .. })) => vec![shard.0],
        _ => return python::Error::new_err(format!("{what}: {error:#}")),
    };
    python::ShardUnavailable::new_err((format!("{what}: {error:#}"), shards))
}

pub(crate) fn inherited() -> PyErr {
    python::Error::new_err(
        "this handle was inherited through a fork; only the process that made it can wait for it",
    )
}

/// The catalog has no number that a caller could use.
pub(crate) fn shards(outages: &[Outage]) -> Vec<u32> {
    outages.iter().filter(|outage| outage.shard != ShardId::CATALOG).map(|outage| outage.shard.0).collect()
}

/// The shards on which some push was saved, refused, and left in doubt.
fn outcomes(reports: &[PushReport]) -> [Vec<u32>; 3] {
    let mut sets = [const { BTreeSet::new() }; 3];
    for (shard, outcome) in reports.iter().flat_map(|report| &report.shards) {
        let [saved, refused, in_doubt] = &mut sets;
        match outcome {
            Outcome::Saved { .. } => saved.insert(shard.0),
            Outcome::Refused(_) => refused.insert(shard.0),
            Outcome::InDoubt => in_doubt.insert(shard.0),
        };
    }
    sets.map(Vec::from_iter)
}
