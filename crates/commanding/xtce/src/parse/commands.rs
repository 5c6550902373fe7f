//! Flattens a MetaCommand and its bases into one list of entries.

use super::*;
use crate::bits::{MAX_BIT_COUNT, get_bit};
use crate::model::{Command, Entry, Field, Location, Meaning, Scalar, Size, TypeKind};
use serde_json::Value;

const MAX_ENTRY_COUNT: usize = MAX_BIT_COUNT;
const MAX_ARGUMENT_COUNT: usize = 4096;
const MEMBER_SEPARATORS: [char; 2] = ['.', '/'];

/// A value that a container requires of a parameter of its base container.
struct Restriction<'a> {
    parameter: Node<'a>,
    /// The parameter's name, followed by the names of members.
    path: Vec<&'a str>,
    value: &'a str,
    is_raw_value: bool,
}

impl<'a> Definitions<'a> {
    /// Fails only if the dictionary exceeds [`MAX_EXPANDED_BYTES`], which includes the text of the command's summary.
    pub(super) fn build_command(&mut self, node: Node<'a>) -> Result<Command, String> {
        let description = node.attribute("shortDescription").map(str::to_owned);
        let description = description.or_else(|| find_element(node, "LongDescription").map(get_text));
        let mut command = Command { name: get_qualified_name(node), description, ..Command::default() };
        if let Err(reason) = self.add_definition(&mut command, node) {
            command.entries.push((Location::default(), Entry::Unsupported(reason)));
        }
        let base_bytes: usize = command.bases.iter().map(String::len).sum();
        let reason_bytes = command.entries.last().map_or(0, |(_, entry)| match entry {
            Entry::Unsupported(reason) => reason.len(),
            _ => 0,
        });
        let warning_bytes = command.find_unsupported_construct().map_or(0, |reason| reason.len());
        self.add_expanded_bytes(command.name.len() + base_bytes + reason_bytes + warning_bytes)?;
        for Field { data_type, .. } in command.list_free_arguments() {
            self.add_expanded_bytes(
                data_type.describe_values().len() + data_type.unit.as_ref().map_or(0, String::len),
            )?;
        }
        Ok(command)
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
                let path = if command.find_argument(name).is_ok() { vec![name] } else { split_member_path(name)? };
                command.find_argument(path[0])?;
                command.assign_value(&path, get_attribute(assignment, "argumentValue")?)?;
            }
        }
        let argument_nodes = lineage.iter().flat_map(|node| list_elements(*node, "ArgumentList")).collect_vec();
        // Like Yamcs, a command inherits the entries of its base even if its container names no BaseContainer.
        let mut containers = lineage.iter().filter_map(|node| find_element(*node, "CommandContainer"));
        let first = containers.next().ok_or("the command has no CommandContainer")?;
        let bases = self.list_lineage(first, Namespace::Container, "BaseContainer", "containerRef")?;
        self.add_expanded_bytes(bases.iter().dropping_back(1).map(|base| base.range().len()).sum())?;
        let containers = bases.into_iter().chain(containers).collect_vec();
        let mut restrictions = Vec::new();
        for &container in &containers {
            restrictions.extend(self.list_restrictions(container)?);
        }
        for restriction in &restrictions {
            command.assign_value(&restriction.path, restriction.value)?;
        }
        let mut parameters = Vec::new();
        for (index, &container) in containers.iter().enumerate() {
            self.check_base_container(container, &containers[..index])?;
            schema::check_element(container)?;
            for entry in list_elements(container, "EntryList") {
                self.add_entry(command, entry, &argument_nodes, &restrictions)?;
                parameters.extend(self.resolve_reference(Namespace::Parameter, entry, "parameterRef"));
            }
        }
        // This follows the entries, so that they still tell the command's packets from those of other commands.
        lineage.into_iter().try_for_each(schema::check_element)?;
        command.size_bits = parse_container_size(containers[containers.len() - 1])?;
        let unused_restriction = restrictions.iter().find(|restriction| !parameters.contains(&restriction.parameter));
        let unused_name = unused_restriction.map(|restriction| restriction.path[0]).or(command.find_unused_argument());
        command.defect = unused_name.map(|name| format!("no entry of the container has the value of {name:?}"));
        Ok(())
    }

    fn list_restrictions(&self, container: Node<'a>) -> Result<Vec<Restriction<'a>>, String> {
        let criteria =
            list_elements(container, "BaseContainer/RestrictionCriteria").flat_map(|node| node.descendants());
        let comparisons = criteria.filter(|node| node.is_element() && !has_tag(*node, "ComparisonList"));
        comparisons.map(|node| self.parse_restriction(node)).collect()
    }

    /// A slash separates both space systems and members, so the longest prefix that names a parameter is taken.
    fn parse_restriction(&self, node: Node<'a>) -> Result<Restriction<'a>, String> {
        if !has_tag(node, "Comparison") || node.attribute("comparisonOperator").is_some_and(|operator| operator != "==")
        {
            return Err("RestrictionCriteria other than equality are not supported".into());
        }
        let reference = get_attribute(node, "parameterRef")?;
        check_depth(reference.matches(MEMBER_SEPARATORS).count())?;
        let separator_indexes = reference.rmatch_indices(MEMBER_SEPARATORS).map(|(index, _)| index);
        let resolve_prefix = |end| Some((self.resolve_name(Namespace::Parameter, node, &reference[..end]).ok()?, end));
        let found = [reference.len()].into_iter().chain(separator_indexes).find_map(resolve_prefix);
        let (parameter, end) = found.ok_or_else(|| format!("Parameter {reference:?} is not defined"))?;
        let members = reference[end..].split(MEMBER_SEPARATORS).skip(1);
        Ok(Restriction {
            parameter,
            path: [get_attribute(parameter, "name")?].into_iter().chain(members).collect(),
            value: get_attribute(node, "value")?,
            is_raw_value: !get_flag(node, "useCalibratedValue", true),
        })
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

    fn add_entry(
        &mut self,
        command: &mut Command,
        node: Node<'a>,
        argument_nodes: &[Node<'a>],
        restrictions: &[Restriction],
    ) -> Result<(), String> {
        schema::check_entry(node)?;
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
                // XTCE 1.1 names an array argument in the attribute parameterRef.
                let name = node.attribute("parameterRef").map_or_else(|| get_attribute(node, "argumentRef"), Ok)?;
                let index = command.find_argument(name)?;
                if find_element(node, "DimensionList").is_some() {
                    let argument = argument_nodes.get(index).ok_or_else(|| format!("{name:?} is not an argument"))?;
                    command.arguments[index].data_type = self.build_entry_type(*argument, node)?;
                }
                Entry::Argument(index)
            }
            // A parameter to which no restriction gives a value becomes an argument.
            "ParameterRefEntry" => {
                let parameter = self.resolve_reference(Namespace::Parameter, node, "parameterRef")?;
                let field = self.build_field(parameter, Namespace::ParameterType, "parameterTypeRef", 0)?;
                if restrictions
                    .iter()
                    .any(|restriction| restriction.is_raw_value && has_conversion(&field, &restriction.path))
                {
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

    /// Returns the array type of `argument`, with the dimensions of `entry`.
    fn build_entry_type(&mut self, argument: Node<'a>, entry: Node<'a>) -> Result<Arc<DataType>, String> {
        let array_type = self.resolve_reference(Namespace::ArgumentType, argument, "argumentTypeRef")?;
        if !has_tag(array_type, "ArrayArgumentType") {
            return Err(format!("an entry has dimensions, but {:?} is not an array", get_qualified_name(array_type)));
        }
        self.build_type(array_type, Namespace::ArgumentType, Some(entry), 1).map(Arc::new)
    }
}

impl Command {
    fn find_unused_argument(&self) -> Option<&str> {
        let mut unused = BTreeMap::from_iter(self.arguments.iter().enumerate());
        for (_, entry) in &self.entries {
            if let Entry::Argument(index) = entry {
                unused.remove(index);
            }
        }
        unused.values().next().map(|field| field.name.as_str())
    }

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

    /// `path` is an argument's name, followed by the names of members.
    fn assign_value(&mut self, path: &[&str], value: &str) -> Result<(), String> {
        let describe_conflict = || format!("{:?} is assigned two values", path.join("."));
        let mut slot = self.assignments.entry(path[0]).or_insert(Value::Null);
        for member in &path[1..] {
            if slot.is_string() {
                return Err(describe_conflict());
            }
            slot = &mut slot[member];
        }
        if !slot.is_null() && *slot != value {
            return Err(describe_conflict());
        }
        *slot = value.into();
        Ok(())
    }
}

fn split_member_path(path: &str) -> Result<Vec<&str>, String> {
    let names = path.split(MEMBER_SEPARATORS).collect_vec();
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

fn parse_container_size(container: Node) -> Result<Option<usize>, String> {
    let Some(node) = find_element(container, "BinaryEncoding/SizeInBits") else { return Ok(None) };
    match encodings::parse_size(node)? {
        Some(Size { argument: Some(_), .. }) => Err("a container with a dynamic size is not supported".into()),
        size => Ok(size.map(|size| size.intercept as usize)),
    }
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
