//! Reports the packets that a socket has lost: before the gate received them, or after it logged their digests.

use crate::GateEvent;
use crate::failures::FailureCounter;
use crate::forwarder::Forwarder;
use crate::input::Input;
use crate::udp::read_drop_counts;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A loss that continues is reported at the first, second, fourth... poll, and then once in this many.
const MAX_REPORT_POLL_COUNT: u64 = 64;
/// A read of the kernel's table can miss a row while other sockets close.
const MAX_TABLE_READ_COUNT: usize = 4;

enum LossSource<'a> {
    UdpInput { inode: u64 },
    Output(&'a Forwarder),
}

struct LossCounter<'a> {
    source: LossSource<'a>,
    create_event: Box<dyn Fn(u64) -> GateEvent>,
    reported_count: u64,
    /// The consecutive polls that have found an unreported loss.
    poll_count: u64,
}

#[derive(Default)]
pub(crate) struct LossMonitor<'a> {
    counters: Vec<LossCounter<'a>>,
    failures: FailureCounter,
}

impl<'a> LossMonitor<'a> {
    pub fn add_input(&mut self, input: &Input, create_event: impl Fn(u64) -> GateEvent + 'static) {
        if let Input::Udp(input) = input {
            self.add_counter(LossSource::UdpInput { inode: input.inode }, Box::new(create_event));
        }
    }

    pub fn add_output(&mut self, forwarder: &'a Forwarder, create_event: impl Fn(u64) -> GateEvent + 'static) {
        self.add_counter(LossSource::Output(forwarder), Box::new(create_event));
    }

    pub async fn follow_losses(&mut self, log_event: &dyn Fn(&GateEvent)) -> Infallible {
        let is_due = |poll_count: u64| poll_count.is_power_of_two() || poll_count.is_multiple_of(MAX_REPORT_POLL_COUNT);
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            self.report_losses(is_due, log_event).await;
        }
    }

    pub async fn report_remaining_losses(&mut self, log_event: &dyn Fn(&GateEvent)) {
        self.report_losses(|_| true, log_event).await;
    }

    fn add_counter(&mut self, source: LossSource<'a>, create_event: Box<dyn Fn(u64) -> GateEvent>) {
        self.counters.push(LossCounter { source, create_event, reported_count: 0, poll_count: 0 });
    }

    async fn report_losses(&mut self, is_due: impl Fn(u64) -> bool, log_event: &dyn Fn(&GateEvent)) {
        let drop_counts = self.collect_drop_counts().await;
        for counter in &mut self.counters {
            let total_count = match counter.source {
                LossSource::UdpInput { inode } => drop_counts.get(&inode).copied().unwrap_or(counter.reported_count),
                LossSource::Output(forwarder) => forwarder.get_undelivered_count(),
            };
            // The kernel's counter has 32 bits.
            let unreported_count = u64::from(total_count.wrapping_sub(counter.reported_count) as u32);
            if unreported_count == 0 {
                counter.poll_count = 0;
                continue;
            }
            counter.poll_count += 1;
            if is_due(counter.poll_count) {
                counter.reported_count = total_count;
                log_event(&(counter.create_event)(unreported_count));
            }
        }
    }

    async fn collect_drop_counts(&mut self) -> BTreeMap<u64, u64> {
        let mut drop_counts = BTreeMap::new();
        for _ in 0..MAX_TABLE_READ_COUNT {
            let has_count = |counter: &LossCounter<'_>| match counter.source {
                LossSource::UdpInput { inode } => drop_counts.contains_key(&inode),
                LossSource::Output(_) => true,
            };
            if self.counters.iter().all(has_count) {
                break;
            }
            match tokio::task::spawn_blocking(read_drop_counts).await.unwrap_or_else(|error| Err(error.into())) {
                Ok(counts) => drop_counts.extend(counts),
                Err(error) => self.failures.report_failure(format_args!("cannot count dropped datagrams: {error}")),
            }
        }
        drop_counts
    }
}
