//! Two-line element sets, each with or without a name line.
//!
//! Only the fields that SGP4 needs are read. Catalogs leave others blank, which the parser of the `sgp4` crate refuses.

use crate::ElementSet;
use crate::elements::{InvalidElementSet, ParsedElementSet, check_ephemeris_type, check_range};
use jiff::SignedDuration;
use jiff::tz::Offset;
use std::collections::BTreeSet;
use std::ops::Range;

const LINE_LENGTH: usize = 69;
/// A longer line that starts like an element line is one, and no name.
const MAX_NAME_LENGTH: usize = 24;
/// An element line has at least this many digits, even if its columns are damaged.
const MIN_ELEMENT_DIGIT_COUNT: usize = 30;
/// The decimal places of the epoch in line 1, and of the mean motion in line 2.
const FRACTION_DIGIT_COUNT: usize = 8;
/// What a catalog returns instead of an element set.
const MISSING_ELEMENTS_TEXT: &str = "No GP data found";
const END_MARKERS: [&str; 2] = ["NNNN", "END"];
const CATALOG_NUMBER: Range<usize> = 2..7;
/// The indexes of the spaces between the fields of each line.
const SEPARATOR_INDEXES: [&[usize]; 2] = [&[1, 8, 17, 32, 43, 52, 61, 63], &[1, 7, 16, 25, 33, 42, 51]];
/// The first digit of an Alpha-5 catalog number. The letters I and O are not used.
const ALPHA_5_DIGITS: &str = "0123456789ABCDEFGHJKLMNPQRSTUVWXYZ";

/// The text of a line and its number in the file.
type Line<'a> = (&'a str, usize);

pub(crate) fn is_element_line(line: &str) -> bool {
    line.len() > MAX_NAME_LENGTH && (line.starts_with("1 ") || line.starts_with("2 "))
}

pub(crate) fn parse_lines(text: &str) -> Result<Vec<ParsedElementSet>, String> {
    // Web pages keep the columns with no-break spaces.
    let text = text.replace('\u{a0}', " ");
    let lines = text.lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty() && !line.starts_with('#'));
    let lines = Vec::from_iter(lines);
    let mut lines = remove_bulletin_text(&lines).iter().copied();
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
    Ok(element_sets)
}

/// Removes a bulletin's header and trailer. A last line that can be a name stays, since it shows a truncated file.
fn remove_bulletin_text<'a, 'b>(lines: &'a [Line<'b>]) -> &'a [Line<'b>] {
    let Some(first_index) = lines.iter().position(|(line, _)| has_element_data(line)) else { return lines };
    let is_trailer = |(line, _): &&Line<'_>| {
        let is_end_marker = line.starts_with('/')
            || !line.contains(char::is_alphanumeric)
            || END_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(line));
        !has_element_data(line) && (is_end_marker || line.len() > MAX_NAME_LENGTH && !line.starts_with("0 "))
    };
    let start_index = first_index - usize::from(has_first_name(lines, first_index));
    let end_index = lines.len() - lines.iter().rev().take_while(is_trailer).count();
    let name_index = find_name_without_elements(&lines[..start_index], &lines[start_index..end_index]);
    &lines[name_index.unwrap_or(start_index)..end_index]
}

/// Also true for a damaged element line, whose omission would renumber the satellites. False for a bulletin's legend.
fn has_element_data(line: &str) -> bool {
    let has_line_number = line.starts_with("1 ") || line.starts_with("2 ");
    let has_many_digits = line.bytes().filter(u8::is_ascii_digit).count() >= MIN_ELEMENT_DIGIT_COUNT;
    let has_long_fraction =
        line.split('.').skip(1).any(|text| text.bytes().take_while(u8::is_ascii_digit).count() >= FRACTION_DIGIT_COUNT);
    let has_time_of_day = line.matches(':').count() >= 2;
    (has_line_number && parse_catalog_number(line).is_some())
        || (has_many_digits && has_long_fraction && !has_time_of_day)
}

/// Returns the index of a line of `header` that stands for a satellite without elements, such as a name that differs from one
/// in `body` only by its digits.
fn find_name_without_elements(header: &[Line<'_>], body: &[Line<'_>]) -> Option<usize> {
    let remove_digits = |text: &str| text.replace(|letter: char| letter.is_ascii_digit(), "");
    let names = BTreeSet::from_iter(
        body.iter().filter(|(text, _)| !has_element_data(text)).map(|(text, _)| remove_digits(text)),
    );
    header.iter().position(|(text, _)| {
        text.starts_with("0 ") || *text == MISSING_ELEMENTS_TEXT || names.contains(&remove_digits(text))
    })
}

/// Returns whether the line before the element line at `first_index` is a name, and not the end of a header.
fn has_first_name(lines: &[Line<'_>], first_index: usize) -> bool {
    let Some(&(text, line_number)) = lines[..first_index].last().filter(|(text, _)| !is_element_line(text)) else {
        return false;
    };
    let last_index = lines.iter().rposition(|(line, _)| has_element_data(line)).unwrap_or(first_index);
    if text.starts_with("0 ") || !lines[first_index..last_index].iter().all(|(line, _)| is_element_line(line)) {
        return true;
    }
    let has_name_format = text.chars().count() <= MAX_NAME_LENGTH && line_number + 1 == lines[first_index].1;
    let is_only_line = first_index == 1;
    let has_unnamed_sets = last_index > first_index + 1;
    if has_unnamed_sets { is_only_line && has_name_format } else { is_only_line || has_name_format }
}

/// Returns the five characters with which a TLE prints `number`, if it can.
pub(crate) fn format_catalog_number(number: u64) -> Option<String> {
    let first_digit = ALPHA_5_DIGITS.chars().nth((number / 10_000).try_into().ok()?)?;
    Some(format!("{first_digit}{:04}", number % 10_000))
}

fn parse_catalog_number(line: &str) -> Option<u64> {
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
        return Err(format!("line {number}: expected line {digit} of a TLE, or an OMM file; found `{text:.40}`"));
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
