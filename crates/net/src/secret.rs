//! The cluster's secret. Only proofs of it leave this file.

use std::fmt;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use hmac::{Hmac, Mac};
use sha2::Sha256;

const PAGE_KEY_LABEL: &[u8] = b"status page";

/// What nodes, commands and clients prove to each other. The default is the empty secret.
#[derive(Clone, Default)]
pub struct Secret(Arc<[u8]>);

impl Secret {
    /// The environment variable that holds it.
    pub const VARIABLE: &str = "EMBEDPS_TOKEN";

    /// Ignores white space around it, such as the newline at the end of a file.
    pub fn new(secret: impl AsRef<[u8]>) -> Self {
        Self(secret.as_ref().trim_ascii().into())
    }

    /// From [`Secret::VARIABLE`]; empty if that is not set.
    pub fn from_env() -> Self {
        Self::new(std::env::var_os(Self::VARIABLE).unwrap_or_default().as_bytes())
    }

    /// Whether anybody can prove it.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Opens the hottest IDs on the status page, and nothing else. So the secret need not go through a browser.
    pub fn page_key(&self) -> String {
        self.prove(&[PAGE_KEY_LABEL])[..16].iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// Takes the same time wherever the key is wrong.
    pub fn accepts_page_key(&self, key: &str) -> bool {
        self.accepts(&[key.as_bytes()], &self.prove(&[self.page_key().as_bytes()]))
    }

    pub(crate) fn prove(&self, parts: &[&[u8]]) -> [u8; 32] {
        self.mac(parts).finalize().into_bytes().into()
    }

    /// Takes the same time wherever the proof is wrong.
    pub(crate) fn accepts(&self, parts: &[&[u8]], proof: &[u8]) -> bool {
        self.mac(parts).verify_slice(proof).is_ok()
    }

    fn mac(&self, parts: &[&[u8]]) -> Hmac<Sha256> {
        let mac = Hmac::new_from_slice(&self.0).expect("HMAC takes a key of any length");
        parts.iter().fold(mac, Mac::chain_update)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
