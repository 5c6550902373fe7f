//! Rewrites a correct run into one in which a satellite lost the record of an execution with its disk.

use super::corruptions::remove_entries;
use orbital_promise_check::checker::{Observations, Rule, check_run};
use orbital_promise_check::faults::SatellitePeriod;
use orbital_promise_check::record::Event;
use orbital_protocol::*;
use std::path::Path;

/// What the logs and the fault file say about the execution.
#[derive(Clone, Copy, Debug)]
struct Account {
    kind: OutcomeKind,
    is_disk_current: bool,
    disk_time: MissionTime,
    start_time: MissionTime,
    loss: SatellitePeriod,
}

/// `outcome-is-logged` must accept the true account, and no account that differs from it in one field.
pub fn assert_only_true_account_is_accepted(run: &Observations, cluster_directory: &Path) {
    let (&satellite, execution) =
        run.nodes.iter().find_map(|(node, log)| Some((node, log.executions.last()?))).unwrap();
    let key_path = cluster_directory.join(format!("satellite-{satellite}/secret.key"));
    let signer = orbital_config::read_secret_keys(&key_path).unwrap();
    let verifier = RootVerifier::new(&run.genesis, std::sync::Arc::new(StandardScheme::default()));
    let is_accepted = |Account { kind, is_disk_current, disk_time, start_time, loss }| {
        let mut run = run.clone();
        run.faults.disk_losses.push(loss);
        run.records[0].events.retain(|timed| !matches!(timed.event, Event::Reported(_)));
        let entries = &run.logs.values().next().unwrap().control_entries;
        let is_result =
            |entry: &Entry| entry.list_outcomes().iter().any(|outcome| outcome.command == execution.command);
        let (index, result) = entries.iter().find(|(_, entry)| is_result(entry)).unwrap().clone();
        remove_entries(&mut run, |entry| {
            is_result(entry) || (entry.get_link().is_some() && entry.list_outcomes().is_empty())
        });
        let entries = &mut run.logs.values_mut().next().unwrap().control_entries;
        let outcome = Outcome { kind, ..result.list_outcomes()[0].clone() };
        for event in [ChainEvent::Start { is_disk_current, disk_time }, ChainEvent::Outcome { outcome, copy: None }] {
            let link = ChainLink { time: start_time, event, ..result.get_link().unwrap().link.clone() };
            entries.push((index, Entry::from(link.sign(verifier.get_context(), &signer))));
        }
        !check_run(&run).unwrap().list_violated_rules().contains(&Rule::OutcomeIsLogged)
    };

    let before = MissionTime(execution.time.0 - 1);
    let after = execution.time.add_ms(1);
    let loss = SatellitePeriod { satellite, start_ms: 0, end_ms: u64::MAX };
    let truth = Account {
        kind: OutcomeKind::EffectUnknown,
        is_disk_current: false,
        disk_time: before,
        start_time: after,
        loss,
    };
    assert!(is_accepted(truth));
    assert!(is_accepted(Account { kind: OutcomeKind::WrongIncarnation, ..truth }));
    for account in [
        Account { kind: OutcomeKind::Missed, ..truth },
        Account { kind: OutcomeKind::Held, ..truth },
        Account { is_disk_current: true, ..truth },
        Account { disk_time: after, ..truth },
        Account { start_time: before, ..truth },
        Account { loss: SatellitePeriod { end_ms: 0, ..loss }, ..truth },
        Account { loss: SatellitePeriod { start_ms: u64::MAX, ..loss }, ..truth },
        Account { loss: SatellitePeriod { satellite: NodeId(satellite.0 + 1), ..loss }, ..truth },
    ] {
        assert!(!is_accepted(account), "{account:?}");
    }
}
