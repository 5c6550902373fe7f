//! Pass lists in CSV: one row for both directions of a pass.

use crate::file::{FileTime, PlanBuilder, PlanContext, PlanFile, PlanFormat, convert_to_milliseconds};
use crate::table::{Column, Row, Table, TableWriter, escape_formula};
use crate::{Contact, ContactPlan, MissionTime, NodeId, NodeNames, parse_timestamp};
use jiff::{SignedDuration, Timestamp};

/// The rate of a pass whose row names none: 16 kbit/s.
pub const DEFAULT_BYTES_PER_S: u32 = 2000;

const START_UTC: [&str; 9] = [
    "start_utc",
    "start",
    "start_time",
    "start_time_utc",
    "start_time_utcg",
    "aos",
    "aos_utc",
    "aos_time",
    "aos_time_utc",
];
const END_UTC: [&str; 13] = [
    "end_utc",
    "end",
    "end_time",
    "end_time_utc",
    "stop",
    "stop_utc",
    "stop_time",
    "stop_time_utc",
    "stop_time_utcg",
    "los",
    "los_utc",
    "los_time",
    "los_time_utc",
];
/// A row's two notations of one time may differ by the rounding to seconds.
const MAX_EPOCH_DIFFERENCE: SignedDuration = SignedDuration::from_secs(1);

struct Columns {
    /// Seconds and UTC, for the start and for the end.
    times: [(Column, Column); 2],
    /// The number or name, and the name, of the satellite, the center and the other satellite of a crosslink.
    nodes: [(Column, Column); 3],
    bytes_per_s: Column,
    bits_per_s: Column,
    direction: Column,
    fixed: Column,
}

struct Pass {
    times: [FileTime; 2],
    /// The UTC time of second 0, if the row has both notations.
    epoch: Option<Timestamp>,
    nodes: [(NodeId, Column); 2],
    bytes_per_s: f64,
    /// Whether the satellite sends, and whether it receives.
    directions: [bool; 2],
    is_fixed: bool,
}

pub(crate) fn find_table(text: &str) -> Option<Table> {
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
    for (nodes, is_open) in [[satellite, peer], [peer, satellite]].into_iter().zip(pass.directions) {
        if is_open {
            builder.add_contact(interval_ms, nodes, pass.bytes_per_s, pass.is_fixed)?;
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
        if table.find_column(&["rate", "data_rate"])?.is_present() {
            return Err("the unit of the rate column is unknown; name it bytes_per_s or bits_per_s".to_owned());
        }
        let (bytes_per_s, bits_per_s) = find_pair(&["bytes_per_s"], &["bits_per_s"])?;
        let (direction, fixed) = find_pair(&["link_direction"], &["fixed"])?;
        Ok(Self { times, nodes, bytes_per_s, bits_per_s, direction, fixed })
    }

    fn parse_pass(&self, row: &Row, names: &NodeNames) -> Result<Pass, String> {
        let ((start, start_epoch), (end, end_epoch)) =
            (parse_time(row, self.times[0])?, parse_time(row, self.times[1])?);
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
        let bytes_per_s = match [self.bytes_per_s, self.bits_per_s].map(|column| row.get_field(column).is_empty()) {
            [false, _] => row.parse_number(self.bytes_per_s)?,
            [true, false] => row.parse_number(self.bits_per_s)? / 8.0,
            [true, true] => DEFAULT_BYTES_PER_S.into(),
        };
        let directions = match row.get_field(self.direction).to_lowercase().as_str() {
            "" | "both" => [true, true],
            "send" => [true, false],
            "receive" => [false, true],
            other => return Err(format!("link_direction `{other:.40}` is not both, send or receive")),
        };
        let is_fixed = match row.get_field(self.fixed).to_lowercase().as_str() {
            "" | "false" | "no" | "n" | "0" | "0.0" => false,
            "true" | "yes" | "y" | "x" | "1" | "1.0" => true,
            other => return Err(format!("fixed `{other:.40}` is neither true nor false")),
        };
        Ok(Pass { times: [start, end], epoch: start_epoch.or(end_epoch), nodes, bytes_per_s, directions, is_fixed })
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
    let (field, name) = (row.get_field(columns.0), row.get_field(columns.1));
    let Some(text) = [field, name].into_iter().find(|text| !text.is_empty()) else { return Ok(None) };
    let node = names.parse_node(text).map_err(|reason| format!("{} {reason}", columns.0.name))?;
    match names.find_node(name) {
        Ok(Some(named_node)) if named_node != node => {
            Err(format!("{} is {node}, but {} `{name}` is node {named_node}", columns.0.name, columns.1.name))
        }
        _ => Ok(Some((node, columns.1))),
    }
}

/// One row of a written pass list.
struct PassRow {
    contact: Contact,
    /// The satellite, the center and the peer.
    nodes: [Option<NodeId>; 3],
    /// Empty for both directions.
    direction: &'static str,
}

impl ContactPlan {
    /// Formats the plan as a CSV pass list that reads back to an equal plan. Optional columns without values are left out.
    pub fn format_pass_list(&self, context: &PlanContext) -> String {
        let rows = self.list_pass_rows();
        let format_seconds = |time: MissionTime| time.to_fractional_seconds().to_string();
        let format_node = |node: Option<NodeId>| node.map(|node| node.0.to_string()).unwrap_or_default();
        let get_name = |node: Option<NodeId>| context.names.get_name(node?);
        let format_name = |node| escape_formula(get_name(node).unwrap_or_default().to_owned());
        let has_names = |index: usize| rows.iter().any(|row| get_name(row.nodes[index]).is_some());
        type FormatField<'a> = &'a dyn Fn(&PassRow) -> String;
        let columns: [(&str, bool, FormatField); _] = [
            ("start_s", true, &|row| format_seconds(row.contact.start)),
            ("end_s", true, &|row| format_seconds(row.contact.end)),
            ("satellite", true, &|row| format_node(row.nodes[0])),
            ("center", true, &|row| format_node(row.nodes[1])),
            ("peer", rows.iter().any(|row| row.nodes[2].is_some()), &|row| format_node(row.nodes[2])),
            ("start_utc", context.epoch.is_some(), &|row| context.format_utc(row.contact.start).unwrap_or_default()),
            ("end_utc", context.epoch.is_some(), &|row| context.format_utc(row.contact.end).unwrap_or_default()),
            ("satellite_name", has_names(0), &|row| format_name(row.nodes[0])),
            ("center_name", has_names(1), &|row| format_name(row.nodes[1])),
            ("peer_name", has_names(2), &|row| format_name(row.nodes[2])),
            ("bytes_per_s", true, &|row| row.contact.bytes_per_s.to_string()),
            ("link_direction", rows.iter().any(|row| !row.direction.is_empty()), &|row| row.direction.to_owned()),
        ];
        let columns: Vec<_> = columns.into_iter().filter(|(_, is_used, _)| *is_used).collect();
        let mut writer = TableWriter::default();
        writer.write_row(columns.iter().map(|(name, ..)| name));
        for row in &rows {
            writer.write_row(columns.iter().map(|(.., format_field)| format_field(row)));
        }
        writer.into_text()
    }

    fn list_pass_rows(&self) -> Vec<PassRow> {
        let convert_pass = |(contact, is_two_way): (Contact, bool)| {
            let (satellite, other) = (contact.sender.min(contact.receiver), contact.sender.max(contact.receiver));
            let direction = match (is_two_way, contact.sender == satellite) {
                (true, _) => "",
                (false, true) => "send",
                (false, false) => "receive",
            };
            let nodes = [Some(satellite), other.is_center().then_some(other), (!other.is_center()).then_some(other)];
            PassRow { contact, nodes, direction }
        };
        self.list_passes().map(convert_pass).collect()
    }
}
