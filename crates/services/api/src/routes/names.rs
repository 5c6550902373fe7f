//! Accepts the name of a satellite or a center wherever a path or a query takes its number.

use super::{Query, SharedState};
use crate::error::{ApiError, ApiResult};
use crate::state::ServerState;
use axum::{
    Json,
    extract::{Request, State},
    http::Uri,
};
use orbital_contact_plan::NodeNames;
use orbital_protocol::NodeId;
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

/// The paths whose next segment is a node.
const NODE_PATH_PREFIXES: [&str; 2] = ["/v1/centers/", "/v1/satellites/"];
const NODE_PARAMETERS: [&str; 3] = ["satellite", "center", "node"];

/// The reason why a name of the request is unresolved. Only an authenticated caller learns which names exist.
#[derive(Clone)]
pub(super) struct UnresolvedName(pub String);

/// Runs before the routing, so every route sees only numbers.
pub(super) async fn replace_node_names(State(state): SharedState, mut request: Request) -> Request {
    // A catalog number can be a name, and must not take the place of the number that a response has given.
    let is_fleet_node = |node| state.client.get_session().get_head().state.registry.get_node_keys(node).is_some();
    let resolve_node = |text: &str| match text.parse() {
        Ok(node) if is_fleet_node(node) => Ok(node),
        _ => state.get_node_names().parse_node(text),
    };
    match convert_uri(request.uri(), resolve_node) {
        Ok(uri) => *request.uri_mut() = uri,
        Err(reason) => drop(request.extensions_mut().insert(UnresolvedName(reason))),
    }
    request
}

fn convert_uri(uri: &Uri, resolve_node: impl Fn(&str) -> Result<NodeId, String>) -> Result<Uri, String> {
    let mut converted = uri.path().to_owned();
    if let Some(prefix) = NODE_PATH_PREFIXES.iter().find(|prefix| converted.starts_with(**prefix)) {
        let end = converted[prefix.len()..].find('/').map_or(converted.len(), |offset| prefix.len() + offset);
        let node = resolve_node(&percent_decode_str(&converted[prefix.len()..end]).decode_utf8_lossy())?;
        converted.replace_range(prefix.len()..end, &node.to_string());
    }
    for (index, pair) in uri.query().into_iter().flat_map(|query| query.split('&')).enumerate() {
        converted.push(if index == 0 { '?' } else { '&' });
        match form_urlencoded::parse(pair.as_bytes()).find(|(name, _)| NODE_PARAMETERS.contains(&&**name)) {
            Some((name, value)) => converted += &format!("{name}={}", resolve_node(&value)?),
            None => converted += pair,
        }
    }
    converted.parse().map_err(|error| format!("the request's target is invalid: {error}"))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NameFilter {
    name: Option<String>,
}

#[derive(Serialize)]
struct NamedNode {
    node: NodeId,
    name: Option<String>,
}

#[derive(Serialize)]
pub(super) struct NameList {
    items: Vec<NamedNode>,
    /// Every name of every node. Absent in the answer about one name.
    #[serde(skip_serializing_if = "Option::is_none")]
    table_csv: Option<String>,
}

pub(super) async fn list_names(
    State(state): SharedState,
    Query(filter): Query<NameFilter>,
) -> ApiResult<Json<NameList>> {
    let names = state.get_node_names();
    let table_csv = filter.name.is_none().then(|| names.format_table());
    let nodes = match filter.name {
        Some(name) => vec![names.parse_node(&name).map_err(ApiError::from_invalid_request)?],
        None => names.list_nodes().collect(),
    };
    let describe_node = |node| NamedNode { node, name: names.get_name(node).map(String::from) };
    Ok(Json(NameList { items: nodes.into_iter().map(describe_node).collect(), table_csv }))
}

impl ServerState {
    fn get_node_names(&self) -> &NodeNames {
        self.node_names.get_or_init(NodeNames::default)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replace_only_the_nodes_of_a_target() {
        let names = NodeNames::parse_table("node,name\n3,SL-16 R/B\n1001,Tromsø\n").unwrap();
        let convert_target = |text: &str| convert_uri(&text.parse().unwrap(), |name| names.parse_node(name));
        for (target, expected) in [
            (
                "/v1/centers/troms%C3%B8/entries?satellite=sl+16+r%2Fb&text=a%26b",
                "/v1/centers/1001/entries?satellite=3&text=a%26b",
            ),
            ("/v1/satellites/SL-16%20R%2FB/history", "/v1/satellites/3/history"),
            ("/v1/bookings?node=7&name=Troms%C3%B8", "/v1/bookings?node=7&name=Troms%C3%B8"),
            ("/v1/commands/centers", "/v1/commands/centers"),
        ] {
            assert_eq!(convert_target(target).unwrap(), expected);
        }
        assert!(convert_target("/v1/commands?center=Oslo").unwrap_err().contains("`Oslo`"));
    }
}
