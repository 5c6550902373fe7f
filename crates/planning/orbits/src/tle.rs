//! Two-line element sets, each with or without a name line.

use crate::ElementSet;
use crate::elements::check_ephemeris_type;
use jiff::Timestamp;

const LINE_LENGTH: usize = 69;
/// A longer line that starts like an element line is one, and no name.
const MAX_NAME_LENGTH: usize = 24;

pub(crate) fn is_element_line(line: &str) -> bool {
    line.len() > MAX_NAME_LENGTH && (line.starts_with("1 ") || line.starts_with("2 "))
}

pub(crate) fn parse_lines(text: &str) -> Result<Vec<ElementSet>, String> {
    // Web pages keep the columns with no-break spaces.
    let text = text.replace('\u{a0}', " ");
    let mut lines = text.lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty() && !line.starts_with('#'));
    let mut element_sets = Vec::new();
    while let Some((line, line_number)) = lines.next() {
        let name = (!is_element_line(line)).then(|| line.strip_prefix("0 ").unwrap_or(line).trim().to_owned());
        let first = if name.is_some() { lines.next() } else { Some((line, line_number)) };
        let first = check_line(first, '1', line_number)?;
        let second = check_line(lines.next(), '2', first.1)?;
        let elements = sgp4::Elements::from_tle(name, first.0.as_bytes(), second.0.as_bytes());
        let elements = elements.map_err(|error| error.to_string()).and_then(convert_elements);
        element_sets.push(elements.map_err(|reason| format!("lines {} and {}: {reason}", first.1, second.1))?);
    }
    Ok(element_sets)
}

fn check_line(line: Option<(&str, usize)>, digit: char, previous_number: usize) -> Result<(&str, usize), String> {
    let (text, number) =
        line.ok_or_else(|| format!("line {previous_number}: the file ends before line {digit} of a TLE"))?;
    if !text.starts_with(digit) {
        return Err(format!("line {number}: expected line {digit} of a TLE, or an OMM file; found `{text:.40}`"));
    }
    if text.len() != LINE_LENGTH || !text.is_ascii() {
        return Err(format!(
            "line {number}: a TLE line has {LINE_LENGTH} ASCII characters; this has {} bytes",
            text.len()
        ));
    }
    // The `sgp4` crate subtracts from this byte without a check, which panics under overflow checks.
    if !text.ends_with(|letter: char| letter.is_ascii_digit()) {
        return Err(format!("line {number}: the checksum is not a digit"));
    }
    Ok((text, number))
}

fn convert_elements(elements: sgp4::Elements) -> Result<ElementSet, String> {
    check_ephemeris_type(elements.ephemeris_type)?;
    let epoch = Timestamp::from_microsecond(elements.datetime.and_utc().timestamp_micros());
    ElementSet {
        name: elements.object_name,
        catalog_number: Some(elements.norad_id),
        epoch: epoch.map_err(|error| error.to_string())?,
        revolutions_per_day: elements.mean_motion,
        eccentricity: elements.eccentricity,
        inclination_deg: elements.inclination,
        right_ascension_deg: elements.right_ascension,
        argument_of_perigee_deg: elements.argument_of_perigee,
        mean_anomaly_deg: elements.mean_anomaly,
        drag_term: elements.drag_term,
    }
    .validate_ranges()
}
