//! Indexes the definitions of XTCE files, and resolves references between them.

mod commands;
mod types;

use crate::model::{DataType, Number};
use crate::packet::Checksum;
use crate::{Dictionary, FILE_SEPARATOR, MAX_EXPANDED_BYTES, XtceError};
use itertools::Itertools;
use roxmltree::Document;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use xmlparser::{ElementEnd, Token, Tokenizer};

/// Bounds the nesting of elements, of types and of inheritance, and so ends circular definitions.
const MAX_DEPTH: usize = 64;
/// roxmltree compares each attribute of an element with all earlier ones.
const MAX_ATTRIBUTE_COUNT: usize = 64;
const CHECKSUM_DATA_NAME: &str = "orbital:checksum";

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
    checksum: Option<Checksum>,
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
    let commands = nodes.into_iter().map(|node| definitions.build_command(node)).collect();
    if definitions.expanded_bytes > MAX_EXPANDED_BYTES {
        return Err(XtceError::TooLarge);
    }
    Ok(Dictionary { commands, checksum: definitions.checksum.unwrap_or(Checksum::None) })
}

/// The depth is checked first, because roxmltree recurses for each level.
fn parse_document(text: &str) -> Result<Document<'_>, String> {
    let (text, mut depth, mut attribute_count) = (text.trim_start(), 0usize, 0);
    for token in Tokenizer::from(text) {
        match token.map_err(|error| error.to_string())? {
            Token::ElementEnd { end: ElementEnd::Open, .. } => depth += 1,
            Token::ElementEnd { end: ElementEnd::Close(..), .. } => depth = depth.saturating_sub(1),
            Token::ElementStart { .. } => attribute_count = 0,
            Token::Attribute { .. } if attribute_count == MAX_ATTRIBUTE_COUNT => {
                return Err(format!("an element has more than {MAX_ATTRIBUTE_COUNT} attributes"));
            }
            Token::Attribute { .. } => attribute_count += 1,
            _ => {}
        }
        check_depth(depth)?;
    }
    Document::parse(text).map_err(|error| error.to_string())
}

fn check_depth(depth: usize) -> Result<(), String> {
    if depth > MAX_DEPTH { Err(format!("a definition is circular or deeper than {MAX_DEPTH} levels")) } else { Ok(()) }
}

impl<'a> Definitions<'a> {
    fn add_space_system(&mut self, root: Node<'a>) -> Result<(), String> {
        if !has_tag(root, "SpaceSystem") {
            return Err(format!("the root element is {}, expected SpaceSystem", root.tag_name().name()));
        }
        for node in root.descendants().skip(1).filter(Node::is_element) {
            let Some((parent, name)) = node.parent().zip(node.attribute("name")) else { continue };
            let namespace = match (parent.tag_name().name(), node.tag_name().name()) {
                ("ArgumentTypeSet", _) => Namespace::ArgumentType,
                ("ParameterTypeSet", _) => Namespace::ParameterType,
                ("ParameterSet", "Parameter") => Namespace::Parameter,
                (_, "MetaCommand") => Namespace::MetaCommand,
                (_, "CommandContainer" | "SequenceContainer") => Namespace::Container,
                (_, "AncillaryData") if name == CHECKSUM_DATA_NAME => {
                    self.set_checksum(&get_text(node))?;
                    continue;
                }
                _ => continue,
            };
            let earlier = self.nodes.insert((namespace, get_qualified_name(node)), node);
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

    fn set_checksum(&mut self, name: &str) -> Result<(), String> {
        let checksum = match name {
            "crc-16-ccitt" => Checksum::Crc16Ccitt,
            "cfs" => Checksum::Cfs,
            _ => return Err(format!("{CHECKSUM_DATA_NAME} is {name:?}, expected crc-16-ccitt or cfs")),
        };
        match self.checksum.replace(checksum) {
            Some(earlier) if earlier != checksum => Err(format!("{CHECKSUM_DATA_NAME} has two values")),
            _ => Ok(()),
        }
    }

    /// Follows the reference in `attribute`. A relative one is tried from each enclosing space system, innermost first.
    fn resolve_reference(&self, namespace: Namespace, node: Node<'a>, attribute: &str) -> Result<Node<'a>, String> {
        let reference = get_attribute(node, attribute)?;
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

fn reject_elements(node: Node, tags: &[&str]) -> Result<(), String> {
    let found = tags.iter().find(|tag| find_element(node, tag).is_some());
    found.map_or(Ok(()), |tag| Err(format!("{tag} is not supported")))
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
