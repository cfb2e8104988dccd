//! Where secrets and certificates come from. An error names the setting, and never quotes its value or file.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::{env, fmt, fs};

use crate::default_secret;
use crate::secret::Secret;

/// A file that is read half written, or a long secret that some tool has wrapped, must not yield an easy one.
pub(crate) const MIN_LINE_BYTES: usize = 16;
/// Some editors begin a file with it.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The settings behind [`Credentials`](crate::Credentials). The default is no secret and no TLS.
#[derive(Clone, Default)]
pub struct Sources {
    /// The cluster's secrets or tokens, one a line. A line that starts with `#` is a comment.
    pub token: Option<OsString>,
    /// A file that holds them instead.
    pub token_file: Option<PathBuf>,
    /// Holds the user's default secret, which counts if neither of those is given. A node creates it.
    pub default_file: Option<PathBuf>,
    /// Whether a caller with only the default secret also accepts nodes that have none. Anybody can run such a node.
    pub insecure: bool,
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

/// What the files for TLS held at one moment.
#[derive(Clone, PartialEq)]
pub(crate) struct Certificates {
    pub(crate) authorities: Option<Vec<u8>>,
    /// A node's certificates and key.
    pub(crate) identity: Option<(Vec<u8>, Vec<u8>)>,
}

impl Certificates {
    /// The authorities and the node's certificates, if this is a node under TLS.
    pub(crate) fn of_node(&self) -> Option<(&[u8], &[u8])> {
        Some((self.authorities.as_ref()?, &self.identity.as_ref()?.0))
    }
}

/// The environment's names for the fields.
#[allow(missing_docs)]
impl Sources {
    pub const TOKEN: &str = "EMBEDPS_TOKEN";
    pub(crate) const TOKEN_FILE: &str = "EMBEDPS_TOKEN_FILE";
    const INSECURE: &str = "EMBEDPS_INSECURE";
    pub(crate) const TLS_CA: &str = "EMBEDPS_TLS_CA";
    pub(crate) const TLS_CERT: &str = "EMBEDPS_TLS_CERT";
    pub(crate) const TLS_KEY: &str = "EMBEDPS_TLS_KEY";
}

impl Sources {
    /// A variable that is empty counts as not set.
    pub fn from_env() -> Self {
        let text = |variable| env::var_os(variable).filter(|value| !value.is_empty());
        // The files are read again later, when the process may be in another folder.
        let path = |variable| text(variable).map(|it| std::path::absolute(&it).unwrap_or(it.into()));
        let given = Self {
            token: text(Self::TOKEN),
            token_file: path(Self::TOKEN_FILE),
            default_file: None,
            insecure: text(Self::INSECURE).is_some_and(|it| it == "1" || it.eq_ignore_ascii_case("true")),
            tls_ca: path(Self::TLS_CA),
            tls_cert: path(Self::TLS_CERT),
            tls_key: path(Self::TLS_KEY),
        };
        // A home on a network filesystem may hang, so it is left alone unless it is needed.
        Self { default_file: (!given.has_given_secret()).then(default_secret::path), ..given }
    }

    /// Only a node opens the private key, so a client may share its environment.
    pub(crate) fn read_certificates(&self, is_node: bool) -> Result<Certificates, SettingError> {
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
        Ok(Certificates { authorities, identity })
    }

    /// Whether the user has given a secret or a token.
    pub(crate) fn has_given_secret(&self) -> bool {
        self.token_file.is_some()
            || self.token.as_ref().is_some_and(|it| !it.as_encoded_bytes().trim_ascii().is_empty())
    }

    pub(crate) fn default_in_use(&self) -> Option<&Path> {
        self.default_file.as_deref().filter(|_| !self.has_given_secret())
    }

    /// Blames whichever setting gives the secrets.
    pub(crate) fn bad_secrets(&self, why: impl fmt::Display) -> SettingError {
        if let Some(path) = self.default_in_use() {
            return SettingError::new("the default secret", format!("{}: {why}", path.display()));
        }
        SettingError::new(if self.token_file.is_some() { Self::TOKEN_FILE } else { Self::TOKEN }, why)
    }

    /// The text of whichever setting gives the secrets.
    pub(crate) fn read_secrets(&self, is_node: bool) -> Result<Vec<u8>, SettingError> {
        if let Some(path) = self.default_in_use() {
            let text = if is_node {
                default_secret::read_or_create(path).map(Some)
            } else {
                default_secret::read(path)
            };
            return match text.map_err(|error| self.bad_secrets(error))? {
                Some(text) if lines(&text).next().is_none() => {
                    Err(self.bad_secrets("it holds no secret; remove it to have the nodes make a new one"))
                }
                text => Ok(text.unwrap_or_default()),
            };
        }
        let file = read(Self::TOKEN_FILE, &self.token_file)?;
        if file.is_some() && self.token.is_some() {
            return Err(self.bad_secrets(format!("{} is set too; unset one of them", Self::TOKEN)));
        }
        Ok(file.or_else(|| self.token.clone().map(OsString::into_vec)).unwrap_or_default())
    }

    /// At least one, and all of one role.
    pub(crate) fn parse_secrets(&self, text: &[u8]) -> Result<Vec<Secret>, SettingError> {
        let lines: Vec<_> = lines(text).collect();
        // A crash can leave zeros in a file, or the ones of erased flash, and anybody can guess those. HMAC pads its key with
        // zeros too, so a line of them is the empty secret, and one that ends in them is as weak as its start.
        if lines.iter().any(|line| line.contains(&0) || line.contains(&0xff)) {
            return Err(
                self.bad_secrets("it holds bytes that are no text, so it may be damaged; write it anew")
            );
        }
        // Comments alone must not leave a cluster open.
        let is_list = self.token_file.is_some() || lines.len() > 1;
        let is_list = is_list || (lines.is_empty() && !text.trim_ascii().is_empty());
        // Words may be a comment in another style, which anybody could guess.
        let is_sound =
            |line: &&[u8]| line.len() >= MIN_LINE_BYTES && !line.iter().any(u8::is_ascii_whitespace);
        if is_list && (lines.is_empty() || !lines.iter().all(is_sound)) {
            return Err(self.bad_secrets(format!(
                "it needs a secret or token a line, of at least {MIN_LINE_BYTES} characters and without spaces, \
                 apart from comments that start with #; `openssl rand -hex 32` makes a secret"
            )));
        }
        let secrets: Vec<_> = lines.into_iter().map(Secret::new).collect();
        let Some(first) = secrets.first() else { return Ok(vec![Secret::default()]) };
        if secrets.iter().any(|other| other.scope() != first.scope()) {
            return Err(self.bad_secrets("its lines are for different roles or prefixes; keep those of one"));
        }
        Ok(secrets)
    }
}

/// The error leaves the path out: it may be the secret, put into the wrong variable.
fn read(variable: &'static str, path: &Option<PathBuf>) -> Result<Option<Vec<u8>>, SettingError> {
    let unreadable = |error| SettingError::new(variable, format!("cannot read the file it names: {error}"));
    path.as_ref().map(fs::read).transpose().map_err(unreadable)
}

/// Those that are neither blank nor comments.
pub(crate) fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let lines = text.split(|&byte| byte == b'\n');
    let lines = lines.map(|line| line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line).trim_ascii());
    lines.filter(|line| !line.is_empty() && !line.starts_with(b"#"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_blank_bytes_are_taken_for_a_secret() {
        for (start, blank, end) in
            [("", 0, ""), ("ab", 0, ""), ("", 0, "ab"), ("0123456789abcdef\n", 0, ""), ("", 0xff, "")]
        {
            let text = [start.as_bytes(), &[blank; 64], end.as_bytes()].concat();
            for token_file in [None, Some("secrets".into())] {
                let sources = Sources { token_file, ..Sources::default() };
                assert!(sources.parse_secrets(&text).is_err(), "anybody could guess {text:?}");
            }
        }
    }

    #[test]
    fn no_comment_is_taken_for_a_secret() {
        let parse = |text: &str| Sources::default().parse_secrets(text.as_bytes()).ok();
        let secret = "0123456789abcdef";
        for comment in ["# Ansible managed", "  #fedcba9876543210", "\u{feff}#fedcba9876543210"] {
            let secrets = parse(&format!("{comment}\r\n{secret}\r\n"));
            assert!(secrets == Some(vec![Secret::new(secret)]), "a comment counts: {comment}");
            assert!(parse(comment).is_none(), "it would leave the cluster open");
        }
        assert!(parse(&format!("; managed by Puppet\n{secret}")).is_none());
    }
}
