//! Payloads are written from many pieces and read into the receiver's memory, however the stream cuts them up.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use embedps_net::{Error, Landing, LandingReader, Outbox, Reader, Scattered, Writer};
use embedps_protocol::{Answer, Response};
use tokio::io::duplex;

const SIZES: [usize; 8] = [70_000, 0, 1, 16_360, 16_384, 7, 3 << 20, 2];
const PIECE_BYTES: usize = 40_000;

fn rows(size: usize) -> Vec<u8> {
    (0..size).map(|at| (at % 251) as u8).collect()
}

struct Pieces(Vec<u8>);

impl Scattered for Pieces {
    fn byte_len(&self) -> usize {
        self.0.len()
    }

    fn pieces(&self) -> Vec<&[u8]> {
        self.0.chunks(777).flat_map(|piece| [piece, &[]]).collect()
    }
}

/// It is taken back once it holds `most_bytes`.
struct Destination {
    filled: Mutex<Vec<u8>>,
    most_bytes: usize,
}

impl Landing for Destination {
    fn fill(&self, read: &mut dyn FnMut(&mut [u8]) -> usize) -> bool {
        let mut filled = self.filled.lock().unwrap();
        let mut piece =
            vec![0; (PIECE_BYTES - filled.len() % PIECE_BYTES).min(self.most_bytes - filled.len())];
        let read_bytes = if piece.is_empty() { return false } else { read(&mut piece) };
        filled.extend_from_slice(&piece[..read_bytes]);
        true
    }
}

#[tokio::test]
async fn payloads_land_whole_or_until_their_room_is_taken_back() {
    for (stream_bytes, most_bytes) in [(1001, usize::MAX), (4 << 20, usize::MAX), (50_000, 30_000)] {
        let ((near, far), outbox) = (duplex(stream_bytes), Outbox::new(8 << 20));
        for size in SIZES {
            let response = Response::bare(size as u64, Ok(Answer::Rows(Bytes::new())));
            assert!(outbox.queue_with(response, Arc::new(Pieces(rows(size)))));
        }
        outbox.close();
        tokio::spawn(async move { Writer::new(near).drain(&outbox).await });
        let mut reader = LandingReader::<Response>::new(Reader::new(far));
        for size in SIZES {
            let room = Arc::new(Destination { filled: Mutex::default(), most_bytes: most_bytes.min(size) });
            // A read that has to wait is cancelled, and begun again.
            let response = loop {
                tokio::select! {
                    biased;
                    response = reader.read(|_, _| Some(room.clone())) => break response.unwrap(),
                    () = std::future::ready(()) => tokio::task::yield_now().await,
                }
            };
            let (landed, carried) = if size >= 16_384 { (room.most_bytes, 0) } else { (0, size) };
            assert!(
                response == Response::bare(size as u64, Ok(Answer::Rows(rows(carried).into()))),
                "{size}"
            );
            assert!(*room.filled.lock().unwrap() == rows(landed), "{size}");
        }
        assert!(matches!(reader.read(|_, _| None).await, Err(Error::Closed)));
    }
}
