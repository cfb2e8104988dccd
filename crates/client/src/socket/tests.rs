//! A client of a node that gives out its map, and answers nothing else.

use std::pin::pin;
use std::sync::atomic::AtomicUsize;

use embedps_net::Connection;
use embedps_protocol::{Answer, Identity, Op, Request, Response, ShardId, WorkerMapUpdate};
use futures_util::FutureExt;
use tokio::net::TcpListener;
use tokio::sync::Barrier;

use super::*;
use crate::core::tests::{cluster_map, table};

const FOREVER: Duration = Duration::MAX;

/// Seeds that greet nobody until all of them have been called, and ignore the first few requests for the map.
/// Returns a client that has connected, and the count of those requests.
async fn connect_to(seeds: usize, ignored: usize, timeout: Duration) -> (Client, Arc<AtomicUsize>) {
    let (map, asked) = (Arc::new(cluster_map(2)), Arc::<AtomicUsize>::default());
    let (mut addresses, all_called) = (Vec::new(), Arc::new(Barrier::new(seeds)));
    for _ in 0..seeds {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        addresses.push(Address::from(listener.local_addr().unwrap().to_string().as_str()));
        let own = Identity { name: addresses.last().unwrap().clone(), cluster: Some(map.cluster) };
        let (map, asked, mut all_called) = (map.clone(), asked.clone(), Some(all_called.clone()));
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                if let Some(all_called) = all_called.take() {
                    all_called.wait().await;
                }
                let accepted = embedps_net::accept(stream, own.clone(), &Credentials::default()).await;
                let Connection { mut reader, mut writer, .. } = accepted.unwrap().1;
                let (map, asked) = (map.clone(), asked.clone());
                tokio::spawn(async move {
                    let introduction = reader.read().await;
                    assert!(matches!(introduction, Ok(Request { op: Op::Introduce { .. }, .. }) | Err(_)));
                    while let Ok(Request { id, op: Op::WorkerMap { .. }, .. }) = reader.read().await {
                        if asked.fetch_add(1, Ordering::Relaxed) >= ignored {
                            let answer = Answer::WorkerMap(WorkerMapUpdate::whole(&map).into());
                            let _ = writer.write(Response::bare(id, Ok(answer))).await;
                        }
                    }
                });
            }
        });
    }
    let config = Config {
        addresses,
        cluster: None,
        credentials: Sources::default(),
        limits: Limits { max_unacknowledged: 1, ..Limits::default() },
    };
    (Client::connect(config, timeout).await.unwrap(), asked)
}

#[tokio::test]
async fn of_three_slow_seeds_one_is_asked_for_the_map() {
    let (_client, asked) = connect_to(3, 0, FOREVER).await;
    assert_eq!(asked.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn a_seed_that_hangs_after_its_handshake_is_passed_over_within_a_short_timeout() {
    let (_client, asked) = connect_to(2, 1, Duration::from_secs(4)).await;
    assert_eq!(asked.load(Ordering::Relaxed), 2);
}

/// One call of each kind is waiting without a timeout when `cause` is called.
async fn all_calls_fail_after(cause: impl FnOnce(&Arc<Driver>)) {
    let (client, table, ids) = (connect_to(1, 0, FOREVER).await.0, &table(1, 1), &Vec::from_iter(0..50));
    let (keys, gradients) = ([Keys { table, ids }], [Gradients { table, ids, values: &[1.0; 50] }]);
    let ack = client.push_many(&gradients, FOREVER).await.unwrap();
    ack.note_saved(ack.routing().ranges.of(ShardId(0)).unwrap());
    let calls = async || {
        <[_; 5]>::from(tokio::join!(
            client.pull_many(&keys, FOREVER).map(Result::err),
            client.push_many(&gradients, FOREVER).map(Result::err),
            client.drop_table("t1", FOREVER).map(Result::err),
            client.writers(FOREVER).map(Result::err),
            client.settle(FOREVER).map(Result::err),
        ))
    };
    let mut waiting = pin!(async { tokio::join!(calls(), client.flush(FOREVER), ack.wait()) });
    assert!((&mut waiting).now_or_never().is_none());

    cause(client.driver());
    let (errors, flushed, report) =
        tokio::time::timeout(Duration::from_secs(90), waiting).await.expect("a call hangs");
    let panicked = [(); 5].map(|()| Some(Error::Panicked("a bug".into())));
    assert_eq!(errors, panicked);
    assert!(matches!(
        report.shards[..],
        [(ShardId(0), Outcome::Saved { .. }), (ShardId(1), Outcome::InDoubt)]
    ));
    assert_eq!(flushed, Err(Error::Push(vec![report.clone()])));

    assert_eq!(calls().await, panicked);
    assert_eq!(client.flush(FOREVER).await.err(), panicked[0]);
    client.give_up(&keys, None, "it came too late");
    assert!(matches!(client.close(FOREVER).await, Err(Error::Push(_))));
}

#[tokio::test]
async fn a_panic_in_the_core_on_a_callers_thread_ends_every_call() {
    all_calls_fail_after(|driver| drop(driver.act(|_, _| panic!("a bug")))).await;
}

#[tokio::test]
async fn a_panic_in_the_core_on_a_task_ends_every_call() {
    all_calls_fail_after(|driver| {
        let shared = driver.clone();
        driver.spawn(async move { drop(shared.act(|_, _| panic!("a bug"))) });
    })
    .await;
}

#[tokio::test]
async fn a_panic_in_a_task_outside_the_core_ends_every_call() {
    all_calls_fail_after(|driver| driver.spawn(async { panic!("a bug") })).await;
}

#[tokio::test]
async fn a_panic_that_poisons_the_lock_ends_every_call() {
    all_calls_fail_after(|driver| {
        let shared = driver.clone();
        driver.spawn(async move {
            let _state = shared.lock();
            panic!("a bug");
        });
    })
    .await;
}
