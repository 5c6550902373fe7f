//! The text form of a comparison.

use crate::commands::history_file::format_variant;
use orbital_config::UtcScale;
use orbital_telemetry::{
    CaptureReport, MissingRange, PacketRange, PeriodGap, PeriodSummary, SourceCount, TelemetryResult,
};

/// Of each list. JSON has more.
const MAX_PRINTED_FINDING_COUNT: usize = 50;

pub fn format_result(TelemetryResult { period, capture }: &TelemetryResult, utc: UtcScale) -> String {
    let period_text = format_period(period, utc);
    match capture {
        Some(capture) => format_report(&capture.report, capture.truncated_bytes, &period_text, utc),
        None => format!("{}\n  packets    none compared; pass --capture FILE\n{period_text}", period.status),
    }
}

fn format_period(period: &PeriodSummary, utc: UtcScale) -> String {
    let PeriodSummary { status, satellite, digest_count, .. } = period;
    let [from, to] = [period.from_ms, period.to_ms].map(|time| utc.format_time(time));
    let mut lines = vec![
        format!("  satellite  {satellite}, logged from {from} to {to}"),
        format!("  digests    {digest_count}, {status}"),
    ];
    for SourceCount { log, client, digest_count } in &period.sources {
        lines.push(format!("             {digest_count} in {log} by client {client}"));
    }
    for PeriodGap { log, from_ms } in &period.gaps {
        lines.push(format!("GAP: {log} may have further digests from {} on", utc.format_time(*from_ms)));
    }
    lines.join("\n")
}

fn format_report(report: &CaptureReport, truncated_bytes: u64, period_text: &str, utc: UtcScale) -> String {
    let CaptureReport { packet_count, matching_count, altered_count, reordered_count, .. } = report;
    let (added_count, missing_count) = (report.unlogged_count - altered_count, report.missing_count - altered_count);
    let mut lines = vec![
        if report.is_match { "match" } else { "mismatch" }.to_owned(),
        format!(
            "  packets    {packet_count}: {matching_count} logged ({reordered_count} reordered), {altered_count} altered, \
             {added_count} added; {missing_count} missing"
        ),
        period_text.to_owned(),
    ];
    if report.idle_count > 0 {
        lines.push(format!("  fill       {} idle packets, which no log has", report.idle_count));
    }
    for range in report.faulty_packets.iter().take(MAX_PRINTED_FINDING_COUNT) {
        let PacketRange { kind, first_packet, packet_count, apid, sequence_count } = range;
        let packets = match packet_count {
            1 => format!("packet {first_packet},"),
            _ => format!("packets {first_packet} to {}, from", first_packet + packet_count - 1),
        };
        let kind = format_variant(kind).to_uppercase();
        lines.push(format!("{kind}: {packets} APID {apid}, sequence count {sequence_count}"));
    }
    for range in report.missing_packets.iter().take(MAX_PRINTED_FINDING_COUNT) {
        let MissingRange { log, first_index, last_index, packet_count, time_ms, before_packet } = range;
        lines.push(format!(
            "MISSING: {packet_count} before packet {before_packet}: {log}, indexes {first_index} to {last_index}, from {}",
            utc.format_time(*time_ms)
        ));
    }
    if report.faulty_packets.len().max(report.missing_packets.len()) > MAX_PRINTED_FINDING_COUNT {
        lines.push("Further findings are left out; --json lists more.".to_owned());
    }
    if truncated_bytes > 0 {
        lines.push(format!("CUT OFF: the last {truncated_bytes} bytes are not a whole packet"));
    }
    if *matching_count == 0 && *packet_count > 0 {
        lines.push("No packet is logged. Check the satellite, the period and the capture's layout.".to_owned());
    }
    lines.join("\n")
}
