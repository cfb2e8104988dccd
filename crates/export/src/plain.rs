//! Which files make up a folder of Parquet that another program has written.
//!
//! As other readers do, it takes every file whose name is not hidden, also in partitions such as `day=7`. But the files of a folder
//! are not always its rows: a table format keeps replaced ones, and an unfinished job has written only some. Such a folder is refused.

use std::collections::BTreeMap;
use std::io::BufReader;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

use crate::folder::{Folder, Listing};
use crate::s3::may_pass;

/// What a table is called, the subfolder that holds its log, and a piece of the name of some file there.
const TABLE_FORMATS: [(&str, &str, &str); 5] = [
    ("a Delta table", "_delta_log", ""),
    ("an Iceberg table", "metadata", ".metadata.json"),
    (HUDI, ".hoodie", ""),
    ("a Paimon table", "snapshot", "snapshot-"),
    ("the output of a Spark stream", "_spark_metadata", ""),
];
const HUDI: &str = "a Hudi table";
/// In each of Hudi's partitions, which may have any names.
const HUDI_PARTITION: &str = ".hoodie_partition_metadata";
/// How the names of the subfolders begin in which Hadoop, Spark and Hive keep files until their job commits.
const STAGING_FOLDERS: [&str; 5] = ["_temporary", "__magic", ".spark-staging", ".hive-staging", "_tmp."];

pub(crate) fn is_data(name: &str) -> bool {
    !name.starts_with(['_', '.'])
}

/// Its column may start with an underscore.
fn is_partition(name: &str) -> bool {
    name.contains('=') && !name.starts_with('.') && !is_staging(name)
}

fn is_staging(name: &str) -> bool {
    STAGING_FOLDERS.iter().any(|start| name.starts_with(start))
}

/// Their paths within the folder, and their sizes.
pub(crate) async fn files(folder: &Folder) -> Result<BTreeMap<String, u64>> {
    check_parents(folder).await?;
    let (mut files, mut unvisited) = (BTreeMap::new(), vec![(folder.clone(), String::new())]);
    while let Some((folder, path)) = unvisited.pop() {
        let listing = folder.listing().await?;
        check_format(&folder, &listing).await?;
        check_finished(&folder, &listing).await?;
        if let Some(name) = folder.unlisted(&listing)?.iter().find(|name| is_data(name)) {
            bail!(
                "{path}{name} cannot be read: it is a link to nothing, no ordinary file, or an unfinished copy; fetch it, or remove it"
            );
        }
        for name in listing.subfolders.iter().filter(|name| is_data(name) || is_partition(name)) {
            ensure!(
                is_partition(name),
                "{} has the subfolder {name}, which is not named like a partition (day=7); import each folder of files by itself",
                folder.location
            );
            unvisited.push((folder.subfolder(name)?, format!("{path}{name}/")));
        }
        // Hadoop marks a folder in S3 by an empty object with this ending.
        let data =
            listing.files.into_iter().filter(|(name, _)| is_data(name) && !name.ends_with("_$folder$"));
        files.extend(data.map(|(name, bytes)| (format!("{path}{name}"), bytes)));
    }
    Ok(files)
}

/// The folder may be one partition of a table, or the place where a table keeps its files.
async fn check_parents(folder: &Folder) -> Result<()> {
    let mut folder = folder.clone();
    while let Some((parent, name)) = folder.parent()
        && (is_partition(&name) || name == "data" || name.starts_with("bucket-"))
    {
        for (format, log, file) in TABLE_FORMATS {
            match has_log(&parent, log, file).await {
                Ok(true) => return refuse(&parent, format),
                Err(error) if error.downcast_ref().is_some_and(may_pass) => return Err(error),
                // A role may be allowed to list only the folder that it is to read.
                _ => {}
            }
        }
        folder = parent;
    }
    Ok(())
}

async fn check_format(folder: &Folder, listing: &Listing) -> Result<()> {
    for (format, log, file) in TABLE_FORMATS {
        if listing.subfolders.contains(log) && (file.is_empty() || has_log(folder, log, file).await?) {
            return refuse(folder, format);
        }
    }
    if listing.files.keys().any(|name| name.starts_with(HUDI_PARTITION)) {
        refuse(folder, HUDI)
    } else {
        Ok(())
    }
}

async fn has_log(table: &Folder, log: &str, file: &str) -> Result<bool> {
    Ok(table.subfolder(log)?.list().await?.keys().any(|name| name.contains(file)))
}

fn refuse(table: &Folder, format: &str) -> Result<()> {
    bail!(
        "{} holds {format}, and only its log says which rows are current. Read it with a program that knows that \
         format, and write its rows to a new folder as plain Parquet",
        table.location
    )
}

async fn check_finished(folder: &Folder, Listing { files, subfolders }: &Listing) -> Result<()> {
    let unfinished = |sign: &str| {
        format!(
            "{} holds {sign}, so the job that writes it has not finished. Wait for it, or run it again; if the files \
             are complete, remove {sign}",
            folder.location
        )
    };
    for name in subfolders.iter().filter(|name| is_staging(name)) {
        let is_spent = files.contains_key("_SUCCESS") && folder.subfolder(name)?.listing().await?.is_empty();
        ensure!(is_spent, unfinished(name));
    }
    for name in files.keys() {
        // Flink's files have this in their names until a checkpoint commits them.
        ensure!(!name.contains(".inprogress."), unfinished(name));
        // Databricks marks the start and the end of each job, and leaves replaced files until they are vacuumed.
        if let Some(job) = name.strip_prefix("_started_") {
            ensure!(files.contains_key(&format!("_committed_{job}")), unfinished(name));
        } else if name.starts_with("_committed_") {
            let commit = serde_json::from_reader(BufReader::new(folder.read(name).await?));
            let Commit { removed } = commit.with_context(|| unfinished(name))?;
            if let Some(old) = removed.iter().find(|old| files.contains_key(*old)) {
                bail!(
                    "{name} in {} says that {old} has been replaced; vacuum the folder first",
                    folder.location
                );
            }
        }
    }
    Ok(())
}

#[derive(Deserialize)]
struct Commit {
    #[serde(default)]
    removed: Vec<String>,
}
