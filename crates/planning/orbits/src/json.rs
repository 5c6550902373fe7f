//! Element sets in JSON: OMMs, or TLEs in strings as SatNOGS DB and other services return them.

use crate::elements::ParsedElementSet;
use crate::omm::{Fields, Message};
use crate::tle;
use orbital_contact_plan::table::normalize_name;
use serde_json::Value;

pub(crate) fn parse_document(text: &str) -> Result<Vec<ParsedElementSet>, String> {
    let document: Value = serde_json::from_str(text).map_err(|error| format!("invalid JSON: {error}"))?;
    let mut records = Vec::new();
    collect_records(&document, &mut records);
    let parse_record = |(fields, number): (Fields, usize)| {
        let location = format!("record {number}");
        let has_mean_elements = fields.iter().any(|(key, _)| normalize_name(key) == "meananomaly");
        let tle = if has_mean_elements { None } else { tle::parse_record(&fields, &location) };
        tle.unwrap_or_else(|| Message::new(fields).parse_elements(&format!("OMM {number}")))
    };
    Ok(records.into_iter().zip(1..).map(parse_record).collect())
}

/// Every item of a list is a record, even one without elements, whose omission would renumber the satellites.
fn collect_records(value: &Value, records: &mut Vec<Fields>) {
    let is_envelope = |child: &&Value| count_element_sets(child) > 0 && (child.is_object() || child[0].is_object());
    let is_single_line = |item: &Value| item.as_str().is_some_and(|text| !text.contains('\n'));
    match value {
        Value::Array(items) if !items.iter().all(is_single_line) || items.is_empty() => {
            items.iter().for_each(|item| collect_records(item, records));
        }
        // A page of results, or a map from names to records.
        Value::Object(children)
            if children.values().filter(is_envelope).any(|child| child.is_array() || count_element_sets(value) > 1) =>
        {
            children.values().filter(is_envelope).for_each(|child| collect_records(child, records));
        }
        _ => records.push(list_fields("", value)),
    }
}

fn count_element_sets(value: &Value) -> usize {
    let fields = list_fields("", value);
    let omm_count = fields.iter().filter(|(key, _)| normalize_name(key) == "meananomaly").count();
    let lines = fields.iter().flat_map(|(_, text)| text.lines());
    omm_count.max(lines.filter(|line| line.starts_with('1') && tle::is_element_line(line)).count())
}

/// Lists the scalars at any depth, each with its innermost key.
fn list_fields(key: &str, value: &Value) -> Fields {
    match value {
        Value::Null => Fields::new(),
        Value::Array(items) => items.iter().flat_map(|item| list_fields(key, item)).collect(),
        Value::Object(children) => children.iter().flat_map(|(key, child)| list_fields(key, child)).collect(),
        Value::String(text) => vec![(key.to_owned(), text.clone())],
        other => vec![(key.to_owned(), other.to_string())],
    }
}
