//! A cut against scripted nodes, where the order of the requests shows what a real cluster would only show by its speed.

#[allow(dead_code)]
mod fixtures;
mod scripted;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use embedps_admin::Admin;
use embedps_net::Credentials;
use embedps_protocol::{Answer, Decline, Op};
use tokio::net::TcpListener;

/// On a thread of its own, which it may block.
fn voter(answer: impl Fn() -> Result<Answer, Decline> + Clone + Send + 'static) -> String {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let name = listener.local_addr().unwrap().to_string();
    let answer = move |op| if matches!(op, Op::Cut { .. }) { answer() } else { Err(Decline::Behind) };
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async { scripted::serve(TcpListener::from_std(listener).unwrap(), answer).await });
    });
    name
}

#[tokio::test]
async fn the_others_are_asked_while_the_leader_is_silent_and_its_late_answer_counts() {
    let [cuts, declines] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let (taken, declined) = (cuts.clone(), declines.clone());
    let leader = voter(move || {
        taken.fetch_add(1, SeqCst);
        while declined.load(SeqCst) < 4 {
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(Answer::Saved { claim: Default::default(), credit_bytes: 0 })
    });
    let decline = move || {
        declines.fetch_add(1, SeqCst);
        Err(Decline::NotLeader)
    };
    let map = embedps_protocol::WorkerMap::of(&fixtures::map(
        [&leader, &voter(decline.clone()), &voter(decline)].map(|it| &**it),
    ))
    .unwrap();
    let admin = Admin::new(Vec::new(), Credentials::default());
    admin.cut(map, fixtures::SHARD, 0, Vec::new(), Duration::from_secs(60)).await.unwrap();
    assert_eq!(cuts.load(SeqCst), 1, "the others were asked only after a timeout");
}
