//! The name of a snapshot's folder in a series, which tells when it was taken.

use std::time::{Duration, SystemTime};

use chrono::{DateTime, NaiveDateTime, Utc};

const NAME_FORMAT: &str = "%Y-%m-%dT%H%M%S%.3fZ";

/// For a snapshot that has just been cut. Its end keeps it apart from any folder that anybody else has made.
pub(super) fn new_name() -> (String, SystemTime) {
    let time = SystemTime::now();
    let rounded_up = DateTime::<Utc>::from(time + Duration::from_millis(1)).format(NAME_FORMAT);
    (format!("{rounded_up}-{:08x}", embedps_net::random() as u32), time)
}

pub(super) fn time_of(name: &str) -> Option<SystemTime> {
    let (time, _) =
        name.rsplit_once('-').filter(|(_, end)| end.len() == 8 && u32::from_str_radix(end, 16).is_ok())?;
    Some(NaiveDateTime::parse_from_str(time, NAME_FORMAT).ok()?.and_utc().into())
}
