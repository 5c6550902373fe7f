//! The `orbital` binary: the command-line interface and every node role.

/// Replaces the standard macro, which panics if standard error is a full disk or a closed pipe.
macro_rules! eprintln {
    ($($argument:tt)*) => {{
        let _unwritable = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($argument)*)));
    }};
}

/// Replaces the standard macro, which panics once a reader such as `head` has closed the pipe. The subcommand continues,
/// so its exit status still reports its result.
macro_rules! println {
    ($($argument:tt)*) => {
        match std::io::Write::write_fmt(&mut std::io::stdout(), format_args!("{}\n", format_args!($($argument)*))) {
            Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => {
                eprintln!("error: cannot write to standard output: {error}");
                std::process::exit(1)
            }
            _ => {}
        }
    };
}

mod commands;

use clap::Parser;
use commands::Command;
use std::process::ExitCode;

/// `EX_NOPERM` of sysexits.h. The systemd unit does not restart a service after it.
const REJECTED_PIN_EXIT_CODE: u8 = 77;

/// A validator frees most memory on another thread than the one that allocated it (`journal/ground-latency.md`).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A two-tier tamper-evident ledger: ground centers confirm entries, satellites finalize them.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    _name_options: commands::NameOptions,
}

fn main() -> ExitCode {
    let command = Arguments::parse().command;
    let is_service = matches!(command, Command::Serve(_) | Command::Planner(_) | Command::MissionGate(_));
    match command.run_command() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            if is_service && orbital_signer::has_rejected_pin() {
                REJECTED_PIN_EXIT_CODE.into()
            } else {
                ExitCode::FAILURE
            }
        }
    }
}
