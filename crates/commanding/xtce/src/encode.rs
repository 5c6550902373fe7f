//! Builds a command's container from argument values.

use crate::Arguments;
use crate::bits::BitWriter;
use crate::model::*;
use crate::packet::{Checksum, SEQUENCE_COUNT_BITS};
use crate::scalar::format_plain;
use itertools::Itertools;
use orbital_protocol::escape_text;
use serde_json::Value;
use std::borrow::Cow;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Encoder<'a> {
    pub writer: BitWriter,
    pub scope: Scope<'a>,
    pub checksum: Checksum,
    /// One for each value that is outside its valid range or has no certain meaning.
    pub warnings: Vec<String>,
    /// One for each value that its field cannot represent.
    pub rounding_errors: Vec<String>,
    /// What a decoder must return for each entry of a free argument. `null` stands for a computed field.
    pub expected_values: Vec<Value>,
}

/// Refuses unsupported commands, unknown arguments and values outside their valid ranges.
pub fn encode_checked<'a>(
    command: &'a Command,
    arguments: &Arguments,
    checksum: Checksum,
) -> Result<Encoder<'a>, String> {
    if let Some(reason) = command.find_unsupported_construct() {
        return Err(reason);
    }
    check_names(command.list_free_arguments(), arguments)?;
    let encoder = Encoder::encode_command(command, arguments, checksum)?;
    match encoder.warnings.first() {
        Some(warning) => Err(warning.clone()),
        None => Ok(encoder),
    }
}

/// Returns the byte at `byte_index` of the container, as far as the dictionary defines it without an operator's value.
pub fn find_predefined_byte(command: &Command, byte_index: usize, checksum: Checksum) -> Option<u8> {
    let mut encoder = Encoder { checksum, ..Encoder::default() };
    for entry in &command.entries {
        let result = encoder.write_entry(command, entry, &command.assignments);
        if result.is_err() || encoder.writer.position / 8 > byte_index {
            break;
        }
    }
    encoder.writer.bytes.get(byte_index).copied()
}

impl Command {
    pub fn list_free_arguments(&self) -> impl Iterator<Item = &Field> + Clone {
        self.arguments.iter().filter(|field| !self.is_fixed(field))
    }

    /// Returns whether the dictionary assigns all of `field`. An aggregate with an unassigned member is a free argument.
    pub fn is_fixed(&self, field: &Field) -> bool {
        self.assignments.get(&field.name).is_some_and(|value| has_every_member(&field.data_type, value))
    }
}

impl<'a> Encoder<'a> {
    pub fn encode_command(command: &'a Command, arguments: &Arguments, checksum: Checksum) -> Result<Self, String> {
        let mut encoder = Self { checksum, warnings: Vec::from_iter(command.defect.clone()), ..Self::default() };
        let mut values = command.assignments.clone();
        for (name, given) in arguments {
            let value = values.get(name).map_or_else(|| Ok(given.clone()), |assigned| replace_members(assigned, given));
            values.insert(name.clone(), value.map_err(|reason| format!("{}: {reason}", escape_text(name)))?);
        }
        for entry in &command.entries {
            encoder.write_entry(command, entry, &values)?;
        }
        let byte_count = encoder.writer.bytes.len();
        if let Some(size_bits) = command.size_bits
            && size_bits.div_ceil(8) != byte_count
        {
            encoder.warnings.push(format!("its container declares {size_bits} bits, but has {byte_count} bytes"));
        }
        Ok(encoder)
    }

    fn write_entry(
        &mut self,
        command: &'a Command,
        (location, entry): &(Location, Entry),
        values: &Arguments,
    ) -> Result<(), String> {
        self.writer.position = location.resolve_position(self.writer.position)?;
        match entry {
            Entry::Fixed(bits) => bits.iter().try_for_each(|bit| self.writer.write_bit(*bit)),
            Entry::Argument(index) => {
                let field = &command.arguments[*index];
                let expected = self.write_field(field, &command.arguments, values)?;
                if !command.is_fixed(field) {
                    self.expected_values.push(expected);
                }
                Ok(())
            }
            Entry::Unsupported(reason) => Err(reason.clone()),
        }
    }

    /// Returns the value in the form of [`Self::expected_values`].
    pub fn write_field(&mut self, field: &'a Field, siblings: &[Field], values: &Arguments) -> Result<Value, String> {
        self.scope.count_text(field.name.len())?;
        let bits = match &field.data_type.kind {
            TypeKind::Scalar(scalar) => self.writer.position..self.writer.position + scalar.size_bits,
            _ => 0..0,
        };
        let given = values.get(&field.name).map(|value| add_default_members(field, value));
        let given = given.or_else(|| infer_size_argument(field, siblings, values));
        let is_computed = given.is_none() && self.checksum.list_computed_fields().any(|(_, computed)| computed == bits);
        let is_optional = is_computed || bits == SEQUENCE_COUNT_BITS;
        let value = given.or_else(|| field.default.clone()).or(is_optional.then(|| 0.into()));
        let result = match (value, &field.data_type.kind) {
            (_, TypeKind::Unsupported(reason)) => Err(reason.clone()),
            (Some(value), _) => self.write_value(&field.name, &field.data_type, &value),
            (None, _) => Err(format!("a value is required ({})", field.data_type.describe_values())),
        };
        let expected = result.map_err(|reason| format!("{}: {reason}", escape_text(&field.name)))?;
        Ok(if is_computed { Value::Null } else { expected })
    }

    fn write_value(&mut self, name: &'a str, data_type: &'a DataType, value: &Value) -> Result<Value, String> {
        self.scope.count_field()?;
        match &data_type.kind {
            TypeKind::Scalar(scalar) => self.write_scalar(name, data_type, scalar, value),
            TypeKind::String(buffer) | TypeKind::Binary(buffer) => {
                let bytes = parse_bytes(data_type, value)?;
                let is_string = matches!(data_type.kind, TypeKind::String(_));
                let length = if is_string { format_plain(value).chars().count() } else { bytes.len() };
                let length = Number::Integer(length as i128);
                let violation = data_type.find_range_violation(length, length);
                self.add_warning(violation.map(|text| format!("{}: length {text}", escape_text(name))))?;
                self.write_buffer(buffer, &bytes)?;
                Ok(if is_string { value.clone() } else { hex::encode(bytes).into() })
            }
            TypeKind::Aggregate(members) => {
                let value = parse_json(value)?;
                let values = value.as_object().ok_or_else(|| format!("expected {}", data_type.describe_values()))?;
                check_names(members.iter(), values)?;
                let outer_count = self.scope.integers.len();
                let mut expected = Arguments::new();
                for member in members {
                    expected.insert(member.name.clone(), self.write_field(member, members, values)?);
                }
                self.scope.integers.truncate(outer_count);
                Ok(expected.into())
            }
            TypeKind::Array { element, length } => {
                let value = parse_json(value)?;
                let expected_count = self.scope.resolve_size(length)?;
                let items = value.as_array().filter(|items| items.len() == expected_count);
                let items = items.ok_or_else(|| format!("expected an array of {expected_count} elements"))?;
                items.iter().map(|item| self.write_value(name, element, item)).collect()
            }
            TypeKind::Unsupported(reason) => Err(reason.clone()),
        }
    }

    fn add_warning(&mut self, warning: Option<String>) -> Result<(), String> {
        self.scope.count_text(warning.as_ref().map_or(0, String::len))?;
        self.warnings.extend(warning);
        Ok(())
    }

    fn write_scalar(
        &mut self,
        name: &'a str,
        data_type: &DataType,
        scalar: &Scalar,
        value: &Value,
    ) -> Result<Value, String> {
        let add_name = |text| format!("{}: {text}", escape_text(name));
        let raw = scalar.convert_to_raw(value)?;
        let text = format_plain(value);
        let warning = match scalar.meaning {
            Meaning::AmbiguousCalibrator(calibrator) => Some(calibrator.describe_ambiguity(raw)),
            _ => data_type.find_range_violation(Number::parse(&text).unwrap_or(raw), raw),
        };
        self.add_warning(warning.map(add_name))?;
        if let (Meaning::Number, Ok(integer)) = (&scalar.meaning, raw.to_integer()) {
            self.scope.integers.push((name, integer));
        }
        let bits = scalar.pack_raw(raw)?;
        self.writer.write_integer(bits, scalar.size_bits, scalar.is_little_endian)?;
        let nearest = scalar.convert_from_raw(scalar.unpack_raw(bits))?;
        self.scope.count_text(nearest.as_str().map_or(0, str::len))?;
        if !scalar.is_same_value(value, &nearest) {
            let nearest = format_plain(&nearest);
            let reason = add_name(format!("its field cannot represent {text}; the nearest value is {nearest}"));
            self.scope.count_text(reason.len())?;
            self.rounding_errors.push(reason);
        }
        Ok(nearest)
    }

    fn write_buffer(&mut self, buffer: &Buffer, bytes: &[u8]) -> Result<(), String> {
        let size_bits = buffer.size_bits.as_ref().map(|size| self.scope.resolve_size(size)).transpose()?;
        if buffer.is_ascii && !bytes.is_ascii() {
            return Err("expected only ASCII characters".into());
        }
        let start = self.writer.position;
        if let Delimiter::LeadingSize { size_bits, is_little_endian } = buffer.delimiter {
            if (bytes.len() as u128) >> size_bits != 0 {
                return Err(format!("the length {} does not fit {size_bits} bits", bytes.len()));
            }
            self.writer.write_integer(bytes.len() as u64, size_bits, is_little_endian)?;
        }
        self.writer.write_bytes(bytes)?;
        match buffer.delimiter {
            Delimiter::Terminator(byte) if bytes.contains(&byte) => {
                return Err(format!("the value contains its terminator {byte:#04x}"));
            }
            Delimiter::Terminator(byte) if size_bits != Some(8 * bytes.len()) => self.writer.write_bytes(&[byte])?,
            _ => {}
        }
        let used_bits = self.writer.position - start;
        let size_bits = size_bits.unwrap_or(used_bits);
        let needed_bits = used_bits.max(size_bits);
        let max_bits = size_bits.min(buffer.max_size_bits);
        if needed_bits > max_bits {
            return Err(format!("the value takes {} bytes; the limit is {}", needed_bits.div_ceil(8), max_bits / 8));
        }
        (used_bits..size_bits).try_for_each(|_| self.writer.write_bit(false))
    }
}

fn check_names<'a>(fields: impl Iterator<Item = &'a Field> + Clone, values: &Arguments) -> Result<(), String> {
    match values.keys().find(|name| fields.clone().all(|field| field.name != **name)) {
        Some(name) => {
            Err(format!("{name:?} is not one of its arguments ({})", fields.map(|field| &field.name).join(", ")))
        }
        None => Ok(()),
    }
}

/// Completes the value of an aggregate with the members of the initial value of `field`.
fn add_default_members(field: &Field, value: &Value) -> Value {
    if matches!(field.data_type.kind, TypeKind::Aggregate(_))
        && let Some(default) = &field.default
        && let Ok(mut merged) = parse_json(default).map(Cow::into_owned)
        && let Ok(given) = parse_json(value)
    {
        merge_members(&mut merged, &given);
        return merged;
    }
    value.clone()
}

fn has_every_member(data_type: &DataType, value: &Value) -> bool {
    let (TypeKind::Aggregate(members), Ok(value)) = (&data_type.kind, parse_json(value)) else { return true };
    members.iter().all(|member| value.get(&member.name).is_some_and(|value| has_every_member(&member.data_type, value)))
}

/// Returns the aggregate `value` with the members that `replacement` has.
pub fn replace_members(value: &Value, replacement: &Value) -> Result<Value, String> {
    let mut merged = parse_json(value)?.into_owned();
    merge_members(&mut merged, &*parse_json(replacement)?);
    Ok(merged)
}

fn merge_members(target: &mut Value, source: &Value) {
    match (target, source) {
        (Value::Object(target), Value::Object(members)) => {
            for (name, member) in members {
                merge_members(target.entry(name).or_insert(Value::Null), member);
            }
        }
        (target, _) => target.clone_from(source),
    }
}

/// Returns the value of `field` that fits the array or buffer among `siblings` whose size it gives.
fn infer_size_argument(field: &Field, siblings: &[Field], values: &Arguments) -> Option<Value> {
    siblings.iter().find_map(|sibling| {
        let size = sibling.data_type.get_size().filter(|size| size.argument.as_ref() == Some(&field.name))?;
        let value = values.get(&sibling.name)?;
        let needed = match &sibling.data_type.kind {
            TypeKind::String(buffer) | TypeKind::Binary(buffer) => {
                let delimiter_bits = match buffer.delimiter {
                    Delimiter::None => 0,
                    Delimiter::Terminator(_) => 8,
                    Delimiter::LeadingSize { size_bits, .. } => size_bits,
                };
                8 * parse_bytes(&sibling.data_type, value).map_or(0, |bytes| bytes.len()) + delimiter_bits
            }
            _ => parse_json(value).ok().and_then(|value| value.as_array().map(Vec::len)).unwrap_or(0),
        };
        Some((needed as i128 - size.intercept).checked_div(size.slope)?.to_string().into())
    })
}

impl DataType {
    pub fn get_size(&self) -> Option<&Size> {
        match &self.kind {
            TypeKind::Array { length, .. } => Some(length),
            TypeKind::String(buffer) | TypeKind::Binary(buffer) => buffer.size_bits.as_ref(),
            _ => None,
        }
    }
}

fn parse_bytes(data_type: &DataType, value: &Value) -> Result<Vec<u8>, String> {
    let is_string = matches!(data_type.kind, TypeKind::String(_));
    // The Python client sends `bytes` in this form.
    let tagged =
        value.as_object().filter(|members| members.len() == 1 && !is_string).and_then(|members| members.get("$hex"));
    let text = tagged.unwrap_or(value).as_str().ok_or_else(|| format!("expected a quoted string, found {value}"))?;
    if is_string {
        return Ok(text.into());
    }
    orbital_protocol::parse_hex_bytes(text).map(Vec::from)
}

/// JSON in which no object has a member twice. [`Value`] would keep only the last.
#[derive(serde::Deserialize)]
#[serde(untagged)]
#[expect(dead_code, reason = "only the success of parsing is used")]
enum UniqueMembers {
    Object(#[serde(with = "serde_with::rust::maps_duplicate_key_is_error")] BTreeMap<String, Self>),
    Array(Vec<Self>),
    String(String),
    Number(f64),
    Literal(Option<bool>),
}

fn parse_json(value: &Value) -> Result<Cow<'_, Value>, String> {
    let Some(text) = value.as_str() else { return Ok(Cow::Borrowed(value)) };
    let parsed = serde_json::from_str(text).map_err(|error| format!("expected JSON: {error}"))?;
    serde_json::from_str::<UniqueMembers>(text).map_err(|_| "a member is given twice")?;
    Ok(Cow::Owned(parsed))
}
