//! The notations of UTC in pass lists and orbit messages.

use jiff::{Timestamp, civil::DateTime, tz::Offset};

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

/// Parses a date and a time of day. A text without an offset is UTC.
pub fn parse_timestamp(text: &str) -> Result<Timestamp, String> {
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

/// Does what [`parse_timestamp`] does, and returns Unix seconds.
pub fn parse_utc_timestamp(text: &str) -> Result<i64, String> {
    parse_timestamp(text).map(|timestamp| timestamp.as_second())
}
