use std::io::IsTerminal;
use tracing_subscriber::EnvFilter;

/// Sends `tracing` events to standard error. `ORBITAL_LOG` is the filter (default `info`), and
/// `ORBITAL_LOG_FORMAT=json` selects one JSON object per line. Calls after the first have no effect. An event that cannot
/// be written is dropped, so a full disk or a closed pipe stops no node.
pub fn initialize_logging() {
    initialize_logging_with(std::io::stderr);
}

/// Like [`initialize_logging`], through writers that lead to standard error.
pub fn initialize_logging_with<W: std::io::Write>(create_writer: impl Fn() -> W + Send + Sync + 'static) {
    let filter = EnvFilter::try_from_env("ORBITAL_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    // The index library describes each file that it opens. Its errors also reach the callers, which report them.
    let filter = filter.add_directive("lsm_tree=off".parse().expect("the directive is valid"));
    let builder =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(create_writer).log_internal_errors(false);
    let _already_initialized = if std::env::var("ORBITAL_LOG_FORMAT").is_ok_and(|format| format == "json") {
        builder.json().try_init()
    } else {
        builder.with_ansi(std::io::stderr().is_terminal()).try_init()
    };
}
