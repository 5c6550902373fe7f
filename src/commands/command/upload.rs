//! `orbital command upload`: gives the gateways a software image that they have lost.

use crate::commands::client_session::ClientSession;
use crate::commands::input::read_image;
use std::path::Path;

pub async fn upload_file(session: &ClientSession, path: &Path) -> anyhow::Result<()> {
    let (_, bytes) = read_image(path)?;
    let (image, centers) = session.client.upload_blob(bytes).await?;
    let gateways = Vec::from_iter(centers.iter().map(ToString::to_string)).join(", ");
    let text = format!("uploaded image {} to gateways {gateways}", image.digest);
    session.print_result(&serde_json::json!({ "image": image, "centers": centers }), text)
}
