//! Flattens a MetaCommand and its bases into one list of entries.

use super::*;
use crate::bits::{MAX_BIT_COUNT, get_bit};
use crate::model::{Command, Entry, Field, Location, Meaning, Scalar, TypeKind};
use serde_json::Value;

const MAX_ENTRY_COUNT: usize = MAX_BIT_COUNT;
const MAX_ARGUMENT_COUNT: usize = 4096;

impl<'a> Definitions<'a> {
    pub(super) fn build_command(&mut self, node: Node<'a>) -> Command {
        let description = node.attribute("shortDescription").map(str::to_owned);
        let description = description.or_else(|| find_element(node, "LongDescription").map(get_text));
        let mut command = Command { name: get_qualified_name(node), description, ..Command::default() };
        if let Err(reason) = self.add_definition(&mut command, node) {
            command.entries.push((Location::default(), Entry::Unsupported(reason)));
        }
        command
    }

    fn add_definition(&mut self, command: &mut Command, node: Node<'a>) -> Result<(), String> {
        let lineage = self.list_lineage(node, Namespace::MetaCommand, "BaseMetaCommand", "metaCommandRef")?;
        command.bases = lineage.iter().rev().skip(1).copied().map(get_qualified_name).collect();
        for &node in &lineage {
            self.add_expanded_bytes(node.range().len())?;
            for argument in list_elements(node, "ArgumentList") {
                command.add_argument(self.build_field(argument, Namespace::ArgumentType, "argumentTypeRef", 0)?)?;
            }
            for assignment in list_elements(node, "BaseMetaCommand/ArgumentAssignmentList") {
                let name = get_attribute(assignment, "argumentName")?;
                command.find_argument(name)?;
                command.assign_value(name, get_attribute(assignment, "argumentValue")?)?;
            }
        }
        // Like Yamcs, a command inherits the entries of its base even if its container names no BaseContainer.
        let mut containers = lineage.iter().filter_map(|node| find_element(*node, "CommandContainer"));
        let first = containers.next().ok_or("the command has no CommandContainer")?;
        let bases = self.list_lineage(first, Namespace::Container, "BaseContainer", "containerRef")?;
        self.add_expanded_bytes(bases.iter().dropping_back(1).map(|base| base.range().len()).sum())?;
        let containers = bases.into_iter().chain(containers).collect_vec();
        let mut raw_paths = Vec::new();
        containers.iter().try_for_each(|container| add_restrictions(command, *container, &mut raw_paths))?;
        for (index, &container) in containers.iter().enumerate() {
            self.check_base_container(container, &containers[..index])?;
            reject_elements(
                container,
                &["BinaryEncoding/ErrorDetectCorrect", "BinaryEncoding/ToBinaryTransformAlgorithm"],
            )?;
            list_elements(container, "EntryList").try_for_each(|entry| self.add_entry(command, entry, &raw_paths))?;
        }
        Ok(())
    }

    /// XTCE would include the entries of a BaseContainer that is not `inherited`, and Yamcs would not.
    fn check_base_container(&self, container: Node<'a>, inherited: &[Node<'a>]) -> Result<(), String> {
        let reference = find_element(container, "BaseContainer");
        let base = reference.and_then(|node| self.resolve_reference(Namespace::Container, node, "containerRef").ok());
        match base.map(get_qualified_name) {
            Some(name) if !inherited.iter().any(|node| get_qualified_name(*node) == name) => {
                Err(format!("BaseContainer {name:?} is not a container of the BaseMetaCommand"))
            }
            _ => Ok(()),
        }
    }

    /// Lists the bases of `node`, the most general first, and then `node`.
    fn list_lineage(
        &self,
        node: Node<'a>,
        namespace: Namespace,
        tag: &str,
        attribute: &str,
    ) -> Result<Vec<Node<'a>>, String> {
        let mut lineage = vec![node];
        while let Some(reference) = find_element(lineage[0], tag) {
            check_depth(lineage.len())?;
            lineage.insert(0, self.resolve_reference(namespace, reference, attribute)?);
        }
        Ok(lineage)
    }

    fn add_entry(&mut self, command: &mut Command, node: Node<'a>, raw_paths: &[Vec<&str>]) -> Result<(), String> {
        reject_elements(node, &["RepeatEntry", "IncludeCondition", "DimensionList"])?;
        if command.entries.len() >= MAX_ENTRY_COUNT {
            return Err(format!("the command has more than {MAX_ENTRY_COUNT} entries"));
        }
        let entry = match node.tag_name().name() {
            "FixedValueEntry" => {
                let bits = parse_fixed_bits(node)?;
                self.add_expanded_bytes(bits.len())?;
                Entry::Fixed(bits)
            }
            "ArgumentRefEntry" | "ArrayArgumentRefEntry" => {
                Entry::Argument(command.find_argument(get_attribute(node, "argumentRef")?)?)
            }
            // A parameter to which no restriction gives a value becomes an argument.
            "ParameterRefEntry" => {
                let parameter = self.resolve_reference(Namespace::Parameter, node, "parameterRef")?;
                let field = self.build_field(parameter, Namespace::ParameterType, "parameterTypeRef", 0)?;
                if raw_paths.iter().any(|path| has_conversion(&field, path)) {
                    return Err(format!(
                        "useCalibratedValue=\"false\" is not supported for the type of {:?}",
                        field.name
                    ));
                }
                Entry::Argument(command.add_argument(field)?)
            }
            tag => return Err(format!("{tag} is not supported")),
        };
        let location = find_element(node, "LocationInContainerInBits").map(parse_location).transpose()?;
        command.entries.push((location.unwrap_or_default(), entry));
        Ok(())
    }
}

impl Command {
    /// Returns the argument's index. Values are assigned by name, so parameters and arguments share one namespace.
    fn add_argument(&mut self, field: Field) -> Result<usize, String> {
        if self.arguments.len() == MAX_ARGUMENT_COUNT {
            return Err(format!("the command has more than {MAX_ARGUMENT_COUNT} arguments"));
        }
        if self.find_argument(&field.name).is_ok() {
            return Err(format!("argument {:?} is defined twice", field.name));
        }
        self.arguments.push(field);
        Ok(self.arguments.len() - 1)
    }

    fn find_argument(&self, name: &str) -> Result<usize, String> {
        self.arguments
            .iter()
            .position(|field| field.name == name)
            .ok_or_else(|| format!("argument {name:?} is not defined"))
    }

    /// `path` is an argument's name, or a member's, as in `header.apid`.
    fn assign_value(&mut self, path: &str, value: &str) -> Result<(), String> {
        let mut names = split_member_path(path)?.into_iter();
        let mut slot = self.assignments.entry(names.next().unwrap_or(path)).or_insert(Value::Null);
        while let Some(member) = names.next().filter(|_| !slot.is_string()) {
            slot = &mut slot[member];
        }
        if !slot.is_null() && *slot != value {
            return Err(format!("{path:?} is assigned two values"));
        }
        *slot = value.into();
        Ok(())
    }
}

fn split_member_path(path: &str) -> Result<Vec<&str>, String> {
    let names = path.rsplit('/').next().unwrap_or(path).split('.').collect_vec();
    check_depth(names.len()).map(|()| names)
}

/// Returns whether `path` names `field` or a member of it, and its engineering value differs from its raw value.
fn has_conversion(field: &Field, path: &[&str]) -> bool {
    let Some(member_path) = path.strip_prefix(&[field.name.as_str()]) else { return false };
    match &field.data_type.kind {
        TypeKind::Scalar(Scalar { meaning, .. }) => !matches!(meaning, Meaning::Number),
        TypeKind::Aggregate(members) => members.iter().any(|member| has_conversion(member, member_path)),
        _ => false,
    }
}

/// Appends to `raw_paths` the parameters whose restrictions give raw values.
fn add_restrictions<'a>(
    command: &mut Command,
    container: Node<'a>,
    raw_paths: &mut Vec<Vec<&'a str>>,
) -> Result<(), String> {
    let criteria = list_elements(container, "BaseContainer/RestrictionCriteria").flat_map(|node| node.descendants());
    for node in criteria.filter(|node| node.is_element() && !has_tag(*node, "ComparisonList")) {
        if !has_tag(node, "Comparison") || node.attribute("comparisonOperator").is_some_and(|operator| operator != "==")
        {
            return Err("RestrictionCriteria other than equality are not supported".into());
        }
        let path = get_attribute(node, "parameterRef")?;
        command.assign_value(path, get_attribute(node, "value")?)?;
        if !get_flag(node, "useCalibratedValue", true) {
            raw_paths.push(split_member_path(path)?);
        }
    }
    Ok(())
}

fn parse_location(node: Node) -> Result<Location, String> {
    let is_absolute = match node.attribute("referenceLocation").unwrap_or("previousEntry") {
        "previousEntry" => false,
        "containerStart" => true,
        other => return Err(format!("referenceLocation {other:?} is not supported")),
    };
    let offset_bits = convert_to_offset(Number::parse(&get_text(get_element(node, "FixedValue")?))?)?;
    Ok(Location { is_absolute, offset_bits: offset_bits as isize })
}

/// XTCE drops the most significant bits of a `binaryValue` that is longer than `sizeInBits`.
fn parse_fixed_bits(node: Node) -> Result<Vec<bool>, String> {
    let digits = get_attribute(node, "binaryValue")?.trim();
    let bytes = hex::decode("0".repeat(digits.len() % 2) + digits).map_err(|error| format!("binaryValue: {error}"))?;
    let size_bits = get_number(node, "sizeInBits", 8 * bytes.len() as i128)?.to_integer()?;
    if !(0..=MAX_BIT_COUNT as i128).contains(&size_bits) {
        return Err(format!("sizeInBits {size_bits} does not fit a packet"));
    }
    let get_from_end = |distance| get_bit(&bytes, (8 * bytes.len()).checked_sub(distance)?);
    Ok((1..=size_bits as usize).rev().map(|distance| get_from_end(distance).unwrap_or(false)).collect())
}
