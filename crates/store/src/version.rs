//! The versions of a data folder's format that this release reads.

/// The version of the files in a data folder. A folder of another version is refused, except for the old ones.
pub(crate) const FORMAT_VERSION: u32 = 7;

/// That of release 0.2.0, whose files are still read, as are all later ones.
pub(crate) const OLDEST_FORMAT_VERSION: u32 = 5;
