//! Everyday operations on a log with a long past: their answers, and what they cost.

mod benchmark;
mod server;

use super::{ALL_NODES, TestCluster, create_command, get_stdout};
use orbital_client::{Client, OpenCommandFollower, OrderOptions};
use orbital_config::{ClientProfile, ConfigFile, read_secret_keys};
use orbital_protocol::*;
use serde_json::Value;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const CENTER: NodeId = NodeId::FIRST_CENTER;
const CAMPAIGN_SIZE: u16 = 50;
const HOUR_MS: u64 = 3_600_000;

fn wait_until(description: &str, mut is_met: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_met() {
        assert!(start.elapsed().as_secs() < 900, "timeout before {description}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

impl TestCluster {
    /// Four satellites that are always in contact with one center, at 600 times wall time.
    fn create_long_lived() -> Self {
        let cluster = Self { directory: tempfile::tempdir().unwrap() };
        let format_contacts = |satellite| {
            format!("a contact +0 +9000000 1001 {satellite} 2000\na contact +0 +9000000 {satellite} 1001 2000\n")
        };
        cluster.write_file("plan.ionrc", (1..=4).map(format_contacts).collect::<String>());
        get_stdout(
            cluster.run_orbital("cluster init --satellite-count 4 --center-count 1 --plan plan.ionrc --speed 600"),
        );
        cluster
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("cluster").join(name)
    }

    fn read_profile(&self) -> ClientProfile {
        ClientProfile::read_file(&self.get_path("clients/operator-1/profile.toml")).unwrap()
    }

    fn get_time(&self) -> MissionTime {
        self.read_profile().read_clock().unwrap().get_time()
    }

    fn restart_processes(&self, selectors: &str) {
        get_stdout(self.run_orbital("cluster down"));
        get_stdout(self.run_orbital(&format!("cluster up --only {selectors}")));
    }

    /// Logs `campaign_count` campaigns, and an `executed` outcome of each command under the keys of its satellite and of the
    /// gateway, which must not be running. Returns the identifiers of the campaigns.
    fn create_gateway_client(&self) -> Client {
        let profile = ClientProfile {
            key: self.get_path("gateway-1001/secret.key"),
            data_directory: self.directory.path().join("gateway-client"),
            ..self.read_profile()
        };
        Client::from_profile(&profile).unwrap()
    }

    /// Logs a load of `image` on satellite 2, and its success.
    fn log_executed_load(&self, image: BlobId) {
        let keys = read_secret_keys(&self.get_path("satellite-2/secret.key")).unwrap();
        let (satellite, time) = (NodeId(2), self.read_profile().read_clock().unwrap().get_time());
        self.run_operator(async |client| {
            let options =
                OrderOptions { not_before: time, not_after: time.add_ms(HOUR_MS), execute_at: None, predecessor: None };
            let order = client.create_order(satellite, CommandAction::SoftwareLoad { image }, options);
            let outcome =
                Outcome { command: order.compute_id(), center: CENTER, satellite, kind: OutcomeKind::Executed, time };
            client.open_submitter(CENTER).log_unsigned_command(order).await.unwrap();
            let entry = Entry::Outcome(Box::new(outcome.sign(client.get_session().get_context(), &keys)));
            self.create_gateway_client().open_submitter(CENTER).submit_entries(vec![entry]).await.unwrap();
        });
    }

    fn log_executed_campaigns(&self, campaign_count: usize) -> Vec<CommandId> {
        self.log_campaigns_with_clock_error(campaign_count, 0)
    }

    /// The satellite's clock is `clock_error_ms` ahead at the last outcome of each campaign.
    fn log_campaigns_with_clock_error(&self, campaign_count: usize, clock_error_ms: u64) -> Vec<CommandId> {
        let read_keys = |name: &str| read_secret_keys(&self.get_path(name).join("secret.key")).unwrap();
        let operator_keys = read_keys("clients/operator-1");
        let satellite_keys = [1, 2, 3, 4].map(|number| read_keys(&format!("satellite-{number}")));
        let clock = self.read_profile().read_clock().unwrap();
        self.run_operator(async |client| {
            let gateway = self.create_gateway_client();
            let submitters = [client.open_submitter(CENTER), gateway.open_submitter(CENTER)];
            let context = client.get_session().get_context();
            let mut ids = Vec::new();
            while ids.len() < campaign_count {
                let (mut orders, mut outcomes) = (Vec::new(), Vec::new());
                for _ in 0..(campaign_count - ids.len()).min(20) {
                    let mut previous = None;
                    for index in 0..CAMPAIGN_SIZE {
                        let (satellite, time) = (NodeId(1 + index % 4), clock.get_time());
                        let action = CommandAction::Packet { bytes: create_telecommand_packet(16, &[1]).unwrap() };
                        let not_after = time.add_ms(48 * HOUR_MS);
                        let options = OrderOptions { not_before: time, not_after, execute_at: None, predecessor: None };
                        let mut order = client.create_order(satellite, action, options);
                        let link = CampaignLink { name: "past".into(), index, command_count: CAMPAIGN_SIZE, previous };
                        order.extensions.campaign = Some(Box::new(link));
                        order.extensions.issued_at = Some(time);
                        let command = *previous.insert(order.compute_id());
                        let mut signed = SignedCommand::create_unsigned(order);
                        signed.add_signature(context, client.get_principal().unwrap(), &operator_keys);
                        orders.push(Entry::Command(Box::new(signed)));
                        let time = if index + 1 == CAMPAIGN_SIZE { time.add_ms(clock_error_ms) } else { time };
                        let outcome = Outcome { command, center: CENTER, satellite, kind: OutcomeKind::Executed, time };
                        let signed = outcome.sign(context, &satellite_keys[usize::from(index % 4)]);
                        outcomes.push(Entry::Outcome(Box::new(signed)));
                    }
                    ids.extend(previous);
                }
                for (submitter, entries) in submitters.iter().zip([orders, outcomes]) {
                    submitter.submit_entries(entries).await.unwrap();
                }
            }
            ids
        })
    }

    /// Logs invalid changes, of which every second one has expired.
    fn log_plan_changes(&self, change_count: u64) {
        let create_change = |sequence| {
            let expires_at = if sequence % 2 == 0 { MissionTime::MAX } else { MissionTime(1) };
            let change = PlanChange {
                planner: PrincipalId(99),
                base_plan: Hash::default(),
                sequence,
                expires_at,
                difference: Vec::new(),
            };
            Entry::PlanChange(Box::new(SignedPlanChange { change, signature: Ed25519Signature([0; 64]) }))
        };
        self.run_operator(async |client| {
            client.open_submitter(CENTER).submit_entries((0..change_count).map(create_change).collect()).await.unwrap();
        });
    }

    /// Waits until every present entry is root-final, and older than `age_ms`. The satellites must be running.
    fn wait_until_old(&self, age_ms: u64) {
        let end_time = self.get_time().add_ms(age_ms);
        self.run_operator(async |client| {
            let entry = Entry::OperatorAction { bytes: "end".into() };
            let location = client.open_submitter(CENTER).submit_entries(vec![entry]).await.unwrap().get_location(0);
            // A witnessed anchor does not suffice, since readers skip only the entries below that of a final head.
            while client.get_session().get_head().state.get_log_size(location.log) <= location.index {
                tokio::time::sleep(Duration::from_millis(100)).await;
                let _retried = client.refresh_head(CENTER).await;
            }
        });
        wait_until("the entries are old", || self.get_time() > end_time);
    }

    /// Logs the operations together, and waits until the root has applied them.
    fn apply_operations(&self, actions: Vec<GovernanceAction>) {
        let read_keys =
            |number| read_secret_keys(&self.get_path(&format!("governance/governor-{number}.key"))).unwrap();
        self.run_operator(async |client| {
            let fetch_sequence = async || {
                client.refresh_head(CENTER).await.unwrap();
                client.get_session().get_head().state.registry.governance_sequence
            };
            let sequence = fetch_sequence().await;
            let end_sequence = sequence + actions.len() as u64;
            let create_entry = |(action, drafted_ms)| {
                let operation = GovernanceOperation::create_queued(sequence, drafted_ms, vec![action]);
                let mut signed = SignedGovernance::create_unsigned(operation);
                (1..=2).for_each(|number| signed.add_signature(client.get_session().get_context(), &read_keys(number)));
                Entry::Governance(Box::new(signed))
            };
            let entries = actions.into_iter().zip(sequence..).map(create_entry).collect();
            client.open_submitter(CENTER).submit_entries(entries).await.unwrap();
            while fetch_sequence().await < end_sequence {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
    }

    fn read_registry(&self) -> Hashed<Registry> {
        self.run_operator(async |client| {
            client.refresh_head(CENTER).await.unwrap();
            client.get_session().get_head().state.registry.clone()
        })
    }

    fn open_next_epoch(&self) {
        let validators = ValidatorSet::clone(&self.read_registry().centers[&CENTER].epochs[0]);
        self.apply_operations(vec![GovernanceAction::ReplaceValidators { center: CENTER, validators }]);
        self.wait_until_old(0);
    }
}

/// Gives one of ten operators a new key.
fn create_rekeying(number: u64) -> GovernanceAction {
    let key = SecretKeys::from_seed(Hash::compute(&number.to_le_bytes()).0).get_ed25519_key();
    let principal = Principal { name: format!("user-{}", number % 10), key, roles: vec![Role::Operator] };
    GovernanceAction::SetPrincipal { id: PrincipalId(100 + number as u32 % 10), principal }
}

fn list_ids(items: &Value) -> Vec<String> {
    items.as_array().unwrap().iter().map(|item| item["id"].as_str().unwrap().to_owned()).collect()
}

/// The cluster has one open command, 1,050 plan changes that never expire, and as many that have. A gateway can log the
/// outcomes of two more commands again after its start.
fn check_renewal_of_open_commands(cluster: &TestCluster) {
    cluster.restart_processes("validator");
    cluster.run_operator(async |client| {
        client.refresh_head(CENTER).await.unwrap();
        let mut follower = OpenCommandFollower::new(client, cluster.get_time(), usize::MAX, 0);
        let start_time = cluster.get_time();
        let mut count_items = async |now| {
            let (unread_logs, logged) = follower.read_logs(now, Duration::MAX).await;
            assert_eq!(unread_logs, []);
            (follower.get_follower().lock_catalog().await.list_reports().count(), logged.changes.len())
        };
        let (report_count, change_count) = count_items(start_time).await;
        assert!(matches!(report_count, 1..=3) && change_count == 1_050, "{report_count}, {change_count}");
        std::thread::scope(|scope| {
            scope.spawn(|| {
                cluster.log_executed_campaigns(1);
                cluster.restart_processes(ALL_NODES);
                cluster.wait_until_old(0);
            });
        });
        client.refresh_head(CENTER).await.unwrap();
        assert!(matches!(count_items(start_time).await, (51..=53, 0)));
        assert!(matches!(count_items(start_time.add_ms(24 * HOUR_MS)).await, (1..=3, 0)));
    });
}

fn select_reports<'a>(history: &'a serde_json::Value, ids: &[String]) -> Vec<&'a serde_json::Value> {
    history.as_array().into_iter().flatten().filter(|report| ids.iter().any(|id| report["id"] == *id)).collect()
}

#[test]
fn find_old_open_commands_and_their_cancellations_without_reading_the_ended_ones() {
    let cluster = TestCluster::create_long_lived();
    get_stdout(cluster.run_orbital("cluster up --only validator"));
    let burn_options = "--satellite 3 --apid 0x100 --data 01 --not-before +400h";
    let [open_burn, cancelled_burn] = [(); 2].map(|()| cluster.approve_new_command(burn_options));
    cluster.log_plan_changes(2_100);
    let postdated_id = cluster.log_campaigns_with_clock_error(1, 10_000 * HOUR_MS)[0].to_string();
    let campaign_ids = cluster.log_executed_campaigns(5);
    // Each validator writes a checkpoint before, during or after this, and all must give the same answers.
    cluster.restart_processes(ALL_NODES);
    cluster.wait_for_status(&cancelled_burn, |status| status["stage"] == "accepted");
    cluster.wait_until_old(HOUR_MS);

    let start_s = cluster.get_time().0 / 1000;
    cluster.run_json(&format!("command cancel {cancelled_burn}"));
    cluster.wait_for_status(&cancelled_burn, |status| status["stage"] == "cancelled");
    cluster.wait_until_old(0);
    // A restarted gateway can log outcomes again, and readers skip no entry above the final head.
    cluster.restart_processes("validator");
    let read_count = cluster.run_operator(async |client| {
        client.refresh_head(CENTER).await.unwrap();
        let follower = client.follow_selected_commands(orbital_client::CommandScope::OpenAt(cluster.get_time()));
        assert_eq!(follower.read_logs(Duration::MAX).await, []);
        follower.lock_catalog().await.list_reports().count()
    });
    assert_eq!(read_count, 1);

    cluster.restart_processes("validator,gateway");
    // A report can change between two reads, so the recent history is read between two full ones that agree.
    let [mut full_history, mut recent_history] = [(); 2].map(|()| serde_json::Value::Null);
    wait_until("the history is unchanged", || {
        let previous_history = std::mem::take(&mut full_history);
        recent_history = cluster.run_json(&format!("command history --from {start_s}s"));
        full_history = cluster.run_json("command history");
        let ids = list_ids(&recent_history);
        select_reports(&full_history, &ids) == select_reports(&previous_history, &ids)
    });
    let [full_reports, recent_reports] = [&full_history, &recent_history].map(|page| page.as_array().unwrap());
    assert_eq!([full_reports.len(), recent_reports.len()], [303, 3]);
    assert!(recent_reports.iter().all(|report| full_reports.contains(report)), "{recent_history:#}");
    assert_eq!(list_ids(&recent_history)[..2], [cancelled_burn, postdated_id]);

    let campaigns = cluster.run_json("campaign list --limit 2");
    // Their times of issue are equal.
    let expected_ids = std::collections::BTreeSet::from_iter(campaign_ids[3..].iter().map(ToString::to_string));
    assert_eq!(list_ids(&campaigns), Vec::from_iter(expected_ids));
    assert_eq!(campaigns[0]["stage_counts"], serde_json::json!({"executed": 50}));

    let error = super::get_error(cluster.run_client("governance draft change.json revoke-principal 2"));
    assert!(error.contains(&open_burn) && error.contains("voids 1 open commands"), "{error}");
    check_renewal_of_open_commands(&cluster);
}

#[test]
fn report_a_command_of_a_past_epoch_from_cached_operations_and_without_its_write_ahead_log() {
    let cluster = TestCluster::create_long_lived();
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    let id = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 01");
    cluster.wait_for_status(&id, |status| status["stage"] == "executed");
    cluster.apply_operations(vec![GovernanceAction::RevokePrincipal { id: FleetSpec::SECOND_OPERATOR }]);
    cluster.apply_operations((0..4).map(create_rekeying).collect());
    (0..2).for_each(|_| cluster.open_next_epoch());
    let epoch_directory = cluster.get_path("validator-1001-1/data/epoch-0");
    wait_until("the write-ahead log is removed", || {
        std::fs::read_dir(epoch_directory.join("wal")).unwrap().count() == 0
    });
    cluster.restart_processes("validator");

    let cache_path = cluster.get_path("clients/operator-1/data/client-operations");
    let read_signers = || {
        let status = cluster.run_json(&format!("command status {id}"));
        assert!(status["stage"] == "executed" && status["is_registry_history_complete"] == true, "{status:#}");
        status["signers"].clone()
    };
    let signers = read_signers();
    assert!(signers[1]["name"] == "operator-2" && signers[1]["key_removed_at_ms"].is_u64(), "{signers:#}");
    let mut bytes = std::fs::read(&cache_path).unwrap();
    assert_eq!(read_signers(), signers);
    bytes[100] ^= 1;
    std::fs::write(&cache_path, bytes).unwrap();
    assert_eq!(read_signers(), signers);
}
