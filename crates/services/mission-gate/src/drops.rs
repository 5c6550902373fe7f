//! Reports the packets for which the queue had no room.

use crate::GateEvent;
use crate::queue::{Queue, QueueState, QueueStatus};
use std::convert::Infallible;
use std::time::Duration;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

struct DropCounter {
    select_count: fn(&mut QueueStatus) -> &mut u64,
    create_event: fn(u64) -> GateEvent,
    /// The part of the count that has been reported and not logged.
    reported_count: u64,
}

/// Reports the first drop at once, and further ones once per interval. Their count is logged when the queue has room.
pub(crate) async fn report_drops(queue: &Queue, report_event: &dyn Fn(&GateEvent)) -> Infallible {
    let mut counters = [
        DropCounter {
            select_count: |status| &mut status.dropped_command_count,
            create_event: |packet_count| GateEvent::CommandsDropped { packet_count },
            reported_count: 0,
        },
        DropCounter {
            select_count: |status| &mut status.dropped_telemetry_count,
            create_event: |packet_count| GateEvent::TelemetryDropped { packet_count },
            reported_count: 0,
        },
    ];
    loop {
        queue.wait_until(QueueState::has_drops).await;
        for counter in &mut counters {
            let mut unreported_count = 0;
            queue.update_state(|update| {
                let count = (counter.select_count)(&mut update.state.status);
                unreported_count = *count - counter.reported_count;
                if *count > 0 && update.outbox.append_entry((counter.create_event)(*count).create_entry()).is_ok() {
                    *count = 0;
                }
                counter.reported_count = *count;
            });
            if unreported_count > 0 {
                report_event(&(counter.create_event)(unreported_count));
            }
        }
        tokio::time::sleep(REPORT_INTERVAL).await;
    }
}
