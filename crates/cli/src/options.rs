//! The options and kinds of value that many commands share.

use std::time::Duration;

use clap::Args;
use embedps_admin::Admin;
use embedps_net::Credentials;
use embedps_protocol::Address;

use crate::output::Outcome;

#[derive(Args, Clone)]
pub(crate) struct Cluster {
    /// Any of the cluster's nodes, separated by commas
    #[arg(long, env = "EMBEDPS_ADDRESS", value_name = "HOST:PORT", value_parser = address_list)]
    #[arg(global = true, hide_env_values = true)]
    address: Vec<AddressList>,
}

impl Cluster {
    pub(crate) fn admin(self) -> Outcome<Admin> {
        Ok(Admin::new(self.addresses()?, Credentials::from_env()?))
    }

    pub(crate) fn addresses(self) -> Outcome<Vec<Address>> {
        if self.address.is_empty() {
            return Err("name a node of the cluster with --address HOST:PORT, or set EMBEDPS_ADDRESS".into());
        }
        Ok(self.address.concat())
    }
}

/// One option's addresses. Under this name, clap takes them for a single value.
pub(crate) type AddressList = Vec<Address>;

/// Separated by commas, of which a template may leave some too many.
pub(crate) fn address_list(text: &str) -> Result<AddressList, &'static str> {
    let mut items = text.split(',').filter(|item| !item.trim().is_empty());
    [items.next().unwrap_or_default()].into_iter().chain(items).map(address).collect()
}

pub(crate) fn address(text: &str) -> Result<Address, &'static str> {
    match text.trim().rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.trim().into()),
        _ => Err("expected HOST:PORT, such as 10.0.0.1:7400"),
    }
}

pub(crate) fn duration(text: &str) -> Result<Duration, &'static str> {
    const YEAR: Duration = Duration::from_secs(366 * 24 * 3600);
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    let span = seconds.or_else(|| humantime::parse_duration(text).ok());
    span.filter(|&span| span <= YEAR).ok_or("expected seconds, or a time such as 500ms or 2m, up to a year")
}
