//! Indexes the definitions of XTCE files, and resolves references between them.

mod commands;
mod document;
mod encodings;
mod schema;
mod settings;
mod types;

pub use document::{decode_file, parse_document};

use crate::encode::find_predefined_byte;
use crate::model::{Command, DataType, Number};
use crate::packet::Checksum;
use crate::{Dictionary, FILE_SEPARATOR, MAX_EXPANDED_BYTES, XtceError};
use itertools::Itertools;
use settings::{SETTING_PREFIX, Settings};
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

/// Bounds the nesting of elements, of types and of inheritance, and so ends circular definitions.
const MAX_DEPTH: usize = 64;
/// Each reference copies the names of its enclosing space systems.
const MAX_SYSTEM_PATH_BYTES: usize = 4096;

type Node<'a> = roxmltree::Node<'a, 'a>;

/// XTCE gives each of these its own namespace.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Namespace {
    ArgumentType,
    ParameterType,
    Parameter,
    MetaCommand,
    Container,
}

#[derive(Default)]
struct Definitions<'a> {
    nodes: BTreeMap<(Namespace, String), Node<'a>>,
    types: HashMap<Node<'a>, Arc<DataType>>,
    settings: Settings,
    /// The size of the definitions built so far, each counted once per use.
    expanded_bytes: usize,
}

pub fn parse_dictionary(text: &str) -> Result<Dictionary, XtceError> {
    let create_error = |index: usize| move |reason| XtceError::InvalidFile { file_number: index + 1, reason };
    let files = text.split(FILE_SEPARATOR).enumerate();
    let documents: Vec<_> =
        files.map(|(index, text)| parse_document(text).map_err(create_error(index))).try_collect()?;
    let mut definitions = Definitions::default();
    for (index, document) in documents.iter().enumerate() {
        definitions.add_space_system(document.root_element()).map_err(create_error(index))?;
    }
    let is_concrete = |node: &Node| has_tag(*node, "MetaCommand") && !get_flag(*node, "abstract", false);
    let nodes = definitions.nodes.values().copied().filter(is_concrete).collect_vec();
    if nodes.is_empty() {
        return Err(XtceError::NoCommands);
    }
    let commands = nodes.into_iter().map(|node| definitions.build_command(node));
    let commands: Vec<_> = commands.try_collect().map_err(|_| XtceError::TooLarge)?;
    let checksum = definitions.settings.checksum.unwrap_or_default();
    check_checksum_position(&commands, checksum)?;
    let mut ignored_constructs = BTreeMap::new();
    for text in documents.iter().flat_map(|document| schema::list_ignored_constructs(document.root_element())) {
        definitions.add_expanded_bytes(text.len()).map_err(|_| XtceError::TooLarge)?;
        *ignored_constructs.entry(text).or_default() += 1;
    }
    let include = documents.iter().flat_map(|document| document.descendants()).find(|node| has_tag(*node, "include"));
    let first_include = include.map(|node| node.attribute("href").unwrap_or_default().to_owned());
    Ok(Dictionary { commands, checksum, first_include, ignored_constructs })
}

/// A value in one command shows that the byte is not the checksum, also in the commands whose value there is 0.
fn check_checksum_position(commands: &[Command], checksum: Checksum) -> Result<(), XtceError> {
    let Checksum::Cfs { byte_index } = checksum else { return Ok(()) };
    for command in commands {
        if let Some(value @ 1..) = find_predefined_byte(command, byte_index, checksum) {
            let command = orbital_protocol::escape_text(&command.name);
            return Err(XtceError::ChecksumConflict { command, byte_index, value });
        }
    }
    Ok(())
}

fn check_depth(depth: usize) -> Result<(), String> {
    if depth > MAX_DEPTH { Err(format!("a definition is circular or deeper than {MAX_DEPTH} levels")) } else { Ok(()) }
}

fn check_system_path(system: Node) -> Result<(), String> {
    let byte_count: usize = list_system_names(system).iter().map(|name| name.len() + 1).sum();
    if byte_count > MAX_SYSTEM_PATH_BYTES {
        return Err(format!(
            "the qualified name of a SpaceSystem has {byte_count} bytes; the limit is {MAX_SYSTEM_PATH_BYTES}"
        ));
    }
    Ok(())
}

impl<'a> Definitions<'a> {
    fn add_space_system(&mut self, root: Node<'a>) -> Result<(), String> {
        if !has_tag(root, "SpaceSystem") {
            return Err(format!("the root element is {}, expected SpaceSystem", root.tag_name().name()));
        }
        root.descendants().filter(|node| has_tag(*node, "SpaceSystem")).try_for_each(check_system_path)?;
        for node in root.descendants().skip(1).filter(Node::is_element) {
            if has_tag(node, "MetaCommand") {
                get_attribute(node, "name")?;
            }
            let Some((parent, name)) = node.parent().zip(node.attribute("name")) else { continue };
            let namespace = match (parent.tag_name().name(), node.tag_name().name()) {
                ("ArgumentTypeSet", _) => Namespace::ArgumentType,
                ("ParameterTypeSet", _) => Namespace::ParameterType,
                ("ParameterSet", "Parameter") => Namespace::Parameter,
                (_, "MetaCommand") => Namespace::MetaCommand,
                (_, "CommandContainer" | "SequenceContainer") => Namespace::Container,
                (_, "AncillaryData") if name.to_lowercase().starts_with(SETTING_PREFIX) => {
                    self.settings.set_value(name, &get_text(node))?;
                    continue;
                }
                _ => continue,
            };
            let qualified_name = get_qualified_name(node);
            self.add_expanded_bytes(qualified_name.len())?;
            let earlier = self.nodes.insert((namespace, qualified_name), node);
            // The container of a MetaCommand is private to it, so its name may repeat.
            if earlier.is_some() && namespace != Namespace::Container {
                return Err(format!("{namespace:?} {:?} is defined twice", get_qualified_name(node)));
            }
        }
        Ok(())
    }

    fn add_expanded_bytes(&mut self, byte_count: usize) -> Result<(), String> {
        self.expanded_bytes = self.expanded_bytes.saturating_add(byte_count);
        if self.expanded_bytes > MAX_EXPANDED_BYTES { Err(XtceError::TooLarge.to_string()) } else { Ok(()) }
    }

    /// Follows the reference in `attribute`. A relative one is tried from each enclosing space system, innermost first.
    fn resolve_reference(&self, namespace: Namespace, node: Node<'a>, attribute: &str) -> Result<Node<'a>, String> {
        self.resolve_name(namespace, node, get_attribute(node, attribute)?)
    }

    fn resolve_name(&self, namespace: Namespace, node: Node<'a>, reference: &str) -> Result<Node<'a>, String> {
        let systems = if reference.starts_with('/') { Vec::new() } else { list_system_names(node) };
        let find_from = |system_count| {
            let mut path = systems[..system_count].to_vec();
            for part in reference.split('/') {
                match part {
                    "" | "." => {}
                    ".." => path.truncate(path.len().checked_sub(1)?),
                    name => path.push(name),
                }
            }
            self.nodes.get(&(namespace, format!("/{}", path.join("/")))).copied()
        };
        (0..=systems.len())
            .rev()
            .find_map(find_from)
            .ok_or_else(|| format!("{namespace:?} {reference:?} is not defined"))
    }
}

fn list_system_names(node: Node<'_>) -> Vec<&str> {
    let systems = node.ancestors().filter(|ancestor| has_tag(*ancestor, "SpaceSystem"));
    let mut names = systems.filter_map(|system| system.attribute("name")).collect_vec();
    names.reverse();
    names
}

fn get_qualified_name(node: Node) -> String {
    format!("/{}", list_system_names(node).into_iter().chain(node.attribute("name")).join("/"))
}

/// The XML namespace is ignored, because each version of XTCE has another.
fn has_tag(node: Node, tag: &str) -> bool {
    node.tag_name().name() == tag
}

/// Follows a path of element names, as in `SizeInBits/Fixed`.
fn find_element<'a>(node: Node<'a>, path: &str) -> Option<Node<'a>> {
    path.split('/').try_fold(node, |node, tag| node.children().find(|child| has_tag(*child, tag)))
}

fn get_element<'a>(node: Node<'a>, path: &str) -> Result<Node<'a>, String> {
    find_element(node, path).ok_or_else(|| format!("{} without {path} is not supported", node.tag_name().name()))
}

/// Lists the child elements of the element at `path`.
fn list_elements<'a>(node: Node<'a>, path: &str) -> impl Iterator<Item = Node<'a>> + use<'a> {
    find_element(node, path).into_iter().flat_map(|list| list.children()).filter(Node::is_element)
}

fn get_attribute<'a>(node: Node<'a>, name: &str) -> Result<&'a str, String> {
    node.attribute(name).ok_or_else(|| format!("{} has no attribute {name}", node.tag_name().name()))
}

fn get_flag(node: Node, name: &str, default: bool) -> bool {
    node.attribute(name).map_or(default, |text| text.trim() == "1" || text.trim().eq_ignore_ascii_case("true"))
}

fn get_number(node: Node, name: &str, default: i128) -> Result<Number, String> {
    node.attribute(name)
        .map_or(Ok(Number::Integer(default)), Number::parse)
        .map_err(|reason| format!("{name}: {reason}"))
}

fn get_text(node: Node) -> String {
    let text: String = node.children().filter(Node::is_text).filter_map(|child| child.text()).collect();
    text.split_whitespace().join(" ")
}

/// Sizes and offsets are limited to 32 bits, so that no arithmetic on them overflows.
fn convert_to_offset(number: Number) -> Result<i32, String> {
    number.to_integer()?.try_into().map_err(|_| format!("the size or offset {number} is too large"))
}
