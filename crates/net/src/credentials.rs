//! The secrets and certificates that a process holds now. They can be replaced while it runs.
//!
//! A node accepts each of its secrets, and a caller tries each of its own. So a new secret is first added
//! everywhere and the old one then removed, in any order of machines, and no two ever lack a common one.
//! Files that turn out wrong change nothing: a slip must neither open a cluster nor shut it.

use std::fmt;
use std::sync::Arc;

use embedps_protocol::Role;
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::secret::Secret;
use crate::sources::Contents;
use crate::{Error, SettingError, Sources, tls};

/// A handle; its clones share what it holds. The default is the empty secret, and no TLS.
#[derive(Clone)]
pub struct Credentials(Arc<Shared>);

struct Shared {
    sources: Sources,
    is_node: bool,
    held: watch::Sender<Arc<Held>>,
}

pub(crate) struct Held {
    contents: Contents,
    pub(crate) connector: Option<TlsConnector>,
    pub(crate) acceptor: Option<TlsAcceptor>,
}

/// What a connection was made with.
#[derive(Debug)]
pub struct Pass {
    /// What its caller may do.
    pub role: Role,
    /// As our own side holds it.
    pub(crate) secret: Secret,
}

impl Held {
    fn new(contents: Contents) -> Result<Arc<Self>, SettingError> {
        let connector = contents.authorities.as_deref().map(tls::connector).transpose()?;
        let acceptor =
            contents.identity.as_ref().map(|(chain, key)| tls::acceptor(chain, key)).transpose()?;
        Ok(Arc::new(Self { contents, connector, acceptor }))
    }

    pub(crate) fn secrets(&self) -> &[Secret] {
        &self.contents.secrets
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
        let held = watch::Sender::new(Held::new(sources.read(is_node)?)?);
        Ok(Self(Arc::new(Shared { sources, is_node, held })))
    }

    /// Reads the files again, which blocks. Says whether they have changed.
    pub fn reload(&self) -> Result<bool, SettingError> {
        let contents = self.0.sources.read(self.0.is_node)?;
        if contents == self.held().contents {
            return Ok(false);
        }
        let (old, new) = (self.role(), contents.secrets[0].role());
        if new != old {
            return Err(self.0.sources.bad_secrets(format!("it held {old}, and now holds {new}")));
        }
        self.0.held.send_replace(Held::new(contents)?);
        Ok(true)
    }

    /// Whether there is anything to read again.
    pub fn has_files(&self) -> bool {
        self.0.sources.token_file.is_some() || self.0.sources.tls_ca.is_some()
    }

    /// Does a connection's work, but only for as long as the secret behind its pass is held.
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
        }
    }

    /// Whether there is no secret, so that anybody can prove it.
    pub fn is_open(&self) -> bool {
        self.held().secrets() == [Secret::default()]
    }

    /// How many secrets or tokens there are.
    pub fn count(&self) -> usize {
        self.held().secrets().len()
    }

    /// The role's token for each of the secrets.
    pub fn tokens(&self, role: Role) -> Result<Vec<String>, SettingError> {
        self.require_owner()?;
        if self.is_open() {
            return Err(self
                .0
                .sources
                .bad_secrets("it is not set; tokens are made from the cluster's secret"));
        }
        Ok(self.held().secrets().iter().filter_map(|secret| secret.token(role)).collect())
    }

    /// Opens the hottest IDs on the status page, and nothing else. So the secret need not go through a browser.
    pub fn page_key(&self) -> Result<String, SettingError> {
        self.require_owner()?;
        Ok(self.held().secrets()[0].page_key())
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
