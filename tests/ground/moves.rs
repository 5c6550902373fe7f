//! Validators on new machines, which fetch the logs of those that they replace.

use super::{center::*, gateway::TestGateway, maintenance::*, mirrors::MIRROR_CENTER};
use orbital_client::{Client, Session, SessionOptions, ValidatorStatus};
use orbital_cluster::ProcessId;
use orbital_config::{ConfigFile, ValidatorAddress, ValidatorConfig};
use orbital_protocol::*;

/// Also returns the next log, whose validators have other keys and do not run.
async fn start_center_with_closed_epoch() -> (TestCenter, TestGateway, LogId) {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    commit_records(&center, 3, 100).await;
    let next_log = LogId { epoch: 1, ..LOG };
    let validators = center.fleet.fleet.create_validator_set(next_log, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::RevokePrincipal { id: CLIENTS[0] });
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    gateway.finalize_anchors(&mut center, LOG, |state| state.status == EpochStatus::Closed).await;
    (center, gateway, next_log)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fetch_the_closed_epoch_from_replaced_validators_at_other_addresses() {
    let (center, gateway, next_log) = start_center_with_closed_epoch().await;

    let moved = MovedValidator::start(&center, &gateway, get_process_id(1), next_log);
    let log_path = orbital_validator::get_log_directory(&moved.config.node.data_directory, LOG);
    wait_until("the new validator has stored the closed epoch", async || {
        read_log_records(&log_path)
            .is_some_and(|records| records.len() == 4 && Some(records) == read_stored_records(&center, 2))
    })
    .await;
    moved.stop_thread();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn list_no_branches_of_a_closed_epoch_before_it_is_fetched() {
    let (center, gateway, next_log) = start_center_with_closed_epoch().await;

    NUMBERS.for_each(|number| center.supervisor.pause_process(get_process_id(number)).unwrap());
    let moved = MovedValidator::start(&center, &gateway, get_process_id(1), next_log);
    moved.wait_for_status(next_log).await;
    assert_eq!(moved.client.collect_certified_trees(LOG).await.unwrap().unread_validators, [ValidatorId(1)]);
    NUMBERS.for_each(|number| center.supervisor.resume_process(get_process_id(number)).unwrap());
    wait_until("the new validator lists the branches", async || {
        moved.client.collect_certified_trees(LOG).await.unwrap().unread_validators.is_empty()
    })
    .await;
    moved.stop_thread();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn list_no_branches_at_a_new_validator_that_lacks_the_closing_head() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    NUMBERS.for_each(|number| center.kill_process(number));
    let next_log = LogId { epoch: 1, ..LOG };
    let validators = center.fleet.fleet.create_validator_set(next_log, 7);
    let actions = vec![
        GovernanceAction::ReplaceValidators { center: CENTER, validators },
        GovernanceAction::CloseEpoch { log: LOG },
    ];
    let governance = center.fleet.sign_governance(0, actions);
    let head = center
        .fleet
        .finalize_block(&center.head, |state| state.apply_governance(&center.fleet.context, &governance).unwrap());

    let moved = MovedValidator::start(&center, &gateway, get_process_id(1), next_log);
    moved.client.get_session().accept_head(head).unwrap();
    moved.wait_for_status(LOG).await;
    assert_eq!(moved.client.collect_certified_trees(LOG).await.unwrap().unread_validators, [ValidatorId(1)]);
    moved.stop_thread();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fetch_the_log_of_a_removed_center_from_replaced_mirrors() {
    check_fetch_from_replaced_mirrors(true, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_moved_mirror_as_incomplete_until_it_holds_the_open_log_of_a_dead_center() {
    check_fetch_from_replaced_mirrors(false, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fetch_from_replaced_mirrors_while_their_epoch_is_closing() {
    for is_closed in [true, false] {
        check_fetch_from_replaced_mirrors(is_closed, false).await;
    }
}

async fn check_fetch_from_replaced_mirrors(is_closed: bool, is_mirror_epoch_closed: bool) {
    let mut center = TestCenter::start_with_mirror_center().await;
    let mut gateway = TestGateway::start(&center);
    let mirrors = [1, 2, 3].map(|number| ProcessId::Validator { center: MIRROR_CENTER, number: ValidatorId(number) });
    commit_records(&center, 3, 100).await;
    if is_closed {
        gateway.finalize_governance(&mut center, GovernanceAction::RevokePrincipal { id: CLIENTS[0] });
        let validators = center.fleet.fleet.create_validator_set(LogId { epoch: 1, ..LOG }, 7);
        gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
        gateway.finalize_anchors(&mut center, LOG, |state| state.status == EpochStatus::Closed).await;
    } else {
        gateway.finalize_anchors(&mut center, LOG, |state| state.get_size() == 300).await;
    }
    let read_mirror = |data_directory: &std::path::Path| {
        let mirror_directory = orbital_validator::get_mirror_directory(data_directory, CENTER);
        read_log_records(&orbital_validator::get_log_directory(&mirror_directory, LOG))
            .filter(|records| records.len() == 3 + usize::from(is_closed))
    };
    let gateway = TestGateway::start_at(&center, MIRROR_CENTER);
    for mirror in mirrors {
        ValidatorConfig::update_file(&center.cluster.get_config_path(mirror), |config| {
            config.mirror.min_free_bytes = 0
        })
        .unwrap();
        center.supervisor.start_process(mirror).unwrap();
        let data_directory = center.cluster.get_data_directory(mirror);
        wait_until("the mirror has the log", async || read_mirror(&data_directory).is_some()).await;
    }
    NUMBERS.for_each(|number| center.kill_process(number));
    let next_log = LogId { center: MIRROR_CENTER, epoch: 1 };
    let validators = center.fleet.fleet.create_validator_set(next_log, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: MIRROR_CENTER, validators });
    if is_mirror_epoch_closed {
        gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LogId { epoch: 0, ..next_log } });
    }

    mirrors.iter().for_each(|mirror| center.supervisor.pause_process(*mirror).unwrap());
    let moved = MovedValidator::start(&center, &gateway, mirrors[0], next_log);
    check_status_stays_incomplete(&moved, next_log).await;
    mirrors.iter().for_each(|mirror| center.supervisor.resume_process(*mirror).unwrap());
    wait_until("the log is stored", async || read_mirror(&moved.config.node.data_directory).is_some()).await;
    if is_mirror_epoch_closed {
        wait_until("the status shows a complete log", async || moved.has_earlier_log(next_log).await).await;
    } else {
        check_status_stays_incomplete(&moved, next_log).await;
    }
    moved.stop_thread();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_new_validator_as_incomplete_until_its_head_closes_the_earlier_epoch() {
    let mut center = TestCenter::create();
    let gateway = TestGateway::start(&center);
    let next_log = LogId { epoch: 1, ..LOG };
    let validators = center.fleet.fleet.create_validator_set(next_log, 7);
    center.finalize_governance(GovernanceAction::ReplaceValidators { center: CENTER, validators });
    let moved = MovedValidator::start(&center, &gateway, get_process_id(1), next_log);
    moved.client.get_session().accept_head(center.head.clone()).unwrap();
    check_status_stays_incomplete(&moved, LOG).await;

    gateway.heads.send_replace(center.head.clone());
    check_status_stays_incomplete(&moved, next_log).await;

    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    check_status_stays_incomplete(&moved, next_log).await;
    let moved = moved.restart_thread(|config| config.destroyed_epochs = vec![LOG.epoch]);
    wait_until("no earlier log is incomplete", async || moved.has_earlier_log(next_log).await).await;
    moved.stop_thread();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_new_validator_as_incomplete_until_it_holds_the_orphaned_entries() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    let mut connection = center.connect_client(CLIENTS[0], 1).await;
    assert_eq!(connection.submit_signed(&center.sign_submission(LOG, CLIENTS[0], 0, 1, 0)).await, Ok(0));
    gateway.finalize_anchors(&mut center, LOG, |state| state.get_size() == 1).await;
    let orphaned = center.sign_submission(LOG, CLIENTS[1], 0, 1, 0);
    for number in 1..=3 {
        assert_eq!(center.connect_client(CLIENTS[1], number).await.submit_signed(&orphaned).await, Ok(1));
    }
    NUMBERS.for_each(|number| center.supervisor.stop_process(get_process_id(number), TIMEOUT));
    let next_log = LogId { epoch: 1, ..LOG };
    let validators = center.fleet.fleet.create_validator_set(next_log, 7);
    // The entry of a revoked client is accepted only from three sources, so validator 1 alone supplies only the anchor.
    gateway.finalize_governance(&mut center, GovernanceAction::RevokePrincipal { id: CLIENTS[1] });
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    let moved = MovedValidator::start(&center, &gateway, get_process_id(1), next_log);
    center.start_process(1);
    let log_path = orbital_validator::get_log_directory(&moved.config.node.data_directory, LOG);
    let count_records = || read_log_records(&log_path).map_or(0, |records| records.len());
    wait_until("the anchored entry is stored", async || count_records() == 1).await;
    check_status_stays_incomplete(&moved, next_log).await;

    (2..=3).for_each(|number| center.start_process(number));
    wait_until("no earlier log is incomplete", async || moved.has_earlier_log(next_log).await).await;
    (1..=3).for_each(|number| center.kill_process(number));
    let moved = moved.restart_thread(|_| {});
    wait_until("the restart awaits no replaced validator", async || moved.has_earlier_log(next_log).await).await;
    moved.stop_thread();
    assert_eq!(count_records(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_new_validator_as_incomplete_while_no_holder_of_an_orphaned_tail_has_connected() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    commit_records(&center, 1, 1).await;
    NUMBERS.for_each(|number| center.supervisor.stop_process(get_process_id(number), TIMEOUT));
    let next_log = LogId { epoch: 1, ..LOG };
    let validators = center.fleet.fleet.create_validator_set(next_log, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    let moved = MovedValidator::start(&center, &gateway, get_process_id(1), next_log);
    moved.wait_for_status(next_log).await;
    let is_complete = async || moved.has_earlier_log(next_log).await;
    let completion =
        tokio::time::timeout(TIMEOUT * 3 / 4, wait_until("no earlier log is incomplete", is_complete)).await;
    assert!(completion.is_err(), "the status is complete without the orphaned entry");
    let moved = moved.restart_thread(|_| {});
    check_status_stays_incomplete(&moved, next_log).await;
    moved.stop_thread();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_new_validator_as_incomplete_until_validators_of_a_forked_epoch_have_answered() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    let next_log = LogId { epoch: 1, ..LOG };
    let mut validators = center.fleet.fleet.create_validator_set(next_log, 7);
    validators.members[5..].clone_from_slice(&center.fleet.fleet.create_validator_set(LOG, 7).members[5..]);
    center.head = center.fleet.finalize_block(&center.head, |state| {
        let culprits = (1..=5).map(ValidatorId).collect();
        state.chain.logs.get_mut(&LOG).unwrap().status = EpochStatus::Forked { culprits };
    });
    NUMBERS.for_each(|number| center.kill_process(number));
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    let moved = MovedValidator::start(&center, &gateway, get_process_id(1), next_log);
    // A silent peer would keep the status incomplete by itself.
    let moved = moved.restart_thread(|config| config.validators.clear());
    check_status_stays_incomplete(&moved, next_log).await;

    (6..=7).for_each(|number| center.start_process(number));
    let moved = moved.restart_thread(|config| config.validators = center.read_config(1).validators.split_off(4));
    wait_until("no earlier log is incomplete", async || moved.has_earlier_log(next_log).await).await;
    moved.stop_thread();
}

/// No other validator runs. That of `log` must list `LOG` as incomplete with the first `destroyed` epochs, and no earlier log with the second.
async fn check_wait_for_replaced_validators(
    center: &TestCenter,
    gateway: &TestGateway,
    log: LogId,
    destroyed: [&[u32]; 2],
) {
    let predecessor = ProcessId::Validator { center: log.center, number: ValidatorId(1) };
    let moved = MovedValidator::start(center, gateway, predecessor, log).restart_thread(|config| {
        config.validators.clear();
        config.destroyed_epochs = destroyed[0].to_vec();
    });
    moved.wait_for_status(log).await;
    tokio::time::sleep(2 * orbital_transfer::SURVEY_TIMEOUT).await;
    let copies = moved.wait_for_status(log).await.mirrors;
    assert!(copies.iter().any(|copy| copy.log == LOG && !copy.is_full_copy()), "{LOG} is complete in {copies:?}");
    let moved = moved.restart_thread(|config| config.destroyed_epochs = destroyed[1].to_vec());
    wait_until("no earlier log is incomplete", async || moved.has_earlier_log(log).await).await;
    moved.stop_thread();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_new_validator_as_incomplete_until_the_writers_of_an_older_epoch_have_answered() {
    let mut center = TestCenter::create();
    let gateway = TestGateway::start(&center);
    for epoch in [1, 2] {
        let validators = center.fleet.fleet.create_validator_set(LogId { epoch, ..LOG }, 7);
        gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
        gateway
            .finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LogId { epoch: epoch - 1, ..LOG } });
    }
    check_wait_for_replaced_validators(&center, &gateway, LogId { epoch: 2, ..LOG }, [&[1], &[0, 1]]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_moved_mirror_of_a_dead_center_as_incomplete_until_its_replaced_validators_have_answered() {
    let mut center = TestCenter::create_in_fleet(2);
    let gateway = TestGateway::start_at(&center, MIRROR_CENTER);
    let [closed_log, next_log] = [0, 1].map(|epoch| LogId { center: MIRROR_CENTER, epoch });
    let validators = center.fleet.fleet.create_validator_set(next_log, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: MIRROR_CENTER, validators });
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: closed_log });
    check_wait_for_replaced_validators(&center, &gateway, next_log, [&[], &[0]]).await;
}

async fn check_status_stays_incomplete(moved: &MovedValidator, log: LogId) {
    assert!(!moved.has_earlier_log(log).await, "the first status for {log} is complete");
    tokio::time::sleep(orbital_transfer::SURVEY_TIMEOUT).await;
    assert!(!moved.has_earlier_log(log).await, "the second status for {log} is complete");
}

/// The other validators of the epoch may have acknowledged entries that no anchor covers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_empty_log_of_a_later_epoch_as_incomplete_without_a_quorum() {
    let mut center = TestCenter::create();
    let gateway = TestGateway::start(&center);
    let next_log = LogId { epoch: 1, ..LOG };
    let validators = center.fleet.fleet.create_validator_set(next_log, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    let moved = MovedValidator::start(&center, &gateway, get_process_id(1), next_log)
        .restart_thread(|config| config.destroyed_epochs = vec![LOG.epoch]);
    wait_until("no earlier log is incomplete", async || moved.has_earlier_log(next_log).await).await;
    // This exceeds the 10 s after which a validator stops waiting for a quorum of peers.
    tokio::time::sleep(4 * orbital_transfer::SURVEY_TIMEOUT).await;
    assert!(moved.wait_for_status(next_log).await.has_incomplete_epoch(), "{next_log} is complete without a quorum");
    moved.stop_thread();
}

/// Validator 1 of a new epoch, on a machine from which it reaches no peer.
struct MovedValidator {
    config: ValidatorConfig,
    /// Reaches only this validator.
    client: Client,
    _ports: orbital_cluster::PortReservation,
    thread: ValidatorThread,
}

struct ValidatorThread {
    stop_signal: tokio::sync::oneshot::Sender<()>,
    thread: std::thread::JoinHandle<anyhow::Result<()>>,
}

impl ValidatorThread {
    fn spawn_thread(config: ValidatorConfig) -> Self {
        let data = orbital_storage::Directory::open(&config.node.data_directory).unwrap();
        let (stop_signal, stopped) = tokio::sync::oneshot::channel::<()>();
        let thread = std::thread::spawn(move || {
            orbital_validator::run_validator_until(config, data, async { stopped.await.or(Ok(())) })
        });
        Self { stop_signal, thread }
    }

    fn stop_thread(self) {
        drop(self.stop_signal);
        self.thread.join().unwrap().unwrap();
    }
}

impl MovedValidator {
    fn start(center: &TestCenter, gateway: &TestGateway, predecessor: ProcessId, log: LogId) -> Self {
        let mut ports = orbital_cluster::PortReservation::default();
        let mut config = ValidatorConfig::read_file(&center.cluster.get_config_path(predecessor)).unwrap();
        config.listen.set_port(ports.allocate_port().unwrap());
        config.validators.iter_mut().for_each(|peer| peer.address.set_port(ports.allocate_port().unwrap()));
        let directory = center.cluster.get_directory().join("new-validator");
        std::fs::create_dir(&directory).unwrap();
        config.node.key = directory.join("secret.key");
        config.node.data_directory = directory.join("data");
        let seed = center.fleet.fleet.derive_seed(KeyOwner::Validator(log, ValidatorId(1)));
        orbital_config::write_key_file(&config.node.key, &seed).unwrap();
        gateway.addresses.send_replace(vec![(log.center, ValidatorId(1), config.listen)]);
        let thread = ValidatorThread::spawn_thread(config.clone());
        let validators = vec![ValidatorAddress { center: log.center, number: ValidatorId(1), address: config.listen }];
        let session = Session::new(&center.fleet.genesis, SessionOptions::new(validators, Vec::new()));
        let client = session.create_client(center.get_secret_keys(KeyOwner::Principal(FleetSpec::AUDITOR)));
        Self { config, client, _ports: ports, thread }
    }

    /// Returns the next status that describes `log`.
    async fn wait_for_status(&self, log: LogId) -> ValidatorStatus {
        wait_for_value("a status of the new validator", async || {
            let statuses = self.client.get_validator_statuses(log.center, TIMEOUT).await.ok()?;
            statuses.into_iter().flat_map(|(_, status)| status).find(|status| status.log == log)
        })
        .await
    }

    /// Returns whether the status for `log` lists `LOG` as stored, and no incomplete log but `log`, which lacks a quorum.
    async fn has_earlier_log(&self, log: LogId) -> bool {
        let mut status = self.wait_for_status(log).await;
        status.mirrors.retain(|copy| copy.log != log || log == LOG);
        let is_stored =
            log.center == LOG.center || status.mirrors.iter().any(|copy| copy.log == LOG && copy.is_full_copy());
        is_stored && !status.has_incomplete_epoch()
    }

    fn restart_thread(mut self, edit_config: impl FnOnce(&mut ValidatorConfig)) -> Self {
        self.thread.stop_thread();
        edit_config(&mut self.config);
        Self { thread: ValidatorThread::spawn_thread(self.config.clone()), ..self }
    }

    fn stop_thread(self) {
        self.thread.stop_thread();
    }
}
