//! The text form of a logged entry, for `get`, `log` and `verify`.

use super::order_text::TextContext;
use orbital_client::CommandStage;
use orbital_contact_plan::{NodePeriod, Notice, PlanDifference, Repetition, UtcScale};
use orbital_protocol::{
    ChainEvent, ChainLink, DeliveryEvent, Entry, Outcome, PlanChange, PrincipalId, VerifiedEntry, escape_text,
    quote_text,
};

pub fn format_entry(entry: &VerifiedEntry, context: &TextContext) -> anyhow::Result<String> {
    let submitter = format_submitter(entry.leaf.client, context);
    let time = context.utc.format_time(entry.leaf.time);
    let block_label = if entry.is_witnessed { "witnessed" } else { "root head" };
    let lines = [
        entry.status.to_string(),
        format!("  entry      {}, index {}", entry.log, entry.index),
        format!("  submitted  by {submitter} at {time}"),
        format!("  content    {}", format_content(&entry.leaf.entry, context)?),
        format!("  {block_label}  height {}, hash {}", entry.head.height, entry.head.hash),
    ];
    Ok(lines.join("\n"))
}

pub fn format_submitter(client: PrincipalId, context: &TextContext) -> String {
    match client.get_gateway() {
        Some(center) => format!("gateway {center}"),
        None if client == PrincipalId::LEDGER => "the validators".to_owned(),
        None if let Some(name) = context.principal_names.get(&client) => {
            format!("client {client} ({})", escape_text(name))
        }
        None => format!("client {client}"),
    }
}

/// Returns one line without control characters. Signatures inside the entry are neither shown nor verified.
pub fn format_content(entry: &Entry, context: &TextContext) -> anyhow::Result<String> {
    let utc = context.utc;
    Ok(match entry {
        _ if let Some(text) = entry.get_text() => format!("operator-action {}", quote_text(text)),
        Entry::Command(command) => {
            let order = &command.order;
            let count = command.signatures.len();
            format!(
                "command {} for satellite {}, signature_count {count}: {}",
                order.compute_id(),
                order.satellite,
                context.format_order(order)
            )
        }
        Entry::Delivery(delivery) => {
            let event = format_delivery_event(delivery.event);
            let time = utc.format_time(delivery.time);
            format!("delivery of command {}: {event} at {time}", delivery.command)
        }
        Entry::Outcome(signed) => format_outcome(&signed.outcome, utc),
        Entry::ChainedOutcome(signed) | Entry::ChainLink(signed) => format_link(&signed.link, utc),
        Entry::ChainHead(received) => {
            let head = &received.signed.head;
            let time = utc.format_time(head.time);
            format!("chain-head reported for satellite {}: link_count {} at {time}", head.satellite, head.link_count)
        }
        Entry::Attachment { bytes } => {
            let digest = orbital_protocol::Hash::compute(bytes);
            format!("attachment of {} bytes, SHA-256 {digest}{}", bytes.len(), orbital_orders::describe_file(bytes).1)
        }
        Entry::PlanChange(signed) => format_plan_change(&signed.change, utc),
        // JSON has escaped the backslashes already.
        _ if entry.is_control() => escape_text(&utc.to_json(entry)?.to_string()).replace(r"\\", r"\"),
        _ => serde_json::to_string(entry)?,
    })
}

pub fn format_delivery_event(event: DeliveryEvent) -> String {
    match event {
        DeliveryEvent::Uplinked { satellite } => format!("uplinked to satellite {satellite}"),
        DeliveryEvent::Expired => "window ended without an outcome".to_owned(),
    }
}

fn format_outcome(outcome: &Outcome, utc: UtcScale) -> String {
    let stage = CommandStage::Reported(outcome.kind);
    let time = utc.format_time(outcome.time);
    format!("outcome reported for satellite {}: command {} {stage} at {time}", outcome.satellite, outcome.command)
}

fn format_link(link: &ChainLink, utc: UtcScale) -> String {
    let event = match &link.event {
        ChainEvent::Outcome { outcome, .. } => return format_outcome(outcome, utc),
        ChainEvent::KeyGenerated { outcome, next_key, .. } => {
            return format!("{}, with the next key {}", format_outcome(outcome, utc), next_key.keys.ed25519);
        }
        ChainEvent::Outcomes(batch) => {
            return Vec::from_iter(batch.list_outcomes().iter().map(|outcome| format_outcome(outcome, utc))).join("; ");
        }
        ChainEvent::Start { .. } => "start",
        ChainEvent::Heartbeat { .. } => "heartbeat",
    };
    format!("chain-link reported for satellite {}: {event} at {}", link.satellite, utc.format_time(link.time))
}

fn format_plan_change(change: &PlanChange, utc: UtcScale) -> String {
    if let Some((notice, _)) = Notice::from_change(change) {
        return format!("plan-change of planner {}: {}", change.planner, format_notice(&notice, utc));
    }
    let title = format!("plan-change {} of planner {}", change.sequence, change.planner);
    if let Ok(Repetition { differences }) = Repetition::decode(&change.difference) {
        return format!("{title}: repeats edits of {} earlier changes", differences.len());
    }
    let PlanDifference { cleared_starts, removed, added } = match PlanDifference::decode(&change.difference) {
        Ok(difference) => difference,
        Err(error) => return format!("{title}: NOT DECODED, so it changes nothing: {error}"),
    };
    let [start, end] = [cleared_starts.start, cleared_starts.end].map(|time| utc.format_time(time));
    let cleared =
        if cleared_starts.is_empty() { String::new() } else { format!("passes from {start} to {end} cleared, ") };
    let [added_count, removed_count] = [added, removed].map(|plan| plan.list_contact_pairs().count());
    format!("{title}: {cleared}{added_count} passes added and {removed_count} removed")
}

fn format_notice(notice: &Notice, utc: UtcScale) -> String {
    let format_period = |&NodePeriod { node, start, end }| {
        format!("node {node} from {} to {}", utc.format_time(start), utc.format_time(end))
    };
    match notice {
        Notice::Outage(period) => format!("outage of {}", format_period(period)),
        Notice::Maintenance(period) => format!("maintenance of {}", format_period(period)),
        Notice::OutageWithdrawal(period) => format!("withdrawal of the outages of {}", format_period(period)),
        Notice::Book(passes) => format!("request to book {} passes", passes.len()),
        Notice::Cancel(passes) => format!("request to cancel {} passes", passes.len()),
        Notice::UrgentBookings(passes) => format!("{} urgent passes booked", passes.len()),
        Notice::UplinkOffers(offers) => format!("{} uplinks offered for new commands", offers.len()),
        Notice::Refusals(refusals) => format!("{} requests refused", refusals.len()),
        Notice::Heartbeat(heartbeat) => {
            let role = heartbeat.term.map_or("standby".to_owned(), |term| format!("term {term}"));
            let end = utc.format_time(heartbeat.expires_at);
            format!("heartbeat of instance {} ({role}), valid until {end}", quote_text(&heartbeat.instance))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_contact_plan::{Contact, ContactPlan, Heartbeat};
    use orbital_protocol::{Hash, MissionTime, NodeId};

    fn format_difference(difference: Vec<u8>) -> String {
        let planner = PrincipalId(9);
        let base_plan = Hash::default();
        let expires_at = MissionTime::MAX;
        format_plan_change(&PlanChange { planner, base_plan, sequence: 4, expires_at, difference }, UtcScale::new(0))
    }

    #[test]
    fn summarize_plan_change() {
        let [start, end] = [60, 120].map(MissionTime::from_seconds);
        let contact = Contact { start, end, sender: NodeId(1), receiver: NodeId(1001), bytes_per_s: 2_000 };
        let mut difference = PlanDifference { added: ContactPlan::new([contact]), ..PlanDifference::default() };
        assert_eq!(format_difference(difference.encode()), "plan-change 4 of planner 9: 1 passes added and 0 removed");
        let repetition = Repetition { differences: vec![(2, difference.clone())] };
        assert!(format_difference(repetition.encode()).ends_with("repeats edits of 1 earlier changes"));
        difference.cleared_starts = start..end;
        let text = format_difference(difference.encode());
        assert!(text.contains("passes from 1970-01-01T00:01:00Z to 1970-01-01T00:02:00Z cleared"), "{text}");
    }

    #[test]
    fn summarize_each_notice() {
        let period = NodePeriod { node: NodeId(1001), start: MissionTime::ZERO, end: MissionTime::from_seconds(60) };
        let heartbeat =
            Heartbeat { instance: "a".into(), term: Some(3), expires_at: period.end, report: Default::default() };
        for (notice, expected) in [
            (Notice::Outage(period), "outage of node 1001 from 1970-01-01T00:00:00Z to 1970-01-01T00:01:00Z"),
            (Notice::OutageWithdrawal(period), "withdrawal of the outages of node 1001"),
            (Notice::Book(Vec::new()), "request to book 0 passes"),
            (Notice::Cancel(Vec::new()), "request to cancel 0 passes"),
            (Notice::UrgentBookings(Vec::new()), "0 urgent passes booked"),
            (Notice::Heartbeat(heartbeat), "(term 3), valid until 1970-01-01T00:01:00Z"),
        ] {
            let change = notice.create_change(PrincipalId(9), Hash::default(), MissionTime::ZERO);
            let text = format_plan_change(&change, UtcScale::new(0));
            assert!(text.contains(expected), "{text}");
        }
    }

    #[test]
    fn flag_malformed_plan_change() {
        assert!(format_difference(vec![0xff]).contains("NOT DECODED"));
    }
}
