//! The least that this machine can spend on a row, whatever the server: bare loops that gather and update
//! rows, move bytes over loopback TCP, and append them durably to a file.

use std::fmt;
use std::fs::File;
use std::hint::black_box;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use embedps_protocol::Durability;
use embedps_table::cpu::{Spot, prefetch_near, vectorized};
use embedps_table::{Wire, mix};
use memmap2::{Advice, MmapMut};
use rustix::fs::{Mode, OFlags};
use serde::Serialize;

use crate::clock::thread_cpu;
use crate::tables::DIM;
use crate::text::row;

/// Of each measurement but the disk's, which is cut into slices of this length.
const SPAN: Duration = Duration::from_secs(2);
/// A gigabyte, so that the caches hold little of it.
const ROWS: usize = 1 << 22;
const BATCH_ROWS: usize = 4096;
const PREFETCH_AHEAD: usize = 16;
const MESSAGE_BYTES: usize = 256 << 10;
const APPEND_BYTES: usize = 1 << 20;
/// The file grows as the logs of a new cluster do, to this fraction of the disk's room, and is then written again from
/// its start. A small file would flatter a disk that is slow to allocate, or that has a cache.
const ROOM_DIVISOR: u64 = 2;

const ID_BYTES: f64 = 8.0;

/// All times are of the CPU.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Floor {
    gather_ns_per_row: f64,
    update_ns_per_row: f64,
    send_ns_per_byte: f64,
    receive_ns_per_byte: f64,
    append_ns_per_byte: f64,
    /// Over all the time that the disk was measured, and in its first slice and its slowest.
    append_bytes_per_s: f64,
    first_append_bytes_per_s: f64,
    slowest_append_bytes_per_s: f64,
}

/// For a row that is pulled once and pushed once.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Limit {
    pub(crate) server_cpu_ns: f64,
    /// With all replicas on this one disk.
    pub(crate) disk_rows_per_s: Option<f64>,
}

impl Floor {
    /// The disk is the one that holds `folder`. It is written to for `disk_seconds`, because many disks allow a first
    /// burst that they cannot sustain. The rest takes about eight seconds.
    pub(crate) fn measure(folder: Option<&Path>, disk_seconds: u32) -> Result<Floor> {
        eprintln!("measuring the floor");
        let folder = folder.map_or_else(std::env::temp_dir, Path::to_owned);
        let (gather_ns_per_row, update_ns_per_row) = measure_rows()?;
        let (send_ns_per_byte, receive_ns_per_byte) =
            measure_loopback().context("cannot measure loopback TCP")?;
        let slices = measure_disk(&folder, Duration::from_secs(disk_seconds.into()))
            .with_context(|| format!("cannot measure direct writes in {}", folder.display()))?;
        let all =
            slices.iter().copied().reduce(Written::and).expect("the disk is measured for a second or more");
        Ok(Floor {
            gather_ns_per_row,
            update_ns_per_row,
            send_ns_per_byte,
            receive_ns_per_byte,
            append_ns_per_byte: all.ns_per_byte(),
            append_bytes_per_s: all.bytes_per_s(),
            first_append_bytes_per_s: slices[0].bytes_per_s(),
            slowest_append_bytes_per_s: slices.iter().map(Written::bytes_per_s).fold(f64::INFINITY, f64::min),
        })
    }

    /// Servers receive the pulled ID and send its row. Each replica receives and applies the pushed ID and
    /// gradient, which the leader sends to the others, and on disk also appends them.
    pub(crate) fn limit(&self, wire: Wire, replicas: u32, durability: Durability) -> Limit {
        let row_bytes = f64::from(4 * wire.words(DIM as u32));
        let (replicas, pushed_bytes) = (f64::from(replicas), ID_BYTES + row_bytes);
        let logged_bytes = (durability == Durability::Disk).then_some(pushed_bytes * replicas);
        Limit {
            server_cpu_ns: (row_bytes + pushed_bytes * (replicas - 1.0)) * self.send_ns_per_byte
                + (ID_BYTES + pushed_bytes * replicas) * self.receive_ns_per_byte
                + self.gather_ns_per_row
                + replicas * self.update_ns_per_row
                + logged_bytes.unwrap_or(0.0) * self.append_ns_per_byte,
            disk_rows_per_s: logged_bytes.map(|bytes| self.append_bytes_per_s / bytes),
        }
    }
}

impl fmt::Display for Floor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        row!(f, "gather", "{:.1} ns a row", self.gather_ns_per_row)?;
        row!(f, "update", "{:.1} ns a row", self.update_ns_per_row)?;
        row!(f, "send", "{:.3} ns a byte", self.send_ns_per_byte)?;
        row!(f, "receive", "{:.3} ns a byte", self.receive_ns_per_byte)?;
        row!(
            f,
            "durable append",
            "{:.3} ns a byte, {:.0} MB/s; {:.0} in the first {SPAN:?}, {:.0} in the slowest",
            self.append_ns_per_byte,
            self.append_bytes_per_s / 1e6,
            self.first_append_bytes_per_s / 1e6,
            self.slowest_append_bytes_per_s / 1e6
        )?;
        row!(
            f,
            "1 in memory",
            "{:.0} ns a row",
            self.limit(Wire::Float32, 1, Durability::Memory).server_cpu_ns
        )?;
        row!(
            f,
            "3 in memory",
            "{:.0} ns a row",
            self.limit(Wire::Float32, 3, Durability::Memory).server_cpu_ns
        )?;
        let Limit { server_cpu_ns, disk_rows_per_s } = self.limit(Wire::Float32, 3, Durability::Disk);
        row!(
            f,
            "3 on disk",
            "{server_cpu_ns:.0} ns a row, at most {:.0} rows a second",
            disk_rows_per_s.unwrap_or(0.0)
        )
    }
}

/// Page-aligned, in huge pages where the system gives them, and already faulted in.
fn memory(bytes: usize) -> io::Result<MmapMut> {
    let mut memory = MmapMut::map_anon(bytes)?;
    memory.advise(Advice::HugePage).ok();
    memory.fill(0);
    Ok(memory)
}

/// A slot of the hash index: the ID (0 if empty) in two halves, the row's number, and its Adagrad state.
type Slot = [u32; 4];

fn home(id: u64) -> usize {
    mix(id) as usize % (2 * ROWS)
}

fn probe(slots: &[Slot], id: u64) -> usize {
    let mut at = home(id);
    while ![id, 0].contains(&(u64::from(slots[at][0]) | u64::from(slots[at][1]) << 32)) {
        at = (at + 1) % (2 * ROWS);
    }
    at
}

fn measure_rows() -> io::Result<(f64, f64)> {
    let (mut slots, mut rows) = (memory(2 * ROWS * size_of::<Slot>())?, memory(ROWS * DIM * 4)?);
    let slots: &mut [Slot] = bytemuck::cast_slice_mut(&mut slots);
    let rows: &mut [[f32; DIM]] = bytemuck::cast_slice_mut(&mut rows);
    (0..ROWS as u32)
        .for_each(|row| slots[probe(slots, u64::from(row) + 1)] = [row + 1, 0, row, 1f32.to_bits()]);
    let (mut wire, mut ids, mut found) = (vec![[0.0; DIM]; BATCH_ROWS], [0; BATCH_ROWS], [0; BATCH_ROWS]);
    let mut drawn = 0;

    let mut ns_per_row = |update: bool| {
        let (began, drawn_before) = (thread_cpu(), drawn);
        while thread_cpu() - began < SPAN {
            (drawn..).zip(&mut ids).for_each(|(n, id)| *id = mix(n) % ROWS as u64 + 1);
            drawn += BATCH_ROWS as u64;
            for at in 0..BATCH_ROWS {
                ids.get(at + PREFETCH_AHEAD)
                    .inspect(|id| prefetch_near(Spot::of(slots, home(**id)), size_of::<Slot>()));
                found[at] = probe(slots, ids[at]);
            }
            vectorized(
                #[inline(always)]
                || {
                    for (at, wire) in wire.iter_mut().enumerate() {
                        if let Some(ahead) = found.get(at + PREFETCH_AHEAD) {
                            prefetch_near(Spot::of(rows, slots[*ahead][2] as usize), size_of_val(wire));
                        }
                        let [_, _, row, squares] = &mut slots[found[at]];
                        let row = &mut rows[*row as usize];
                        if update { adagrad(row, squares, wire) } else { *wire = *row }
                    }
                },
            );
            black_box((&mut wire, &mut *rows));
        }
        (thread_cpu() - began).as_nanos() as f64 / (drawn - drawn_before) as f64
    };
    Ok((ns_per_row(false), ns_per_row(true)))
}

#[inline(always)]
fn adagrad(row: &mut [f32; DIM], squares_bits: &mut u32, gradient: &[f32; DIM]) {
    let mut sums = [0.0; 8];
    for chunk in gradient.as_chunks::<8>().0 {
        sums.iter_mut().zip(chunk).for_each(|(sum, value)| *sum += value * value);
    }
    // If the compiler sees the lanes being added up, it computes each of them with scalar instructions.
    let [a, b, c, d, e, f, g, h] = black_box(sums);
    let squares = f32::from_bits(*squares_bits) + (((a + b) + (c + d)) + ((e + f) + (g + h))) / DIM as f32;
    *squares_bits = squares.to_bits();
    let rate = 0.01 / squares.sqrt();
    row.iter_mut().zip(gradient).for_each(|(weight, value)| *weight -= rate * value);
}

#[derive(Clone, Copy)]
struct Written {
    bytes: u64,
    cpu: Duration,
    elapsed: Duration,
}

impl Written {
    fn and(self, other: Written) -> Written {
        Written {
            bytes: self.bytes + other.bytes,
            cpu: self.cpu + other.cpu,
            elapsed: self.elapsed + other.elapsed,
        }
    }

    fn ns_per_byte(&self) -> f64 {
        self.cpu.as_nanos() as f64 / self.bytes as f64
    }

    fn bytes_per_s(&self) -> f64 {
        self.bytes as f64 / self.elapsed.as_secs_f64()
    }
}

/// Writes the block again and again, for so long.
fn stream(
    block: &[u8],
    span: Duration,
    mut write: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<Written> {
    let (began, cpu_before, mut bytes) = (Instant::now(), thread_cpu(), 0);
    while bytes == 0 || began.elapsed() < span {
        write(block)?;
        bytes += block.len() as u64;
    }
    Ok(Written { bytes, cpu: thread_cpu() - cpu_before, elapsed: began.elapsed() })
}

fn measure_loopback() -> io::Result<(f64, f64)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut sender = TcpStream::connect(listener.local_addr()?)?;
    let (mut receiver, _) = listener.accept()?;
    let receiving = std::thread::spawn(move || {
        let mut buffer = memory(MESSAGE_BYTES)?;
        let (cpu_before, mut bytes) = (thread_cpu(), 0);
        while let read @ 1.. = receiver.read(&mut buffer)? {
            bytes += read;
        }
        io::Result::Ok((thread_cpu() - cpu_before).as_nanos() as f64 / bytes as f64)
    });
    let sent = stream(&memory(MESSAGE_BYTES)?, SPAN, move |block| sender.write_all(block))?;
    Ok((sent.ns_per_byte(), receiving.join().expect("the receiver panicked")?))
}

/// Returns what was written in each slice of the time.
fn measure_disk(folder: &Path, length: Duration) -> io::Result<Vec<Written>> {
    std::fs::create_dir_all(folder)?;
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::DIRECT | OFlags::DSYNC;
    let file = File::from(rustix::fs::open(folder, flags, Mode::RUSR | Mode::WUSR)?);
    let filesystem = rustix::fs::fstatvfs(&file)?;
    let max_file_bytes = filesystem.f_bavail.saturating_mul(filesystem.f_frsize) / ROOM_DIVISOR;
    let (block, mut offset) = (memory(APPEND_BYTES)?, 0);
    let mut append = |block: &[u8]| {
        file.write_all_at(block, offset)?;
        offset = Some(offset + block.len() as u64).filter(|next| *next < max_file_bytes).unwrap_or(0);
        Ok(())
    };
    let slices = length.div_duration_f64(SPAN).ceil() as u32;
    (0..slices).map(|_| stream(&block, length / slices, &mut append)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_counts_every_byte_that_servers_must_move() {
        let floor = Floor {
            gather_ns_per_row: 70.0,
            update_ns_per_row: 60.0,
            send_ns_per_byte: 0.5,
            receive_ns_per_byte: 0.25,
            append_ns_per_byte: 0.125,
            append_bytes_per_s: 792e6,
            first_append_bytes_per_s: 2e9,
            slowest_append_bytes_per_s: 4e8,
        };
        assert_eq!(
            floor.limit(Wire::Float32, 1, Durability::Memory).server_cpu_ns,
            128.0 + 68.0 + 70.0 + 60.0
        );
        let on_disk = floor.limit(Wire::Float32, 3, Durability::Disk);
        assert_eq!(on_disk.server_cpu_ns, 392.0 + 200.0 + 70.0 + 180.0 + 99.0);
        assert_eq!(on_disk.disk_rows_per_s, Some(1e6));
    }
}
