//! One module per subcommand.

mod cluster;
mod bench;
mod emulator;
mod gateway;
mod plan;
mod satellite;
mod scenario;
mod telemetry;
mod validator;
mod verify;

#[derive(clap::Subcommand)]
pub enum Command {
    Cluster(cluster::Arguments),
    Bench(bench::Arguments),
    Emulator(emulator::Arguments),
    Gateway(gateway::Arguments),
    Plan(plan::Arguments),
    Satellite(satellite::Arguments),
    Scenario(scenario::Arguments),
    Telemetry(telemetry::Arguments),
    Validator(validator::Arguments),
    Verify(verify::Arguments),
}

impl Command {
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            Self::Cluster(arguments) => cluster::run_command(arguments),
            Self::Bench(arguments) => bench::run_command(arguments),
            Self::Emulator(arguments) => emulator::run_command(arguments),
            Self::Gateway(arguments) => gateway::run_command(arguments),
            Self::Plan(arguments) => plan::run_command(arguments),
            Self::Satellite(arguments) => satellite::run_command(arguments),
            Self::Scenario(arguments) => scenario::run_command(arguments),
            Self::Telemetry(arguments) => telemetry::run_command(arguments),
            Self::Validator(arguments) => validator::run_command(arguments),
            Self::Verify(arguments) => verify::run_command(arguments),
        }
    }
}
