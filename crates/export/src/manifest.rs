//! What makes a folder an export or a snapshot: a manifest for each part, with the tables' definitions and every file's checksum.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufReader, Read, Seek};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sha2::{Digest, Sha256};

use crate::folder::Folder;
use crate::job::{PARALLEL_LOADS, Part};
use crate::subject::Subject;

/// At once.
const HASHED_BYTES: usize = 64 << 10;
/// Readers of Parquet folders pass over names that start with an underscore.
pub(crate) const MANIFEST_PREFIX: &str = "_manifest-";
/// Says what the folder is for, until it has a manifest. See [`crate::claim`].
pub(crate) const CLAIM_NAME: &str = "_claim.json";
/// Of the manifest that an interrupted export of release 0.3.0 was about to publish.
const CHOICE_PREFIX: &str = "_chosen-";
const DRAFT_PREFIX: &str = "_draft-";
pub(crate) const ROWS_PREFIX: &str = "rows-";
/// Before that, in the names of the files of admission counts.
pub(crate) const HIDDEN: char = '_';
/// In the same names, though it may not be their last ending.
pub(crate) const COUNTS_ENDING: &str = ".pushes";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Manifest<T> {
    format: u32,
    /// Names the cluster, and an export's table or a snapshot's cut. Parts belong together only if they agree in it.
    pub(crate) source: String,
    #[serde(flatten)]
    pub(crate) about: T,
    pub(crate) part: Part,
    pub(crate) files: Vec<Listed>,
    /// Of the manifest's compact JSON, with this empty.
    sha256: String,
}

/// One file of rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub(crate) name: String,
    /// In a snapshot, whose rows they are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) table: Option<String>,
    /// Or else the positions of the first and the last table that share it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) tables: Option<[usize; 2]>,
    pub(crate) rows: u64,
    pub(crate) bytes: u64,
    pub(crate) sha256: String,
}

impl Listed {
    /// One that has these bytes, and names no table.
    pub(crate) fn new(name: String, bytes: &[u8]) -> Result<Self> {
        Ok(Self {
            name,
            table: None,
            tables: None,
            rows: 0,
            bytes: bytes.len() as u64,
            sha256: sha256(bytes)?,
        })
    }

    pub(crate) fn has_counts(&self) -> bool {
        self.name.contains(COUNTS_ENDING)
    }
}

/// Whether some part writes a file of this name before its manifest.
pub(crate) fn is_of_a_part(name: &str) -> bool {
    name == CLAIM_NAME || count_in(DRAFT_PREFIX, name).or(count_in(ROWS_PREFIX, unhidden(name))).is_some()
}

/// A copying tool may put its own files beside one, such as `NAME.sha256`.
pub(crate) fn is_manifest(name: &str) -> bool {
    name.starts_with(MANIFEST_PREFIX) && name.split_once('.').is_some_and(|(_, ending)| ending == "json")
}

/// Whether this listing has a manifest for each part. It says nothing of their contents.
pub(crate) fn are_all_parts_in(present: &BTreeMap<String, u64>) -> bool {
    let count = present.keys().filter(|name| is_manifest(name)).find_map(|it| count_in(MANIFEST_PREFIX, it));
    count.is_some_and(|count| {
        (0..count).all(|index| present.contains_key(&Part { index, count }.manifest_name()))
    })
}

impl Part {
    pub(crate) fn manifest_name(self) -> String {
        format!("{MANIFEST_PREFIX}{}-of-{}.json", self.index, self.count)
    }

    /// The start of the names of its files of rows until they are published.
    pub(crate) fn draft_prefix(self) -> String {
        format!("{DRAFT_PREFIX}{}-of-{}-", self.index, self.count)
    }

    /// The start of the names of one run's files of rows.
    pub(crate) fn rows_prefix(self, run: u64) -> String {
        format!("{ROWS_PREFIX}{}-of-{}.{run:016x}-", self.index, self.count)
    }

    /// Whether the name is that of any run's rows. Earlier releases named no run.
    pub(crate) fn has_rows_in(self, name: &str) -> bool {
        let rest = unhidden(name).strip_prefix(&format!("{ROWS_PREFIX}{}-of-{}", self.index, self.count));
        rest.is_some_and(|rest| rest.starts_with(['-', '.']))
    }

    /// Whether the name is one that this part or another of the same export writes, or is any draft's.
    pub(crate) fn may_share_folder_with(self, name: &str) -> bool {
        let prefixes = [MANIFEST_PREFIX, CHOICE_PREFIX];
        name == CLAIM_NAME
            || count_in(DRAFT_PREFIX, name).is_some()
            || count_in(ROWS_PREFIX, unhidden(name)) == Some(self.count)
            || prefixes.iter().any(|it| count_in(it, name) == Some(self.count))
    }

    /// Whether a file other than rows is of no use once this part is finished. No other number of parts can be from then on.
    pub(crate) fn outlasts(self, name: &str) -> bool {
        let is_strangers = count_in(DRAFT_PREFIX, name).is_some_and(|count| count != self.count);
        let choice = format!("{CHOICE_PREFIX}{}-of-{}.json", self.index, self.count);
        name == CLAIM_NAME
            || name.starts_with(&self.draft_prefix())
            || name.starts_with(&choice)
            || is_strangers
    }
}

pub(crate) fn unhidden(name: &str) -> &str {
    name.strip_prefix(HIDDEN).unwrap_or(name)
}

/// The number of parts in a name like `PREFIX0-of-4-`.
fn count_in(prefix: &str, name: &str) -> Option<u32> {
    name.strip_prefix(prefix)?.split_once("-of-")?.1.split(['-', '.']).next()?.parse().ok()
}

pub(crate) fn sha256(bytes: impl Read) -> Result<String> {
    let mut hasher = Sha256::new();
    std::io::copy(&mut BufReader::with_capacity(HASHED_BYTES, bytes), &mut hasher)?;
    Ok(format!("{:x}", hasher.finalize()))
}

/// Reads the whole file, and rewinds it.
pub(crate) fn check_sum(name: &str, file: &mut File, expected: &str) -> Result<()> {
    ensure!(sha256(&*file)? == expected, "{name} is damaged: it does not match its checksum");
    Ok(file.rewind()?)
}

impl<T: Subject> Manifest<T> {
    pub(crate) fn new(source: String, about: T, part: Part, files: Vec<Listed>) -> Self {
        Self { format: about.format(), source, about, part, files, sha256: String::new() }
    }

    pub(crate) fn names(&self) -> BTreeSet<&str> {
        self.files.iter().map(|file| &*file.name).collect()
    }

    /// Of all its files.
    pub(crate) fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.bytes).sum()
    }

    pub(crate) fn encode(&self) -> Result<Bytes> {
        let sealed = Self { sha256: self.checksum()?, ..self.clone() };
        Ok(serde_json::to_vec_pretty(&sealed)?.into())
    }

    /// Float32 storage is left out, so that an export is intact whether or not it names that.
    fn checksum(&self) -> Result<String> {
        sha256(serde_json::to_string(self)?.replace(r#","storage":"float32""#, "").as_bytes())
    }

    /// One part's, from the file of that name.
    pub(crate) async fn read_part(folder: &Folder, name: &str) -> Result<Self> {
        let manifest = Self::parse(name, BufReader::new(folder.read(name).await?));
        if manifest.is_err()
            && let Ok(json) = folder.read(name).await
            && Manifest::<T::Other>::parse(name, BufReader::new(json)).is_ok()
        {
            bail!(T::Other::IF_MISTAKEN);
        }
        manifest.with_context(|| format!("the {} is damaged, or is none: {name} cannot be used", T::NOUN))
    }

    /// All parts, or none if the folder has no manifest. Every part must be there, and every file with its right size.
    pub(crate) async fn read_all(folder: &Folder, present: &BTreeMap<String, u64>) -> Result<Vec<Self>> {
        let names = present.keys().filter(|name| is_manifest(name));
        let reads = stream::iter(Vec::from_iter(names.map(|name| Self::read_part(folder, name))));
        let (parts, noun): (Vec<_>, _) = (reads.buffered(PARALLEL_LOADS).try_collect().await?, T::NOUN);
        let Some(first) = parts.first() else { return Ok(parts) };
        let (source, count) = (&first.source, first.part.count);
        let is_one = parts.iter().all(|it| (&it.source, it.part.count) == (source, count));
        ensure!(
            is_one,
            "the folder holds parts of different {noun}s; run `embedps {noun}` into an empty one"
        );
        if let Some(index) = (0..count).find(|index| parts.iter().all(|it| it.part.index != *index)) {
            bail!("the {noun} is unfinished: part {index}/{count} is missing{}", T::TO_FINISH);
        }
        parts.iter().try_for_each(|part| part.check_files(present))?;
        Ok(parts)
    }

    /// Fails unless this listing has each of its files, with the right size.
    pub(crate) fn check_files(&self, present: &BTreeMap<String, u64>) -> Result<()> {
        for Listed { name, bytes, .. } in &self.files {
            let noun = T::NOUN;
            ensure!(
                present.get(name) == Some(bytes),
                "the {noun} is damaged: {name} is missing or has the wrong size"
            );
        }
        Ok(())
    }

    fn parse(name: &str, json: impl Read) -> Result<Self> {
        let found: Value = serde_json::from_reader(json)?;
        let mut manifest = Self::deserialize(&found)?;
        ensure!(
            (1..=T::FORMAT).contains(&manifest.format),
            "its format is {}; use the embedps that wrote it",
            manifest.format
        );
        let checksum = std::mem::take(&mut manifest.sha256);
        // The checksum covers only what has been understood.
        let is_intact =
            checksum == manifest.checksum()? && has_only_keys_of(&found, &serde_json::to_value(&manifest)?);
        ensure!(is_intact && name == manifest.part.manifest_name(), "it has been changed");
        Ok(manifest)
    }
}

fn has_only_keys_of(found: &Value, known: &Value) -> bool {
    match found {
        Value::Object(fields) => {
            fields.iter().all(|(key, it)| known.get(key).is_some_and(|known| has_only_keys_of(it, known)))
        }
        Value::Array(items) => items.iter().enumerate().all(|(at, it)| has_only_keys_of(it, &known[at])),
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use embedps_table::Storage;

    use super::*;
    use crate::subject::Described;

    #[test]
    fn a_manifest_that_names_no_storage_is_of_float32() {
        let json = |checksum: &str| {
            let definition = concat!(
                r#"{"dim":2,"optimizer":{"Sgd":{"lr":1.0}},"init":"Zeros","seed":0,"max_gradient":null,"#,
                r#""weight_decay":0.0,"admission":null,"expire_after_s":null,"wire":"float32"}"#
            );
            let rest = r#""lr":1.0,"part":{"index":0,"count":1},"files":[]"#;
            format!(
                r#"{{"format":1,"source":"s","table":"t","definition":{definition},{rest},"sha256":"{checksum}"}}"#
            )
        };
        let sealed = json(&sha256(json("").as_bytes()).unwrap());
        let parse = |json: &str| Manifest::<Described>::parse("_manifest-0-of-1.json", json.as_bytes());
        assert_eq!(parse(&sealed).unwrap().about.definition.storage, Storage::Float32);
        assert!(parse(&sealed.replace(r#""wire""#, r#""storage":"float16","wire""#)).is_err());
    }
}
