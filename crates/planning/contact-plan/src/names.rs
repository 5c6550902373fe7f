//! The names of satellites and ground stations.

use crate::NodeId;
use crate::table::{Table, TableWriter, escape_formula, parse_integer};
use std::collections::{BTreeMap, BTreeSet};

const NODE_COLUMNS: [&str; 3] = ["node", "satellite", "center"];
const CATALOG_COLUMNS: [&str; 7] =
    ["catalog_number", "norad_cat_id", "norad_id", "norad", "norad_number", "catalog_id", "catnr"];

/// Names match in any case, and a space, a hyphen and an underscore match each other.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeNames {
    nodes: BTreeMap<String, BTreeSet<NodeId>>,
    /// The first name of each node, as written.
    names: BTreeMap<NodeId, String>,
}

impl NodeNames {
    /// Parses a CSV table with the columns `name` and one of `node`, `satellite` and `center`.
    /// A row with an empty name takes its catalog number as the name.
    pub fn parse_table(text: &str) -> Result<Self, String> {
        let table = Table::parse(text, &NODE_COLUMNS)?
            .ok_or("expected CSV with the header node,name, as `orbital plan predict --names-output` writes it")?;
        let node = table.require_column(&NODE_COLUMNS)?;
        let name = table.require_column(&["name", "station"])?;
        let catalog_number = table.find_column(&CATALOG_COLUMNS)?;
        let rows = table.parse_rows(|row| {
            let field = row.get_field(node);
            let number = parse_integer(field).ok_or_else(|| format!("node `{field:.40}` is not a node number"))?;
            match (row.get_field(name), row.get_field(catalog_number)) {
                (name, _) if !normalize_node_name(name).is_empty() => Ok((NodeId(number), name.to_owned())),
                (_, catalog) if !normalize_node_name(catalog).is_empty() => {
                    let integer = parse_integer::<u64>(catalog).map(|integer| integer.to_string());
                    Ok((NodeId(number), integer.unwrap_or_else(|| catalog.to_owned())))
                }
                _ => Err(format!("node {number} has no name; write its name or catalog number in the column name")),
            }
        })?;
        let mut names = Self::default();
        for (node, name) in rows {
            names.add_name(node, &name);
        }
        Ok(names)
    }

    /// Formats a table that [`Self::parse_table`] reads back. The first name of each node precedes its others.
    pub fn format_table(&self) -> String {
        let mut writer = TableWriter::default();
        writer.write_row(["node", "name"]);
        for (node, name) in &self.names {
            let first_key = normalize_node_name(name);
            let aliases = self.nodes.iter().filter(|(key, nodes)| nodes.contains(node) && **key != first_key);
            for name in [name].into_iter().chain(aliases.map(|(key, _)| key)) {
                writer.write_row([node.0.to_string(), escape_formula(name.clone())]);
            }
        }
        writer.into_text()
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.names.keys().copied()
    }

    /// A node may have several names. A name of several nodes is an error only where it is used.
    pub fn add_name(&mut self, node: NodeId, name: &str) {
        let key = normalize_node_name(name);
        if !key.is_empty() {
            self.nodes.entry(key).or_default().insert(node);
            self.names.entry(node).or_insert_with(|| name.trim().trim_start_matches('\'').to_owned());
        }
    }

    pub fn add_names(&mut self, other: &Self) {
        for (node, name) in &other.names {
            self.add_name(*node, name);
        }
        for (key, nodes) in &other.nodes {
            self.nodes.entry(key.clone()).or_default().extend(nodes);
        }
    }

    pub fn get_name(&self, node: NodeId) -> Option<&str> {
        self.names.get(&node).map(String::as_str)
    }

    /// Returns `None` for an unknown name, and an error for an ambiguous one.
    pub fn find_node(&self, name: &str) -> Result<Option<NodeId>, String> {
        let numbered_node = parse_integer(name).map(NodeId).filter(|node| self.names.contains_key(node));
        let mut nodes = self.nodes.get(&normalize_node_name(name)).into_iter().flatten();
        match (nodes.next(), nodes.next().or(numbered_node.as_ref())) {
            (Some(first), Some(second)) if first != second => {
                Err(format!("`{name}` names both node {first} and node {second}"))
            }
            (node, _) => Ok(node.copied()),
        }
    }

    /// Parses a name or a node number. A name may be a number, such as a catalog number.
    pub fn parse_node(&self, text: &str) -> Result<NodeId, String> {
        self.find_node(text)?.or_else(|| parse_integer(text).map(NodeId)).ok_or_else(|| {
            format!("`{text:.40}` is neither a node number nor a known name; list the names with --names")
        })
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }
}

/// Maps `FLOCK 3P-1` and `flock_3p_1` to one key. An apostrophe at the start escapes a formula in CSV.
fn normalize_node_name(name: &str) -> String {
    let name = name.trim().trim_start_matches('\'').to_lowercase();
    let is_separator = |letter: char| letter.is_whitespace() || "-_".contains(letter);
    name.split(is_separator).filter(|word| !word.is_empty()).collect::<Vec<_>>().join(" ")
}
