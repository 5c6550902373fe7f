//! Commands and types, with inheritance and references resolved.

use serde_json::Value;
use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;

#[derive(Debug, Default)]
pub struct Command {
    pub name: String,
    pub description: Option<String>,
    /// The qualified names of the commands from which it derives.
    pub bases: Vec<String>,
    pub arguments: Vec<Field>,
    /// The values that derived commands give to arguments of their bases.
    pub assignments: crate::Arguments,
    pub entries: Vec<(Location, Entry)>,
    /// The size that the command's own container declares.
    pub size_bits: Option<usize>,
    /// Why the entries do not carry all that the command defines. It can then be decoded, but not encoded.
    pub defect: Option<String>,
}

/// An argument, or a member of an aggregate.
#[derive(Debug)]
pub struct Field {
    pub name: String,
    pub data_type: Arc<DataType>,
    pub default: Option<Value>,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Location {
    /// Whether `offset_bits` counts from the container's start instead of the previous entry's end.
    pub is_absolute: bool,
    pub offset_bits: isize,
}

#[derive(Debug)]
pub enum Entry {
    Fixed(Vec<bool>),
    /// An index into [`Command::arguments`].
    Argument(usize),
    Unsupported(String),
}

#[derive(Debug)]
pub struct DataType {
    pub kind: TypeKind,
    pub unit: Option<String>,
    pub default: Option<Value>,
    /// A number, or the length of a string or binary value, is valid in any of these. Empty: every value is valid.
    pub ranges: Vec<ValidRange>,
    /// The number of levels of aggregates and arrays in the type.
    pub height: usize,
    /// What `signed` and `sizeInBits` of an integer type allow, whatever its encoding and its `ranges`.
    pub type_range: Option<ValidRange>,
    /// Whether the type, a member or an element has [`Meaning::AmbiguousCalibrator`].
    pub has_ambiguous_calibrator: bool,
}

#[derive(Debug)]
pub enum TypeKind {
    Scalar(Scalar),
    String(Buffer),
    Binary(Buffer),
    Aggregate(Vec<Field>),
    Array { element: Arc<DataType>, length: Size },
    Unsupported(String),
}

#[derive(Debug)]
pub struct Scalar {
    pub meaning: Meaning,
    pub encoding: NumberEncoding,
    pub size_bits: usize,
    pub is_little_endian: bool,
}

#[derive(Debug)]
pub enum Meaning {
    Number,
    Calibrated(Calibrator, CalibratorDirection),
    /// The dictionary declares no [`CalibratorDirection`], so only the raw value is known.
    AmbiguousCalibrator(Calibrator),
    /// Each label with its raw values.
    Enumeration(Vec<(String, RangeInclusive<i128>)>),
    /// The labels of 0 and 1.
    Boolean([String; 2]),
    /// The Unix time is `scale_s * raw + offset_s`.
    UnixTime {
        scale_s: f64,
        offset_s: f64,
    },
}

/// The function `slope * x + intercept`.
#[derive(Debug, Clone, Copy)]
pub struct Calibrator {
    pub slope: f64,
    pub intercept: f64,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum CalibratorDirection {
    RawToEngineering,
    EngineeringToRaw,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum NumberEncoding {
    Unsigned,
    TwosComplement,
    OnesComplement,
    SignMagnitude,
    Ieee754,
}

#[derive(Debug, Clone, Copy)]
pub enum Number {
    Integer(i128),
    Float(f64),
}

#[derive(Debug)]
pub struct ValidRange {
    pub bounds: (Bound<Number>, Bound<Number>),
    pub applies_to_raw_value: bool,
}

#[derive(Debug)]
pub struct Buffer {
    /// The size with the delimiter and zero padding. `None`: there is no padding.
    pub size_bits: Option<Size>,
    pub max_size_bits: usize,
    pub delimiter: Delimiter,
    pub is_ascii: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Delimiter {
    None,
    Terminator(u8),
    LeadingSize { size_bits: usize, is_little_endian: bool },
}

/// `slope * argument + intercept`, or only `intercept`.
#[derive(Debug, PartialEq)]
pub struct Size {
    pub argument: Option<String>,
    pub slope: i128,
    pub intercept: i128,
}

impl Location {
    pub fn resolve_position(self, previous_end: usize) -> Result<usize, String> {
        let origin = if self.is_absolute { 0 } else { previous_end };
        origin.checked_add_signed(self.offset_bits).ok_or_else(|| "an entry starts before its container".into())
    }
}

/// The state of one traversal of a command's fields.
#[derive(Default)]
pub struct Scope<'a> {
    /// The integers to which a [`Size`] can refer, innermost last.
    pub integers: Vec<(&'a str, i128)>,
    field_count: usize,
    text_bytes: usize,
}

impl Scope<'_> {
    /// Bounds the work for nested arrays and aggregates of empty elements.
    pub fn count_field(&mut self) -> Result<(), String> {
        const MAX_FIELD_COUNT: usize = 2 * crate::bits::MAX_BIT_COUNT;
        self.field_count += 1;
        if self.field_count > MAX_FIELD_COUNT {
            return Err(format!("the command has more than {MAX_FIELD_COUNT} fields"));
        }
        Ok(())
    }

    /// Bounds the memory for names, labels and units, which each use of a type copies.
    pub fn count_text(&mut self, byte_count: usize) -> Result<(), String> {
        self.text_bytes += byte_count;
        if self.text_bytes > crate::MAX_TEXT_BYTES {
            return Err(format!("the names, labels and units of the command exceed {} bytes", crate::MAX_TEXT_BYTES));
        }
        Ok(())
    }

    pub fn resolve_size(&self, size: &Size) -> Result<usize, String> {
        let value = size.argument.as_ref().map_or(Ok(0), |name| {
            let found = self.integers.iter().rfind(|(known, _)| known == name);
            found
                .map(|(_, value)| *value)
                .ok_or_else(|| format!("its size {name:?} is not an earlier integer argument"))
        })?;
        let result = value.saturating_mul(size.slope).saturating_add(size.intercept);
        let checked = usize::try_from(result).ok().filter(|result| *result <= crate::bits::MAX_BIT_COUNT);
        checked.ok_or_else(|| format!("its size {result} does not fit a packet"))
    }
}
