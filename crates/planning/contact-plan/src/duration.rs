//! Durations as operators write them.

use std::time::Duration;

/// Parses a text such as `90s`, `5min` or `1h 30m`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    // humantime reads `M` as months, and joins digits across spaces.
    if text.split(|letter: char| !letter.is_alphabetic()).any(|unit| unit == "M") {
        return Err(format!("the unit M in `{text:.40}` is ambiguous; write min or months"));
    }
    let words = Vec::from_iter(text.split_whitespace());
    let is_digit = |letter: char| letter.is_ascii_digit();
    if words.windows(2).any(|pair| pair[0].ends_with(is_digit) && pair[1].starts_with(is_digit)) {
        return Err(format!("a number in `{text:.40}` has no unit"));
    }
    humantime::parse_duration(text.trim()).map_err(|error| error.to_string())
}
