//! Converts between engineering values, raw numbers and their bits.

use crate::model::{Calibrator, CalibratorDirection, DataType, Meaning, Number, NumberEncoding, Scalar, ValidRange};
use itertools::Itertools;
use jiff::Timestamp;
use serde_json::Value;
use std::cmp::Ordering;
use std::fmt;
use std::ops::{Bound, RangeBounds, RangeInclusive};

pub const AMBIGUOUS_CALIBRATOR: &str =
    "the dictionary does not state its calibrators' direction in orbital:calibrators";
/// An error of this fraction of one raw count is due to floating-point arithmetic, not to rounding.
const MAX_COUNT_ERROR: f64 = 1e-6;

impl Number {
    /// Accepts a decimal number, or an integer after `0x`, `0o` or `0b`.
    pub fn parse(text: &str) -> Result<Self, String> {
        let lowercase = text.trim().to_ascii_lowercase();
        let parse_prefixed = |(prefix, radix)| u64::from_str_radix(lowercase.strip_prefix(prefix)?, radix).ok();
        let prefixed = [("0x", 16), ("0o", 8), ("0b", 2)].into_iter().find_map(parse_prefixed);
        let integer = prefixed.map(i128::from).or(lowercase.parse().ok()).map(Self::Integer);
        let float = lowercase.parse().ok().filter(|float: &f64| float.is_finite()).map(Self::Float);
        integer.or(float).ok_or_else(|| format!("expected a number such as 12, -0.5 or 0x1f, found {text:?}"))
    }

    pub fn to_float(self) -> f64 {
        match self {
            Self::Integer(integer) => integer as f64,
            Self::Float(float) => float,
        }
    }

    /// A float from 2^53 on is refused, because it may have been rounded.
    pub fn to_integer(self) -> Result<i128, String> {
        match self {
            Self::Integer(integer) => Ok(integer),
            Self::Float(float) if float.fract() == 0.0 && float.abs() < 2f64.powi(53) => Ok(float as i128),
            Self::Float(_) => Err(format!("expected an integer, found {self}")),
        }
    }

    pub fn to_value(self) -> Result<Value, String> {
        let number = match self {
            Self::Integer(integer) => serde_json::Number::from_i128(integer),
            Self::Float(float) => serde_json::Number::from_f64(float),
        };
        number.map(Value::Number).ok_or_else(|| format!("{self} is not a finite number"))
    }
}

impl PartialOrd for Number {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        match (self, other) {
            (Self::Integer(left), Self::Integer(right)) => left.partial_cmp(right),
            _ => self.to_float().partial_cmp(&other.to_float()),
        }
    }
}

impl PartialEq for Number {
    fn eq(&self, other: &Self) -> bool {
        self.partial_cmp(other) == Some(Ordering::Equal)
    }
}

impl fmt::Display for Number {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Integer(integer) => write!(formatter, "{integer}"),
            Self::Float(float) => write!(formatter, "{float:?}"),
        }
    }
}

impl fmt::Display for ValidRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_bound = |(bound, operator)| match bound {
            Bound::Included(limit) => Some(format!("{operator}= {limit}")),
            Bound::Excluded(limit) => Some(format!("{operator} {limit}")),
            Bound::Unbounded => None,
        };
        let bounds = [(self.bounds.0, '>'), (self.bounds.1, '<')].into_iter().filter_map(format_bound).join(" and ");
        write!(formatter, "{}{bounds}", if self.applies_to_raw_value { "raw value " } else { "" })
    }
}

impl DataType {
    /// Describes the violation if `value`, whose raw value is `raw`, is in none of the valid ranges.
    pub fn find_range_violation(&self, value: Number, raw: Number) -> Option<String> {
        if let Some(range) = &self.type_range
            && !range.bounds.contains(&value)
        {
            return Some(format!("{value} does not fit its type ({range})"));
        }
        let is_inside =
            |range: &ValidRange| range.bounds.contains(if range.applies_to_raw_value { &raw } else { &value });
        let is_valid = self.ranges.is_empty() || self.ranges.iter().any(is_inside);
        (!is_valid).then(|| format!("{value} is outside the valid range ({})", self.ranges.iter().join(", or ")))
    }
}

/// Returns a string without its quotes, and any other value as JSON.
pub fn format_plain(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

impl Calibrator {
    fn convert_to_raw(self, direction: CalibratorDirection, value: f64) -> f64 {
        match direction {
            CalibratorDirection::RawToEngineering => (value - self.intercept) / self.slope,
            CalibratorDirection::EngineeringToRaw => self.slope * value + self.intercept,
        }
    }

    fn convert_from_raw(self, direction: CalibratorDirection, raw: f64) -> f64 {
        match direction {
            CalibratorDirection::RawToEngineering => self.slope * raw + self.intercept,
            CalibratorDirection::EngineeringToRaw => (raw - self.intercept) / self.slope,
        }
    }

    /// Describes the engineering value of `raw` in each direction.
    pub fn describe_ambiguity(self, raw: Number) -> String {
        let [by_xtce, by_yamcs] = [CalibratorDirection::RawToEngineering, CalibratorDirection::EngineeringToRaw]
            .map(|direction| remove_arithmetic_error(self.convert_from_raw(direction, raw.to_float())));
        format!("{AMBIGUOUS_CALIBRATOR}, so the raw value {raw} means {by_xtce} by XTCE and {by_yamcs} by Yamcs")
    }
}

/// Rounds to 13 digits, which turns 0.30000000000000004 into 0.3.
fn remove_arithmetic_error(value: f64) -> f64 {
    format!("{value:.12e}").parse().unwrap_or(value)
}

/// Returns a text such as `10.0 A (raw 100)`.
pub fn append_raw_value(text: &str, raw: Number) -> String {
    format!("{text} (raw {raw})")
}

impl Scalar {
    /// Returns whether `decoded` is the value `given`. A float field may round a fraction to its precision.
    pub fn is_same_value(&self, given: &Value, decoded: &Value) -> bool {
        let [given, decoded] = [given, decoded].map(format_plain);
        let count_size = match self.meaning {
            Meaning::Enumeration(_) | Meaning::Boolean(_) => {
                return self.convert_to_raw(&given.into()) == self.convert_to_raw(&decoded.into());
            }
            Meaning::UnixTime { .. } => return given.parse::<Timestamp>().ok() == decoded.parse().ok(),
            Meaning::Number | Meaning::AmbiguousCalibrator(_) => 0.0,
            Meaning::Calibrated(calibrator, direction) => {
                Calibrator { intercept: 0.0, ..calibrator }.convert_from_raw(direction, 1.0).abs()
            }
        };
        let (Ok(given), Ok(decoded)) = (Number::parse(&given), Number::parse(&decoded)) else { return false };
        let is_single_precision = self.encoding == NumberEncoding::Ieee754 && self.size_bits == 32;
        let relative_tolerance = match (given, decoded) {
            (Number::Integer(given), Number::Integer(decoded)) => return given == decoded,
            (Number::Integer(integer), _) if integer as f64 as i128 != integer => return false,
            (Number::Integer(integer), _) if is_single_precision && count_size == 0.0 => {
                return given == decoded || integer as f32 as i128 == integer;
            }
            _ if is_single_precision => f32::EPSILON.into(),
            _ => 4.0 * f64::EPSILON,
        };
        let tolerance = relative_tolerance * given.to_float().abs() + MAX_COUNT_ERROR * count_size;
        (given.to_float() - decoded.to_float()).abs() <= tolerance
    }

    /// A label stands for its least raw value. `LABEL (raw 5)` selects another one.
    fn parse_label(&self, states: &[(String, RangeInclusive<i128>)], text: &str) -> Result<i128, String> {
        let find_selected_value = || {
            let (label, raw) = text.strip_suffix(')')?.rsplit_once(" (raw ")?;
            let raw = raw.parse().ok()?;
            states.iter().any(|(known, values)| known == label && values.contains(&raw)).then_some(raw)
        };
        match states.iter().filter(|(label, _)| label == text).dedup().at_most_one() {
            Ok(Some((_, values))) => Ok(*values.start()),
            Ok(None) => {
                find_selected_value().ok_or_else(|| format!("expected {}, found {text:?}", self.describe_values()))
            }
            Err(_) => Err(format!("the label {text:?} has several values; select one as in \"LABEL (raw 5)\"")),
        }
    }

    pub fn convert_to_raw(&self, value: &Value) -> Result<Number, String> {
        let text = format_plain(value);
        let round_raw = |raw: f64| match self.encoding {
            NumberEncoding::Ieee754 => Number::Float(raw),
            _ => Number::Integer((raw + 0.5).floor() as i128),
        };
        match &self.meaning {
            Meaning::Number | Meaning::AmbiguousCalibrator(_) => Number::parse(&text),
            Meaning::Calibrated(calibrator, direction) => {
                Ok(round_raw(calibrator.convert_to_raw(*direction, Number::parse(&text)?.to_float())))
            }
            Meaning::Enumeration(states) => self.parse_label(states, &text).map(Number::Integer),
            Meaning::Boolean(labels) => {
                let find_label = |labels: [&str; 2]| labels.iter().position(|label| label.eq_ignore_ascii_case(&text));
                let index = [labels.each_ref().map(String::as_str), ["false", "true"]].into_iter().find_map(find_label);
                let index = index.ok_or_else(|| format!("expected {}, found {text:?}", self.describe_values()))?;
                Ok(Number::Integer(index as i128))
            }
            Meaning::UnixTime { scale_s, offset_s } => {
                let time: Timestamp = text.parse().map_err(|error| format!("expected an RFC 3339 time: {error}"))?;
                Ok(round_raw((time.as_microsecond() as f64 - offset_s * 1e6) / (scale_s * 1e6)))
            }
        }
    }

    pub fn convert_from_raw(&self, raw: Number) -> Result<Value, String> {
        let describe_unknown_state = || format!("the raw value {raw} has no label");
        match &self.meaning {
            Meaning::Number | Meaning::AmbiguousCalibrator(_) => raw.to_value(),
            Meaning::Calibrated(calibrator, direction) => {
                let exact = calibrator.convert_from_raw(*direction, raw.to_float());
                let rounded = Number::Float(remove_arithmetic_error(exact)).to_value()?;
                if self.convert_to_raw(&rounded)? == raw { Ok(rounded) } else { Number::Float(exact).to_value() }
            }
            Meaning::Enumeration(states) => {
                let integer = raw.to_integer()?;
                let state = states.iter().find(|(_, values)| values.contains(&integer));
                let (label, _) = state.ok_or_else(describe_unknown_state)?;
                let is_implied = self.parse_label(states, label) == Ok(integer);
                Ok(if is_implied { label.clone() } else { append_raw_value(label, raw) }.into())
            }
            Meaning::Boolean(labels) => {
                let label = usize::try_from(raw.to_integer()?).ok().and_then(|index| labels.get(index));
                Ok(label.ok_or_else(describe_unknown_state)?.as_str().into())
            }
            Meaning::UnixTime { scale_s, offset_s } => {
                let unix_us = (raw.to_float() * (scale_s * 1e6) + offset_s * 1e6).round();
                let time = Timestamp::from_microsecond(unix_us as i64);
                Ok(time.map_err(|_| format!("the raw value {raw} is not a time"))?.to_string().into())
            }
        }
    }

    pub fn get_integer_range(&self) -> RangeInclusive<i128> {
        let sign_bit = 1 << (self.size_bits - 1);
        match self.encoding {
            NumberEncoding::Unsigned => 0..=2 * sign_bit - 1,
            NumberEncoding::TwosComplement => -sign_bit..=sign_bit - 1,
            _ => 1 - sign_bit..=sign_bit - 1,
        }
    }

    /// Unlike Yamcs, which drops the high bits, this refuses a number that does not fit.
    pub fn pack_raw(&self, raw: Number) -> Result<u64, String> {
        if self.encoding == NumberEncoding::Ieee754 {
            return match (self.size_bits, raw.to_float() as f32) {
                (64, _) => Ok(raw.to_float().to_bits()),
                (_, single) if single.is_finite() => Ok(single.to_bits().into()),
                _ => Err(format!("{raw} does not fit a 32-bit float")),
            };
        }
        let integer = raw.to_integer()?;
        let range = self.get_integer_range();
        let modulus = 1 << self.size_bits;
        if !range.contains(&integer) {
            return Err(format!("the raw value {integer} does not fit {} bits ({range:?})", self.size_bits));
        }
        Ok(match self.encoding {
            _ if integer >= 0 => integer,
            NumberEncoding::SignMagnitude => modulus / 2 - integer,
            NumberEncoding::OnesComplement => modulus + integer - 1,
            _ => modulus + integer,
        } as u64)
    }

    pub fn unpack_raw(&self, bits: u64) -> Number {
        let integer = i128::from(bits);
        let modulus = 1 << self.size_bits;
        match self.encoding {
            NumberEncoding::Ieee754 if self.size_bits == 64 => Number::Float(f64::from_bits(bits)),
            NumberEncoding::Ieee754 => {
                // The shortest decimal form shows 0.1 instead of 0.10000000149011612.
                let single = f32::from_bits(bits as u32);
                let shortest = single.to_string().parse().ok().filter(|double| *double as f32 == single);
                Number::Float(shortest.unwrap_or(f64::from(single)))
            }
            NumberEncoding::Unsigned => Number::Integer(integer),
            _ if integer < modulus / 2 => Number::Integer(integer),
            NumberEncoding::SignMagnitude => Number::Integer(modulus / 2 - integer),
            NumberEncoding::OnesComplement => Number::Integer(integer - modulus + 1),
            NumberEncoding::TwosComplement => Number::Integer(integer - modulus),
        }
    }
}
