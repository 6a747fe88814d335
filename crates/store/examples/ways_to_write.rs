//! Compares ways to append and sync, with 150 processes on one disk. See `journal/decisions/017-log-writes.md`.
//!
//! `cargo run --release -p tidewater-store --example ways_to_write -- DIR [WAY...]`
//!
//! Each process appends 160 KiB and syncs it every 100 ms, all within the same 50 ms, as the
//! validators of one round do. The time reported is what a vertex would wait for.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{env, io, thread};

use rustix::fs::{Advice, FallocateFlags, OFlags, fadvise, fallocate, fcntl_setfl};

const WRITERS: u64 = 150;
const ROUNDS: u64 = 60;
const ROUND: Duration = Duration::from_millis(100);
const ROUND_BYTES: usize = 160 << 10;
const WAYS: [&str; 8] = [
    "cached",
    "cached+dropped",
    "cached+recycled",
    "direct",
    "direct+early",
    "direct+allocated",
    "direct+allocated+early",
    "direct+recycled",
];

fn main() -> io::Result<()> {
    let args: Vec<String> = env::args().skip(1).collect();
    match args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["--writer", path, way, start_us] => {
            write(path, way, Duration::from_micros(start_us.parse().map_err(io::Error::other)?))
        }
        [dir] => WAYS.iter().try_for_each(|way| compare(Path::new(dir), way)),
        [dir, ref ways @ ..] => ways.iter().try_for_each(|way| compare(Path::new(dir), way)),
        [] => Err(io::Error::other("name a folder on the disk to measure")),
    }
}

fn compare(dir: &Path, way: &str) -> io::Result<()> {
    let dir = dir.join("ways-to-write");
    fs::create_dir_all(&dir)?;
    let start = clock() + Duration::from_secs(if way.contains("recycled") { 5 } else { 1 });
    let spawn = |writer: u64| {
        let phase = ROUND / 2 * writer as u32 / WRITERS as u32;
        Command::new(env::current_exe()?)
            .arg("--writer")
            .arg(dir.join(writer.to_string()))
            .args([way, &(start + phase).as_micros().to_string()])
            .stdout(Stdio::piped())
            .spawn()
    };
    let writers = (0..WRITERS).map(spawn).collect::<io::Result<Vec<_>>>()?;
    sleep_until(start);
    let busy_before = machine_busy_s()?;
    let mut waits_ms: Vec<f64> = Vec::new();
    for writer in writers {
        let printed = writer.wait_with_output()?.stdout;
        waits_ms.extend(String::from_utf8_lossy(&printed).lines().flat_map(str::parse::<f64>));
    }
    let cores = (machine_busy_s()? - busy_before) / (clock() - start).as_secs_f64();
    waits_ms.sort_by(f64::total_cmp);
    let [p50, p99, max] = [50, 99, 100].map(|share| waits_ms[(waits_ms.len() - 1) * share / 100]);
    println!("{way:24} p50 {p50:6.2} ms  p99 {p99:6.2} ms  max {max:6.1} ms  {cores:.2} cores");
    fs::remove_dir_all(&dir)?;
    rustix::fs::sync();
    Ok(())
}

fn write(path: &str, way: &str, start: Duration) -> io::Result<()> {
    let memory = vec![0x5a; ROUND_BYTES + 4096];
    let bytes = &memory[memory.as_ptr().align_offset(4096)..][..ROUND_BYTES];
    let offsets = (0..ROUNDS).map(|round| round * ROUND_BYTES as u64);
    let file = File::create(path)?;
    if way.contains("direct") {
        fcntl_setfl(&file, OFlags::DIRECT)?;
    }
    if way.contains("allocated") {
        fallocate(&file, FallocateFlags::empty(), 0, ROUNDS * ROUND_BYTES as u64)?;
    }
    if way.contains("recycled") {
        offsets.clone().try_for_each(|offset| file.write_all_at(bytes, offset))?;
    }
    file.sync_all()?;

    // "Early" writes four fifths of a round's bytes as they arrive, before the vertex is signed.
    let (early, late) = bytes.split_at(if way.contains("early") { ROUND_BYTES / 5 * 4 } else { 0 });
    for (round, offset) in (0..).zip(offsets) {
        if !early.is_empty() {
            sleep_until(start + ROUND * round);
            file.write_all_at(early, offset)?;
        }
        sleep_until(start + ROUND * round + ROUND / 3);
        let began = Instant::now();
        file.write_all_at(late, offset + early.len() as u64)?;
        file.sync_data()?;
        println!("{}", began.elapsed().as_secs_f64() * 1e3);
        if way.contains("dropped") {
            fadvise(&file, 0, None, Advice::DontNeed)?;
        }
    }
    Ok(())
}

fn clock() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

fn sleep_until(time: Duration) {
    thread::sleep(time.saturating_sub(clock()));
}

/// All but idle time and waiting for I/O, so that the kernel's own threads are counted.
fn machine_busy_s() -> io::Result<f64> {
    let stat = fs::read_to_string("/proc/stat")?;
    let ticks: Vec<f64> = stat.split_whitespace().skip(1).take(7).flat_map(str::parse).collect();
    Ok((ticks.iter().sum::<f64>() - ticks[3] - ticks[4]) / 100.0)
}
