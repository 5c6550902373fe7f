//! Reads a container as one command.

use crate::bits::{BitReader, get_bit};
use crate::encode::{Encoder, replace_members};
use crate::model::*;
use crate::packet::Checksum;
use crate::round_trip::matches_value;
use crate::scalar::{AMBIGUOUS_CALIBRATOR, append_raw_value, format_plain};
use crate::{Arguments, DecodedArgument, DecodedCommand};
use itertools::Itertools;
use orbital_protocol::{escape_text, quote_text};
use serde_json::Value;

pub enum DecodeFailure {
    /// A fixed or assigned value differs.
    OtherCommand,
    /// The container matches up to a construct that is not supported, or in all but its padding.
    Unsupported(String),
    Invalid(String),
}

impl From<String> for DecodeFailure {
    fn from(reason: String) -> Self {
        Self::Invalid(reason)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Input {
    /// The container is part of a packet, with the length field and the checksum filled in.
    Packet,
    /// The container need not have a CCSDS header.
    BareContainer,
}

struct Decoder<'a> {
    reader: BitReader<'a>,
    scope: Scope<'a>,
    checksum: Checksum,
    /// Whether a value without a size or delimiter has taken the rest of the container.
    is_rest_taken: bool,
    /// The entries after the current one, unless a member or an element of it is being read.
    later_entries: Option<&'a [(Location, Entry)]>,
    command: &'a Command,
}

pub fn decode_container(
    command: &Command,
    bytes: &[u8],
    checksum: Checksum,
    input: Input,
) -> Result<DecodedCommand, DecodeFailure> {
    let reader = BitReader { bytes, position: 0 };
    let mut decoder =
        Decoder { reader, scope: Scope::default(), checksum, is_rest_taken: false, later_entries: None, command };
    let mut arguments = Vec::new();
    for (index, (location, entry)) in command.entries.iter().enumerate() {
        decoder.later_entries = Some(&command.entries[index + 1..]);
        decoder.check_position_known()?;
        decoder.reader.position = location.resolve_position(decoder.reader.position)?;
        match entry {
            Entry::Fixed(bits) => decoder.expect_bits(bits.iter().copied())?,
            Entry::Argument(index) => match &command.arguments[*index] {
                field if command.is_fixed(field) => decoder.expect_assignment(command, field)?,
                field => arguments.push(decoder.read_argument(field)?),
            },
            Entry::Unsupported(reason) => return Err(DecodeFailure::Unsupported(reason.clone())),
        }
    }
    let Encoder { writer, warnings, .. } = Encoder::encode_command(command, &collect_values(&arguments), checksum)?;
    if writer.bytes.len() != bytes.len() {
        return Err(format!("it has {} bytes instead of {}", bytes.len(), writer.bytes.len()).into());
    }
    let is_different = |position: &usize| {
        !checksum.is_computed_bit(*position) && get_bit(bytes, *position) != get_bit(&writer.bytes, *position)
    };
    if let Some(position) = (0..8 * bytes.len()).find(is_different) {
        // Flight software may ignore padding, so the command remains a candidate.
        let reason = format!("its arguments do not account for the byte at offset {}", position / 8);
        return Err(DecodeFailure::Unsupported(reason));
    }
    if input == Input::Packet {
        checksum.check_placeholders(&writer.bytes, bytes).map_err(DecodeFailure::Unsupported)?;
    }
    Ok(DecodedCommand { name: command.name.clone(), description: command.description.clone(), arguments, warnings })
}

fn format_scalar(meaning: &Meaning, value: &Value, raw: Number, unit: Option<&str>) -> String {
    let text = format_plain(value);
    let add_unit = |text: &str| [text].into_iter().chain(unit).join(" ");
    match meaning {
        Meaning::Enumeration(states) => {
            let matches = states.iter().filter(|(_, values)| raw.to_integer().is_ok_and(|raw| values.contains(&raw)));
            let aliases = matches.skip(1).map(|(label, _)| label);
            add_unit(&[&text].into_iter().chain(aliases).join(" or "))
        }
        Meaning::Calibrated(..) | Meaning::UnixTime { .. } => append_raw_value(&add_unit(&text), raw),
        Meaning::AmbiguousCalibrator(_) => format!("raw {raw}"),
        Meaning::Number | Meaning::Boolean(_) => add_unit(&text),
    }
}

fn collect_values(arguments: &[DecodedArgument]) -> Arguments {
    arguments.iter().map(|argument| (argument.name.clone(), argument.value.clone())).collect()
}

impl<'a> Decoder<'a> {
    fn check_position_known(&self) -> Result<(), DecodeFailure> {
        if self.is_rest_taken {
            return Err(DecodeFailure::Unsupported("a field follows a value without a size".into()));
        }
        Ok(())
    }

    fn expect_bits(&mut self, bits: impl Iterator<Item = bool>) -> Result<(), DecodeFailure> {
        for expected in bits {
            let actual = get_bit(self.reader.bytes, self.reader.position).ok_or(DecodeFailure::OtherCommand)?;
            if actual != expected && !self.checksum.is_computed_bit(self.reader.position) {
                return Err(DecodeFailure::OtherCommand);
            }
            self.reader.position += 1;
        }
        Ok(())
    }

    fn expect_assignment(&mut self, command: &Command, field: &'a Field) -> Result<(), DecodeFailure> {
        if field.data_type.has_ambiguous_calibrator {
            return Err(DecodeFailure::Unsupported(AMBIGUOUS_CALIBRATOR.into()));
        }
        let mut encoder = Encoder { scope: std::mem::take(&mut self.scope), ..Encoder::default() };
        let start = self.reader.position % 8;
        encoder.writer.position = start;
        encoder.write_field(field, &command.arguments, &command.assignments).map_err(DecodeFailure::Unsupported)?;
        self.scope = encoder.scope;
        self.expect_bits(
            (start..encoder.writer.position).filter_map(|position| get_bit(&encoder.writer.bytes, position)),
        )
    }

    /// Reads a free argument, and checks those of its members that the dictionary assigns.
    fn read_argument(&mut self, field: &'a Field) -> Result<DecodedArgument, DecodeFailure> {
        let Some(assigned) = self.command.assignments.get(&field.name) else { return self.read_field(field) };
        let mut encoder = Encoder::default();
        encoder.scope.integers.clone_from(&self.scope.integers);
        encoder.writer.position = self.reader.position % 8;
        let argument = self.read_field(field)?;
        let value = replace_members(&argument.value, assigned).map_err(DecodeFailure::Unsupported)?;
        let values = Arguments::from_iter([(field.name.clone(), value)]);
        let expected =
            encoder.write_field(field, &self.command.arguments, &values).map_err(DecodeFailure::Unsupported)?;
        if matches_value(&expected, &argument.value) { Ok(argument) } else { Err(DecodeFailure::OtherCommand) }
    }

    fn read_field(&mut self, Field { name, data_type, .. }: &'a Field) -> Result<DecodedArgument, DecodeFailure> {
        let add_name = |reason| format!("{}: {reason}", escape_text(name));
        self.scope.count_text(name.len() + data_type.unit.as_ref().map_or(0, String::len))?;
        let start = self.reader.position;
        let (value, text) = self.read_value(name, data_type).map_err(|failure| match failure {
            DecodeFailure::Invalid(reason) => DecodeFailure::Invalid(add_name(reason)),
            DecodeFailure::Unsupported(reason) => DecodeFailure::Unsupported(add_name(reason)),
            DecodeFailure::OtherCommand => failure,
        })?;
        let mut argument = DecodedArgument { name: name.clone(), value, unit: data_type.unit.clone(), raw: None, text };
        if let TypeKind::Scalar(scalar) = &data_type.kind
            && matches!(
                scalar.meaning,
                Meaning::Calibrated(..) | Meaning::AmbiguousCalibrator(_) | Meaning::UnixTime { .. }
            )
        {
            self.reader.position = start;
            argument.raw = Some(self.read_raw(scalar)?.to_value()?);
        }
        if data_type.has_ambiguous_calibrator {
            argument.unit = None;
        }
        Ok(argument)
    }

    fn read_raw(&mut self, scalar: &Scalar) -> Result<Number, String> {
        Ok(scalar.unpack_raw(self.reader.read_integer(scalar.size_bits, scalar.is_little_endian)?))
    }

    /// Returns the size of the entries after the current value, if it is constant.
    fn find_trailing_bits(&self) -> Option<usize> {
        self.later_entries?.iter().try_fold(0, |size_bits, (location, entry)| {
            let entry_bits = match entry {
                _ if location.is_absolute => return None,
                Entry::Fixed(bits) => bits.len(),
                Entry::Argument(index) => match &self.command.arguments[*index].data_type.kind {
                    TypeKind::Scalar(scalar) => scalar.size_bits,
                    _ => return None,
                },
                Entry::Unsupported(_) => return None,
            };
            Some(location.resolve_position(size_bits).ok()? + entry_bits)
        })
    }

    /// Returns the value and its text.
    fn read_value(&mut self, name: &'a str, data_type: &'a DataType) -> Result<(Value, String), DecodeFailure> {
        self.scope.count_field()?;
        self.check_position_known()?;
        Ok(match &data_type.kind {
            TypeKind::Scalar(scalar) => {
                let raw = self.read_raw(scalar)?;
                if let (Meaning::Number, Ok(integer)) = (&scalar.meaning, raw.to_integer()) {
                    self.scope.integers.push((name, integer));
                }
                let value = scalar.convert_from_raw(raw)?;
                let text = format_scalar(&scalar.meaning, &value, raw, data_type.unit.as_deref());
                self.scope.count_text(text.len())?;
                (value, escape_text(&text))
            }
            TypeKind::String(buffer) => {
                let text = String::from_utf8(self.read_buffer(buffer)?).map_err(|error| error.to_string())?;
                let text = if buffer.delimiter == Delimiter::None { text.trim_end_matches('\0') } else { &text };
                (text.into(), quote_text(text))
            }
            TypeKind::Binary(buffer) => {
                let digits = hex::encode(self.read_buffer(buffer)?);
                (digits.as_str().into(), format!("0x{digits}"))
            }
            TypeKind::Aggregate(members) => {
                self.later_entries = None;
                let outer_count = self.scope.integers.len();
                let members: Vec<_> = members.iter().map(|member| self.read_field(member)).try_collect()?;
                self.scope.integers.truncate(outer_count);
                let mut texts = members.iter().map(|member| format!("{} = {}", escape_text(&member.name), member.text));
                (collect_values(&members).into(), format!("{{{}}}", texts.join(", ")))
            }
            TypeKind::Array { element, length } => {
                self.later_entries = None;
                let items = (0..self.scope.resolve_size(length)?).map(|_| self.read_value(name, element));
                let (values, texts): (Vec<_>, Vec<_>) = items.try_collect()?;
                (values.into(), format!("[{}]", texts.join(", ")))
            }
            TypeKind::Unsupported(reason) => return Err(DecodeFailure::Unsupported(reason.clone())),
        })
    }

    fn read_buffer(&mut self, buffer: &Buffer) -> Result<Vec<u8>, String> {
        let size_bits = buffer.size_bits.as_ref().map(|size| self.scope.resolve_size(size)).transpose()?;
        let is_unbounded = size_bits.is_none() && buffer.delimiter == Delimiter::None;
        let trailing_bits = if is_unbounded { self.find_trailing_bits() } else { Some(0) };
        self.is_rest_taken = trailing_bits.is_none();
        let reader = &mut self.reader;
        let mut bytes = Vec::new();
        let start = reader.position;
        let max_length = match buffer.delimiter {
            Delimiter::LeadingSize { size_bits, is_little_endian } => {
                reader.read_integer(size_bits, is_little_endian)?
            }
            _ => {
                size_bits.unwrap_or((8 * reader.bytes.len()).saturating_sub(start + trailing_bits.unwrap_or(0))) as u64
                    / 8
            }
        };
        for _ in 0..max_length {
            let byte = reader.read_byte()?;
            if buffer.delimiter == Delimiter::Terminator(byte) {
                break;
            }
            bytes.push(byte);
        }
        reader.position = size_bits.map_or(reader.position, |size_bits| start + size_bits);
        Ok(bytes)
    }
}
