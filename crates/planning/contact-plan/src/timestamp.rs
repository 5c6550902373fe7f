//! The notations of UTC in pass lists and orbit messages.

use jiff::{Timestamp, civil::DateTime, tz::Offset};
use std::borrow::Cow;

/// ION, spreadsheets, the day-of-year codes of CCSDS 301.0 and of station schedules, and the reports of STK and GMAT.
const FORMATS: [&str; 11] = [
    "%Y/%m/%d-%H:%M:%S%.f",
    "%Y/%m/%d %H:%M:%S%.f",
    "%Y/%m/%d %H:%M",
    "%Y-%jT%H:%M:%S%.f",
    "%Y-%j %H:%M:%S%.f",
    "%Y-%j/%H:%M:%S%.f",
    "%Y/%j %H:%M:%S%.f",
    "%Y/%j-%H:%M:%S%.f",
    "%Y:%j:%H:%M:%S%.f",
    "%d %b %Y %H:%M:%S%.f",
    "%d-%b-%Y %H:%M:%S%.f",
];
/// An earlier year is an abbreviation, or the day of a date in another order.
const MIN_YEAR: i16 = 1000;
const MAX_FRACTION_DIGIT_COUNT: usize = 9;

/// Parses a date and a time of day. A text without an offset is UTC.
pub fn parse_timestamp(text: &str) -> Result<Timestamp, String> {
    let text = &*truncate_fraction(text);
    if let Ok(timestamp) = text.parse() {
        return Ok(timestamp);
    }
    let local = text.strip_suffix("UTC").or(text.strip_suffix('Z')).unwrap_or(text).trim_end();
    // The ISO 8601 parser would accept a date alone, and discard an offset or a time zone in brackets.
    let is_local_time = local.contains(':') && !local.contains('[') && local.parse::<Timestamp>().is_err();
    let iso_time = if is_local_time { local.parse().ok() } else { None };
    (iso_time.or_else(|| FORMATS.iter().find_map(|format| DateTime::strptime(format, local).ok())))
        .filter(|time| time.year() >= MIN_YEAR)
        .and_then(|time| Offset::UTC.to_timestamp(time).ok())
        .ok_or_else(|| {
            format!(
                "timestamp `{text:.40}` is not a valid UTC time such as 2031-05-04T12:00:00Z, 2031/05/04-12:00:00, \
                 2031-124T12:00:00 or 4 May 2031 12:00:00"
            )
        })
}

/// Removes the digits below a nanosecond, which CCSDS 502.0 and RFC 3161 allow and the parsers refuse.
pub fn truncate_fraction(text: &str) -> Cow<'_, str> {
    let Some((seconds, fraction)) = text.rsplit_once('.') else { return text.into() };
    let suffix = fraction.trim_start_matches(|character: char| character.is_ascii_digit());
    if fraction.len() - suffix.len() <= MAX_FRACTION_DIGIT_COUNT {
        return text.into();
    }
    format!("{seconds}.{}{suffix}", &fraction[..MAX_FRACTION_DIGIT_COUNT]).into()
}

/// Does what [`parse_timestamp`] does, and returns Unix seconds.
pub fn parse_utc_timestamp(text: &str) -> Result<i64, String> {
    parse_timestamp(text).map(|timestamp| timestamp.as_second())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignore_digits_below_a_nanosecond() {
        for text in [
            "2031-05-04T12:00:00.123456789012",
            "2031-124T12:00:00.1234567890Z",
            "2031-05-04T13:00:00.1234567891+01:00",
        ] {
            assert_eq!(parse_timestamp(text), Ok("2031-05-04T12:00:00.123456789Z".parse().unwrap()));
        }
    }
}
