//! Reads pass lists in CSV: one row for both directions of a pass.

use crate::file::{Booking, FileTime, PlanBuilder, PlanContext, PlanFile, PlanFormat, convert_to_milliseconds};
use crate::table::{Column, Qualifier, Row, Table, normalize_name, parse_flag};
use crate::{NodeId, NodeNames, Site, TableZones, parse_timestamp};
use jiff::{SignedDuration, Timestamp};

/// The rate of a pass whose row names none: 16 kbit/s.
pub const DEFAULT_BYTES_PER_S: u32 = 2000;

/// The names that state UTC come first, since a schedule may have the same times in a local zone too.
const START_UTC: [&str; 9] = [
    "start_utc",
    "start_time_utc",
    "start_time_utcg",
    "aos_utc",
    "aos_time_utc",
    "start",
    "start_time",
    "aos",
    "aos_time",
];
const END_UTC: [&str; 13] = [
    "end_utc",
    "end_time_utc",
    "stop_utc",
    "stop_time_utc",
    "stop_time_utcg",
    "los_utc",
    "los_time_utc",
    "end",
    "end_time",
    "stop",
    "stop_time",
    "los",
    "los_time",
];
/// A row's two notations of one time may differ by the rounding to seconds.
const MAX_EPOCH_DIFFERENCE: SignedDuration = SignedDuration::from_secs(1);
const STATUS: [&str; 6] = ["status", "contact_status", "pass_status", "booking_status", "reservation_status", "state"];
const SCHEDULED_STATUSES: [&str; 15] = [
    "scheduled",
    "confirmed",
    "booked",
    "reserved",
    "planned",
    "accepted",
    "approved",
    "committed",
    "active",
    "ok",
    "prepass",
    "pass",
    "postpass",
    "complete",
    "completed",
];
const CANCELLED_STATUSES: [&str; 12] = [
    "cancelled",
    "canceled",
    "cancelling",
    "awscancelled",
    "rejected",
    "declined",
    "denied",
    "deleted",
    "aborted",
    "failed",
    "awsfailed",
    "failedtoschedule",
];
const QUALIFIERS: [Qualifier; 2] = [
    Qualifier {
        words: &["status", "cancel", "cancelled", "canceled", "deleted"],
        neutral_values: &["false", "no", "n", "0"],
        remedy: "name it status if it tells whether the pass occurs, and otherwise remove it",
    },
    Qualifier {
        words: &["rate", "datarate", "bitrate", "bps", "kbps", "mbps", "kbit", "mbit", "baud"],
        neutral_values: &[],
        remedy: "give a rate in a column bytes_per_s or bits_per_s, and remove this one",
    },
];

struct Columns {
    /// Seconds and UTC, for the start and for the end.
    times: [(Column, Column); 2],
    /// The number or name, and the name, of the satellite, the center and the other satellite of a crosslink.
    nodes: [(Column, Column); 3],
    bytes_per_s: Column,
    bits_per_s: Column,
    direction: Column,
    fixed: Column,
    status: Column,
    site: Column,
    antenna_count: Column,
    time_zones: TableZones,
}

struct Pass {
    times: [FileTime; 2],
    /// The UTC time of second 0, if the row has both notations.
    epoch: Option<Timestamp>,
    nodes: [(NodeId, Column); 2],
    bytes_per_s: f64,
    /// Whether the satellite sends, and whether it receives.
    directions: [bool; 2],
    booking: Booking,
    site: Option<Site>,
}

pub(crate) fn find_table(text: &str) -> Result<Option<Table>, String> {
    Table::parse(text, &[&["start_s"], &START_UTC[..]].concat())
}

pub(crate) fn parse_table(table: &Table, context: &PlanContext) -> Result<PlanFile, String> {
    let columns = Columns::find_in_header(table)?;
    let passes = table.parse_rows(|row| columns.parse_pass(row, &context.names))?;
    let mut builder = PlanBuilder::new(PlanFormat::Csv, context, passes.iter().find_map(|pass| pass.epoch));
    for (pass, row) in passes.iter().zip(&table.rows) {
        add_pass(&mut builder, pass, row).map_err(|reason| format!("line {}: {reason}", row.line_number))?;
    }
    Ok(builder.finish_file())
}

fn add_pass(builder: &mut PlanBuilder, pass: &Pass, row: &Row) -> Result<(), String> {
    check_epochs(pass.epoch, builder.declared_epoch)?;
    let interval_ms = pass.times.map(|time| builder.convert_time(time));
    for (node, name_column) in pass.nodes {
        builder.file.names.add_name(node, row.get_field(name_column));
    }
    let [satellite, peer] = pass.nodes.map(|(node, _)| u64::from(node.0));
    let site_index = pass.site.clone().map(|site| site.insert_into(&mut builder.file.sites)).transpose()?;
    for (nodes, is_open) in [[satellite, peer], [peer, satellite]].into_iter().zip(pass.directions) {
        if is_open {
            builder.add_contact(interval_ms, nodes, pass.bytes_per_s, site_index, pass.booking)?;
        }
    }
    Ok(())
}

fn check_epochs(left: Option<Timestamp>, right: Option<Timestamp>) -> Result<(), String> {
    match left.zip(right) {
        Some((left, right)) if left.duration_since(right).abs() > MAX_EPOCH_DIFFERENCE => Err(format!(
            "the columns in seconds and in UTC disagree: second 0 is both {left} and {right}; remove start_s and \
             end_s, or start_utc and end_utc"
        )),
        _ => Ok(()),
    }
}

impl Columns {
    fn find_in_header(table: &Table) -> Result<Self, String> {
        let find_pair = |first: &[&'static str], second: &[&'static str]| {
            Ok::<_, String>((table.find_column(first)?, table.find_column(second)?))
        };
        let times = [find_pair(&["start_s"], &START_UTC)?, find_pair(&["end_s"], &END_UTC)?];
        let nodes = [
            find_pair(&["satellite", "spacecraft"], &["satellite_name", "spacecraft_name"])?,
            find_pair(&["center", "station", "ground_station"], &["center_name", "station_name"])?,
            find_pair(&["peer"], &["peer_name"])?,
        ];
        let is_present = |pair: &(Column, Column)| pair.0.is_present() || pair.1.is_present();
        let other_end = if is_present(&nodes[2]) { nodes[2] } else { nodes[1] };
        if let Some((first, second)) = [times[1], nodes[0], other_end].into_iter().find(|pair| !is_present(pair)) {
            return Err(format!("the header has no column {} or {}", first.name, second.name));
        }
        let (bytes_per_s, bits_per_s) =
            find_pair(&["bytes_per_s", "rate_bytes_per_s"], &["bits_per_s", "rate_bits_per_s", "rate_bit_per_s"])?;
        let (direction, fixed) = find_pair(&["link_direction"], &["fixed"])?;
        let status = table.find_column(&STATUS)?;
        table.reject_qualifiers(&[bytes_per_s, bits_per_s, status], &QUALIFIERS)?;
        let time_zones = TableZones::find_in_table(table)?;
        let (site, antenna_count) = find_pair(&["site"], &["antenna_count"])?;
        Ok(Self { times, nodes, bytes_per_s, bits_per_s, direction, fixed, status, site, antenna_count, time_zones })
    }

    fn check_time_zone(&self, row: &Row) -> Result<(), String> {
        let times = self.times.iter().map(|(_, utc)| row.get_field(*utc));
        times.filter(|time| !time.is_empty()).try_for_each(|time| self.time_zones.check_time(row, time))
    }

    fn parse_booking(&self, row: &Row) -> Result<Booking, String> {
        let is_fixed = parse_flag(self.fixed.name, row.get_field(self.fixed))?;
        let field = row.get_field(self.status);
        match normalize_name(field).as_str() {
            status if CANCELLED_STATUSES.contains(&status) => Ok(Booking::Cancelled),
            status if SCHEDULED_STATUSES.contains(&status) || field.is_empty() => {
                Ok(if is_fixed { Booking::Fixed } else { Booking::Scheduled })
            }
            _ => {
                Err(format!("status `{field:.40}` does not tell whether the pass occurs; write scheduled or cancelled"))
            }
        }
    }

    fn parse_bytes_per_s(&self, row: &Row) -> Result<f64, String> {
        let parse_rate = |column| (!row.get_field(column).is_empty()).then(|| row.parse_number(column)).transpose();
        match (parse_rate(self.bytes_per_s)?, parse_rate(self.bits_per_s)?) {
            (Some(bytes), Some(bits)) if bits != 8.0 * bytes => {
                Err(format!("bytes_per_s {bytes} and bits_per_s {bits} disagree"))
            }
            (Some(bytes), _) => Ok(bytes),
            (None, Some(bits)) => Ok(bits / 8.0),
            (None, None) => Ok(DEFAULT_BYTES_PER_S.into()),
        }
    }

    fn parse_pass(&self, row: &Row, names: &NodeNames) -> Result<Pass, String> {
        self.check_time_zone(row)?;
        let (start, start_epoch) = parse_time(row, self.times[0])?;
        let (end, end_epoch) = parse_time(row, self.times[1])?;
        check_epochs(start_epoch, end_epoch)?;
        let [satellite, center, peer] = self.nodes.map(|columns| parse_node(row, columns, names));
        let nodes = match (satellite?, center?, peer?) {
            (None, ..) => return Err("satellite is empty".to_owned()),
            (_, Some((center, _)), None) if !center.is_center() => {
                return Err(format!(
                    "center is node {center}, but centers are numbered from {}; a crosslink has its second satellite \
                     in the column peer",
                    NodeId::FIRST_CENTER
                ));
            }
            (Some(satellite), Some(other), None) | (Some(satellite), None, Some(other)) => [satellite, other],
            _ => return Err("expected either a center or a peer".to_owned()),
        };
        let bytes_per_s = self.parse_bytes_per_s(row)?;
        let directions = match row.get_field(self.direction).to_lowercase().as_str() {
            "" | "both" => [true, true],
            "send" => [true, false],
            "receive" => [false, true],
            other => return Err(format!("link_direction `{other:.40}` is not both, send or receive")),
        };
        let booking = self.parse_booking(row)?;
        let site = self.parse_site(row, nodes.map(|(node, _)| node))?;
        let epoch = start_epoch.or(end_epoch);
        Ok(Pass { times: [start, end], epoch, nodes, bytes_per_s, directions, booking, site })
    }

    /// A row declares a site only with both of its fields, since other tools write a column `site` alone.
    fn parse_site(&self, row: &Row, [satellite, peer]: [NodeId; 2]) -> Result<Option<Site>, String> {
        let [name, antenna_count] = [self.site, self.antenna_count].map(|column| row.get_field(column));
        let is_declared = !name.is_empty() && !antenna_count.is_empty() && satellite.is_satellite();
        is_declared.then(|| Site::parse_fields(peer, name.trim_start_matches('\''), antenna_count)).transpose()
    }
}

/// Returns the time, and the epoch if the row has both notations.
fn parse_time(row: &Row, (seconds, utc): (Column, Column)) -> Result<(FileTime, Option<Timestamp>), String> {
    let has_value = |column: &Column| !row.get_field(*column).is_empty();
    let offset_ms = Some(seconds).filter(has_value).map(|column| convert_to_milliseconds(row.parse_number(column)?));
    let timestamp = Some(utc).filter(has_value).map(|column| parse_timestamp(row.get_field(column)));
    match (offset_ms.transpose()?.map(u64::cast_signed), timestamp.transpose()?) {
        (None, None) => Err(format!("the row has neither {} nor {}", seconds.name, utc.name)),
        (Some(offset_ms), None) => Ok((FileTime::Relative(offset_ms), None)),
        (offset_ms, Some(timestamp)) => {
            let epoch = offset_ms.map(|offset_ms| timestamp.checked_sub(SignedDuration::from_millis(offset_ms)));
            let epoch = epoch.transpose().map_err(|_| format!("{} is out of range", seconds.name))?;
            Ok((FileTime::Utc(timestamp), epoch))
        }
    }
}

/// Returns the node and the column of its name, or `None` if both fields are empty.
fn parse_node(row: &Row, columns: (Column, Column), names: &NodeNames) -> Result<Option<(NodeId, Column)>, String> {
    let field = row.get_field(columns.0);
    let name = row.get_field(columns.1);
    let Some(text) = [field, name].into_iter().find(|text| !text.is_empty()) else { return Ok(None) };
    let node = names.parse_node(text).map_err(|reason| format!("{} {reason}", columns.0.name))?;
    match names.find_node(name) {
        Ok(Some(named_node)) if named_node != node => {
            Err(format!("{} is {node}, but {} `{name}` is node {named_node}", columns.0.name, columns.1.name))
        }
        _ => Ok(Some((node, columns.1))),
    }
}
