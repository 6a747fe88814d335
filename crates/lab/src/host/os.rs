//! What Linux counts for a process. Each reading is `None` if the process has gone, or not begun.

use std::collections::HashMap;
use std::fs;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

/// A process's totals since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub cpu_s: f64,
    pub system_s: f64,
    pub disk_bytes: f64,
    pub peak_rss_bytes: u64,
}

pub fn totals(pid: u32) -> Option<Totals> {
    let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
    let stat = read("stat")?;
    // The program's name comes second and may hold anything, so count from after it.
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
    // Spawning returns just before the child leaves its parent's memory, which is not its own.
    if fields.nth(6)?.parse::<u32>().ok()? & libc::PF_FORKNOEXEC as u32 != 0 {
        return None;
    }
    let mut times = fields.skip(4).map(ticks_to_s);
    let (user_s, system_s) = (times.next()??, times.next()??);
    Some(Totals {
        cpu_s: user_s + system_s,
        system_s,
        disk_bytes: read("io").and_then(|io| field(&io, "write_bytes:")).unwrap_or(0) as f64,
        peak_rss_bytes: field(&read("status")?, "VmHWM:")? << 10,
    })
}

/// The processor, cores, memory and kernel, for a report.
pub fn describe_machine(cores: usize) -> String {
    let read = |file| fs::read_to_string(format!("/proc/{file}")).unwrap_or_default();
    let (processors, kernel) = (read("cpuinfo"), read("sys/kernel/osrelease"));
    let model =
        processors.lines().find_map(|line| line.strip_prefix("model name")?.split_once(':'));
    let model = model.map_or(std::env::consts::ARCH, |(_, model)| model.trim());
    let memory_gib = field(&read("meminfo"), "MemTotal:").unwrap_or(0).div_ceil(1 << 20);
    format!("{model}, {cores} cores, {memory_gib} GiB, Linux {}", kernel.trim())
}

/// The time that all the machine's cores have spent working.
pub fn machine_cpu_s() -> Option<f64> {
    const IDLE_OR_NOT_OURS: [usize; 3] = [3, 4, 7];
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let columns = stat.lines().next()?.split_whitespace().skip(1).take(8).enumerate();
    columns.filter(|(n, _)| !IDLE_OR_NOT_OURS.contains(n)).map(|(_, time)| ticks_to_s(time)).sum()
}

/// The bytes sent so far on each of a child's open TCP connections, by the socket's inode.
///
/// Linux keeps no total for a process: `/proc/PID/io` leaves out `send`.
pub fn sent_bytes(pid: u32) -> Option<HashMap<u64, u64>> {
    let process = pidfd_open(Pid::from_raw(pid as i32)?, PidfdFlags::empty()).ok()?;
    let socket = |entry: fs::DirEntry| {
        let number = entry.file_name().to_str()?.parse().ok()?;
        let copy = pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).ok()?;
        let sent = bytes_acknowledged(&copy)?;
        Some((rustix::fs::fstat(&copy).ok()?.st_ino, sent))
    };
    Some(fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten().filter_map(socket).collect())
}

/// `tcpi_bytes_acked`, which no safe wrapper exposes.
#[allow(unsafe_code)]
fn bytes_acknowledged(socket: &OwnedFd) -> Option<u64> {
    const BYTES_ACKED_WORD: usize = 15;
    let mut info = [0u64; BYTES_ACKED_WORD + 1];
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes, and any bytes are valid integers.
    let failed = unsafe {
        let info = info.as_mut_ptr().cast();
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, info, &mut length)
    };
    (failed == 0).then_some(info[BYTES_ACKED_WORD])
}

fn ticks_to_s(ticks: &str) -> Option<f64> {
    Some(ticks.parse::<f64>().ok()? / rustix::param::clock_ticks_per_second() as f64)
}

fn field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn the_bytes_sent_on_a_connection_are_counted() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut far = listener.accept().unwrap().0;
        far.write_all(&[7; 12_345]).unwrap();
        near.read_exact(&mut [0; 12_345]).unwrap();
        // The reply carries the acknowledgement.
        near.write_all(&[1]).unwrap();
        far.read_exact(&mut [0]).unwrap();
        assert_eq!(bytes_acknowledged(&far.into()), Some(12_345));
    }

    #[test]
    fn this_process_has_memory() {
        assert!(totals(std::process::id()).unwrap().peak_rss_bytes > 1 << 20);
    }
}
