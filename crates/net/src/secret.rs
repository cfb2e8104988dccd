//! The cluster's secret, and the tokens that are derived from it.
//!
//! A token is an HMAC of the secret, so every node can check it with no further setting, and its holder
//! learns neither the secret nor a token with another role or other terms. Only [`Secret::token`] gives away more than a proof.

use std::fmt;
use std::sync::Arc;

use embedps_protocol::{Prefix, Role};
use hmac::{Hmac, Mac};
use sha2::Sha256;

use crate::Terms;
use crate::hex::hex;

/// How the tokens begin. Neither these labels nor the handshake's are the start of another.
const TOKENS: [(Role, &str); 2] = [(Role::Train, "embedps-train-"), (Role::Read, "embedps-read-")];
/// They follow the label.
const PROOF_DIGITS: usize = 64;
const CLAIM_KEY_LABEL: &[u8] = b"claims";
const PAGE_KEY_LABEL: &[u8] = b"status page";

/// The cluster's secret, or a token. The default is the empty secret.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Secret(Arc<[u8]>);

impl Secret {
    pub(crate) fn new(secret: impl AsRef<[u8]>) -> Self {
        Self(secret.as_ref().into())
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn role(&self) -> Role {
        let token = TOKENS.iter().find(|(_, label)| self.0.starts_with(label.as_bytes()));
        token.map_or(Role::Owner, |(role, _)| *role)
    }

    /// `None` for the owner, who has no token. `terms` are as [`Terms::text`] writes them.
    pub(crate) fn token(&self, role: Role, terms: &str) -> Option<String> {
        let (_, label) = TOKENS.iter().find(|(known, _)| *known == role)?;
        Some(format!("{label}{}{terms}", hex(&self.prove(&[label.as_bytes(), terms.as_bytes()]))))
    }

    /// What a caller of that role holds, if this is the cluster's secret.
    pub(crate) fn held_by(&self, role: Role, terms: &str) -> Self {
        self.token(role, terms).map_or_else(|| self.clone(), Self::new)
    }

    /// The end of a token. A node needs it to derive the rest.
    pub(crate) fn terms_text(&self) -> &str {
        let rest =
            TOKENS.iter().find_map(|(_, label)| self.0.strip_prefix(label.as_bytes())?.get(PROOF_DIGITS..));
        rest.filter(|it| it.len() <= Terms::MAX_BYTES)
            .and_then(|it| str::from_utf8(it).ok())
            .unwrap_or_default()
    }

    /// What its holder may do. A process keeps to one, since its map shows only that prefix.
    pub(crate) fn scope(&self) -> (Role, Option<Prefix>) {
        (self.role(), Terms::parse(self.terms_text()).and_then(|terms| terms.prefix))
    }

    pub(crate) fn claim_key(&self) -> [u8; 32] {
        self.prove(&[CLAIM_KEY_LABEL])
    }

    pub(crate) fn page_key(&self) -> String {
        hex(&self.prove(&[PAGE_KEY_LABEL])[..16])
    }

    /// Takes the same time wherever the key is wrong.
    pub(crate) fn accepts_page_key(&self, key: &str) -> bool {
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
