//! Two-line element sets, each with or without a name line.
//!
//! Only the fields that SGP4 needs are read. Catalogs leave others blank, which the parser of the `sgp4` crate refuses.

use crate::ElementSet;
use crate::bulletin::{find_ambiguous_name, find_body, list_lines, normalize_text};
use crate::elements::{InvalidElementSet, ParsedElementSet, check_ephemeris_type, check_range, parse_designator};
use crate::omm::Fields;
use jiff::SignedDuration;
use jiff::tz::Offset;
use orbital_contact_plan::table::normalize_name;
use std::ops::Range;

const LINE_LENGTH: usize = 69;
/// A longer line that starts like an element line is one, and no name.
pub(crate) const MAX_NAME_LENGTH: usize = 24;
const CATALOG_NUMBER: Range<usize> = 2..7;
/// The indexes of the spaces between the fields of each line.
const SEPARATOR_INDEXES: [&[usize]; 2] = [&[1, 8, 17, 32, 43, 52, 61, 63], &[1, 7, 16, 25, 33, 42, 51]];
/// The first digit of an Alpha-5 catalog number. The letters I and O are not used.
const ALPHA_5_DIGITS: &str = "0123456789ABCDEFGHJKLMNPQRSTUVWXYZ";

/// The keys of an object's name in a record, in the form of [`normalize_name`].
const NAME_KEYS: [&str; 8] =
    ["tle0", "line0", "tleline0", "objectname", "satname", "satellitename", "name", "satellite"];

/// The text of a line and its number in the file.
pub(crate) type Line<'a> = (&'a str, usize);

pub(crate) fn is_element_line(line: &str) -> bool {
    line.len() > MAX_NAME_LENGTH && (line.starts_with("1 ") || line.starts_with("2 "))
}

/// With `has_selection`, the numbers of the satellites do not depend on their order in the file.
pub(crate) fn parse_lines(text: &str, has_selection: bool) -> Result<Vec<ParsedElementSet>, String> {
    let text = normalize_text(text);
    let lines = list_lines(&text);
    let body_range = find_body(&lines);
    let (header, body) = lines[..body_range.end].split_at(body_range.start);
    let mut lines = body.iter().copied();
    let mut element_sets = Vec::new();
    while let Some((line, line_number)) = lines.next() {
        let name = (!is_element_line(line)).then(|| line.strip_prefix("0 ").unwrap_or(line).trim().to_owned());
        let first = if name.is_some() { lines.next() } else { Some((line, line_number)) };
        let first = expect_line(first, '1', line_number)?;
        let second = expect_line(lines.next(), '2', first.1)?;
        element_sets.push(parse_element_set(name.clone(), first, second).map_err(|reason| {
            let catalog_numbers = [first, second].iter().filter_map(|(text, _)| parse_catalog_number(text)).collect();
            InvalidElementSet { name, catalog_numbers, reason }
        }));
    }
    if !has_selection && let Some((name, number)) = find_ambiguous_name(header, body) {
        return Err(format!(
            "line {number}: `{}` is either a header or the name of a satellite without elements, and the numbers of the \
             satellites depend on which; add its elements, start each header line with `#`, or number the satellites with --names",
            name.escape_debug()
        ));
    }
    Ok(element_sets)
}

/// Parses a JSON object or a CSV row with one TLE in its values. Returns `None` if it has no element line.
pub(crate) fn parse_record(fields: &Fields, location: &str) -> Option<ParsedElementSet> {
    let lines = Vec::from_iter(fields.iter().flat_map(|(_, value)| value.lines()).map(str::trim));
    let mut element_lines = Vec::from_iter(lines.iter().copied().filter(|line| is_element_line(line)));
    element_lines.sort_unstable();
    element_lines.dedup();
    let find_name = |name_key: &&str| {
        let (_, value) = fields.iter().find(|(key, value)| normalize_name(key) == *name_key && !value.is_empty())?;
        Some(value.trim())
    };
    // A value or a list may have all three lines.
    let (tle_key, _) = fields.iter().find(|(_, value)| value.lines().map(str::trim).any(is_element_line))?;
    let first_line = fields.iter().find(|(key, _)| key == tle_key).and_then(|(_, value)| value.lines().next());
    let name = NAME_KEYS.iter().find_map(find_name).or(first_line.map(str::trim).filter(|line| !is_element_line(line)));
    let name = name.map(|name| name.strip_prefix("0 ").unwrap_or(name).trim().to_owned());
    let result = match element_lines[..] {
        [first, second] if first.starts_with('1') && second.starts_with('2') => {
            parse_element_set(name.clone(), (first, 1), (second, 2))
        }
        _ => Err("expected one line 1 and one line 2 of a TLE".to_owned()),
    };
    let catalog_numbers = element_lines.into_iter().filter_map(parse_catalog_number).collect();
    Some(result.map_err(|reason| InvalidElementSet { name, catalog_numbers, reason: format!("{location}: {reason}") }))
}

/// Returns the five characters with which a TLE prints `number`, if it can.
pub(crate) fn format_catalog_number(number: u64) -> Option<String> {
    let first_digit = ALPHA_5_DIGITS.chars().nth((number / 10_000).try_into().ok()?)?;
    Some(format!("{first_digit}{:04}", number % 10_000))
}

pub(crate) fn parse_catalog_number(line: &str) -> Option<u64> {
    let field = line.get(CATALOG_NUMBER)?;
    let parse_alpha_5 = || {
        let (letter, digits) = field.split_at_checked(1)?;
        Some(ALPHA_5_DIGITS.find(letter)? as u64 * 10_000 + digits.parse::<u64>().ok()?)
    };
    field.trim_start().parse().ok().or_else(parse_alpha_5)
}

fn expect_line(line: Option<Line<'_>>, digit: char, previous_number: usize) -> Result<Line<'_>, String> {
    let (text, number) =
        line.ok_or_else(|| format!("line {previous_number}: the file ends before line {digit} of a TLE"))?;
    if !text.starts_with(digit) {
        return Err(format!(
            "line {number}: expected line {digit} of a TLE, or an OMM or OEM file; found `{text:.40}`; a remark must start with `#`"
        ));
    }
    Ok((text, number))
}

fn check_layout(text: &str, separator_indexes: &[usize]) -> Result<(), String> {
    if text.len() != LINE_LENGTH || !text.is_ascii() {
        return Err(format!("a TLE line has {LINE_LENGTH} ASCII characters; this has {} bytes", text.len()));
    }
    let (fields, checksum) = text.split_at(LINE_LENGTH - 1);
    let checksum: u32 = checksum.parse().map_err(|_| "the checksum is not a digit")?;
    let sum: u32 = fields.chars().map(|letter| letter.to_digit(10).unwrap_or((letter == '-').into())).sum();
    if sum % 10 != checksum {
        return Err(format!("the checksum is {checksum}, expected {}", sum % 10));
    }
    match separator_indexes.iter().find(|&&index| text.as_bytes()[index] != b' ') {
        Some(index) => Err(format!("column {} is not a space", index + 1)),
        None => Ok(()),
    }
}

fn parse_element_set(name: Option<String>, first: Line, second: Line) -> Result<ElementSet, String> {
    for ((text, number), separator_indexes) in [first, second].into_iter().zip(SEPARATOR_INDEXES) {
        check_layout(text, separator_indexes).map_err(|reason| format!("line {number}: {reason}"))?;
    }
    parse_fields(name, first.0, second.0).map_err(|reason| format!("lines {} and {}: {reason}", first.1, second.1))
}

fn parse_fields(name: Option<String>, first: &str, second: &str) -> Result<ElementSet, String> {
    let catalog_number = parse_catalog_number(first);
    if catalog_number.is_none() || catalog_number != parse_catalog_number(second) {
        let [first, second] = [first, second].map(|line| &line[CATALOG_NUMBER]);
        return Err(format!("expected the same catalog number in both lines, found `{first}` and `{second}`"));
    }
    check_ephemeris_type(parse_field("ephemeris type", &first[62..63].replace(' ', "0"))?)?;
    ElementSet {
        name,
        catalog_number,
        designator: parse_designator(&first[9..17]),
        epoch: parse_epoch(&first[18..32])?,
        drag_term: parse_drag_term(&first[53..61])?,
        inclination_deg: parse_field("inclination", &second[8..16])?,
        right_ascension_deg: parse_field("right ascension", &second[17..25])?,
        eccentricity: f64::from(parse_field::<u32>("eccentricity", &second[26..33].replace(' ', "0"))?) / 1e7,
        argument_of_perigee_deg: parse_field("argument of perigee", &second[34..42])?,
        mean_anomaly_deg: parse_field("mean anomaly", &second[43..51])?,
        revolutions_per_day: parse_field("mean motion", &second[52..63])?,
    }
    .validate_ranges()
}

fn parse_field<T: std::str::FromStr>(name: &str, field: &str) -> Result<T, String> {
    field.trim().parse().map_err(|_| format!("{name} `{field}` is not a number"))
}

/// The field has two digits of a year from 1957 to 2056, and the day of the year with its fraction.
fn parse_epoch(field: &str) -> Result<jiff::Timestamp, String> {
    let year = i16::from(parse_field::<u8>("epoch year", &field[..2])?);
    let year = year + if year < 57 { 2000 } else { 1900 };
    let day = check_range("epoch day", parse_field("epoch day", &field[2..])?, 0.0..=367.0)?;
    let elapsed = SignedDuration::from_micros(((day - 1.0) * 86_400e6).round() as i64);
    let time = jiff::civil::date(year, 1, 1).at(0, 0, 0, 0) + elapsed;
    Offset::UTC.to_timestamp(time).map_err(|error| error.to_string())
}

/// `-12345-6` is -0.12345e-6. An exponent of two digits takes the column of the sign, and a blank field is 0.
fn parse_drag_term(field: &str) -> Result<f64, String> {
    let text = field.trim();
    let digits = text.strip_prefix(['+', '-']).unwrap_or(text);
    if digits.bytes().all(|digit| digit == b'0') {
        return Ok(0.0);
    }
    let sign = &text[..text.len() - digits.len()];
    let parts = digits.rfind(['+', '-', ' ']).map(|index| digits.split_at(index));
    let number =
        parts.and_then(|(mantissa, exponent)| format!("{sign}0.{mantissa:0>5}e{}", exponent.trim()).parse().ok());
    number.ok_or_else(|| format!("B* `{field}` is not a number such as 12345-4"))
}
