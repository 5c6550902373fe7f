//! `orbital plan`: tools for contact plans.

mod inspect;
pub mod loader;
mod predict;
mod status;
mod update;

/// Predict, inspect and change contact plans.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Inspect(inspect::Arguments),
    Predict(predict::Arguments),
    Status(status::Arguments),
    Update(update::Arguments),
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Inspect(arguments) => inspect::run_command(arguments),
        Command::Predict(arguments) => predict::run_command(arguments),
        Command::Status(arguments) => status::run_command(arguments),
        Command::Update(arguments) => update::run_command(arguments),
    }
}
