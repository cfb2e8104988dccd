//! What only the catalog's group decides and keeps: where each shard belongs, and how far it has got.

pub(crate) mod placement;
mod records;

pub(crate) use self::records::Records;
