//! Orbit mean-elements messages: KVN and XML as in CCSDS 502.0-B-3, and the JSON and CSV of CelesTrak and Space-Track.

use crate::ElementSet;
use crate::elements::{InvalidElementSet, ParsedElementSet, check_ephemeris_type, parse_designator};
use orbital_contact_plan::table::{MINUS_SIGN, Row, Table, normalize_name, parse_integer, split_unit};
use orbital_contact_plan::{TableZones, parse_timestamp};
use std::collections::BTreeMap;

/// The metadata under which mean elements are those of SGP4. JSON and CSV omit it.
const METADATA: [(&str, &[&str]); 4] = [
    ("CENTER_NAME", &["EARTH"]),
    ("REF_FRAME", &["TEME"]),
    ("TIME_SYSTEM", &["UTC"]),
    ("MEAN_ELEMENT_THEORY", &["SGP4", "SGP/SGP4", "SGP4/SDP4", "TLE"]),
];

/// The keywords and values of one message, in file order.
pub(crate) type Fields = Vec<(String, String)>;

/// Returns `None` if `text` is in none of the four encodings.
pub(crate) fn parse_messages(text: &str) -> Result<Option<Vec<ParsedElementSet>>, String> {
    let messages = if text.lines().any(crate::tle::is_element_line) {
        return Ok(None);
    } else if text.trim_start().starts_with('<') {
        split_xml(text.trim_start(), "omm")?
    } else if text.trim_start().starts_with(['[', '{']) {
        return crate::json::parse_document(text).map(Some);
    } else if text.lines().filter_map(split_kvn_line).any(|(keyword, _)| keyword == "MEAN_ANOMALY") {
        split_kvn(text)
    } else if let Some(table) = Table::parse(text, &["MEAN_ANOMALY"])? {
        return parse_table(&table).map(Some);
    } else if let Some(table) = Table::parse(text, &["tle1", "line1", "tle_line1"])? {
        return table.parse_rows(|row| parse_tle_row(&table, row)).map(Some);
    } else {
        return Ok(None);
    };
    let parse_message = |(fields, number)| Message::new(fields).parse_elements(&format!("OMM {number}"));
    Ok(Some(messages.into_iter().zip(1..).map(parse_message).collect()))
}

fn parse_tle_row(table: &Table, row: &Row) -> Result<ParsedElementSet, String> {
    let fields = table.list_fields(row).map(|(column, value)| (column.to_owned(), value.to_owned())).collect();
    crate::tle::parse_record(&fields, &format!("row {}", row.line_number))
        .ok_or_else(|| "the row has no TLE".to_owned())
}

fn parse_table(table: &Table) -> Result<Vec<ParsedElementSet>, String> {
    // A unit in the header moves to the value, as KVN has it.
    let convert_field = |(column, value): (&str, &str)| match split_unit(column) {
        (keyword, Some(unit)) if unit != "UTC" => {
            (keyword.to_owned(), format!("{value}[{}]", unit.replace('°', "deg")))
        }
        (keyword, _) => (keyword.to_owned(), value.to_owned()),
    };
    let time_zones = TableZones::find_in_table(table)?;
    table.parse_rows(|row| {
        let message = Message::new(table.list_fields(row).map(convert_field).collect());
        // This tells a message from a title row.
        let epoch = message.get_value("EPOCH")?;
        parse_timestamp(epoch)?;
        time_zones.check_time(row, epoch)?;
        Ok(message.parse_elements(&format!("line {}", row.line_number)))
    })
}

pub(crate) fn split_kvn_line(line: &str) -> Option<(&str, &str)> {
    if line.trim_start().starts_with("COMMENT") {
        return None;
    }
    let (keyword, value) = line.split_once('=')?;
    Some((keyword.trim(), value.trim()))
}

fn split_kvn(text: &str) -> Vec<Fields> {
    let fields: Fields =
        text.lines().filter_map(split_kvn_line).map(|(keyword, value)| (keyword.into(), value.into())).collect();
    fields.chunk_by(|_, next| next.0 != "CCSDS_OMM_VERS").map(<[_]>::to_vec).collect()
}

/// Returns the leaves of each element with the name `record_tag`.
pub(crate) fn split_xml(text: &str, record_tag: &str) -> Result<Vec<Fields>, String> {
    use quick_xml::events::Event;
    let mut reader = quick_xml::Reader::from_str(text);
    let mut messages = Vec::new();
    let mut fields = Fields::new();
    let mut open_count = 0usize;
    // The offset of the content of the current element, as long as it has no child.
    let mut content_start = None;
    // The attribute `units` of the current element, in the notation of KVN.
    let mut unit_suffix = String::new();
    loop {
        let offset = reader.buffer_position() as usize;
        let create_error = |reason: &dyn std::fmt::Display| format!("invalid XML at byte {offset}: {reason}");
        match reader.read_event().map_err(|error| create_error(&error))? {
            Event::Start(tag) => {
                let unit = tag.try_get_attribute("units").map_err(|error| create_error(&error))?;
                unit_suffix = unit.map_or_else(String::new, |unit| format!("[{}]", unit.value));
                content_start = Some(reader.buffer_position() as usize);
                open_count += 1;
            }
            Event::End(tag) => {
                open_count -= 1;
                let keyword = tag.local_name().as_ref().to_owned();
                match content_start.take() {
                    _ if keyword == record_tag => messages.push(std::mem::take(&mut fields)),
                    Some(start) if !["COMMENT", "USER_DEFINED"].contains(&keyword.as_str()) => {
                        let value = quick_xml::escape::unescape(&text[start..offset]);
                        fields
                            .push((keyword, value.map_err(|error| create_error(&error))?.into_owned() + &unit_suffix));
                    }
                    _ => {}
                }
            }
            Event::Eof if open_count > 0 => return Err(create_error(&"the file ends inside an element")),
            Event::Eof => return Ok(messages),
            _ => {}
        }
    }
}

/// The values of each keyword that are not empty.
pub(crate) struct Message(BTreeMap<String, Vec<String>>);

impl Message {
    pub fn new(fields: Fields) -> Self {
        let mut values: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (keyword, value) in fields.iter().filter(|(_, value)| !value.trim().is_empty()) {
            values.entry(normalize_name(keyword)).or_default().push(value.trim().to_owned());
        }
        Self(values)
    }

    pub fn parse_elements(&self, location: &str) -> ParsedElementSet {
        convert_message(self).map_err(|reason| InvalidElementSet {
            name: self.get_value("OBJECT_NAME").ok().map(str::to_owned),
            catalog_numbers: Vec::from_iter(self.find_integer("NORAD_CAT_ID").unwrap_or_default()),
            reason: format!("{location}: {reason}"),
        })
    }

    pub fn find_value(&self, keyword: &str) -> Result<Option<&str>, String> {
        match self.0.get(&normalize_name(keyword)).map(Vec::as_slice) {
            None => Ok(None),
            Some([value]) => Ok(Some(value)),
            Some(_) => Err(format!("{keyword} is repeated; each message starts with CCSDS_OMM_VERS")),
        }
    }

    pub fn get_value(&self, keyword: &str) -> Result<&str, String> {
        self.find_value(keyword)?.ok_or_else(|| format!("{keyword} is missing"))
    }

    /// KVN may repeat the standard's unit in brackets. A spreadsheet may write a decimal comma.
    fn parse_number(&self, keyword: &str, unit: &str) -> Result<f64, String> {
        let value = self.get_value(keyword)?;
        let (number, stated_unit) =
            value.strip_suffix(']').and_then(|text| text.split_once('[')).unwrap_or((value, unit));
        if !stated_unit.trim().eq_ignore_ascii_case(unit) {
            return Err(format!("{keyword} has the unit `{stated_unit:.40}`; expected {unit}"));
        }
        let digits = number.trim().replace(',', ".").replace(MINUS_SIGN, "-");
        digits.parse().map_err(|_| format!("{keyword} `{value:.40}` is not a number"))
    }

    fn find_integer<T: std::str::FromStr>(&self, keyword: &str) -> Result<Option<T>, String> {
        let parse_value =
            |value| parse_integer(value).ok_or_else(|| format!("{keyword} `{value:.40}` is not an integer"));
        self.find_value(keyword)?.map(parse_value).transpose()
    }
}

fn convert_message(message: &Message) -> Result<ElementSet, String> {
    for (keyword, expected) in METADATA {
        if let Some(value) = message.find_value(keyword)?
            && !expected.contains(&value.to_uppercase().as_str())
        {
            return Err(format!("{keyword} is `{value:.40}`; SGP4 needs {}", expected[0]));
        }
    }
    check_ephemeris_type(message.find_integer("EPHEMERIS_TYPE")?.unwrap_or(0))?;
    ElementSet {
        name: message.find_value("OBJECT_NAME")?.map(str::to_owned),
        designator: message.find_value("OBJECT_ID")?.and_then(parse_designator),
        catalog_number: message.find_integer("NORAD_CAT_ID")?,
        epoch: parse_timestamp(message.get_value("EPOCH")?)?,
        revolutions_per_day: message.parse_number("MEAN_MOTION", "rev/day")?,
        eccentricity: message.parse_number("ECCENTRICITY", "n/a")?,
        inclination_deg: message.parse_number("INCLINATION", "deg")?,
        right_ascension_deg: message.parse_number("RA_OF_ASC_NODE", "deg")?,
        argument_of_perigee_deg: message.parse_number("ARG_OF_PERICENTER", "deg")?,
        mean_anomaly_deg: message.parse_number("MEAN_ANOMALY", "deg")?,
        drag_term: message.parse_number("BSTAR", "1/ER")?,
    }
    .validate_ranges()
}
