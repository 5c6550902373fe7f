//! Reads the cells of one row of a campaign table as the fields and the arguments of a step.

use crate::Arguments;
use itertools::Itertools;
use orbital_contact_plan::table::{Row, Table, normalize_name, parse_flag, split_unit};
use orbital_xtce::ArgumentSummary;
use std::ops::Range;
use toml::Value;

pub(crate) const TIME_FIELDS: [&str; 3] = ["not_before", "not_after", "execute_at"];
const FIELDS: [&str; 11] = [
    "satellites",
    "command",
    "packet",
    "image",
    "reason",
    "not_before",
    "not_after",
    "valid_for",
    "execute_at",
    "tolerance",
    "independent",
];
const COMMENT_COLUMNS: [&str; 3] = ["comment", "note", "remark"];
/// A spreadsheet stores the dates of the years 2000 to 2099 as these numbers of days.
const SERIAL_DATES: Range<f64> = 36_526.0..73_051.0;

#[derive(Debug)]
pub(crate) struct RowArguments {
    cells: Vec<ArgumentCell>,
    /// The columns that were read as fields of the step.
    field_names: Vec<String>,
}

#[derive(Debug)]
struct ArgumentCell {
    name: String,
    /// The unit that the header states.
    unit: Option<String>,
    text: String,
    /// `text` with a decimal point, in case the argument is a number.
    number_text: String,
}

/// A column that is not a field of a step is an argument. So is any column with the prefix `arguments.`.
pub(crate) fn split_row(table: &Table, row: &Row) -> Result<(toml::Table, RowArguments), String> {
    let mut fields = toml::Table::new();
    let mut cells = Vec::new();
    for (column, text) in table.list_fields(row).filter(|(_, text)| !text.is_empty()) {
        let (name, unit) = split_unit(column);
        let field = find_field(name);
        list_numbers(field, text).into_iter().try_for_each(|number| row.check_unambiguous(column, number))?;
        if let Some(field) = field {
            let earlier = fields.insert(field.into(), parse_field(field, unit, text)?);
            if earlier.is_some() {
                return Err(format!("the header has the column {column:?} twice"));
            }
        } else {
            cells.push(ArgumentCell {
                name: name.trim_start_matches("arguments.").into(),
                unit: unit.map(str::to_owned),
                text: text.into(),
                number_text: row.normalize_number(text),
            });
        }
    }
    let field_names = fields.keys().cloned().collect();
    Ok((fields, RowArguments { cells, field_names }))
}

/// Lists the parts of a cell that may be read as numbers. `field` is `None` for an argument.
fn list_numbers<'a>(field: Option<&str>, text: &'a str) -> Vec<&'a str> {
    match field {
        None => vec![text],
        // Orbital itself prints times in these two notations with three decimals.
        Some(_) if text.contains(':') || text.starts_with("T+") => Vec::new(),
        Some("not_before" | "not_after" | "execute_at" | "valid_for" | "tolerance") => {
            text.split(|letter: char| letter.is_alphabetic() || letter.is_whitespace()).collect()
        }
        Some(_) => Vec::new(),
    }
}

fn find_field(column: &str) -> Option<&'static str> {
    match normalize_name(column).as_str() {
        "satellite" => Some("satellites"),
        key => FIELDS.into_iter().find(|field| normalize_name(field) == key),
    }
}

fn parse_field(field: &str, unit: Option<&str>, text: &str) -> Result<Value, String> {
    let is_time = TIME_FIELDS.contains(&field);
    if let Some(unit) = unit
        && !(is_time && unit.eq_ignore_ascii_case("UTC"))
    {
        return Err(format!("the header gives {field} in {unit:?}; write the unit or time zone in each cell instead"));
    }
    if is_time && text.parse().is_ok_and(|number: f64| SERIAL_DATES.contains(&number)) {
        return Err(format!(
            "{field} `{text}` may be a spreadsheet's serial date; write a time such as 2031-05-04T12:00:00Z, or \
             T+{text}s for mission seconds"
        ));
    }
    if field == "independent" { parse_flag(field, text).map(Value::Boolean) } else { Ok(text.into()) }
}

impl RowArguments {
    /// Returns the values by the names in `definitions`, which columns match whatever their case and punctuation.
    pub fn match_definitions(&self, definitions: &[ArgumentSummary]) -> Result<Arguments, String> {
        let find_definition = |column: &str| {
            let similar =
                definitions.iter().filter(|argument| normalize_name(&argument.name) == normalize_name(column));
            definitions.iter().find(|argument| argument.name == column).or_else(|| similar.exactly_one().ok())
        };
        let mut arguments = Arguments::new();
        for cell in &self.cells {
            // An argument's name may end in its unit, as `duration_s` does for the column `Duration (s)`.
            let suffixed = cell.unit.as_ref().and_then(|unit| find_definition(&format!("{}_{unit}", cell.name)));
            let (name, text) = match (find_definition(&cell.name), suffixed) {
                (Some(definition), _) => {
                    cell.check_unit(definition)?;
                    cell.check_last_word(definition)?;
                    (&definition.name, cell.get_text(definition))
                }
                (None, Some(definition)) => {
                    // Names match in any case, and `MB/s` is not `Mb/s`.
                    if definition.unit.is_some() {
                        cell.check_unit(definition)?;
                    } else {
                        check_scale(cell.unit.as_deref().unwrap_or_default(), definition)?;
                    }
                    (&definition.name, cell.get_text(definition))
                }
                _ if COMMENT_COLUMNS.contains(&normalize_name(&cell.name).trim_end_matches('s')) => continue,
                _ => (&cell.name, cell.text.as_str()),
            };
            let earlier = arguments.insert(name.clone(), text.into());
            if earlier.is_some() {
                return Err(format!("two columns give the argument {name:?}"));
            }
        }
        let mut shadowed = self.field_names.iter().filter_map(|field| find_definition(field));
        match shadowed.find(|argument| !arguments.contains_key(&argument.name)) {
            Some(ArgumentSummary { name, .. }) => {
                Err(format!("{name:?} is both a field and an argument; give the argument in a column arguments.{name}"))
            }
            None => Ok(arguments),
        }
    }
}

impl ArgumentCell {
    /// Fails if the header states another unit than the dictionary. Values are never converted.
    fn check_unit(&self, definition: &ArgumentSummary) -> Result<(), String> {
        if let Some(unit) = &self.unit
            && Some(normalize_unit(unit)) != definition.unit.as_deref().map(normalize_unit)
        {
            let expected = definition.unit.as_ref().map_or("no unit".into(), |unit| format!("the unit {unit:?}"));
            return Err(format!("the header gives {} in {unit:?}, but the dictionary has {expected}", definition.name));
        }
        Ok(())
    }

    /// Checks a unit without brackets, as in `rate_MBps`. A column in one case, as in `RATE_MBPS`, states no scale.
    fn check_last_word(&self, definition: &ArgumentSummary) -> Result<(), String> {
        let word = self.name.rsplit([' ', '_', '-']).next().unwrap_or_default();
        let is_unit = match &definition.unit {
            Some(unit) => normalize_name(unit) == normalize_name(word),
            None => definition.is_number && word != self.name && word.chars().skip(1).any(char::is_uppercase),
        };
        let has_mixed_case = self.name.contains(char::is_uppercase) && self.name.contains(char::is_lowercase);
        if is_unit && has_mixed_case && self.name != definition.name { check_scale(word, definition) } else { Ok(()) }
    }

    fn get_text(&self, definition: &ArgumentSummary) -> &str {
        if definition.is_number { &self.number_text } else { &self.text }
    }
}

/// Fails if `unit` differs from the argument's, or else from the end of its name, in a letter whose case is a scale:
/// milli or mega, bit or byte.
fn check_scale(unit: &str, definition: &ArgumentSummary) -> Result<(), String> {
    let name = &definition.name;
    let select_letters = |text: &str| String::from_iter(text.matches(['m', 'M', 'b', 'B']));
    if select_letters(definition.unit.as_ref().unwrap_or(name)).ends_with(&select_letters(unit)) {
        return Ok(());
    }
    Err(format!("the header gives {name} in {unit:?}, which may not be its unit; if it is, name the column {name}"))
}

/// Case is significant, as in mW and MW.
fn normalize_unit(unit: &str) -> String {
    unit.replace('°', "deg").replace("degrees", "deg").replace("degree", "deg")
}
