#![allow(missing_docs, clippy::all)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
pub static BITS: AtomicU64 = AtomicU64::new(0);
pub static ROWS: AtomicU64 = AtomicU64::new(0);
#[inline(always)]
pub fn on(bit: u32) -> bool { BITS.load(Relaxed) >> bit & 1 == 1 }
fn cpu() -> u64 {
    std::fs::read_dir("/proc/self/task").unwrap().filter_map(|t| std::fs::read_to_string(t.ok()?.path().join("schedstat")).ok()?.split(' ').next()?.parse::<u64>().ok()).sum()
}
pub fn start() {
    let Ok(list) = std::env::var("AB") else { return };
    let variants: Vec<u64> = list.split(' ').map(|v| v.split('+').filter_map(|b| b.parse::<u32>().ok()).map(|b| 1u64 << b).sum()).collect();
    let ms: u128 = std::env::var("AB_MS").map_or(400, |v| v.parse().unwrap());
    std::thread::spawn(move || {
        use std::io::Write;
        let now = || std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_millis();
        let mut f = std::fs::OpenOptions::new().create(true).append(true).open("ab.log").unwrap();
        loop {
            let slot = now() / ms;
            let n = variants.len();
            let mut order: Vec<usize> = (0..n).collect();
            order.sort_by_key(|i| crate::mix((slot as usize / n * 64 + i) as u64));
            let v = order[slot as usize % n];
            BITS.store(variants[v], Relaxed);
            let until = |t: u128| std::thread::sleep(std::time::Duration::from_millis(t.saturating_sub(now()) as u64));
            until(slot * ms + ms / 4);
            let (c, r) = (cpu(), ROWS.load(Relaxed));
            until((slot + 1) * ms);
            let _ = f.write_all(format!("{} {} {} {} {}\n", slot * ms, v, cpu().saturating_sub(c), ROWS.load(Relaxed) - r, ms - ms / 4).as_bytes());
            while now() / ms == slot { std::thread::yield_now() }
        }
    });
}
