//! Nodes come and go, and no push is lost or doubled.

use embedps_admin::Admin;
use embedps_net::Credentials;

use crate::harness::{Cluster, assert_fails};

#[test]
fn a_node_comes_back_from_a_stop_a_crash_and_an_empty_disk() {
    let mut cluster = Cluster::start(3, "");
    cluster.push();

    cluster.nodes.stop(0).unwrap();
    cluster.push();
    let status = cluster.status();
    assert!(status["healthy"] == false && status["nodes"][0]["up"] == false, "{status}");
    assert_fails(&mut cluster.command("verify --timeout 0"), "not compared");
    cluster.nodes.restart(0).unwrap();
    cluster.wait_until_settled();

    cluster.nodes.restart(1).unwrap();
    cluster.push();
    cluster.wait_until_settled();

    cluster.nodes.wipe(2).unwrap();
    cluster.push();
    cluster.nodes.restart(2).unwrap();
    cluster.wait_until_settled();
    cluster.assert_pushes(4);
}

#[test]
fn a_power_cut_of_every_node_loses_nothing() {
    let mut cluster = Cluster::start(3, "");
    cluster.push();
    (0..3).for_each(|node| cluster.nodes.power_off(node).unwrap());
    (0..3).for_each(|node| cluster.nodes.restart(node).unwrap());
    cluster.push();
    cluster.assert_pushes(2);
}

#[test]
fn a_node_is_drained_once_there_is_another() {
    let mut cluster = Cluster::start(3, "");
    cluster.push();
    let drain = format!("drain {}", cluster.nodes.addresses()[0]);
    assert_fails(&mut cluster.command(&drain), "add a node first");

    cluster.nodes.add_node().unwrap();
    cluster.wait_for(|status| status["nodes"].as_array().unwrap().len() == 4);
    cluster.succeeds(&drain);
    cluster.nodes.wipe(0).unwrap();
    cluster.wait_until_settled();
    cluster.assert_pushes(1);
}

#[test]
fn a_node_that_the_catalog_cannot_do_without_is_not_drained() {
    let cluster = Cluster::start(3, "--replicas 1");
    let drain = format!("drain {}", cluster.nodes.addresses()[0]);
    assert_fails(&mut cluster.command(&drain), "the catalog needs 3 nodes");
}

#[test]
fn a_lost_majority_refuses_until_the_loss_is_accepted() {
    let mut cluster = Cluster::start(3, "");
    cluster.push();
    cluster.assert_pushes(1);
    assert!(cluster.succeeds("recover").contains("Nothing needs to be recovered"));

    cluster.nodes.wipe(0).unwrap();
    cluster.nodes.wipe(1).unwrap();
    cluster.nodes.restart(0).unwrap();
    cluster.wait_for(|status| {
        let mut groups = status["shards"].as_array().unwrap().iter().chain([&status["catalog"]]);
        groups.all(|group| group["serving"] == false && group["leader"].is_null())
    });
    assert!(cluster.succeeds("status").contains("embedps recover"));
    assert_fails(&mut cluster.command("recover"), "nothing was changed");

    assert!(cluster.succeeds("recover --yes --timeout 60").contains("MAY LOSE"));
    cluster.push();
    cluster.nodes.add_node().unwrap();
    cluster.wait_until_settled();
    cluster.assert_pushes(2);
}

#[tokio::test]
async fn the_map_shows_the_new_histories_when_recover_returns() {
    let mut cluster = Cluster::start(3, "");
    let admin = Admin::new(cluster.nodes.addresses().to_vec(), Credentials::from_env().unwrap());
    let histories = async || {
        let map = admin.survey().await.unwrap().map;
        Vec::from_iter(map.placements().map(|(_, placement)| placement.members.history.id))
    };
    cluster.wait_until_settled();
    let before = histories().await;
    for node in [0, 1] {
        cluster.nodes.wipe(node).unwrap();
        cluster.nodes.restart(node).unwrap();
    }
    cluster.succeeds("recover --yes --timeout 60");
    assert!(histories().await.iter().all(|history| !before.contains(history)), "the map has an old history");
}
