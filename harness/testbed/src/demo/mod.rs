//! `orbital demo`: from TLEs to an optimized plan, and one urgent burn from submission to execution on that plan, on a
//! full local cluster under telemetry load. Meanwhile a station fails, and the planner service replaces its passes.

mod planning;
mod station_failure;

use crate::{RunOptions, Testbed};
use anyhow::{Context, bail, ensure};
use indicatif::{HumanCount, ProgressBar};
use orbital_api::{Server, ServerOptions};
use orbital_config::{ClientProfile, ConfigFile, LinkConditions, format_duration, read_genesis, read_text, write_text};
use orbital_contact_plan::ContactPlan;
use orbital_orbits::WalkerFleet;
use orbital_protocol::{
    CommandId, Entry, EntryProof, EntryStatus, FinalityMode, FleetSpec, KeyOwner, MissionTime, NodeId, OutcomeKind,
    RootVerifier, SignedCommand, StandardScheme,
};
use orbital_scenario::{
    CommandKind, EntryKey, FleetSize, GroundNetwork, PlannerSetup, Scenario, ScenarioCommand, Subject,
};
use orbital_workload::Workload;
use planning::{DemoPasses, plan_passes, report_forecasts};
use station_failure::StationFailure;
use std::cell::Cell;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

const FLEET: FleetSize = FleetSize {
    satellite_count: WalkerFleet::DEFAULT.satellite_count,
    center_count: WalkerFleet::DEFAULT.station_count,
};
/// The burn is due within the first hours. The rest is for a machine so slow that it misses passes.
const PLAN_DURATION: Duration = Duration::from_secs(3 * 86_400);
/// With the console the cluster stays up until the plan ends: 3 hours at the default speed.
const CONSOLE_PLAN_DURATION: Duration = Duration::from_secs(30 * 86_400);
/// Entries per second and center with the console: about 0.4 GB of disk per hour.
const CONSOLE_RATE: u32 = 50;
const TOKEN_LIFETIME: Duration = Duration::from_secs(7 * 86_400);
const BURN: ScenarioCommand =
    ScenarioCommand::new(MissionTime::from_seconds(3600), NodeId::FIRST_CENTER, NodeId(4), CommandKind::Burn);
/// On such a machine the burn runs late, instead of never.
const BURN_TOLERANCE_MS: u64 = 2 * 86_400_000;
/// Entries per second and center: today's load on a machine with 32 cores, and less in proportion on a smaller one.
const FULL_RATE: usize = 20_000;
const FULL_RATE_CORE_COUNT: usize = 32;
const STATUS_INTERVAL: Duration = Duration::from_secs(10);

pub struct DemoOptions {
    /// The `orbital` binary.
    pub executable: PathBuf,
    /// Mission seconds per wall second.
    pub speed: f64,
    pub finality: FinalityMode,
    /// The ground links carry CCSDS transfer frames.
    pub has_frames: bool,
    /// Entries per second and center. `None`: what the machine's core count allows.
    pub rate: Option<u32>,
    /// Receives `genesis.json` and `proof.json`.
    pub output_directory: Option<PathBuf>,
    /// Serves the web console at this loopback address, and keeps the cluster running after the burn.
    pub console_address: Option<SocketAddr>,
}

/// Prints each stage to standard output. Between stages a terminal shows a status line; other outputs get one every
/// 10 seconds.
struct Terminal {
    status_line: ProgressBar,
    last_print_time: Cell<Instant>,
}

impl Terminal {
    fn print_line(&self, text: &str) {
        self.last_print_time.set(Instant::now());
        self.status_line.suspend(|| println!("{text}"));
    }

    fn print_stage(&self, testbed: &Testbed, time: MissionTime, text: &str) {
        self.print_line(&format!("{}  {text}", testbed.format_time(time)));
    }

    fn show_status(&self, testbed: &Testbed, activity: &str) {
        let status = format!("{}; {activity}", testbed.format_status());
        if !self.status_line.is_hidden() {
            self.status_line.set_message(status);
        } else if self.last_print_time.get().elapsed() >= STATUS_INTERVAL {
            self.print_line(&status);
        }
    }
}

/// Returns the time at which the burn is due, which allows for the sweeps that `finality` needs.
fn get_burn_time(finality: FinalityMode) -> MissionTime {
    MissionTime::from_seconds(if finality == FinalityMode::TwoPhase { 27_000 } else { 16_200 })
}

/// Prints a stage from a background task.
fn print_event(context: &crate::context::Context, status_line: &ProgressBar, text: &str) {
    status_line.suspend(|| println!("{}  {text}", context.format_time(context.clock.get_time())));
}

pub fn run_demo(options: &DemoOptions) -> anyhow::Result<()> {
    if let Some(directory) = &options.output_directory {
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let terminal = Terminal { status_line: ProgressBar::new_spinner(), last_print_time: Cell::new(Instant::now()) };
    let has_console = options.console_address.is_some();
    let workload = create_workload(options.rate.or(has_console.then_some(CONSOLE_RATE)))?;
    let duration = if has_console { CONSOLE_PLAN_DURATION } else { PLAN_DURATION };
    let DemoPasses { opportunities, plan } = plan_passes(duration, options, &terminal)?;
    let failure = StationFailure::select_station(&plan);
    let scenario = create_scenario(plan, &opportunities, failure, duration, options.finality);
    terminal.print_line(&format!(
        "Starting 31 satellites, 6 centers of 7 validators and a gateway each, the planner service and the link emulator.\n\
         Each center takes {} telemetry digests per second. The mission clock (UTC) runs {} times faster.",
        HumanCount(workload.rate as u64),
        options.speed
    ));
    let executable = options.executable.clone();
    let speed = options.speed;
    let run_options =
        RunOptions { executable, speed, has_frames: options.has_frames, workload: Some(workload), directory: None };
    let mut testbed = Testbed::start_cluster(&scenario, &run_options)?;
    terminal.print_stage(
        &testbed,
        testbed.get_time(),
        &format!("{} processes are running", testbed.get_cluster().get_process_ids().len()),
    );
    let console_url =
        options.console_address.map(|address| start_console(&testbed, &opportunities, address)).transpose()?;
    if let Some(url) = &console_url {
        terminal.print_line(&format!("Console: {url}"));
    }

    let recovery =
        testbed.runtime.spawn(failure.report_recovery(testbed.context.clone(), terminal.status_line.clone()));
    let (command, key) = submit_burn(&mut testbed, &terminal)?;
    let forecasts =
        testbed.runtime.spawn(report_forecasts(testbed.context.clone(), command, terminal.status_line.clone()));
    let center = testbed.centers[&BURN.center].clone();
    let follow_entry = async move { center.follow_entry(key).await };
    let answer =
        testbed.run_operation(follow_entry, |testbed| terminal.show_status(testbed, "the satellites are voting"))?;
    forecasts.abort();
    ensure!(answer.entry.status == EntryStatus::RootFinal, "the burn is {}, expected root-final", answer.entry.status);
    let format_wait = |time: MissionTime| format_duration(time.get_ms_since(BURN.submit_time));
    let height = answer.proof.root_record.head.header.height;
    let final_time = testbed.get_time();
    terminal.print_stage(
        &testbed,
        final_time,
        &format!("root-final in block {height}, {} after submission", format_wait(final_time)),
    );

    let center = testbed.centers[&BURN.center].clone();
    let wait_for_outcome = async move { center.wait_for_outcome(command).await };
    let report = testbed
        .run_operation(wait_for_outcome, |testbed| terminal.show_status(testbed, "waiting for the satellite"))?;
    let Some(outcome) = report.outcomes.iter().find(|outcome| outcome.kind == OutcomeKind::Executed) else {
        bail!("satellite {} did not execute the burn: {:?}", BURN.satellite, report.stage);
    };
    terminal.print_stage(
        &testbed,
        outcome.time,
        &format!(
            "executed: satellite {} verified the proof and ran the burn, {} after its time",
            BURN.satellite,
            format_duration(outcome.time.get_ms_since(get_burn_time(options.finality)))
        ),
    );
    terminal.print_stage(&testbed, testbed.get_time(), "logged: the satellite's signed report is in the ground ledger");

    testbed.run_operation(recovery, |testbed| terminal.show_status(testbed, "waiting for the planner service"))??;

    let directory = options.output_directory.as_deref().unwrap_or(testbed.get_cluster().get_directory());
    write_and_verify_proof(directory, &testbed.context.genesis.to_json(), &answer.proof)?;
    terminal.print_line("The proof verifies offline, from genesis alone.");
    if let Some(url) = console_url {
        terminal.print_line(&format!(
            "The cluster keeps running until Ctrl-C, which removes it.\nConsole: {url}\n\
             For the command line: export ORBITAL_CLUSTER={}",
            testbed.get_cluster().get_directory().display()
        ));
        testbed.run_until(|testbed| {
            terminal.show_status(testbed, "Ctrl-C ends the demo");
            false
        })?;
        // The observer knows only the demo's own burn, so it cannot check commands that the user has sent since.
        terminal.print_line("The contact plan has ended.");
        return Ok(());
    }
    terminal.print_line("Checking every receipt against the stored logs.");
    let report = testbed.create_report()?;
    terminal.status_line.finish_and_clear();
    if let Some(violation) = report.violations.first() {
        bail!("the run broke a promise {} times, first {violation}", report.violations.len());
    }
    let workload = report.workload.unwrap_or_default();
    println!(
        "{} entries were acknowledged (median latency {} ms), and none was lost, repeated or reordered.",
        HumanCount(workload["acknowledged_count"].as_u64().unwrap_or(0)),
        workload["latency_ms"]["p50"]
    );
    match options.output_directory.as_deref().map(Path::display) {
        Some(directory) => {
            println!("Verify it yourself: orbital verify {directory}/proof.json --genesis {directory}/genesis.json")
        }
        None => println!("Pass --output-directory to keep the proof."),
    }
    Ok(())
}

/// Starts the HTTP server, and returns the console's URL with an auditor's token.
fn start_console(testbed: &Testbed, opportunities: &ContactPlan, listen: SocketAddr) -> anyhow::Result<String> {
    let profile = ClientProfile::read_file(&testbed.get_cluster().get_profile_path("relay"))?;
    let server = testbed.runtime.block_on(Server::bind(ServerOptions { profile, listen, tls: None }))?;
    let opportunity_path = testbed.get_cluster().get_directory().join("opportunities.ionrc");
    write_text(&opportunity_path, &opportunities.format_ionrc())?;
    server.offer_expediting(opportunity_path)?;
    let signer = testbed.context.fleet.create_signer(KeyOwner::Principal(FleetSpec::AUDITOR));
    let context = testbed.get_client(BURN.center).get_session().get_context();
    let expiry_unix_s = (orbital_config::get_unix_time() + TOKEN_LIFETIME).as_secs();
    let token = orbital_protocol::AccessToken::create(context, &signer, FleetSpec::AUDITOR, expiry_unix_s)
        .expect("the key is in memory");
    let url = format!("{}/#token={token}", server.get_url());
    testbed.runtime.spawn(async move {
        if let Err(error) = server.serve_requests().await {
            tracing::error!(%error, "the console has stopped");
        }
    });
    Ok(url)
}

fn create_scenario(
    plan: ContactPlan,
    opportunities: &ContactPlan,
    failure: StationFailure,
    duration: Duration,
    finality: FinalityMode,
) -> Scenario {
    Scenario {
        fleet: FLEET,
        duration: MissionTime::ZERO + duration,
        seed: 1,
        finality,
        actual: failure.remove_contacts(&plan),
        plan,
        commands: vec![ScenarioCommand { execute_time: Some(get_burn_time(finality)), ..BURN }],
        link: LinkConditions { delay_ms: 20, loss: 0.02, bit_error_rate: 1e-6 },
        ground: GroundNetwork { wan: true, wan_delay_ms: 60 },
        planner: Some(PlannerSetup {
            opportunities: opportunities.clone(),
            actual: failure.remove_contacts(opportunities),
        }),
        faults: Vec::new(),
    }
}

fn create_workload(rate: Option<u32>) -> anyhow::Result<Workload> {
    let core_count = std::thread::available_parallelism().map_or(1, |count| count.get()).min(FULL_RATE_CORE_COUNT);
    let rate = rate.map_or(FULL_RATE * core_count / FULL_RATE_CORE_COUNT, |rate| rate as usize);
    let center_count = FLEET.center_count;
    Workload::parse_text(&format!(
        "duration_s = 60\ncenter_count = {center_count}\nrate = {rate}\nclient_count = 4\nsatellite_zipf = 1.0\n\
         [[entry]]\nkind = \"telemetry\"\nweight = 1.0\npayload_bytes = [32, 32]\nbatch_size = [64, 256]\n"
    ))
}

/// Logs the burn as its operator, and again with the approver's signature.
fn submit_burn(testbed: &mut Testbed, terminal: &Terminal) -> anyhow::Result<(CommandId, EntryKey)> {
    testbed.run_until(|testbed| {
        terminal
            .show_status(testbed, &format!("a conjunction warning comes at {}", testbed.format_time(BURN.submit_time)));
        testbed.get_time() >= BURN.submit_time
    })?;
    let context = testbed.context.clone();
    let center = testbed.centers[&BURN.center].clone();
    let mut command = SignedCommand::create_unsigned(context.scenario.create_order(0, 0).0);
    command.order.extensions.tolerance_ms = Some(BURN_TOLERANCE_MS);
    let mut log_command = |testbed: &mut Testbed, operator, subject| {
        let signer = context.fleet.create_signer(KeyOwner::Principal(operator));
        command.add_signature(center.get_client().get_session().get_context(), operator, &*signer);
        let center = center.clone();
        let entry = Entry::Command(Box::new(command.clone()));
        let submit_entry = async move {
            let start = Instant::now();
            (center.submit_entry(subject, entry).await, start.elapsed())
        };
        let result = testbed.run_operation(submit_entry, |testbed| terminal.show_status(testbed, "submitting"));
        result.map(|(key, latency)| (key, latency, testbed.get_time()))
    };
    let (_, _, time) = log_command(testbed, FleetSpec::FIRST_OPERATOR, Subject::Probe)?;
    terminal.print_stage(
        testbed,
        time,
        &format!(
            "submitted: operator-1 orders a burn of satellite {} for {}",
            BURN.satellite,
            testbed.format_time(get_burn_time(context.scenario.finality))
        ),
    );
    let (key, latency, time) = log_command(testbed, FleetSpec::SECOND_OPERATOR, Subject::Command(0))?;
    let text = format!(
        "ground-final in {latency:.1?}: operator-2 approves it, as entry {} of center {}",
        key.index, BURN.center
    );
    terminal.print_stage(testbed, time, &text);
    Ok((command.order.compute_id(), key))
}

/// Verifies what it reads back from the two files, and nothing else.
fn write_and_verify_proof(directory: &Path, genesis_json: &str, proof: &EntryProof) -> anyhow::Result<()> {
    let genesis_path = directory.join("genesis.json");
    let proof_path = directory.join("proof.json");
    write_text(&genesis_path, genesis_json)?;
    write_text(&proof_path, &proof.to_json())?;
    let verifier = RootVerifier::new(&read_genesis(&genesis_path)?, Arc::new(StandardScheme::default()));
    let status = EntryProof::from_json(&read_text(&proof_path)?)?.verify(&verifier)?.status;
    ensure!(status == EntryStatus::RootFinal, "the proof shows status {status}, expected root-final");
    Ok(())
}
