//! `orbital plan`: tools for contact plans.

mod inspect;
pub mod loader;
mod predict;

/// Inspect contact plans.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Inspect(inspect::Arguments),
    Predict(predict::Arguments),
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Inspect(arguments) => inspect::run_command(arguments),
        Command::Predict(arguments) => predict::run_command(arguments),
    }
}
