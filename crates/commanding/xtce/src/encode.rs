//! Builds a command's container from argument values.

use crate::Arguments;
use crate::bits::BitWriter;
use crate::model::*;
use crate::packet::{LENGTH_BITS, SEQUENCE_COUNT_BITS};
use crate::scalar::format_plain;
use itertools::Itertools;
use orbital_protocol::escape_text;
use serde_json::Value;
use std::borrow::Cow;

#[derive(Default)]
pub struct Encoder<'a> {
    pub writer: BitWriter,
    pub range_violations: Vec<String>,
    pub scope: Scope<'a>,
}

/// Refuses unknown arguments and values outside their valid ranges.
pub fn encode_checked(command: &Command, arguments: &Arguments) -> Result<Vec<u8>, String> {
    if let Some((_, Entry::Unsupported(reason))) = command.entries.last() {
        return Err(reason.clone());
    }
    check_names(command.list_free_arguments(), arguments)?;
    let encoder = Encoder::encode_command(command, arguments)?;
    encoder.range_violations.into_iter().next().map_or(Ok(encoder.writer.bytes), Err)
}

impl Command {
    pub fn list_free_arguments(&self) -> impl Iterator<Item = &Field> + Clone {
        self.arguments.iter().filter(|field| !self.assignments.contains_key(&field.name))
    }
}

impl<'a> Encoder<'a> {
    pub fn encode_command(command: &'a Command, arguments: &Arguments) -> Result<Self, String> {
        let mut encoder = Self::default();
        let values = arguments.clone().into_iter().chain(command.assignments.clone()).collect();
        for (location, entry) in &command.entries {
            encoder.writer.position = location.resolve_position(encoder.writer.position)?;
            match entry {
                Entry::Fixed(bits) => bits.iter().try_for_each(|bit| encoder.writer.write_bit(*bit))?,
                Entry::Argument(index) => {
                    encoder.write_field(&command.arguments[*index], &command.arguments, &values)?
                }
                Entry::Unsupported(reason) => return Err(reason.clone()),
            }
        }
        Ok(encoder)
    }

    pub fn write_field(&mut self, field: &'a Field, siblings: &[Field], values: &Arguments) -> Result<(), String> {
        let value = values.get(&field.name).cloned().or_else(|| infer_size_argument(field, siblings, values));
        let value = value.or_else(|| field.default.clone()).or(self.is_header_counter(field).then(|| 0.into()));
        let result = match (value, &field.data_type.kind) {
            (_, TypeKind::Unsupported(reason)) => Err(reason.clone()),
            (Some(value), _) => self.write_value(&field.name, &field.data_type, &value),
            (None, _) => Err(format!("a value is required ({})", field.data_type.describe_values())),
        };
        result.map_err(|reason| format!("{}: {reason}", escape_text(&field.name)))
    }

    /// Returns whether `field`, at the current position, is the packet's sequence count or length.
    fn is_header_counter(&self, field: &Field) -> bool {
        let TypeKind::Scalar(scalar) = &field.data_type.kind else { return false };
        [SEQUENCE_COUNT_BITS, LENGTH_BITS].contains(&(self.writer.position..self.writer.position + scalar.size_bits))
    }

    fn write_value(&mut self, name: &'a str, data_type: &'a DataType, value: &Value) -> Result<(), String> {
        self.scope.count_field()?;
        match &data_type.kind {
            TypeKind::Scalar(scalar) => {
                let raw = scalar.convert_to_raw(value)?;
                let violation = data_type.find_range_violation(Number::parse(&format_plain(value)).unwrap_or(raw), raw);
                self.range_violations.extend(violation.map(|text| format!("{}: {text}", escape_text(name))));
                if let (Meaning::Number, Ok(integer)) = (&scalar.meaning, raw.to_integer()) {
                    self.scope.integers.push((name, integer));
                }
                self.writer.write_integer(scalar.pack_raw(raw)?, scalar.size_bits, scalar.is_little_endian)
            }
            TypeKind::String(buffer) | TypeKind::Binary(buffer) => {
                let (bytes, is_string) =
                    (parse_bytes(data_type, value)?, matches!(data_type.kind, TypeKind::String(_)));
                let length = if is_string { format_plain(value).chars().count() } else { bytes.len() };
                let length = Number::Integer(length as i128);
                let violation = data_type.find_range_violation(length, length);
                self.range_violations.extend(violation.map(|text| format!("{}: length {text}", escape_text(name))));
                self.write_buffer(buffer, &bytes)
            }
            TypeKind::Aggregate(members) => {
                let value = parse_json(value)?;
                let values = value.as_object().ok_or_else(|| format!("expected {}", data_type.describe_values()))?;
                check_names(members.iter(), values)?;
                let outer_count = self.scope.integers.len();
                members.iter().try_for_each(|member| self.write_field(member, members, values))?;
                self.scope.integers.truncate(outer_count);
                Ok(())
            }
            TypeKind::Array { element, length } => {
                let (value, expected_count) = (parse_json(value)?, self.scope.resolve_size(length)?);
                let items = value.as_array().filter(|items| items.len() == expected_count);
                let items = items.ok_or_else(|| format!("expected an array of {expected_count} elements"))?;
                items.iter().try_for_each(|item| self.write_value(name, element, item))
            }
            TypeKind::Unsupported(reason) => Err(reason.clone()),
        }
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
        let (needed_bits, max_bits) = (used_bits.max(size_bits), size_bits.min(buffer.max_size_bits));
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
    let text = value.as_str().ok_or_else(|| format!("expected a quoted string, found {value}"))?;
    if matches!(data_type.kind, TypeKind::String(_)) {
        return Ok(text.into());
    }
    orbital_protocol::parse_hex_bytes(text).map(Vec::from)
}

fn parse_json(value: &Value) -> Result<Cow<'_, Value>, String> {
    let Some(text) = value.as_str() else { return Ok(Cow::Borrowed(value)) };
    serde_json::from_str(text).map(Cow::Owned).map_err(|error| format!("expected JSON: {error}"))
}
