//! Reports the packets for which the queue had no room.

use crate::GateEvent;
use crate::queue::{Queue, QueueState, QueueStatus};
use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

struct DropCounter {
    select_count: fn(&mut QueueStatus) -> &mut u64,
    create_event: fn(u64) -> GateEvent,
    /// The part of the count that has been reported and not logged.
    reported_count: Cell<u64>,
}

pub(crate) struct DropReporter<'a> {
    queue: &'a Queue,
    report_event: &'a dyn Fn(&GateEvent),
    counters: [DropCounter; 2],
}

impl<'a> DropReporter<'a> {
    pub fn new(queue: &'a Queue, report_event: &'a dyn Fn(&GateEvent)) -> Self {
        let counters = [
            DropCounter {
                select_count: |status| &mut status.dropped_command_count,
                create_event: |packet_count| GateEvent::CommandsDropped { packet_count },
                reported_count: Cell::new(0),
            },
            DropCounter {
                select_count: |status| &mut status.dropped_telemetry_count,
                create_event: |packet_count| GateEvent::TelemetryDropped { packet_count },
                reported_count: Cell::new(0),
            },
        ];
        Self { queue, report_event, counters }
    }

    /// Reports the first drop at once, and further ones once per interval.
    pub async fn follow_drops(&self) -> Infallible {
        loop {
            self.queue.wait_until(QueueState::has_drops).await;
            self.report_drops();
            tokio::time::sleep(REPORT_INTERVAL).await;
        }
    }

    /// Reports the drops since the previous call. Their count is logged when the queue has room.
    pub fn report_drops(&self) {
        for counter in &self.counters {
            let mut unreported_count = 0;
            self.queue.update_state(|update| {
                let count = (counter.select_count)(&mut update.state.status);
                unreported_count = *count - counter.reported_count.get();
                if *count > 0 && update.outbox.append_entry((counter.create_event)(*count).create_entry()).is_ok() {
                    *count = 0;
                }
                counter.reported_count.set(*count);
            });
            if unreported_count > 0 {
                (self.report_event)(&(counter.create_event)(unreported_count));
            }
        }
    }
}
