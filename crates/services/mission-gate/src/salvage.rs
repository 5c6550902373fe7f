//! Accounts for what only memory holds when the gate stops and its queue cannot be written.

use crate::GateEvent;
use crate::queue::Queue;
use orbital_client::{Client, DurableEvent};
use orbital_protocol::{NodeId, split_submissions};
use std::time::Duration;
use tokio::time::timeout;

/// Logs the unsynced digests and events at `center` within `receipt_timeout`, and reports those that get no receipt. It
/// reports each unsynced telecommand as failed, since a telecommand is submitted only after its sync.
///
/// The queue's submitter must have been closed.
pub(crate) async fn salvage_unsynced_input(
    client: &Client,
    center: NodeId,
    queue: &Queue,
    receipt_timeout: Duration,
    report_event: &dyn Fn(&GateEvent),
) {
    let (mut entries, durable_change) = queue.outbox.take_unsynced_entries();
    for command in queue.take_commands_after(durable_change) {
        let event = command.describe_failure(
            "the queue could not be written, so it was not submitted; if that write has completed after all, the next \
             start of the gate issues it"
                .into(),
        );
        entries.push(event.create_entry());
        report_event(&event);
    }
    let total_count = entries.len() as u64;
    let mut logged_count = 0;
    let submitter = client.open_submitter(center);
    let submit_entries = async {
        for submission in split_submissions(entries) {
            match submitter.submit_entries(submission).await {
                Ok(acknowledgement) => logged_count += u64::from(acknowledgement.entry_count),
                Err(error) => return tracing::warn!(%center, %error, "cannot log the unsynced entries"),
            }
        }
    };
    let _remainder_is_reported = timeout(receipt_timeout, submit_entries).await;
    if logged_count > 0 {
        report_event(&GateEvent::Submitter(DurableEvent::CopiesDiscarded { entry_count: logged_count }));
    }
    if logged_count < total_count {
        report_event(&GateEvent::Submitter(DurableEvent::EntriesLost { entry_count: total_count - logged_count }));
    }
}
