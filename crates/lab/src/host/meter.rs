//! Samples what validators use during the timed part.
//!
//! Each amount is kept with the time for which its validator was running. A mean is the sum of the
//! amounts over the sum of the times, so a validator that is dead or paused does not lower it.

use std::collections::{BTreeMap, HashMap};
use std::io::Write;
use std::net::{Ipv4Addr, TcpStream};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tidewater_types::ValidatorId;

use super::os::{self, Totals};
use crate::clock::RunClock;
use crate::record::{HostUsage, Tally, Usage};

const SAMPLE_MS: u64 = 1000;
/// Traffic takes four system calls for each socket, and 150 validators hold 30,000.
const SAMPLES_PER_SOCKET_SCAN: usize = 10;

/// Stands beside the inodes of TCP sockets, none of which is 0.
const ALL_LINKS: u64 = 0;

/// A validator's process, for as long as it runs without a break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stint {
    pub pid: u32,
    /// Where it serves its metrics.
    pub api_port: u16,
    pub since: Instant,
    /// Whether the process began then, so that all its totals fall within the stint.
    pub fresh: bool,
}

/// Who is running now.
pub type Roster = Arc<Mutex<BTreeMap<ValidatorId, Stint>>>;

/// Samples until the timed part ends, adding to `usage` as it goes.
pub async fn run(clock: RunClock, timed: Range<u64>, roster: Roster, usage: Arc<Mutex<HostUsage>>) {
    let mut meter = Meter::default();
    let times = timed.clone().step_by(SAMPLE_MS as usize).chain([timed.end]);
    let now_ms = clock.now_ms();
    for (number, at_ms) in times.filter(|&at_ms| at_ms as f64 >= now_ms - 1000.0).enumerate() {
        clock.reach(at_ms).await;
        let running = roster.lock().expect("no holder panics").clone();
        let scan_sockets = number % SAMPLES_PER_SOCKET_SCAN == 0 || at_ms == timed.end;
        tokio::task::block_in_place(|| meter.sample(&running, scan_sockets));
        *usage.lock().expect("no holder panics") = meter.usage.clone();
    }
}

#[derive(Default)]
struct Meter {
    usage: HostUsage,
    /// When the last sample was taken, and the CPU time of the machine and of the lab then.
    last: Option<(Instant, f64, f64)>,
    totals: HashMap<ValidatorId, Reading<Totals>>,
    sockets: HashMap<ValidatorId, Reading<HashMap<u64, u64>>>,
}

struct Reading<T> {
    stint: Stint,
    at: Instant,
    value: T,
}

impl Meter {
    fn sample(&mut self, running: &BTreeMap<ValidatorId, Stint>, scan_sockets: bool) {
        let is_first = self.last.is_none();
        self.sample_machine();
        for (&id, &stint) in running {
            let Some(now) = os::totals(stint.pid) else { continue };
            let usage: &mut Usage = self.usage.validators.entry(id).or_default();
            usage.peak_rss_bytes = usage.peak_rss_bytes.max(now.peak_rss_bytes);
            if let Some((seconds, then)) = advance(&mut self.totals, id, stint, now, is_first) {
                usage.cpu_s += Tally { amount: now.cpu_s - then.cpu_s, seconds };
                usage.system_s += Tally { amount: now.system_s - then.system_s, seconds };
                usage.disk_bytes += Tally { amount: now.disk_bytes - then.disk_bytes, seconds };
            }
        }
        for (&id, &stint) in running.iter().filter(|_| scan_sockets) {
            let Some(mut now) = os::sent_bytes(stint.pid) else { continue };
            let Some(to_peers) = sent_to_peers(stint.api_port) else { continue };
            now.insert(ALL_LINKS, to_peers);
            if let Some((seconds, then)) = advance(&mut self.sockets, id, stint, now, is_first) {
                let growth = |(socket, &sent): (&u64, &u64)| {
                    sent.saturating_sub(then.get(socket).copied().unwrap_or(0))
                };
                let amount = self.sockets[&id].value.iter().map(growth).sum::<u64>() as f64;
                self.usage.validators.entry(id).or_default().sent_bytes +=
                    Tally { amount, seconds };
            }
        }
    }

    fn sample_machine(&mut self) {
        let machine_s = os::machine_cpu_s().unwrap_or(0.0);
        let lab_s = os::totals(std::process::id()).unwrap_or_default().cpu_s;
        if let Some((at, machine_then, lab_then)) =
            self.last.replace((Instant::now(), machine_s, lab_s))
        {
            let seconds = at.elapsed().as_secs_f64();
            self.usage.machine_cpu_s += Tally { amount: machine_s - machine_then, seconds };
            self.usage.lab_cpu_s += Tally { amount: lab_s - lab_then, seconds };
        }
    }
}

/// The validator's own count, since Linux keeps none of what a UDP socket has sent.
fn sent_to_peers(api_port: u16) -> Option<u64> {
    let mut socket = TcpStream::connect((Ipv4Addr::LOCALHOST, api_port)).ok()?;
    socket.set_read_timeout(Some(Duration::from_millis(SAMPLE_MS))).ok()?;
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    let metrics = std::io::read_to_string(socket).ok()?;
    metrics.lines().find_map(|line| line.strip_prefix("tidewater_sent_bytes_total "))?.parse().ok()
}

/// Keeps a new reading, and gives the one to count from with its age. A process that began since
/// the last reading counts from zero.
fn advance<T: Default>(
    readings: &mut HashMap<ValidatorId, Reading<T>>,
    id: ValidatorId,
    stint: Stint,
    value: T,
    is_first_sample: bool,
) -> Option<(f64, T)> {
    let (at, then) = match readings.insert(id, Reading { stint, at: Instant::now(), value }) {
        Some(earlier) if earlier.stint == stint => (earlier.at, earlier.value),
        _ if stint.fresh && !is_first_sample => (stint.since, T::default()),
        _ => return None,
    };
    Some((at.elapsed().as_secs_f64(), then))
}
