//! A node that answers as a test tells it to.

use embedps_net::{Connection, Credentials};
use embedps_protocol::{Answer, Decline, Identity, Op, Request, Response};
use tokio::net::TcpListener;

pub(crate) async fn serve(
    listener: TcpListener,
    answer: impl Fn(Op) -> Result<Answer, Decline> + Clone + Send + 'static,
) {
    while let Ok((stream, _)) = listener.accept().await {
        let answer = answer.clone();
        let own =
            Identity { name: listener.local_addr().unwrap().to_string().as_str().into(), cluster: None };
        tokio::spawn(async move {
            let accepted = embedps_net::accept(stream, own, &Credentials::default()).await;
            let Ok((_, Connection { mut reader, mut writer, .. })) = accepted else { return };
            while let Ok(Request { id, op, .. }) = reader.read().await {
                let _ = writer.write(Response::bare(id, answer(op))).await;
            }
        });
    }
}
