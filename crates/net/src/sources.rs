//! Where secrets and certificates come from. An error names the setting, and never quotes its value or file.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::{env, fmt, fs};

use crate::secret::Secret;

/// A file that is read half written, or a long secret that some tool has wrapped, must not yield an easy one.
const MIN_LINE_BYTES: usize = 16;

/// The settings behind [`Credentials`](crate::Credentials). The default is no secret and no TLS.
#[derive(Clone, Default)]
pub struct Sources {
    /// The cluster's secrets or tokens, one a line.
    pub token: Option<OsString>,
    /// A file that holds them instead.
    pub token_file: Option<PathBuf>,
    /// The authorities that sign the nodes' certificates, in PEM. It turns TLS on.
    pub tls_ca: Option<PathBuf>,
    /// A node's certificate and any intermediate ones, in PEM.
    pub tls_cert: Option<PathBuf>,
    /// A node's private key, in PEM.
    pub tls_key: Option<PathBuf>,
}

/// A setting, or the file that it names, is of no use.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{variable}: {why}")]
pub struct SettingError {
    variable: &'static str,
    why: String,
}

impl SettingError {
    pub(crate) fn new(variable: &'static str, why: impl fmt::Display) -> Self {
        Self { variable, why: why.to_string() }
    }
}

/// What the sources held at one moment.
#[derive(Default, PartialEq)]
pub(crate) struct Contents {
    /// At least one, and all of one role.
    pub(crate) secrets: Vec<Secret>,
    pub(crate) authorities: Option<Vec<u8>>,
    /// A node's certificates and key.
    pub(crate) identity: Option<(Vec<u8>, Vec<u8>)>,
}

/// The environment's names for the fields.
#[allow(missing_docs)]
impl Sources {
    pub const TOKEN: &str = "EMBEDPS_TOKEN";
    pub const TOKEN_FILE: &str = "EMBEDPS_TOKEN_FILE";
    pub const TLS_CA: &str = "EMBEDPS_TLS_CA";
    pub const TLS_CERT: &str = "EMBEDPS_TLS_CERT";
    pub const TLS_KEY: &str = "EMBEDPS_TLS_KEY";
}

impl Sources {
    /// A variable that is empty counts as not set.
    pub fn from_env() -> Self {
        let text = |variable| env::var_os(variable).filter(|value| !value.is_empty());
        let path = |variable| text(variable).map(PathBuf::from);
        Self {
            token: text(Self::TOKEN),
            token_file: path(Self::TOKEN_FILE),
            tls_ca: path(Self::TLS_CA),
            tls_cert: path(Self::TLS_CERT),
            tls_key: path(Self::TLS_KEY),
        }
    }

    /// Only a node opens the private key, so a client may share its environment.
    pub(crate) fn read(&self, is_node: bool) -> Result<Contents, SettingError> {
        let authorities = read(Self::TLS_CA, &self.tls_ca)?;
        let mut identity = None;
        if is_node && (self.tls_ca.is_some() || self.tls_cert.is_some() || self.tls_key.is_some()) {
            let all = format!("a node needs {}, {} and {}", Self::TLS_CA, Self::TLS_CERT, Self::TLS_KEY);
            let unset = |variable| SettingError::new(variable, format!("it is not set; for TLS {all}"));
            authorities.as_ref().ok_or_else(|| unset(Self::TLS_CA))?;
            let certificates = read(Self::TLS_CERT, &self.tls_cert)?.ok_or_else(|| unset(Self::TLS_CERT))?;
            let key = read(Self::TLS_KEY, &self.tls_key)?.ok_or_else(|| unset(Self::TLS_KEY))?;
            identity = Some((certificates, key));
        }
        Ok(Contents { secrets: self.read_secrets()?, authorities, identity })
    }

    /// Blames whichever setting gives the secrets.
    pub(crate) fn bad_secrets(&self, why: impl fmt::Display) -> SettingError {
        SettingError::new(if self.token_file.is_some() { Self::TOKEN_FILE } else { Self::TOKEN }, why)
    }

    fn read_secrets(&self) -> Result<Vec<Secret>, SettingError> {
        let file = read(Self::TOKEN_FILE, &self.token_file)?;
        if file.is_some() && self.token.is_some() {
            return Err(self.bad_secrets(format!("{} is set too; unset one of them", Self::TOKEN)));
        }
        let text = file.as_deref().or(self.token.as_deref().map(OsStr::as_bytes));
        let secrets = lines(text.unwrap_or_default());
        let shortest = secrets.iter().map(Secret::len).min().unwrap_or(0);
        if (file.is_some() || secrets.len() > 1) && shortest < MIN_LINE_BYTES {
            return Err(self.bad_secrets(format!(
                "it needs a secret or token a line, of at least {MIN_LINE_BYTES} characters; \
                 `openssl rand -hex 32` makes a secret"
            )));
        }
        let Some(first) = secrets.first() else { return Ok(vec![Secret::default()]) };
        if secrets.iter().any(|other| other.role() != first.role()) {
            return Err(self.bad_secrets("its lines are for different roles; keep those of one"));
        }
        Ok(secrets)
    }
}

/// The error leaves the path out: it may be the secret, put into the wrong variable.
fn read(variable: &'static str, path: &Option<PathBuf>) -> Result<Option<Vec<u8>>, SettingError> {
    let unreadable = |error| SettingError::new(variable, format!("cannot read the file it names: {error}"));
    path.as_ref().map(fs::read).transpose().map_err(unreadable)
}

fn lines(text: &[u8]) -> Vec<Secret> {
    let lines = text.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii);
    lines.filter(|line| !line.is_empty()).map(Secret::new).collect()
}
