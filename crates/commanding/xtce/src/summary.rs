//! Describes commands and the values that their arguments accept.

use crate::model::*;
use crate::scalar::{AMBIGUOUS_CALIBRATOR, format_plain};
use itertools::Itertools;
use serde::Serialize;

const MAX_LISTED_LABEL_COUNT: usize = 32;
const MAX_DESCRIBED_TYPE_COUNT: usize = 256;
const MAX_DESCRIPTION_BYTES: usize = 64 << 10;

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct CommandSummary {
    pub name: String,
    pub description: Option<String>,
    pub arguments: Vec<ArgumentSummary>,
    /// Why the command cannot be encoded.
    pub unsupported: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct ArgumentSummary {
    pub name: String,
    /// The type, the valid range and the unit, as text.
    pub values: String,
    pub unit: Option<String>,
    pub default: Option<String>,
    pub is_number: bool,
}

impl CommandSummary {
    pub(crate) fn from_command(command: &Command) -> Self {
        let summarize_argument = |field: &Field| ArgumentSummary {
            name: field.name.clone(),
            values: field.data_type.describe_values(),
            unit: field.data_type.unit.clone(),
            default: field.default.as_ref().map(format_plain),
            is_number: matches!(
                field.data_type.kind,
                TypeKind::Scalar(Scalar { meaning: Meaning::Number | Meaning::Calibrated(..), .. })
            ),
        };
        let unsupported = command.find_unsupported_construct();
        let arguments = command.list_free_arguments().map(summarize_argument).collect();
        Self { name: command.name.clone(), description: command.description.clone(), arguments, unsupported }
    }
}

impl Command {
    pub fn find_unsupported_construct(&self) -> Option<String> {
        let in_entries = self.entries.iter().find_map(|(_, entry)| match entry {
            Entry::Unsupported(reason) => Some(reason.clone()),
            Entry::Argument(index) if self.arguments[*index].data_type.has_ambiguous_calibrator => {
                Some(AMBIGUOUS_CALIBRATOR.into())
            }
            Entry::Argument(index) => self.arguments[*index].data_type.check_support().err(),
            Entry::Fixed(_) => None,
        });
        in_entries.or_else(|| self.defect.clone())
    }
}

impl DataType {
    pub fn check_support(&self) -> Result<(), String> {
        if let TypeKind::Unsupported(reason) = &self.kind { Err(reason.clone()) } else { Ok(()) }
    }

    pub fn describe_values(&self) -> String {
        self.describe_nested_values(&mut 0, &mut 0)
    }

    /// `type_count` and `byte_count` bound the output, because aggregates that share member types expand exponentially.
    fn describe_nested_values(&self, type_count: &mut usize, byte_count: &mut usize) -> String {
        *type_count += 1;
        if *byte_count > MAX_DESCRIPTION_BYTES {
            return "...".into();
        }
        let start_byte_count = *byte_count;
        let kind = match &self.kind {
            _ if *type_count > MAX_DESCRIBED_TYPE_COUNT => "...".into(),
            TypeKind::Scalar(scalar) => scalar.describe_values(),
            TypeKind::String(_) => "string".into(),
            TypeKind::Binary(_) => "hexadecimal bytes".into(),
            TypeKind::Aggregate(members) => {
                let describe_member = |member: &Field| {
                    format!("{:?}: {}", member.name, member.data_type.describe_nested_values(type_count, byte_count))
                };
                format!("{{{}}}", members.iter().map(describe_member).join("; "))
            }
            TypeKind::Array { element, .. } => {
                format!("[{}; ...]", element.describe_nested_values(type_count, byte_count))
            }
            TypeKind::Unsupported(_) => "unsupported".into(),
        };
        let subject = if matches!(self.kind, TypeKind::Scalar(_)) { "" } else { "length " };
        let ranges = (!self.ranges.is_empty()).then(|| format!("{subject}{}", self.ranges.iter().join(", or ")));
        let text = [kind].into_iter().chain(ranges).chain(self.unit.iter().map(|unit| format!("in {unit}"))).join(", ");
        *byte_count = start_byte_count + text.len();
        text
    }
}

impl Scalar {
    pub fn describe_values(&self) -> String {
        match (&self.meaning, self.encoding) {
            (Meaning::Calibrated(..) | Meaning::AmbiguousCalibrator(_), _)
            | (Meaning::Number, NumberEncoding::Ieee754) => "number".into(),
            (Meaning::Number, NumberEncoding::Unsigned) => format!("unsigned {}-bit integer", self.size_bits),
            (Meaning::Number, _) => format!("signed {}-bit integer", self.size_bits),
            (Meaning::Enumeration(states), _) => {
                let labels = states.iter().take(MAX_LISTED_LABEL_COUNT).map(|(label, _)| label).join(" | ");
                format!("one of {labels}{}", if states.len() > MAX_LISTED_LABEL_COUNT { " | ..." } else { "" })
            }
            (Meaning::Boolean([zero, one]), _) => format!("one of {zero} | {one}"),
            (Meaning::UnixTime { .. }, _) => "RFC 3339 time".into(),
        }
    }
}
