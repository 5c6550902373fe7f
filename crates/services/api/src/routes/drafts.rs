//! What a client needs before it signs: the dictionary, packets by name, and forecasts. Nothing here is logged.

use super::{JsonBody, Path, SharedState};
use crate::error::{ApiError, ApiResult};
use axum::{Json, extract::State};
use orbital_client::CommandProgress;
use orbital_orders::{Arguments, Decoding, OrderError};
use orbital_protocol::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

impl From<OrderError> for ApiError {
    fn from(error: OrderError) -> Self {
        match error {
            OrderError::NoDictionary => Self::from_not_found(error.to_string()),
            OrderError::DictionaryUnavailable { .. } => Self::from_temporary_failure(error),
            _ => Self::from_invalid_request(error),
        }
    }
}

/// With the head, a client verifies from genesis which dictionaries the registry names.
pub(super) async fn get_head(State(state): SharedState) -> Json<Value> {
    Json(
        json!({"snapshot_hex": hex::encode(codec::encode(&*state.client.get_session().get_head())), "time_ms": state.clock.get_time()}),
    )
}

pub(super) async fn list_dictionary_commands(State(state): SharedState) -> ApiResult<Json<Value>> {
    let (dictionaries, registry) = state.load_dictionaries(&[]).await;
    let commands = dictionaries.get_current(&registry)?.list_commands();
    Ok(Json(json!({"digest": registry.extensions.dictionaries[0].digest, "commands": commands})))
}

pub(super) async fn get_dictionary(State(state): SharedState, Path(digest): Path<Hash>) -> ApiResult<Json<Value>> {
    let head = state.client.get_session().get_head();
    let id = head.state.registry.extensions.dictionaries.iter().find(|id| id.digest == digest);
    let id = id.ok_or_else(|| ApiError::from_not_found(format!("the registry does not name dictionary {digest}")))?;
    Ok(Json(json!({"text": String::from_utf8_lossy(&state.client.get_dictionary(*id).await?)})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PacketRequest {
    command: String,
    #[serde(default)]
    arguments: Arguments,
}

pub(super) async fn encode_packet(
    State(state): SharedState,
    JsonBody(request): JsonBody<PacketRequest>,
) -> ApiResult<Json<Value>> {
    let (dictionaries, registry) = state.load_dictionaries(&[]).await;
    let dictionary = dictionaries.get_current(&registry)?;
    let packet =
        dictionary.encode_packet(&request.command, &request.arguments).map_err(ApiError::from_invalid_request)?;
    let digest = registry.extensions.dictionaries[0].digest;
    let decoded = dictionary.decode_packet(&packet);
    Ok(Json(json!({"packet_hex": hex::encode(packet), "dictionary": digest, "decoded": decoded})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ForecastRequest {
    orders: Vec<CommandOrder>,
}

#[derive(Serialize)]
struct DraftBody {
    class: CommandClass,
    decoded: Option<Decoding>,
    #[serde(flatten)]
    progress: CommandProgress,
    #[serde(flatten)]
    conflicts: orbital_history::Conflicts,
}

pub(super) async fn forecast_orders(
    State(state): SharedState,
    Path(center): Path<NodeId>,
    JsonBody(ForecastRequest { orders }): JsonBody<ForecastRequest>,
) -> ApiResult<Json<Value>> {
    if orders.len() > MAX_CAMPAIGN_COMMAND_COUNT {
        return Err(ApiError::from_invalid_request(format!("orders has more than {MAX_CAMPAIGN_COMMAND_COUNT} items")));
    }
    let orders = Vec::from_iter(&orders);
    let (dictionaries, registry) = state.load_dictionaries(&orders).await;
    for &order in &orders {
        state.client.check_new_order(center, order).await?;
        if let Some(owner) = order.extensions.owner {
            registry.check_principal_limits(owner, order).map_err(ApiError::from_forbidden)?;
        }
    }
    state.client.announce_orders(center, &orders, true).await?;
    let plan = state.get_fleet_plan().await?;
    let plan = state.client.select_forecast_plan(&plan, &orders, &[], state.clock.get_time());
    let results = state.client.forecast_orders(center, &orders, &plan, state.clock.get_time()).await?;
    let is_hazardous =
        |order: &&CommandOrder| registry.hazard_table.classify_action(&order.action) == CommandClass::Hazardous;
    let hazardous_orders = Vec::from_iter(orders.iter().map(|order| Some(*order).filter(is_hazardous)));
    let results = results.into_iter().zip(super::review::find_conflicts(&state, &hazardous_orders).await);
    let create_body = |(order, (progress, conflicts)): (&CommandOrder, _)| DraftBody {
        conflicts,
        class: registry.hazard_table.classify_action(&order.action),
        decoded: dictionaries.decode_order(&registry, order),
        progress,
    };
    Ok(Json(json!({"items": Vec::from_iter(orders.into_iter().zip(results).map(create_body))})))
}
