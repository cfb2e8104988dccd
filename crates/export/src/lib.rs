//! `embedps export` and `embedps import`: a table to and from Parquet files, while training goes on.
//!
//! An export is a folder of files, and for each of its parts a manifest of their checksums, which is written
//! last. So an export is finished if and only if every manifest is there, and then it never changes. An import only
//! assigns rows, so doing it twice is as good as doing it once.
//!
//! `embedps snapshot` and `embedps restore` use the same files, for several tables as they were at one moment.

mod absent;
mod backup;
mod capacity;
mod chain;
mod claim;
mod clone;
mod columns;
mod cut;
mod delta;
mod export;
mod files;
mod finished;
mod folder;
mod import;
mod increment;
mod job;
mod leases;
mod ledger;
mod load;
mod manifest;
mod new_rows;
mod notes;
mod pairing;
mod plain;
mod positions;
mod publish;
mod ranks;
mod reader;
mod repeats;
mod restore;
mod s3;
mod scan;
mod series;
mod shard_range;
mod snapshot;
mod staging;
mod store;
mod subject;

pub use self::backup::SnapshotBackup;
pub use self::capacity::check_load;
pub use self::clone::{Cloned, Target, clone_table};
pub use self::cut::{Ticket, cut};
pub use self::export::export;
pub use self::folder::check_location;
pub use self::import::{ImportOptions, import};
pub use self::job::{Job, Part};
pub use self::notes::Notes;
pub use self::ranks::{check_alteration, check_ranks};
pub use self::reader::ColumnNames;
pub use self::restore::{NOTHING_RESTORED, RestoreOptions, Restored, restore, snapshot_notes};
pub use self::scan::{Scanned, scan};
pub use self::series::{Schedule, Series, Taken, parse_time};
pub use self::snapshot::{Moment, Written, snapshot};
pub use self::store::Store;
