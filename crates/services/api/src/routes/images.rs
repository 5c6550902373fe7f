//! The image that each satellite has loaded last.

use super::{
    SharedState,
    command_lists::{READ_TIMEOUT, add_evicted_logs},
};
use crate::error::{ApiError, ApiResult};
use axum::{Json, extract::State};
use orbital_client::UnreadLog;
use orbital_history::InstalledImage;
use serde::Serialize;

#[derive(Serialize)]
pub(super) struct ImageList {
    items: Vec<InstalledImage>,
    is_complete: bool,
    unread_logs: Vec<UnreadLog>,
}

pub(super) async fn list_installed_images(State(state): SharedState) -> ApiResult<Json<ImageList>> {
    let mut unread_logs = state.commands.read_logs(READ_TIMEOUT).await;
    let catalog = state.commands.lock_catalog().await;
    let unread_centers = UnreadLog::list_centers(&unread_logs);
    add_evicted_logs(&mut unread_logs, &catalog);
    let head = state.client.get_session().get_head();
    let now = state.clock.get_time();
    let archive = state.archived_commands.clone();
    let list_images = move || {
        std::io::Result::Ok(catalog.list_installed_images(archive.list_loads()?, &head.state, &unread_centers, now))
    };
    let items = crate::blocking::run_blocking(list_images).await.map_err(ApiError::from_temporary_failure)?;
    state.archived_commands.check_integrity()?;
    Ok(Json(ImageList { items, is_complete: unread_logs.is_empty(), unread_logs }))
}
