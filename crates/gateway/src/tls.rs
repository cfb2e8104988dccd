//! The gateway's certificate. Its files are read again while it runs, and a pair that is of no use replaces nothing.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

const RELOAD_PERIOD: Duration = Duration::from_secs(2);

pub(crate) struct Tls(watch::Receiver<TlsAcceptor>);

/// What the two files held.
type Pair = Result<(Vec<u8>, Vec<u8>), String>;

impl Tls {
    pub(crate) fn open((certificate, key): (PathBuf, PathBuf)) -> Result<Self, String> {
        let read =
            |path: &PathBuf| fs::read(path).map_err(|why| format!("cannot read {}: {why}", path.display()));
        let read_pair = move || Ok((read(&certificate)?, read(&key)?));
        let (mut in_use, mut last_fault) = (read_pair(), None);
        let (sender, receiver) = watch::channel(acceptor(&in_use)?);
        // A filesystem that hangs must not hold up a thread that serves.
        std::thread::spawn(move || {
            while !sender.is_closed() {
                std::thread::sleep(RELOAD_PERIOD);
                // A pair that was refused is judged again, since it may become valid.
                let pair = read_pair();
                match (pair != in_use).then(|| acceptor(&pair)) {
                    Some(Ok(new)) => {
                        sender.send_replace(new);
                        in_use = pair;
                    }
                    Some(Err(why)) if last_fault.as_ref() == Some(&why) => {}
                    Some(Err(why)) => {
                        tracing::warn!("keeping the old certificate: {why}");
                        last_fault = Some(why);
                    }
                    None => last_fault = None,
                }
            }
        });
        Ok(Self(receiver))
    }

    pub(crate) fn acceptor(&self) -> TlsAcceptor {
        self.0.borrow().clone()
    }
}

fn acceptor(pair: &Pair) -> Result<TlsAcceptor, String> {
    let (chain, key) = pair.as_ref()?;
    let acceptor = embedps_net::tls_acceptor(chain, key).map_err(|error| error.to_string())?;
    embedps_net::check_certificate_dates(chain).map_err(|error| error.to_string())?;
    let mut config = Arc::unwrap_or_clone(acceptor.config().clone());
    config.alpn_protocols = vec![b"h2".into()];
    Ok(Arc::new(config).into())
}
