//! CPU time and memory of a process, read from `/proc`.

use std::fs;

/// What a process has used since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ProcessUsage {
    /// User and system time of all threads.
    pub cpu_s: f64,
    pub max_rss_bytes: u64,
}

impl ProcessUsage {
    /// Returns `None` if the process has exited or the system has no `/proc`.
    pub fn read_usage(pid: u32) -> Option<Self> {
        // The command name may contain spaces; `utime` and `stime` are the 12th and 13th fields after it (proc(5)).
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let tick_fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let tick_count: u64 = tick_fields.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let max_rss_kib: u64 = status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
        let cpu_s = tick_count as f64 / rustix::param::clock_ticks_per_second() as f64;
        Some(Self { cpu_s, max_rss_bytes: max_rss_kib << 10 })
    }

    /// Returns whether a signal has stopped the process.
    pub(crate) fn is_stopped(pid: u32) -> bool {
        fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| status.contains("State:\tT"))
    }

    /// Adds the usage of another run of the same node.
    pub fn add_usage(&mut self, other: Self) {
        self.cpu_s += other.cpu_s;
        self.max_rss_bytes = self.max_rss_bytes.max(other.max_rss_bytes);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn observe_memory_and_cpu_time_of_this_process() {
        let buffer = std::hint::black_box(vec![1u8; 64 << 20]);
        let read_usage = || ProcessUsage::read_usage(std::process::id()).unwrap();
        let before = read_usage();
        assert!(before.max_rss_bytes >= buffer.len() as u64);
        assert!((0..10_000_000).any(|_| read_usage().cpu_s > before.cpu_s));
    }
}
