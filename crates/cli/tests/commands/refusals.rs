//! Mistakes and hostile input get a clear error, and change nothing.

use std::io::{Read, Write};
use std::net::TcpStream;

use embedps_net::{Callee, Credentials, Purpose, Sources};
use embedps_protocol::{Answer, Response};

use crate::harness::{Cluster, assert_fails, embedps};

#[test]
fn mistakes_are_named() {
    let cluster = Cluster::start(1, "--replicas 1");
    cluster.push();
    assert_fails(&mut cluster.command("init --nodes 1 --replicas 1"), "already belongs to a cluster");
    assert_fails(&mut cluster.command("init --nodes 1"), "--replicas 3 needs as many nodes");
    assert_fails(cluster.command("status").env(Sources::TOKEN, "a guess"), "different secrets");
    assert_fails(&mut cluster.command("tables drop nothing"), "no table");
    assert_fails(&mut cluster.command("drain localhost:1"), "no node localhost:1");
    let folder = cluster.nodes.folder(0);
    assert_fails(embedps("serve --listen 127.0.0.1:0 --data").arg(&folder), "in use");
    let mut unprotected = embedps("serve --listen 0.0.0.0:0 --data");
    assert_fails(unprotected.arg(&folder).env_remove(Sources::TOKEN), "--insecure");
    cluster.assert_pushes(1);
}

#[test]
fn garbage_ends_its_connection_and_nothing_else() {
    let cluster = Cluster::start(1, "--replicas 1");
    let address = &cluster.nodes.addresses()[0];
    let mut stranger = TcpStream::connect(address.as_str()).unwrap();
    stranger.write_all(&[0xff; 100]).unwrap();
    assert_eq!(stranger.read(&mut [0; 1]).unwrap_or(0), 0, "a stranger is told nothing");

    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let mut connection =
            embedps_net::connect(address, Callee::Seed, Purpose::Client, &Credentials::from_env().unwrap())
                .await
                .unwrap();
        let no_request = Response::bare(99, Ok(Answer::Done));
        connection.writer.write(no_request).await.unwrap();
        assert!(connection.reader.read::<Response>().await.is_err());
    });
    cluster.push();
    cluster.assert_pushes(1);
}
