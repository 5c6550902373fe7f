//! One module per subcommand.

mod emulator;
mod plan;
mod telemetry;
mod verify;

#[derive(clap::Subcommand)]
pub enum Command {
    Emulator(emulator::Arguments),
    Plan(plan::Arguments),
    Telemetry(telemetry::Arguments),
    Verify(verify::Arguments),
}

impl Command {
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            Self::Emulator(arguments) => emulator::run_command(arguments),
            Self::Plan(arguments) => plan::run_command(arguments),
            Self::Telemetry(arguments) => telemetry::run_command(arguments),
            Self::Verify(arguments) => verify::run_command(arguments),
        }
    }
}
