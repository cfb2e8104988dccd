//! Messages arrive whole and in order, queues keep their bounds, and garbage is an error.

use bytes::Bytes;
use embedps_net::{Callee, Credentials, Error, Outbox, Purpose, Reader, Writer, accept, connect};
use embedps_protocol::{Address, Answer, ClusterId, Identity, Response};
use tokio::io::duplex;
use tokio::net::TcpListener;

const SIZES: [usize; 10] = [0, 1, 100, 16_360, 16_384, 7, 70_000, 3 << 20, 2, 3];

fn rows(size: usize) -> Response {
    let rows: Bytes = (0..size).map(|at| (at % 251) as u8).collect();
    Response {
        id: size as u64,
        leader: None,
        map_version: 1,
        map_claim: None,
        clients: 0,
        result: Ok(Answer::Rows(rows)),
        avoid: None,
    }
}

async fn carry_all_sizes(mut writer: Writer, mut reader: Reader) {
    let outbox = Outbox::new(8 << 20);
    assert!(SIZES.iter().all(|&size| outbox.send(rows(size))));
    outbox.close();
    let writing = tokio::spawn(async move { writer.drain(&outbox).await.map(|()| outbox.queued_bytes()) });
    for size in SIZES {
        assert!(reader.read::<Response>().await.unwrap() == rows(size), "the message of {size} bytes");
    }
    assert_eq!(writing.await.unwrap().unwrap(), 0);
    assert!(matches!(reader.read_bytes().await, Err(Error::Closed)));
}

/// Calls a node of cluster 1. Without a `name`, its name is the address that is dialled.
async fn call(callee: Callee, name: Option<&str>) -> Result<(Writer, Reader), Error> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address: Address = listener.local_addr().unwrap().to_string().as_str().into();
    let own = Identity { name: name.map_or(address.clone(), Address::from), cluster: Some(ClusterId(1)) };
    let credentials = Credentials::default();
    let accepting = async { accept(listener.accept().await.unwrap().0, own, &credentials).await };
    let (caller, node) = tokio::join!(connect(&address, callee, Purpose::Client, &credentials), accepting);
    Ok((node.unwrap().1.writer, caller?.reader))
}

#[tokio::test]
async fn messages_cross_a_socket() {
    let (writer, reader) = call(Callee::Member(Some(ClusterId(1))), None).await.unwrap();
    carry_all_sizes(writer, reader).await;
}

#[tokio::test]
async fn a_member_must_be_the_one_that_is_meant_and_a_seed_may_be_anybody() {
    let error = call(Callee::Member(None), Some("other:1")).await.err();
    assert!(matches!(error, Some(Error::WrongNode(_))), "another node is accepted");
    let error = call(Callee::Member(Some(ClusterId(2))), None).await.err();
    assert!(matches!(error, Some(Error::WrongCluster(ClusterId(1)))), "another cluster is accepted");
    assert!(call(Callee::Seed, Some("other:1")).await.is_ok());
}

#[tokio::test]
async fn messages_survive_being_cut_anywhere() {
    for pipe_bytes in [3, 61, 20_000] {
        let (a, b) = duplex(pipe_bytes);
        carry_all_sizes(Writer::new(a), Reader::new(b)).await;
    }
}

#[test]
fn only_an_empty_outbox_admits_more_than_its_bound() {
    let outbox = Outbox::new(1000);
    assert!(outbox.send(rows(5000)));
    assert!(!outbox.send(rows(1)));
    outbox.clear();
    assert!(outbox.send(rows(600)));
    assert!(!outbox.send(rows(600)));
    assert!(outbox.send(rows(300)));
}

#[tokio::test]
async fn garbage_is_an_error() {
    let read = async |bytes: &'static [u8]| Reader::new(bytes).read::<Response>().await;
    assert!(matches!(read(b"\xff\xff\xff\xff").await, Err(Error::Oversized { .. })));
    assert!(matches!(read(b"\x05\0\0\0hello").await, Err(Error::Malformed(_))));
    assert!(matches!(read(b"\x05\0\0\0he").await, Err(Error::Closed)));
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_leaves_its_first_message_unfinished_is_dropped_after_five_seconds() {
    for opening in [&b""[..], b"e"] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        std::io::Write::write_all(&mut caller, opening).unwrap();
        let (stream, began) = (listener.accept().await.unwrap().0, tokio::time::Instant::now());
        let own = Identity { name: "node:1".into(), cluster: None };
        assert!(matches!(accept(stream, own, &Credentials::default()).await, Err(Error::TimedOut)));
        assert_eq!(began.elapsed().as_secs(), 5);
    }
}
