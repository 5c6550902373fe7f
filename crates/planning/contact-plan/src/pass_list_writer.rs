//! Writes a plan as a pass list in CSV.

use crate::table::escape_formula;
use crate::{Contact, ContactPlan, MissionTime, NodeId, PlanContext};
use std::io;

/// One row of a written pass list.
struct PassRow {
    contact: Contact,
    /// The satellite, the center and the peer.
    nodes: [Option<NodeId>; 3],
    /// Empty for both directions.
    direction: &'static str,
}

impl ContactPlan {
    /// Writes a pass list that reads back to an equal plan. Optional columns without values are left out.
    pub fn write_pass_list(&self, context: &PlanContext, output: &mut dyn io::Write) -> io::Result<()> {
        let format_seconds = |time: MissionTime| time.to_fractional_seconds().to_string();
        let format_node = |node: Option<NodeId>| node.map(|node| node.0.to_string()).unwrap_or_default();
        let get_name = |node: Option<NodeId>| context.names.get_name(node?);
        let format_name = |node| escape_formula(get_name(node).unwrap_or_default().to_owned());
        let has_names = |index: usize| self.list_pass_rows().any(|row| get_name(row.nodes[index]).is_some());
        let find_site = |row: &PassRow| self.get_sites().find_site(&(&row.contact).into());
        let has_sites = !self.get_sites().list_sites().is_empty();
        type FormatField<'a> = &'a dyn Fn(&PassRow) -> String;
        let columns: [(&str, bool, FormatField); _] = [
            ("start_s", true, &|row| format_seconds(row.contact.start)),
            ("end_s", true, &|row| format_seconds(row.contact.end)),
            ("satellite", true, &|row| format_node(row.nodes[0])),
            ("center", true, &|row| format_node(row.nodes[1])),
            ("peer", self.list_pass_rows().any(|row| row.nodes[2].is_some()), &|row| format_node(row.nodes[2])),
            ("start_utc", context.epoch.is_some(), &|row| context.format_utc(row.contact.start).unwrap_or_default()),
            ("end_utc", context.epoch.is_some(), &|row| context.format_utc(row.contact.end).unwrap_or_default()),
            ("satellite_name", has_names(0), &|row| format_name(row.nodes[0])),
            ("center_name", has_names(1), &|row| format_name(row.nodes[1])),
            ("peer_name", has_names(2), &|row| format_name(row.nodes[2])),
            ("site", has_sites, &|row| {
                find_site(row).map(|site| escape_formula(site.name.clone())).unwrap_or_default()
            }),
            ("antenna_count", has_sites, &|row| {
                find_site(row).map(|site| site.antenna_count.to_string()).unwrap_or_default()
            }),
            ("bytes_per_s", true, &|row| row.contact.bytes_per_s.to_string()),
            ("link_direction", self.list_pass_rows().any(|row| !row.direction.is_empty()), &|row| {
                row.direction.to_owned()
            }),
        ];
        let columns: Vec<_> = columns.into_iter().filter(|(_, is_used, _)| *is_used).collect();
        let mut writer = csv::Writer::from_writer(output);
        writer.write_record(columns.iter().map(|(name, ..)| name))?;
        for row in self.list_pass_rows() {
            writer.write_record(columns.iter().map(|(.., format_field)| format_field(&row)))?;
        }
        writer.flush()
    }

    fn list_pass_rows(&self) -> impl Iterator<Item = PassRow> {
        let convert_pass = |(contact, is_two_way): (Contact, bool)| {
            let satellite = contact.sender.min(contact.receiver);
            let other = contact.sender.max(contact.receiver);
            let direction = match (is_two_way, contact.sender == satellite) {
                (true, _) => "",
                (false, true) => "send",
                (false, false) => "receive",
            };
            let nodes = [Some(satellite), other.is_center().then_some(other), (!other.is_center()).then_some(other)];
            PassRow { contact, nodes, direction }
        };
        self.list_contact_pairs().map(convert_pass)
    }
}
