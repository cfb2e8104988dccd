//! `init` against scripted nodes.

#[allow(dead_code)]
mod fixtures;
mod scripted;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use embedps_admin::{Admin, Error};
use embedps_net::Credentials;
use embedps_protocol::{Answer, ClusterMap, Decline, MapUpdate, Op};
use tokio::net::TcpListener;

/// The first answer is that of a seed which has heard of the new cluster, but has no map yet.
#[tokio::test]
async fn init_does_not_take_its_own_cluster_for_an_earlier_one() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let name = listener.local_addr().unwrap().to_string();
    let (map, asked) = (fixtures::map([&name; 3]), Arc::new(OnceLock::new()));
    let settings = map.settings;
    tokio::spawn(scripted::serve(listener, move |op| match op {
        Op::Init { cluster, .. } if asked.set(()).is_ok() => Err(Decline::WrongCluster(cluster)),
        Op::Init { cluster, .. } => {
            Ok(Answer::Map(MapUpdate::Whole(ClusterMap { cluster, ..map.clone() }.into())))
        }
        _ => Err(Decline::Busy),
    }));
    let (admin, formed) =
        (Admin::new(vec![name.as_str().into()], Credentials::default()), tokio::sync::Notify::new());
    let progress = |text: &str| {
        if text.contains("elect their leaders") {
            formed.notify_one();
        }
    };
    let outcome: Result<(), Error> = tokio::select! {
        () = formed.notified() => Ok(()),
        ended = admin.init(3, settings, Duration::from_secs(300), progress) => ended.map(drop),
    };
    outcome.unwrap();
}
