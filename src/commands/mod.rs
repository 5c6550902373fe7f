//! One module per subcommand.

mod cluster;
mod audit;
mod bench;
mod center_copy;
mod checkpoint;
mod client_session;
mod command;
mod command_history;
mod byzantine;
mod byzantine_validator;
mod demo;
mod emulator;
mod gateway;
mod get;
mod log;
mod mission_gate;
mod plan;
mod satellite;
mod scenario;
mod store;
mod submit;
mod telemetry;
mod validator;
mod governance;
mod key;
mod serve;
mod token;
mod verify;
mod workload;

#[derive(clap::Subcommand)]
pub enum Command {
    Cluster(cluster::Arguments),
    Audit(audit::Arguments),
    Bench(bench::Arguments),
    Checkpoint(checkpoint::Arguments),
    Store(store::Arguments),
    #[command(name = "command")]
    Spacecraft(command::Arguments),
    #[command(hide = true)]
    Byzantine(byzantine::Arguments),
    #[command(hide = true)]
    ByzantineValidator(byzantine_validator::Arguments),
    Demo(demo::Arguments),
    Emulator(emulator::Arguments),
    Gateway(gateway::Arguments),
    Get(get::Arguments),
    Log(log::Arguments),
    MissionGate(mission_gate::Arguments),
    Plan(plan::Arguments),
    Satellite(satellite::Arguments),
    Scenario(scenario::Arguments),
    Submit(submit::Arguments),
    Telemetry(telemetry::Arguments),
    Validator(validator::Arguments),
    Governance(governance::Arguments),
    Key(key::Arguments),
    Serve(serve::Arguments),
    Token(token::Arguments),
    Verify(verify::Arguments),
    Workload(workload::Arguments),
}

impl Command {
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            Self::Cluster(arguments) => cluster::run_command(arguments),
            Self::Audit(arguments) => audit::run_command(arguments),
            Self::Bench(arguments) => bench::run_command(arguments),
            Self::Checkpoint(arguments) => checkpoint::run_command(arguments),
            Self::Store(arguments) => store::run_command(arguments),
            Self::Spacecraft(arguments) => command::run_command(arguments),
            Self::Byzantine(arguments) => byzantine::run_command(arguments),
            Self::ByzantineValidator(arguments) => byzantine_validator::run_command(arguments),
            Self::Demo(arguments) => demo::run_command(arguments),
            Self::Emulator(arguments) => emulator::run_command(arguments),
            Self::Gateway(arguments) => gateway::run_command(arguments),
            Self::Get(arguments) => get::run_command(arguments),
            Self::Log(arguments) => log::run_command(arguments),
            Self::MissionGate(arguments) => mission_gate::run_command(arguments),
            Self::Plan(arguments) => plan::run_command(arguments),
            Self::Satellite(arguments) => satellite::run_command(arguments),
            Self::Scenario(arguments) => scenario::run_command(arguments),
            Self::Submit(arguments) => submit::run_command(arguments),
            Self::Telemetry(arguments) => telemetry::run_command(arguments),
            Self::Validator(arguments) => validator::run_command(arguments),
            Self::Governance(arguments) => governance::run_command(arguments),
            Self::Key(arguments) => key::run_command(arguments),
            Self::Serve(arguments) => serve::run_command(arguments),
            Self::Token(arguments) => token::run_command(arguments),
            Self::Verify(arguments) => verify::run_command(arguments),
            Self::Workload(arguments) => workload::run_command(arguments),
        }
    }
}
