//! `orbital plan`: tools for contact plans.

mod expedite;
mod generate;
mod health;
mod inspect;
pub mod loader;
mod optimize;
mod outage;
mod planning_options;
pub mod predict;
mod service_text;
mod status;
pub mod update;
pub mod voided_notices;
mod wait_plot;

/// Predict, optimize, inspect and change contact plans.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Inspect(inspect::Arguments),
    Generate(generate::Arguments),
    Predict(predict::Arguments),
    Baseline(optimize::BaselineArguments),
    Optimize(optimize::Arguments),
    Expedite(Box<expedite::Arguments>),
    Status(status::Arguments),
    Update(update::Arguments),
    Outage(outage::Arguments),
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Inspect(arguments) => inspect::run_command(arguments),
        Command::Predict(arguments) => predict::run_command(arguments),
        Command::Generate(arguments) => generate::run_command(arguments),
        Command::Baseline(arguments) => optimize::write_baseline(arguments),
        Command::Optimize(arguments) => optimize::run_command(arguments),
        Command::Expedite(arguments) => expedite::run_command(*arguments),
        Command::Status(arguments) => status::run_command(arguments),
        Command::Outage(arguments) => outage::run_command(arguments),
        Command::Update(arguments) => update::run_command(arguments),
    }
}
