//! `orbital command upload`: gives the gateways a software image, contact plan or dictionary that they have lost.

use crate::commands::client_session::ClientSession;
use crate::commands::input::{join_dictionary_files, read_image};
use crate::commands::plan::loader::NameOptions;
use orbital_protocol::BlobId;
use std::path::PathBuf;

pub async fn upload_file(session: &ClientSession, paths: &[PathBuf], name_options: &NameOptions) -> anyhow::Result<()> {
    let (kind, bytes) = read_blob(session, paths, name_options)?;
    let (image, centers) = session.client.upload_blob(bytes).await?;
    let gateways = Vec::from_iter(centers.iter().map(ToString::to_string)).join(", ");
    let text = format!("uploaded {kind} {} to gateways {gateways}", image.digest);
    session.print_result(&serde_json::json!({ "image": image, "centers": centers }), text)
}

/// The registry names a plan or a dictionary by the digest of its encoding, which differs from the file's bytes.
fn read_blob(
    session: &ClientSession,
    paths: &[PathBuf],
    name_options: &NameOptions,
) -> anyhow::Result<(&'static str, Vec<u8>)> {
    let registry = &session.client.get_session().get_head().state.registry;
    let dictionary = join_dictionary_files(paths).ok();
    if let Some((_, text)) = dictionary.filter(|(id, _)| registry.extensions.dictionaries.contains(id)) {
        return Ok(("dictionary", text.into()));
    }
    let [path] = paths else {
        anyhow::bail!(
            "these {} files are no dictionary of the registry; give them as they were given to `set-dictionary`",
            paths.len()
        )
    };
    let plan = name_options.create_fleet_loader(session.utc)?.read_plan(path).map(|plan| plan.encode_compact());
    if let Some(bytes) = plan.ok().filter(|bytes| BlobId::from_bytes(bytes) == Some(registry.contact_plan)) {
        return Ok(("contact plan", bytes));
    }
    Ok(("image", read_image(path)?.1))
}
