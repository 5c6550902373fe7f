//! Finds the time zone or time system that a title, a comment or a column states for the times of a file.
//!
//! No time is converted: abbreviations are ambiguous, and so is a local time at the end of daylight saving time.

use crate::table::{Column, MINUS_SIGN, Qualifier, Row, Table, normalize_name};
use jiff::Timestamp;
use regex_lite::Regex;
use std::sync::LazyLock;

/// In the form of [`normalize_name`].
const UTC_NAMES: [&str; 17] = [
    "",
    "utc",
    "utcg",
    "etcperutc",
    "etcpergmt",
    "gmt",
    "ut",
    "z",
    "zulu",
    "0",
    "00",
    "0000",
    "utc0",
    "utc0000",
    "gmt0",
    "gmt0000",
    "coordinateduniversaltime",
];
const ZONE_COLUMNS: [&str; 11] = [
    "time_zone",
    "tz",
    "utc_offset",
    "gmt_offset",
    "tz_offset",
    "time_system",
    "time_scale",
    "time_standard",
    "time_reference",
    "time_base",
    "zone",
];
const ZONE_QUALIFIER: Qualifier = Qualifier {
    words: &["zone", "timezone", "tz"],
    neutral_values: &UTC_NAMES,
    remedy: "write the times in UTC or with an offset, and remove the column",
};

/// Time systems that differ from UTC by leap seconds. A satellite may be named GPS, so that word needs a context.
const TIME_SYSTEM_PATTERN: &str = r"\b(TAI|GPST|TDB|TDT|TCB|TCG|BDT|SCLK)\b|^(GPS|TT)$|[(\[](GPS|TT)[)\]]|(?i:\b(gps|tai|tt|atomic|terrestrial|ephemeris|galileo|beidou)[ _-]time|\b(times?|system|scale|in)\W+(gps|tai|tt)\b)";
/// A label, and the value that follows it.
const LABEL_PATTERN: &str = r"(?i)\b(?:(?:time[ _-]?(?:zone|system|scale|standard|base|reference)|tz|zeitzone|fuseau horaire|zona horaria|(?:utc|gmt)[ _]offset)\b(?:\s+(?:is|used|of all times)\b)?|(?:times|timestamps)\s+(?:are\s+)?(?:(?:given|shown|listed|displayed|expressed)\s+)?in\b)[\s:=(\[]*([\w/+:-]+)";
/// Values of a label that are no other zone than UTC, besides [`UTC_NAMES`].
const NEUTRAL_VALUES: [&str; 9] =
    ["coordinated", "universal", "greenwich", "seconds", "s", "mission", "iso", "iso8601", "this"];
const OFFSET_PATTERN: &str =
    r"\b(?i:UTC|GMT|UT|Z)(?:[+-]| [+-]|\s?[+]\s)(\d{1,2}(?:[:.]?\d\d?)?)\b|(?:^|[\s(\[=])[+-]([01]\d:?(?:00|30|45))\b";
const ZONE_PATTERNS: [&str; 5] = [
    // The areas of the IANA time zone database.
    r"(?i)\b(Africa|America|Antarctica|Arctic|Asia|Atlantic|Australia|Europe|Indian|Pacific|US|Canada|Brazil|Chile|Mexico)/[a-z][\w/-]+",
    r"\b([ECMP][SD]?T|[AN][SD]T|AK[SD]T|H[SD]T|[ECMP]ST\d[ECMP]DT|[CEM]ES?T|WET|WEST|MES?Z|BST|I[SD]T|MSK|TRT|[JK]ST|HKT|SGT|MYT|PHT|PKT|NPT|ICT|WIB|WITA?|GST|IR[SD]T|A[CEW][SD]?T|NZ[SD]?T|ChST|SST|SAST|[CEW]AT|BRS?T|ART|CLS?T|COT|PET|UYT|VET|LT)\b",
    r"(?i)[(\[]([ecmp][sd]t|[ce]es?t|bst|ist|jst|ae[sd]t)[)\]]",
    r"(?i)\b(eastern|central|mountain|pacific|atlantic|alaskan?|hawaii(an)?|european?|standard|daylight|savings?|summer|winter|station|site|ship|london|uk|paris|berlin|moscow|india|beijing|china|singapore|tokyo|japan|korea|sydney|zealand|york)[ -]time\b",
    r"(?i)\b(local|locale|lokal|lokalzeit|ortszeit|localtime)\b",
];

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

static TIME_SYSTEM: LazyLock<Regex> = LazyLock::new(|| compile_pattern(TIME_SYSTEM_PATTERN));
static LABEL: LazyLock<Regex> = LazyLock::new(|| compile_pattern(LABEL_PATTERN));
static OFFSET: LazyLock<Regex> = LazyLock::new(|| compile_pattern(OFFSET_PATTERN));
static ZONES: LazyLock<[Regex; 5]> = LazyLock::new(|| ZONE_PATTERNS.map(compile_pattern));

/// A statement that the times of a file are not in UTC.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StatedZone {
    /// A time with its own offset is still unambiguous.
    TimeZone(String),
    /// No offset in a time expresses the difference.
    TimeSystem(String),
}

impl StatedZone {
    /// Searches free text, such as a title.
    fn find_in_text(text: &str) -> Option<Self> {
        let text = &text.replace(MINUS_SIGN, "-").replace('\u{a0}', " ");
        if let Some(found) = TIME_SYSTEM.find(text) {
            return Some(Self::TimeSystem(found.as_str().to_owned()));
        }
        let is_nonzero = |digits: regex_lite::Match| digits.as_str().contains(|digit| ('1'..='9').contains(&digit));
        let offset = OFFSET.captures_iter(text).find(|groups| groups.iter().skip(1).flatten().any(is_nonzero));
        let is_other_zone = |value: &regex_lite::Match| {
            let name = normalize_name(value.as_str());
            !UTC_NAMES.contains(&name.as_str()) && !NEUTRAL_VALUES.contains(&name.as_str())
        };
        (offset.and_then(|groups| groups.get(0)))
            .or_else(|| ZONES.iter().find_map(|pattern| pattern.find(text)))
            .or_else(|| LABEL.captures_iter(text).filter_map(|groups| groups.get(1)).find(is_other_zone))
            .map(|found| Self::TimeZone(found.as_str().trim_start_matches([' ', '(', '[', '=']).to_owned()))
    }

    /// Searches the title rows, and the remarks in the header: names of columns without a value.
    pub fn list_in_titles(table: &Table) -> Vec<Self> {
        // A label and its value may be in adjacent cells.
        let titles = table.title_rows.iter().map(|row| Vec::from_iter(row.list_fields()).join(" "));
        let remarks = table.list_empty_columns().map(str::to_owned);
        titles.chain(remarks).filter_map(|text| Self::find_in_text(text.trim())).collect()
    }

    /// Searches a comment. Comments have any subject, so one counts only if it mentions time.
    pub fn find_in_comment(comment: &str) -> Option<Self> {
        let lowercase = comment.to_lowercase();
        let mentions_time = ["time", "zone", "tz", "utc", "gmt"].iter().any(|word| lowercase.contains(word));
        mentions_time.then(|| Self::find_in_text(comment)).flatten()
    }

    /// Parses a field of a column that holds nothing but the zone. Returns `None` for UTC.
    fn parse_field(field: &str) -> Option<Self> {
        if UTC_NAMES.contains(&normalize_name(field).as_str()) {
            return None;
        }
        let name = field.to_owned();
        Some(if TIME_SYSTEM.is_match(&field.to_uppercase()) { Self::TimeSystem(name) } else { Self::TimeZone(name) })
    }

    /// Refuses the date and time `time` unless it is unambiguous despite this statement.
    pub fn check_time(&self, time: &str) -> Result<(), String> {
        match self {
            Self::TimeZone(_) if time.parse::<Timestamp>().is_ok() || time.ends_with('Z') || time.ends_with("UTC") => {
                Ok(())
            }
            Self::TimeZone(zone) => Err(format!(
                "the file states the time zone `{zone:.40}` for `{time:.40}`; write the time with its offset, as in \
                 2031-05-04T08:00:00-04:00, or remove that statement if the times are UTC"
            )),
            Self::TimeSystem(system) => Err(format!(
                "the file states the time zone `{system:.40}` for `{time:.40}`, and that time system differs from UTC \
                 by leap seconds; convert the times to UTC, and remove that statement"
            )),
        }
    }
}

/// What the titles, the header and the zone column of a table state.
pub struct TableZones {
    column: Column,
    title_zones: Vec<StatedZone>,
}

impl TableZones {
    pub fn find_in_table(table: &Table) -> Result<Self, String> {
        let column = table.find_column(&ZONE_COLUMNS)?;
        table.reject_qualifiers(&[column], &[ZONE_QUALIFIER])?;
        Ok(Self { column, title_zones: StatedZone::list_in_titles(table) })
    }

    /// Refuses the date and time `time` of `row` if it may not be UTC. The row's own zone precedes a title's.
    pub fn check_time(&self, row: &Row, time: &str) -> Result<(), String> {
        match row.get_field(self.column) {
            "" => self.title_zones.iter().try_for_each(|zone| zone.check_time(time)),
            field => StatedZone::parse_field(field).map_or(Ok(()), |zone| zone.check_time(time)),
        }
    }
}
