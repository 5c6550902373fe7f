//! `orbital command images`: the image that each satellite has loaded last.

use super::warn_of_unread_logs;
use crate::commands::{client_session::ClientSession, history_file::format_variant, progress::start_spinner};
use anyhow::ensure;
use orbital_client::UnreadLog;
use orbital_config::UtcScale;
use orbital_history::{InstalledImage, SoftwareLoad, UnknownImageCause};
use std::time::Duration;

/// Fails, after printing what it has, if a log could not be read.
pub async fn print_installed_images(session: &ClientSession) -> anyhow::Result<()> {
    let spinner = start_spinner("reading and verifying the commands of all centers".to_owned());
    let follower = session.client.follow_commands();
    let unread_logs = follower.read_logs(Duration::MAX).await;
    let head = session.client.get_session().get_head();
    let unread_centers = UnreadLog::list_centers(&unread_logs);
    let catalog = follower.lock_catalog().await;
    let images = catalog.list_installed_images(Vec::new(), &head.state, &unread_centers, session.get_time()?);
    spinner.finish_and_clear();
    warn_of_unread_logs(&unread_logs);
    let lines = Vec::from_iter(images.iter().map(|image| format_line(image, session.utc)));
    session.print_result(&images, lines.join("\n"))?;
    let is_complete = unread_logs.iter().all(|unread| unread.is_remainder_read);
    ensure!(is_complete, "the list may be outdated, because not every log could be read");
    Ok(())
}

fn format_line(installed: &InstalledImage, utc: UtcScale) -> String {
    let format_outcome = |load: SoftwareLoad| load.outcome.map_or("no outcome yet".into(), format_variant);
    let format_success = |load: SoftwareLoad| {
        let time = utc.format_time(load.time);
        format!("{}  {} at {time}  command {}", load.image.digest, format_outcome(load), load.command)
    };
    let mut text = format!("satellite {:<4} ", installed.satellite.0);
    text.extend(installed.unknown_cause.map(|cause| match (cause, installed.uncertain_load) {
        (_, Some(load)) => format!("unknown: command {} may have changed it ({})", load.command, format_outcome(load)),
        (UnknownImageCause::LostDisk, _) => "unknown: it has lost its disk since its last load".into(),
        _ => "unknown: it has signed the success of no load".into(),
    }));
    let prefix = if installed.image.is_some() { "" } else { "\n  last success " };
    text.extend(installed.last_load.map(|load| format!("{prefix}{}", format_success(load))));
    text
}
