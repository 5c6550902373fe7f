use std::io::IsTerminal;
use tracing_subscriber::EnvFilter;

/// Sends `tracing` events to standard error. `ORBITAL_LOG` is the filter (default `info`), and
/// `ORBITAL_LOG_FORMAT=json` selects one JSON object per line. Calls after the first have no effect. An event that cannot
/// be written is dropped, so a full disk or a closed pipe stops no node.
pub fn initialize_logging() {
    let filter = EnvFilter::try_from_env("ORBITAL_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    let builder =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).log_internal_errors(false);
    let _already_initialized = if std::env::var("ORBITAL_LOG_FORMAT").is_ok_and(|format| format == "json") {
        builder.json().try_init()
    } else {
        builder.with_ansi(std::io::stderr().is_terminal()).try_init()
    };
}
