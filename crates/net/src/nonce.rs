//! Random bytes from the kernel, for handshakes and new secrets.

pub(crate) const NONCE_BYTES: usize = 32;

pub(crate) fn nonce() -> [u8; NONCE_BYTES] {
    let mut nonce = [0; NONCE_BYTES];
    getrandom::fill(&mut nonce).expect("the kernel provides random numbers");
    nonce
}
