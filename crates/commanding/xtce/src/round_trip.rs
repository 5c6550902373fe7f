//! Encodes a packet, decodes it again, and refuses it unless every given and fixed value comes back.

use crate::Arguments;
use crate::decode::{DecodeFailure, Input, decode_container};
use crate::encode::encode_checked;
use crate::model::Command;
use crate::packet::Checksum;
use itertools::Itertools;
use orbital_protocol::escape_text;
use serde_json::Value;

pub fn encode_packet(command: &Command, arguments: &Arguments, checksum: Checksum) -> Result<Vec<u8>, String> {
    let encoder = encode_checked(command, arguments, checksum)?;
    if let Some(reason) = encoder.rounding_errors.first() {
        return Err(reason.clone());
    }
    let packet = checksum.complete_packet(&encoder.writer.bytes)?;
    checksum.check_placeholders(&encoder.writer.bytes, &packet)?;
    let decoded = match decode_container(command, checksum.extract_container(&packet)?, checksum, Input::Packet) {
        Ok(decoded) => decoded,
        Err(DecodeFailure::OtherCommand) => {
            return Err(
                "a given member contradicts an assigned one, or an overlapping entry overwrites a fixed value".into()
            );
        }
        Err(DecodeFailure::Unsupported(reason) | DecodeFailure::Invalid(reason)) => {
            return Err(format!("the packet cannot be decoded again: {reason}"));
        }
    };
    for (expected, argument) in encoder.expected_values.iter().zip_eq(&decoded.arguments) {
        if !matches_value(expected, &argument.value) {
            return Err(format!(
                "{}: {} is decoded as {}; padding, an overlapping entry, the length field or the checksum changes it",
                escape_text(&argument.name),
                escape_text(&expected.to_string()),
                argument.text
            ));
        }
    }
    decoded.warnings.into_iter().next().map_or(Ok(packet), Err)
}

/// `null` in `expected` stands for a computed field, and matches any value.
pub fn matches_value(expected: &Value, decoded: &Value) -> bool {
    match (expected, decoded) {
        (Value::Null, _) => true,
        (Value::Array(expected), Value::Array(decoded)) => {
            expected.len() == decoded.len()
                && expected.iter().zip(decoded).all(|(expected, decoded)| matches_value(expected, decoded))
        }
        (Value::Object(members), _) => members.iter().all(|(name, member)| matches_value(member, &decoded[name])),
        _ => expected == decoded,
    }
}
