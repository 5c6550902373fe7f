//! Times that operators write: mission seconds, RFC 3339, or a duration before or after now.

use orbital_contact_plan::{UtcScale, parse_duration};
use orbital_protocol::MissionTime;
use std::time::Duration;

/// Mission seconds further ahead of the clock than this are taken for a mistake, such as a Unix time.
const MAX_LEAD_MS: u64 = 10 * 365 * 86_400_000;

#[derive(Clone, Copy, Debug)]
pub enum TimeArgument {
    Mission(MissionTime),
    Utc(jiff::Timestamp),
    FromNow(Duration),
    Ago(Duration),
}

impl TimeArgument {
    /// Returns whether [`Self::resolve_time`] moves the time up to the mission's start.
    pub fn precedes_mission(self, utc: UtcScale, now: MissionTime) -> bool {
        !matches!(self, Self::Mission(_)) && self.resolve_time(utc, now) == Ok(MissionTime::ZERO)
    }

    /// Converts to mission time. A time before the mission's start becomes 0.
    pub fn resolve_time(self, utc: UtcScale, now: MissionTime) -> Result<MissionTime, String> {
        Ok(match self {
            Self::Mission(time) if time.get_ms_since(now) > MAX_LEAD_MS => {
                return Err(format!(
                    "{time} is more than 10 years after the mission time {now}; a number counts seconds from the \
                     mission's start, so write a Unix time as RFC 3339, as in 2031-05-04T12:00:00Z"
                ));
            }
            Self::Mission(time) => time,
            Self::Utc(timestamp) => utc.convert_timestamp(timestamp).unwrap_or(MissionTime::ZERO),
            Self::FromNow(delay) => now + delay,
            Self::Ago(age) => MissionTime(now.get_ms_since(MissionTime::ZERO + age)),
        })
    }
}

pub fn parse_time(text: &str) -> Result<TimeArgument, String> {
    let text = text.trim();
    let time = if text == "now" {
        Some(TimeArgument::FromNow(Duration::ZERO))
    } else if let Some(delay) = text.strip_prefix('+') {
        Some(TimeArgument::FromNow(parse_duration(delay)?))
    } else if let Some(age) = text.strip_prefix('-').or(text.strip_suffix("ago")) {
        Some(TimeArgument::Ago(parse_duration(age)?))
    } else if let Ok(seconds) = text.trim_start_matches("T+").trim_end_matches('s').parse() {
        (0.0..1e15).contains(&seconds).then(|| TimeArgument::Mission(MissionTime::from_fractional_seconds(seconds)))
    } else {
        text.parse().ok().map(TimeArgument::Utc)
    };
    time.ok_or_else(|| {
        "expected mission seconds (86400), RFC 3339 with a time zone (2031-05-04T12:00:00Z), `now`, or a duration \
         from now (+90min, -7d, '7d ago')"
            .to_owned()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mission starts at 2030-01-01T00:00:00Z, and its time is 10 days.
    fn resolve_seconds(text: &str) -> Result<u64, String> {
        Ok(parse_time(text)?.resolve_time(UtcScale::new(1_893_456_000_000), MissionTime::from_seconds(864_000))?.0
            / 1000)
    }

    #[test]
    fn resolve_each_time_notation() {
        let cases = [
            ("86400", 86_400),
            ("T+86400.000s", 86_400),
            ("2030-01-02T00:00:00Z", 86_400),
            ("2030-01-02 02:00:00+02:00", 86_400),
            ("2029-01-01T00:00:00Z", 0),
            ("now", 864_000),
            ("+2h", 871_200),
            ("-7d", 259_200),
            ("1week ago", 259_200),
            ("30d ago", 0),
        ];
        for (text, expected) in cases {
            assert_eq!(resolve_seconds(text).unwrap(), expected, "{text}");
        }
    }

    #[test]
    fn reject_unix_time_and_ambiguous_times() {
        assert!(resolve_seconds("1893456000").unwrap_err().to_string().contains("Unix time"));
        for text in ["2030-01-02T00:00:00", "2030-01-02", "7d", "-5", "NaN", ""] {
            assert!(resolve_seconds(text).is_err(), "{text}");
        }
    }
}
