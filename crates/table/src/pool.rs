#![allow(missing_docs)]
use std::sync::Mutex;
pub struct Pool(Mutex<Vec<Vec<u8>>>);
pub static ANSWERS: Pool = Pool(Mutex::new(Vec::new()));
pub static RECV: Pool = Pool(Mutex::new(Vec::new()));
struct Owner(Vec<u8>, &'static Pool);
impl AsRef<[u8]> for Owner { fn as_ref(&self) -> &[u8] { &self.0 } }
impl Drop for Owner { fn drop(&mut self) { let mut p = self.1.0.lock().unwrap(); if p.len() > 256 { p.remove(0); } p.push(std::mem::take(&mut self.0)); } }
impl Pool {
    pub fn take(&self, n: usize) -> Vec<u8> {
        let mut p = self.0.lock().unwrap();
        match p.iter().rposition(|v| v.capacity() >= n && v.capacity() < 2 * n) { Some(at) => p.remove(at), None => Vec::with_capacity(n + n / 8) }
    }
    pub fn wrap(&'static self, v: Vec<u8>) -> bytes::Bytes { bytes::Bytes::from_owner(Owner(v, self)) }
}
