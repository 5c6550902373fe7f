//! One module per subcommand.

mod absent_epoch;
mod archived_branches;
mod audit;
#[cfg(feature = "harness")]
mod bench;
#[cfg(feature = "harness")]
mod byzantine;
#[cfg(feature = "harness")]
mod byzantine_validator;
mod campaign;
mod checkpoint;
mod cluster;
mod command;
mod console;
#[cfg(feature = "harness")]
mod demo;
#[cfg(feature = "harness")]
mod emulator;
mod export;
mod gateway;
mod get;
mod governance;
mod host;
mod key;
mod log;
mod manuals;
mod mission_gate;
mod plan;
mod planner;
mod receipt_timeout;
mod relog;
#[cfg(feature = "harness")]
mod scenario;
mod serve;
mod store;
mod submit;
mod telemetry;
mod timestamp;
mod token;
mod validator;
mod verify;
#[cfg(feature = "harness")]
mod workload;

// Shared by several subcommands.
mod audit_fleet;
mod audit_history;
mod audit_progress;
mod backup_location;
mod capture;
mod center_copy;
mod client_session;
mod entry_text;
mod history_file;
mod input;
mod longer_archives;
mod names;
mod order_text;
mod output_queue;
mod period_arguments;
mod progress;

use orbital_satellite::cli as satellite;
pub use plan::loader::NameOptions;

// `--help` lists the variants in this order: setup, use, operation, servers, inspection and tests.
#[derive(clap::Subcommand)]
pub enum Command {
    #[cfg(feature = "harness")]
    Demo(demo::Arguments),
    Cluster(cluster::Arguments),
    Key(key::Arguments),
    Host(host::Arguments),
    Submit(submit::Arguments),
    Get(get::Arguments),
    Log(log::Arguments),
    #[command(name = "command")]
    Spacecraft(command::Arguments),
    Campaign(campaign::Arguments),
    Console(console::Arguments),
    Verify(verify::Arguments),
    Export(export::Arguments),
    Timestamp(timestamp::Arguments),
    Checkpoint(checkpoint::Arguments),
    Governance(governance::Arguments),
    Relog(relog::Arguments),
    Audit(audit::Arguments),
    Store(store::Arguments),
    Validator(validator::Arguments),
    Gateway(gateway::Arguments),
    Satellite(satellite::Arguments),
    Serve(serve::Arguments),
    Planner(planner::Arguments),
    Token(token::Arguments),
    MissionGate(mission_gate::Arguments),
    Plan(plan::Arguments),
    Telemetry(telemetry::Arguments),
    Completions(manuals::CompletionArguments),
    #[command(hide = true)]
    ManPages(manuals::ManPageArguments),
    #[cfg(feature = "harness")]
    Scenario(scenario::Arguments),
    #[cfg(feature = "harness")]
    Workload(workload::Arguments),
    #[cfg(feature = "harness")]
    Bench(bench::Arguments),
    #[cfg(feature = "harness")]
    Emulator(emulator::Arguments),
    #[command(hide = true)]
    #[cfg(feature = "harness")]
    Byzantine(byzantine::Arguments),
    #[command(hide = true)]
    #[cfg(feature = "harness")]
    ByzantineValidator(byzantine_validator::Arguments),
}

impl Command {
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            #[cfg(feature = "harness")]
            Self::Demo(arguments) => demo::run_command(arguments),
            Self::Cluster(arguments) => cluster::run_command(arguments),
            Self::Key(arguments) => key::run_command(arguments),
            Self::Host(arguments) => host::run_command(arguments),
            Self::Completions(arguments) => manuals::print_completions(arguments),
            Self::ManPages(arguments) => manuals::write_man_pages(arguments),
            Self::Submit(arguments) => submit::run_command(arguments),
            Self::Get(arguments) => get::run_command(arguments),
            Self::Log(arguments) => log::run_command(arguments),
            Self::Spacecraft(arguments) => command::run_command(arguments),
            Self::Campaign(arguments) => campaign::run_command(arguments),
            Self::Console(arguments) => console::run_command(arguments),
            Self::Verify(arguments) => verify::run_command(arguments),
            Self::Export(arguments) => export::run_command(arguments),
            Self::Timestamp(arguments) => timestamp::run_command(arguments),
            Self::Checkpoint(arguments) => checkpoint::run_command(arguments),
            Self::Governance(arguments) => governance::run_command(arguments),
            Self::Relog(arguments) => relog::run_command(arguments),
            Self::Audit(arguments) => audit::run_command(arguments),
            Self::Store(arguments) => store::run_command(arguments),
            Self::Validator(arguments) => validator::run_command(arguments),
            Self::Gateway(arguments) => gateway::run_command(arguments),
            Self::Satellite(arguments) => satellite::run_command(arguments),
            Self::Serve(arguments) => serve::run_command(arguments),
            Self::Planner(arguments) => planner::run_command(arguments),
            Self::Token(arguments) => token::run_command(arguments),
            Self::MissionGate(arguments) => mission_gate::run_command(arguments),
            Self::Plan(arguments) => plan::run_command(arguments),
            Self::Telemetry(arguments) => telemetry::run_command(arguments),
            #[cfg(feature = "harness")]
            Self::Scenario(arguments) => scenario::run_command(arguments),
            #[cfg(feature = "harness")]
            Self::Workload(arguments) => workload::run_command(arguments),
            #[cfg(feature = "harness")]
            Self::Bench(arguments) => bench::run_command(arguments),
            #[cfg(feature = "harness")]
            Self::Emulator(arguments) => emulator::run_command(arguments),
            #[cfg(feature = "harness")]
            Self::Byzantine(arguments) => byzantine::run_command(arguments),
            #[cfg(feature = "harness")]
            Self::ByzantineValidator(arguments) => byzantine_validator::run_command(arguments),
        }
    }
}
