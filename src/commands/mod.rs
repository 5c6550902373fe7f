//! One module per subcommand.

mod cluster;
mod bench;
mod emulator;
mod plan;
mod scenario;
mod telemetry;
mod verify;

#[derive(clap::Subcommand)]
pub enum Command {
    Cluster(cluster::Arguments),
    Bench(bench::Arguments),
    Emulator(emulator::Arguments),
    Plan(plan::Arguments),
    Scenario(scenario::Arguments),
    Telemetry(telemetry::Arguments),
    Verify(verify::Arguments),
}

impl Command {
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            Self::Cluster(arguments) => cluster::run_command(arguments),
            Self::Bench(arguments) => bench::run_command(arguments),
            Self::Emulator(arguments) => emulator::run_command(arguments),
            Self::Plan(arguments) => plan::run_command(arguments),
            Self::Scenario(arguments) => scenario::run_command(arguments),
            Self::Telemetry(arguments) => telemetry::run_command(arguments),
            Self::Verify(arguments) => verify::run_command(arguments),
        }
    }
}
