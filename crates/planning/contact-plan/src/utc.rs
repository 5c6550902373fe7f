//! Converts between mission time and UTC, and formats both for people.

use jiff::Timestamp;
use orbital_protocol::{Genesis, MissionTime};
use serde_json::Value;

/// The JSON fields that hold a mission time, with or without the suffix `_ms`. So does every field that ends in `_at`.
const TIME_FIELDS: [&str; 9] = ["time", "not_before", "not_after", "from", "to", "start", "end", "expected", "late"];
/// Those of [`TIME_FIELDS`] from this index on can also name a log index or a node, so they need the suffix.
const FIRST_SUFFIXED_FIELD_INDEX: usize = 3;
const SIGNED_FIELDS: [&str; 5] = ["leaf", "order", "proof", "operation", "decoded"];

/// UTC is the mission's start plus the mission time. On an accelerated test clock it runs ahead of the wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UtcScale {
    mission_start_unix_ms: u64,
}

impl UtcScale {
    pub const fn new(mission_start_unix_ms: u64) -> Self {
        Self { mission_start_unix_ms }
    }

    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self::new(genesis.mission_start_unix_ms)
    }

    /// Returns `None` if `timestamp` is before the mission's start.
    pub fn convert_timestamp(self, timestamp: Timestamp) -> Option<MissionTime> {
        u64::try_from(timestamp.as_millisecond()).ok()?.checked_sub(self.mission_start_unix_ms).map(MissionTime)
    }

    /// Returns `None` after the year 9999.
    pub fn to_timestamp(self, time: MissionTime) -> Option<Timestamp> {
        Timestamp::from_millisecond(self.mission_start_unix_ms.checked_add(time.0)?.try_into().ok()?).ok()
    }

    /// Returns RFC 3339, with milliseconds unless they are 0. A time after the year 9999 stays a mission time.
    pub fn format_time(self, time: MissionTime) -> String {
        match self.to_timestamp(time) {
            Some(timestamp) if timestamp.subsec_millisecond() == 0 => timestamp.to_string(),
            Some(timestamp) => format!("{timestamp:.3}"),
            None => time.to_string(),
        }
    }

    /// Returns a text such as `2031-05-04T12:00:00Z (in 3 h 05 min)`.
    pub fn format_time_from(self, time: MissionTime, now: MissionTime) -> String {
        let distance = match time.0.abs_diff(now.0) {
            0..1000 => "now".to_owned(),
            distance_ms if time > now => format!("in {}", format_duration(distance_ms)),
            distance_ms => format!("{} ago", format_duration(distance_ms)),
        };
        format!("{} ({distance})", self.format_time(time))
    }

    /// Rounds up to a whole second of UTC, for an estimate.
    pub fn round_to_second(self, time: MissionTime) -> MissionTime {
        time.add_ms((2000 - self.mission_start_unix_ms % 1000 - time.0 % 1000) % 1000)
    }

    /// Serializes `value`, and applies [`Self::add_utc_fields`].
    pub fn to_json(self, value: &impl serde::Serialize) -> serde_json::Result<Value> {
        let mut value = serde_json::to_value(value)?;
        self.add_utc_fields(&mut value);
        Ok(value)
    }

    /// Adds `NAME_utc` beside each field `NAME` or `NAME_ms` that holds a mission time, at any depth of `value`.
    ///
    /// Clients compare and parse signed structures, so those stay unchanged and their times are added beside them.
    pub fn add_utc_fields(self, value: &mut Value) {
        match value {
            Value::Array(items) => items.iter_mut().for_each(|item| self.add_utc_fields(item)),
            Value::Object(fields) => {
                let unsigned = fields.iter_mut().filter(|(name, _)| !SIGNED_FIELDS.contains(&name.as_str()));
                unsigned.for_each(|(_, field)| self.add_utc_fields(field));
                let convert_field = |(name, field): (&String, &Value)| {
                    let time = MissionTime(field.as_u64()?);
                    let stem = find_time_stem(name)?;
                    let text = self.to_timestamp(time).map(|_| self.format_time(time));
                    Some((format!("{stem}_utc"), Value::from(text)))
                };
                let signed = SIGNED_FIELDS.iter().filter_map(|name| fields.get(*name)?.as_object()).flatten();
                let utc_fields: Vec<_> = signed.chain(&*fields).filter_map(convert_field).collect();
                fields.extend(utc_fields);
            }
            _ => {}
        }
    }
}

fn find_time_stem(name: &str) -> Option<&str> {
    let (stem, known_stems) = match name.strip_suffix("_ms") {
        Some(stem) => (stem, &TIME_FIELDS[..]),
        None => (name, &TIME_FIELDS[..FIRST_SUFFIXED_FIELD_INDEX]),
    };
    (stem.ends_with("_at") || known_stems.contains(&stem)).then_some(stem)
}

/// Returns the two largest units, rounded down, as in `45 s`, `3 h 05 min` or `2 d 4 h`.
pub fn format_duration(duration_ms: u64) -> String {
    let minutes = duration_ms / 60_000;
    match minutes {
        0 => format!("{} s", duration_ms / 1000),
        1..60 => format!("{minutes} min"),
        60..2880 => format!("{} h {:02} min", minutes / 60, minutes % 60),
        _ => format!("{} d {} h", minutes / 1440, minutes / 60 % 24),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    /// 2030-01-01T00:00:00Z.
    const UTC: UtcScale = UtcScale::new(1_893_456_000_000);

    #[test]
    fn convert_formatted_time_back_exactly() {
        for (time_ms, expected) in [(0, "2030-01-01T00:00:00Z"), (86_400_250, "2030-01-02T00:00:00.250Z")] {
            assert_eq!(UTC.format_time(MissionTime(time_ms)), expected);
            assert_eq!(UTC.convert_timestamp(expected.parse().unwrap()), Some(MissionTime(time_ms)));
        }
        assert_eq!(UTC.convert_timestamp("2029-12-31T23:59:59Z".parse().unwrap()), None);
        assert_eq!(UTC.format_time(MissionTime::MAX), MissionTime::MAX.to_string());
    }

    #[test]
    fn format_distance_from_now() {
        let now = MissionTime::from_seconds(3600);
        let cases = [(3600, "(now)"), (3555, "(45 s ago)"), (14_700, "(in 3 h 05 min)"), (190_800, "(in 2 d 4 h)")];
        for (time_s, expected) in cases {
            assert!(UTC.format_time_from(MissionTime::from_seconds(time_s), now).ends_with(expected), "{expected}");
        }
    }

    #[test]
    fn add_utc_only_beside_mission_times() {
        let mut value =
            json!({"items": [{"logged_at_ms": 1000, "tolerance_ms": 5, "start": 7, "late_ms": null}], "time": 0});
        let mut expected = value.clone();
        expected["items"][0]["logged_at_utc"] = "2030-01-01T00:00:01Z".into();
        expected["time_utc"] = "2030-01-01T00:00:00Z".into();
        UTC.add_utc_fields(&mut value);
        assert_eq!(value, expected);
        let expected = json!({"leaf": {"time_ms": 0}, "time_utc": "2030-01-01T00:00:00Z"});
        assert_eq!(UTC.to_json(&json!({"leaf": {"time_ms": 0}})).unwrap(), expected);
    }
}
