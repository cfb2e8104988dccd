//! Keeps parts that do not belong together out of one folder, so that they fail when they are written.
//!
//! A run that has drafted all its rows creates the folder's *claim*, a file that only one can create. It goes on only if
//! it agrees with a manifest in the folder or, if there is none, with the claim. So all finished parts agree with the
//! first claim, and a run that fails earlier leaves the folder free.
//!
//! The claim is deleted only once a manifest is there. So a claim that is read before all manifests are found missing is
//! the first one.
//!
//! A snapshot's claim must not keep the folder for a run that has died. So it settles only *which part* is finished first.
//! Runs of that part race for its manifest, whatever their ticket, and all other parts wait for the winner, and must agree with it.

use std::io::BufReader;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::folder::Folder;
use crate::job::Part;
use crate::manifest::{CLAIM_NAME, Manifest, is_manifest};
use crate::subject::Subject;

/// What all parts in a folder have in common.
#[derive(Serialize, Deserialize)]
pub(crate) struct Claim {
    noun: String,
    pub(crate) parts: u32,
    /// A part that is the whole need agree with no other, and may be tried again with another source.
    #[serde(default)]
    source: Option<String>,
    /// The part of a snapshot that must be finished before any other. Only while none is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    first: Option<Part>,
}

impl Claim {
    pub(crate) fn of<T: Subject>(manifest: &Manifest<T>) -> Self {
        Self::new::<T>(manifest.part.count, &manifest.source)
    }

    pub(crate) fn new<T: Subject>(parts: u32, source: &str) -> Self {
        Self { noun: T::NOUN.into(), parts, source: (parts > 1).then(|| source.into()), first: None }
    }

    /// That of a run which asks for its part to be the first.
    pub(crate) fn to_be_first<T: Subject>(manifest: &Manifest<T>) -> Self {
        Self { first: Some(manifest.part), ..Self::of(manifest) }
    }

    /// Unless the folder is for another number of parts.
    pub(crate) fn first_of(&self, parts: u32) -> Option<Part> {
        self.first.filter(|_| self.parts == parts)
    }

    /// Makes this claim. Returns the one that holds in the folder, for good.
    pub(crate) async fn make<T: Subject>(&self, folder: &Folder) -> Result<Self> {
        let first = async {
            folder.create(CLAIM_NAME, serde_json::to_vec_pretty(self)?.into()).await?;
            let first = serde_json::from_reader(BufReader::new(folder.read(CLAIM_NAME).await?));
            first.with_context(|| {
                format!("{CLAIM_NAME} in {} is damaged; name an empty folder", folder.location)
            })
        };
        let first = first.await;
        if let Some(name) = folder.list().await?.keys().find(|name| is_manifest(name)) {
            folder.delete(CLAIM_NAME).await?;
            return Ok(Self::of(&Manifest::<T>::read_part(folder, name).await?));
        }
        first
    }

    /// Says how the claim that holds differs from this one.
    pub(crate) fn check<T: Subject>(&self, holding: &Self) -> Result<()> {
        let Self { noun, parts, source, .. } = holding;
        ensure!(self.noun == *noun, "it was begun by `embedps {noun}`");
        ensure!(self.parts == *parts, "it was begun with another number of parts, {parts}");
        ensure!(
            self.source.as_ref().zip(source.as_ref()).is_none_or(|(ours, theirs)| ours == theirs),
            T::IF_OTHER_SOURCE
        );
        Ok(())
    }
}
