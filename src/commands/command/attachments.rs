//! `orbital command issue --attach` and `orbital command attachments`.

use crate::commands::{client_session::ClientSession, input::read_input_file};
use anyhow::Context;
use futures::future::join_all;
use orbital_orders::AttachmentSummary;
use orbital_protocol::{Attachment, CommandId, CommandOrder, MAX_ATTACHMENT_COUNT};
use std::io::Write;
use std::path::{Path, PathBuf};

pub fn read_attachments(paths: &[PathBuf]) -> anyhow::Result<(Vec<Attachment>, Vec<Vec<u8>>)> {
    let read_attachment = |path: &PathBuf| {
        let bytes = read_input_file(path)?;
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        anyhow::Ok((Attachment::from_file(name, &bytes)?, bytes))
    };
    paths.iter().map(read_attachment).collect()
}

pub async fn summarize_attachments(session: &ClientSession, order: &CommandOrder) -> Vec<AttachmentSummary> {
    let summarize_file = async |attachment: &Attachment| {
        let proven = session.client.find_attachment(attachment.content.digest).await.ok().flatten();
        AttachmentSummary::new(attachment, proven.as_ref().and_then(|proven| proven.entry.leaf.entry.get_attachment()))
    };
    join_all(order.list_attachments().iter().take(MAX_ATTACHMENT_COUNT).map(summarize_file)).await
}

/// Writes each file under its name, and its proof beside it. It overwrites nothing, because the order's author chose the names.
pub async fn save_attachments(session: &ClientSession, id: CommandId, output_directory: &Path) -> anyhow::Result<()> {
    let report = session.client.get_command_report(session.center, id).await?;
    let mut paths = Vec::new();
    for attachment in report.command.order.list_attachments() {
        attachment.check_limits()?;
        let name = &attachment.name;
        let proven = session.client.find_attachment(attachment.content.digest).await;
        let proven = proven.with_context(|| format!("no center that answers has attachment {name:?}"))?;
        let proven = proven.with_context(|| format!("no center has attachment {name:?}"))?;
        let bytes = proven.entry.leaf.entry.get_attachment().expect("the entry has the attachment's digest");
        let proof = proven.proof.to_json();
        for (name, bytes) in [(name.clone(), bytes), (format!("{name}.proof.json"), proof.as_bytes())] {
            let path = output_directory.join(name);
            let file = std::fs::create_dir_all(output_directory).and_then(|()| std::fs::File::create_new(&path));
            file.and_then(|mut file| file.write_all(bytes)).with_context(|| format!("cannot create {path:?}"))?;
            paths.push(path);
        }
    }
    let lines = Vec::from_iter(paths.iter().map(|path| orbital_protocol::escape_text(&path.to_string_lossy())));
    let text = if paths.is_empty() { format!("command {id} has no attachment") } else { lines.join("\n") };
    session.print_result(&serde_json::json!({"id": id, "files": paths}), text)
}
