//! One module per subcommand.

mod audit;
mod bench;
mod byzantine;
mod byzantine_validator;
mod checkpoint;
mod cluster;
mod command;
mod demo;
mod emulator;
mod gateway;
mod get;
mod governance;
mod key;
mod log;
mod mission_gate;
mod plan;
mod satellite;
mod scenario;
mod serve;
mod store;
mod submit;
mod telemetry;
mod time_argument;
mod token;
mod validator;
mod verify;
mod workload;

// Shared by several subcommands.
mod audit_history;
mod capture;
mod center_copy;
mod client_session;
mod history_file;
mod input;
mod progress;

// `--help` lists the variants in this order: setup, use, operation, servers, inspection and tests.
#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Arguments),
    Cluster(cluster::Arguments),
    Key(key::Arguments),
    Submit(submit::Arguments),
    Get(get::Arguments),
    Log(log::Arguments),
    #[command(name = "command")]
    Spacecraft(command::Arguments),
    Verify(verify::Arguments),
    Checkpoint(checkpoint::Arguments),
    Governance(governance::Arguments),
    Audit(audit::Arguments),
    Store(store::Arguments),
    Validator(validator::Arguments),
    Gateway(gateway::Arguments),
    Satellite(satellite::Arguments),
    Serve(serve::Arguments),
    Token(token::Arguments),
    MissionGate(mission_gate::Arguments),
    Plan(plan::Arguments),
    Telemetry(telemetry::Arguments),
    Scenario(scenario::Arguments),
    Workload(workload::Arguments),
    Bench(bench::Arguments),
    Emulator(emulator::Arguments),
    #[command(hide = true)]
    Byzantine(byzantine::Arguments),
    #[command(hide = true)]
    ByzantineValidator(byzantine_validator::Arguments),
}

impl Command {
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(arguments) => demo::run_command(arguments),
            Self::Cluster(arguments) => cluster::run_command(arguments),
            Self::Key(arguments) => key::run_command(arguments),
            Self::Submit(arguments) => submit::run_command(arguments),
            Self::Get(arguments) => get::run_command(arguments),
            Self::Log(arguments) => log::run_command(arguments),
            Self::Spacecraft(arguments) => command::run_command(arguments),
            Self::Verify(arguments) => verify::run_command(arguments),
            Self::Checkpoint(arguments) => checkpoint::run_command(arguments),
            Self::Governance(arguments) => governance::run_command(arguments),
            Self::Audit(arguments) => audit::run_command(arguments),
            Self::Store(arguments) => store::run_command(arguments),
            Self::Validator(arguments) => validator::run_command(arguments),
            Self::Gateway(arguments) => gateway::run_command(arguments),
            Self::Satellite(arguments) => satellite::run_command(arguments),
            Self::Serve(arguments) => serve::run_command(arguments),
            Self::Token(arguments) => token::run_command(arguments),
            Self::MissionGate(arguments) => mission_gate::run_command(arguments),
            Self::Plan(arguments) => plan::run_command(arguments),
            Self::Telemetry(arguments) => telemetry::run_command(arguments),
            Self::Scenario(arguments) => scenario::run_command(arguments),
            Self::Workload(arguments) => workload::run_command(arguments),
            Self::Bench(arguments) => bench::run_command(arguments),
            Self::Emulator(arguments) => emulator::run_command(arguments),
            Self::Byzantine(arguments) => byzantine::run_command(arguments),
            Self::ByzantineValidator(arguments) => byzantine_validator::run_command(arguments),
        }
    }
}
