//! Separates the TLEs of a file from the header and the trailer of a bulletin.

use crate::tle::{Line, MAX_NAME_LENGTH, is_element_line, parse_catalog_number};
use orbital_contact_plan::{NodeId, NodeNames};
use std::collections::BTreeSet;
use std::ops::Range;

/// An element line has at least this many digits, even if its columns are damaged.
const MIN_ELEMENT_DIGIT_COUNT: usize = 30;
/// The decimal places of the epoch in line 1, and of the mean motion in line 2.
const FRACTION_DIGIT_COUNT: usize = 8;
/// What a catalog returns instead of an element set.
const MISSING_ELEMENTS_TEXT: &str = "No GP data found";
/// The last line of the header of AMSAT's bulletins.
const HEADER_END_TEXT: &str = "TO ALL RADIO AMATEURS BT";
const END_MARKERS: [&str; 2] = ["NNNN", "END"];
const CLOSING_WORDS: [&str; 5] = ["regards", "thanks", "cheers", "sincerely", "best wishes"];
/// A name has fewer words, or else no lowercase letter or at most [`MAX_NAME_LENGTH`] characters.
const MIN_REMARK_WORD_COUNT: usize = 5;
/// A name with a colon has fewer words.
const MIN_LABEL_REMARK_WORD_COUNT: usize = 3;

/// Describes the lines that were skipped as a header, if the numbers of the satellites depend on that decision.
pub fn describe_skipped_header(text: &str, names: &NodeNames) -> Option<String> {
    let text = normalize_text(text);
    if names.list_nodes().any(NodeId::is_satellite) || !text.lines().map(str::trim).any(is_element_line) {
        return None;
    }
    let lines = list_lines(&text);
    let (header, body) = lines.split_at(find_body(&lines).start);
    let (last_line, number) = header.last()?;
    Some(format!(
        "the text up to line {number}, `{:.40}`, is read as a header, so satellite 1 starts at line {}; if it names a \
         satellite without elements, use --names",
        last_line.escape_debug().to_string(),
        body.first()?.1
    ))
}

/// Web pages keep the columns with no-break spaces.
pub(crate) fn normalize_text(text: &str) -> String {
    text.trim_start_matches('\u{feff}').replace('\u{a0}', " ")
}

/// Omits empty lines, comments, and the remarks after the first element line.
pub(crate) fn list_lines(text: &str) -> Vec<Line<'_>> {
    let mut has_elements = false;
    let mut lines = Vec::new();
    for (line, number) in text.lines().map(str::trim).zip(1..) {
        has_elements |= has_element_data(line);
        if !(line.is_empty() || line.starts_with('#') || has_elements && is_remark(line)) {
            lines.push((line, number));
        }
    }
    lines.truncate(find_signature(text, &lines).unwrap_or(lines.len()));
    lines
}

/// Returns whether `line` is prose or a rule, and thus no name.
fn is_remark(line: &str) -> bool {
    let word_count = line.split_whitespace().count();
    let is_prose = line.ends_with(['.', ',', '!', '?', ';'])
        || word_count >= MIN_LABEL_REMARK_WORD_COUNT && line.contains(':')
        || word_count >= MIN_REMARK_WORD_COUNT && line.len() > MAX_NAME_LENGTH;
    let is_text = is_prose && line.contains(char::is_lowercase) || !line.contains(char::is_alphanumeric);
    is_text && !line.starts_with("0 ") && !has_element_data(line)
}

/// Returns the index in `lines` from which the text after the last element line is the end of a mail.
fn find_signature(text: &str, lines: &[Line<'_>]) -> Option<usize> {
    let last_index = lines.iter().rposition(|(line, _)| has_element_data(line))?;
    let (closing_index, _) =
        (text.lines().map(str::trim).enumerate().skip(lines[last_index].1)).find(|(_, line)| {
            *line == "--"
                || is_remark(line) && line.ends_with(',')
                || CLOSING_WORDS.iter().any(|word| line.to_lowercase().contains(word))
        })?;
    Some(lines.partition_point(|(_, number)| *number <= closing_index))
}

/// Returns the indexes between the header and the trailer. A last line that can be a name stays, since it shows a truncated file.
pub(crate) fn find_body(lines: &[Line<'_>]) -> Range<usize> {
    let Some(first_index) = lines.iter().position(|(line, _)| has_element_data(line)) else { return 0..lines.len() };
    let is_trailer = |(line, _): &&Line<'_>| {
        let is_end_marker = line.starts_with('/')
            || !line.contains(char::is_alphanumeric)
            || END_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(line));
        !has_element_data(line) && (is_end_marker || line.len() > MAX_NAME_LENGTH && !line.starts_with("0 "))
    };
    let start_index = first_index - usize::from(has_first_name(lines, first_index));
    let end_index = lines.len() - lines.iter().rev().take_while(is_trailer).count();
    let name_index = find_name_without_elements(&lines[..start_index], &lines[start_index..end_index]);
    name_index.unwrap_or(start_index)..end_index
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
    let Some(&(text, line_number)) =
        lines[..first_index].last().filter(|(text, _)| !is_element_line(text) && !is_remark(text))
    else {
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

/// Returns the last line of `header` that has the format of the names in `body`, unless a known end of a header follows it.
pub(crate) fn find_ambiguous_name<'a>(header: &[Line<'a>], body: &[Line<'_>]) -> Option<Line<'a>> {
    let names = body.iter().filter(|(text, _)| !has_element_data(text) && !text.starts_with("0 "));
    let max_length = names.map(|(text, _)| text.chars().count()).max()?.max(MAX_NAME_LENGTH);
    let has_name_format = |(text, _): &Line<'_>| {
        text.chars().count() <= max_length
            && text.contains(char::is_alphabetic)
            && !text.contains(':')
            && !is_remark(text)
    };
    header.iter().rev().copied().take_while(|(text, _)| *text != HEADER_END_TEXT).find(has_name_format)
}
