//! The secrets and certificates that a process holds now. They can be replaced while it runs.
//!
//! A node accepts each of its secrets, and a caller tries each of its own. So a new secret is first added
//! everywhere and the old one then removed, in any order of machines, and no two ever lack a common one.
//! A file that turns out wrong adds nothing: a slip must neither open a cluster nor shut it. But no slip keeps a
//! secret valid that has been taken out of its file, as long as another one is left.

use std::fmt;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use embedps_protocol::{Access, Address, ClaimKeys, LevelOffer, Levels, Prefix, Role};
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::secret::Secret;
use crate::sources::{Certificates, MIN_LINE_BYTES, lines};
use crate::{Error, SettingError, Sources, Terms, tls};

/// A handle; its clones share what it holds. The default is the empty secret, and no TLS.
#[derive(Clone)]
pub struct Credentials(Arc<Shared>);

struct Shared {
    sources: Sources,
    is_node: bool,
    /// Under which a node is dialled.
    name: OnceLock<Address>,
    held: watch::Sender<Arc<Held>>,
    /// Its handshakes prove this too.
    levels: Mutex<LevelOffer>,
    has_rejected_secrets: AtomicBool,
    has_rejected_certificates: AtomicBool,
}

#[derive(Clone)]
pub(crate) struct Held {
    /// At least one, and all of one role.
    secrets: Vec<Secret>,
    certificates: Certificates,
    expiry_s: Option<u64>,
    pub(crate) connector: Option<TlsConnector>,
    pub(crate) acceptor: Option<TlsAcceptor>,
}

/// What a connection was made with.
#[derive(Debug)]
pub struct Pass {
    /// What its caller may do.
    pub access: Access,
    pub(crate) terms: Terms,
    /// As our own side holds it.
    pub(crate) secret: Secret,
}

/// What came of reading the files again.
#[derive(Debug)]
pub struct Reloaded {
    /// Whether other secrets or certificates are held now.
    pub has_changed: bool,
    /// Why the secrets or the certificates are not as their files say.
    pub errors: Vec<SettingError>,
}

impl Held {
    fn new(secrets: Vec<Secret>, certificates: Certificates) -> Result<Self, SettingError> {
        let connector = certificates.authorities.as_deref().map(tls::connector).transpose()?;
        let acceptor =
            certificates.identity.as_ref().map(|(chain, key)| tls::acceptor(chain, key)).transpose()?;
        let expiry_s =
            certificates.of_node().and_then(|(authorities, chain)| tls::expiry_s(authorities, chain));
        Ok(Self { secrets, certificates, expiry_s, connector, acceptor })
    }

    pub(crate) fn secrets(&self) -> &[Secret] {
        &self.secrets
    }
}

impl Credentials {
    /// For a client or a command.
    pub fn new(sources: Sources) -> Result<Self, SettingError> {
        Self::open(sources, false)
    }

    /// For a client or a command, from [`Sources::from_env`].
    pub fn from_env() -> Result<Self, SettingError> {
        Self::new(Sources::from_env())
    }

    /// For a node, which needs the cluster's secret itself and, for TLS, a certificate.
    pub fn for_node(sources: Sources) -> Result<Self, SettingError> {
        let credentials = Self::open(sources, true)?;
        credentials.require_owner()?;
        Ok(credentials)
    }

    fn open(sources: Sources, is_node: bool) -> Result<Self, SettingError> {
        let certificates = sources.read_certificates(is_node)?;
        let secrets = sources.parse_secrets(&sources.read_secrets(is_node)?)?;
        let held = watch::Sender::new(Arc::new(Held::new(secrets, certificates)?));
        Ok(Self(Arc::new(Shared {
            sources,
            is_node,
            name: OnceLock::new(),
            held,
            levels: Mutex::new(LevelOffer::OURS),
            has_rejected_secrets: false.into(),
            has_rejected_certificates: false.into(),
        })))
    }

    /// Reads all files again, which blocks.
    pub fn reload(&self) -> Reloaded {
        let (secrets, certificates) = (self.reload_secrets(), self.reload_certificates());
        let has_changed = secrets.has_changed || certificates.has_changed;
        Reloaded { has_changed, errors: secrets.errors.into_iter().chain(certificates.errors).collect() }
    }

    /// Reads the secrets again, which blocks. It waits for no other file, and for no other call that does.
    pub fn reload_secrets(&self) -> Reloaded {
        let mut secrets = self.held().secrets.clone();
        let result = self.read_secrets(&mut secrets);
        self.0.has_rejected_secrets.store(result.is_err(), Relaxed);
        let has_changed = self.0.held.send_if_modified(|held| {
            let has_changed = secrets != held.secrets;
            if has_changed {
                *held = Arc::new(Held { secrets, ..Held::clone(held) });
            }
            has_changed
        });
        Reloaded { has_changed, errors: result.err().into_iter().collect() }
    }

    /// As [`Self::reload_secrets`], for TLS. A node that has [its name](Self::serve_as) takes no certificate that its
    /// callers would turn down.
    pub fn reload_certificates(&self) -> Reloaded {
        let result = self.replace_certificates();
        self.0.has_rejected_certificates.store(result.is_err(), Relaxed);
        Reloaded { has_changed: result == Ok(true), errors: result.err().into_iter().collect() }
    }

    fn read_secrets(&self, held: &mut Vec<Secret>) -> Result<(), SettingError> {
        let (sources, text) = (&self.0.sources, self.0.sources.read_secrets(self.0.is_node)?);
        // First, so that a fault in another line does not keep a secret that has been withdrawn.
        let listed: Vec<_> = lines(&text).map(Secret::new).collect();
        if held.iter().any(|secret| listed.contains(secret)) {
            held.retain(|secret| listed.contains(secret));
        }
        let secrets = sources.parse_secrets(&text)?;
        let (old, new) = (held[0].role(), secrets[0].role());
        // A reader would be refused the pushes that it sends again, even those that were applied.
        if new != old && (self.0.is_node || new == Role::Read) {
            return Err(sources.bad_secrets(format!("it held {old}, and now holds {new}")));
        }
        // Its holder would take the tables that it hides for dropped.
        if secrets[0].scope().1 != held[0].scope().1 {
            return Err(sources
                .bad_secrets("it now holds a token for another prefix; give it one for the same prefix, or restart the process"));
        }
        *held = secrets;
        Ok(())
    }

    /// Says whether they have changed.
    fn replace_certificates(&self) -> Result<bool, SettingError> {
        let certificates = self.0.sources.read_certificates(self.0.is_node)?;
        if certificates == self.held().certificates {
            return Ok(false);
        }
        if let Some(((authorities, chain), name)) = certificates.of_node().zip(self.0.name.get()) {
            tls::check(authorities, chain, name)?;
        }
        let new = Held::new(Vec::new(), certificates)?;
        // The secrets may have changed while the files were read.
        self.0.held.send_modify(|held| *held = Arc::new(Held { secrets: held.secrets.clone(), ..new }));
        Ok(true)
    }

    /// Gives the node's name, which every later certificate must have. Fails if callers would turn down the one in use.
    pub fn serve_as(&self, name: &Address) -> Result<(), SettingError> {
        let (name, held) = (self.0.name.get_or_init(|| name.clone()), self.held());
        held.certificates
            .of_node()
            .map_or(Ok(()), |(authorities, chain)| tls::check(authorities, chain, name))
    }

    /// Sets what later handshakes say of this process's levels.
    pub fn offer_levels(&self, offer: LevelOffer) {
        *self.0.levels.lock().unwrap_or_else(PoisonError::into_inner) = offer;
    }

    /// Fails if a handshake with a node of this offer would now fail.
    pub fn check_levels(&self, theirs: LevelOffer) -> Result<(), crate::Error> {
        if theirs.speaks == Levels::OURS {
            return Ok(());
        }
        let ours = self.versions().levels;
        ours.agree(theirs).map(drop).ok_or(crate::Error::WrongLevel { ours, theirs })
    }

    pub(crate) fn versions(&self) -> Versions {
        Versions {
            levels: *self.0.levels.lock().unwrap_or_else(PoisonError::into_inner),
            of_workers: Levels::OF_WORKERS,
        }
    }

    /// When the node's certificate ends, in seconds since 1970.
    pub fn certificate_expiry_s(&self) -> Option<u64> {
        self.held().expiry_s
    }

    /// Whether the last reading of the files found a fault.
    pub fn has_rejected_files(&self) -> bool {
        self.has_rejected_secrets() || self.0.has_rejected_certificates.load(Relaxed)
    }

    pub(crate) fn has_rejected_secrets(&self) -> bool {
        self.0.has_rejected_secrets.load(Relaxed)
    }

    /// Whether there is anything to read again.
    pub fn has_files(&self) -> bool {
        let sources = &self.0.sources;
        sources.token_file.is_some() || sources.default_in_use().is_some() || sources.tls_ca.is_some()
    }

    /// Does a connection's work, but only for as long as the secret behind its pass is held, and its token lasts.
    pub async fn unless_withdrawn(
        &self,
        pass: &Pass,
        work: impl Future<Output = Result<(), Error>>,
    ) -> Result<(), Error> {
        let mut held = self.0.held.subscribe();
        let withdrawn = held.wait_for(|held| !held.secrets().contains(&pass.secret));
        tokio::select! {
            result = work => result,
            _ = withdrawn, if self.has_files() => Err(Error::Withdrawn),
            () = pass.terms.expired() => Err(Error::Expired),
        }
    }

    /// Whether there is no secret, so that anybody can prove it.
    pub fn is_open(&self) -> bool {
        self.held().secrets() == [Secret::default()]
    }

    /// Whether the user has given a secret. The default one is no use to other machines, which do not have it.
    pub fn has_given_secret(&self) -> bool {
        self.0.sources.has_given_secret()
    }

    /// What a caller tries at that address, the likeliest first.
    ///
    /// A client that was given no secret may be meant for nodes that have none, because they were started with
    /// `--insecure`. Only such nodes listen beyond loopback.
    pub(crate) fn secrets_for(&self, held: &Held, address: IpAddr) -> Vec<Secret> {
        let mut secrets = held.secrets.clone();
        if !self.0.is_node && !self.has_given_secret() && !secrets.contains(&Secret::default()) {
            secrets.insert(if address.is_loopback() { secrets.len() } else { 0 }, Secret::default());
        }
        secrets
    }

    /// Whether a node is trusted for proving this. Anybody can prove the empty secret, so the user must have asked for that.
    pub(crate) fn trusts(&self, secret: &Secret) -> bool {
        *secret != Secret::default() || self.0.sources.insecure || self.0.sources.default_in_use().is_none()
    }

    /// What to warn of, if a secret is so short that it can be guessed.
    pub fn weakness(&self) -> Option<SettingError> {
        let is_weak = !self.is_open() && self.held().secrets().iter().any(|it| it.len() < MIN_LINE_BYTES);
        is_weak.then(|| {
            self.0.sources.bad_secrets(format!(
                "a secret of fewer than {MIN_LINE_BYTES} characters is easy to guess; \
                 `openssl rand -hex 32` makes a good one"
            ))
        })
    }

    /// How many secrets or tokens there are.
    pub fn count(&self) -> usize {
        self.held().secrets().len()
    }

    /// The role's token for each of the secrets.
    pub fn tokens(&self, role: Role, terms: &Terms) -> Result<Vec<String>, SettingError> {
        self.require_owner()?;
        if self.is_open() {
            return Err(self.0.sources.bad_secrets(
                "there is none; tokens are made from the cluster's secret, so set EMBEDPS_TOKEN to that",
            ));
        }
        Ok(self.held().secrets().iter().filter_map(|secret| secret.token(role, &terms.text())).collect())
    }

    /// Opens the hottest IDs on the status page, and nothing else. So the secret need not go through a browser.
    pub fn page_key(&self) -> Result<String, SettingError> {
        self.require_owner()?;
        Ok(self.held().secrets()[0].page_key())
    }

    /// For a node to sign and check claims with, under each of the secrets.
    pub fn claim_keys(&self) -> ClaimKeys {
        ClaimKeys::new(&self.held().secrets().iter().map(Secret::claim_key).collect::<Vec<_>>())
    }

    /// Whether it is the page's key for any of the secrets.
    pub fn accepts_page_key(&self, key: &str) -> bool {
        self.held().secrets().iter().any(|secret| secret.accepts_page_key(key))
    }

    pub(crate) fn held(&self) -> Arc<Held> {
        self.0.held.borrow().clone()
    }

    fn role(&self) -> Role {
        self.held().secrets()[0].role()
    }

    /// That of the tables which a token is confined to.
    pub fn prefix(&self) -> Option<Prefix> {
        self.held().secrets()[0].scope().1
    }

    /// Fails if this is only a token.
    pub fn require_owner(&self) -> Result<(), SettingError> {
        match self.role() {
            Role::Owner => Ok(()),
            role => Err(self.0.sources.bad_secrets(format!("it holds {role}; this needs {}", Role::Owner))),
        }
    }
}

impl Default for Credentials {
    fn default() -> Self {
        Self::new(Sources::default()).expect("there is nothing to read")
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Credentials(..)")
    }
}

/// What one side speaks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Versions {
    pub(crate) levels: LevelOffer,
    pub(crate) of_workers: Levels,
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn an_old_node_is_turned_away_once_the_level_has_risen_past_it() {
        use embedps_protocol::Level;
        let (credentials, old) =
            (Credentials::default(), LevelOffer { speaks: Levels::new(1, 2), active: Some(Level::SECOND) });
        let verdicts = [Level::SECOND, Level::THIRD].map(|level| {
            credentials.offer_levels(LevelOffer { speaks: Levels::OURS, active: Some(level) });
            credentials.check_levels(old).map_err(|error| error.to_string())
        });
        assert!(
            matches!(&verdicts, [Ok(()), Err(why)] if why.contains("speaks the cluster's level")),
            "{verdicts:?}"
        );
    }

    #[test]
    fn no_slip_keeps_a_withdrawn_secret_or_leaves_none() {
        let [a, b, c] = ["a", "b", "c"].map(|letter| letter.repeat(MIN_LINE_BYTES));
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("secrets");
        fs::write(&file, format!("{a}\n{b}\n{c}")).unwrap();
        let mut credentials =
            Credentials::new(Sources { token_file: Some(file.clone()), ..Sources::default() }).unwrap();
        Arc::get_mut(&mut credentials.0).unwrap().sources.tls_ca = Some(folder.path().join("missing"));

        for (text, count, errors) in
            [(format!("{a}\n{b}"), 2, 1), (format!("{a}\nshort"), 1, 2), (String::new(), 1, 2)]
        {
            fs::write(&file, text).unwrap();
            let reloaded = credentials.reload();
            assert_eq!(credentials.count(), count, "a withdrawn secret is still held");
            assert_eq!(reloaded.errors.len(), errors);
        }
        assert!(credentials.held().secrets() == [Secret::new(a)]);
    }
}
