//! No change of a complete history leaves it valid and complete.

use crate::ledger::*;
use crate::proofs::{execute_burn, start_ledger};
use orbital_history::*;
use orbital_protocol::*;
use serde_json::{Value, json};

/// Returns a ledger and the complete history of the middle two of its four burns.
fn create_history() -> (Ledger, HistoryProof) {
    let (mut ledger, _) = start_ledger();
    execute_burn(&mut ledger, HOME);
    let from = ledger.now;
    execute_burn(&mut ledger, HOME);
    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: FleetSpec::AUDITOR });
    execute_burn(&mut ledger, OTHER);
    let query = HistoryQuery { satellite: SATELLITE, from: Some(from), to: Some(ledger.now) };
    execute_burn(&mut ledger, HOME);
    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: APPROVER });
    ledger.finalize_logs();
    let proof = ledger.prove_history(query, &ledger.entries);
    let summary = ledger.verify_json(&proof.to_json()).unwrap();
    assert_eq!((summary.is_complete, summary.commands.len(), proof.entries.len()), (true, 2, 11));
    (ledger, proof)
}

fn list_locations(proof: &HistoryProof) -> Vec<EntryLocation> {
    let get_log = |entry: &HistoryEntry| proof.root_records[entry.root_record].record.checkpoint.log;
    proof.entries.iter().map(|entry| EntryLocation { log: get_log(entry), index: entry.index }).collect()
}

/// Lists every value that differs from `value` by one change, removal, repetition, swap or addition, with its path.
fn list_mutations(value: &Value) -> Vec<(String, Value)> {
    let mut mutations = Vec::new();
    match value {
        Value::Null => mutations.push((String::new(), json!(1))),
        Value::Bool(flag) => mutations.push((String::new(), json!(!flag))),
        Value::Number(number) => mutations.push((String::new(), json!(number.as_u64().unwrap() ^ 1))),
        Value::String(text) => {
            for offset in (0..text.len()).step_by(61) {
                let mut changed = text.clone();
                changed.replace_range(offset..=offset, if &text[offset..=offset] == "0" { "1" } else { "0" });
                mutations.push((format!(" at offset {offset}"), json!(changed)));
            }
        }
        Value::Array(items) => {
            for index in 0..items.len() {
                let [mut removed, mut repeated, mut swapped] = [(); 3].map(|()| items.clone());
                repeated.insert(index, removed.remove(index));
                swapped.swap(0, index);
                let changes = [("removed", removed), ("repeated", repeated), ("swapped", swapped)];
                mutations.extend(changes.map(|(change, items)| (format!("/{index} {change}"), json!(items))));
                for (path, item) in list_mutations(&items[index]) {
                    let mut changed = value.clone();
                    changed[index] = item;
                    mutations.push((format!("/{index}{path}"), changed));
                }
            }
        }
        Value::Object(fields) => {
            let mut extended = value.clone();
            extended["status"] = json!("root-final");
            mutations.push((" extended".to_owned(), extended));
            for (name, field) in fields {
                let mut remaining = fields.clone();
                remaining.remove(name);
                mutations.push((format!("/{name} removed"), json!(remaining)));
                for (path, field) in list_mutations(field) {
                    let mut changed = value.clone();
                    changed[name] = field;
                    mutations.push((format!("/{name}{path}"), changed));
                }
            }
        }
    }
    mutations.retain(|(_, mutated)| mutated != value);
    mutations
}

#[test]
fn reject_every_edit_of_file() {
    let (ledger, proof) = create_history();
    let mutations = list_mutations(&json!(proof));
    assert!(mutations.len() > 500, "mutation_count {}", mutations.len());
    let accepted = mutations.iter().filter(|(_, file)| ledger.verify_json(&file.to_string()).is_ok());
    assert_eq!(Vec::from_iter(accepted.map(|(path, _)| path.as_str())), [""; 0]);
}

#[test]
fn show_gap_when_author_omits_any_entries_and_derives_summary_again() {
    let (ledger, proof) = create_history();
    let locations = list_locations(&proof);
    let evidence: Vec<_> = ledger.entries.iter().filter(|entry| locations.contains(&entry.location)).collect();
    for subset in 0..(1 << evidence.len()) - 1 {
        let kept = evidence.iter().enumerate().filter(|(index, _)| subset >> index & 1 == 1);
        let entries: Vec<_> = kept.map(|(_, entry)| (*entry).clone()).collect();
        let mut forged = ledger.prove_history(proof.summary.get_query(), &entries);
        assert!(!ledger.verify_json(&forged.to_json()).unwrap().is_complete, "subset {subset:b}");
        forged.summary.is_complete = true;
        forged.summary.gaps = Vec::new();
        assert_eq!(ledger.verify_json(&forged.to_json()), Err(HistoryError::WrongSummary("gaps")));
    }
}

#[test]
fn reject_any_added_genuine_entry() {
    let (ledger, proof) = create_history();
    let evidence = list_locations(&proof);
    for entry in ledger.entries.iter().filter(|entry| !evidence.contains(&entry.location)) {
        let mut locations = [evidence.clone(), vec![entry.location]].concat();
        locations.sort();
        let extended = ledger.assemble_proof(proof.summary.clone(), &locations);
        assert_eq!(ledger.verify_json(&extended.to_json()), Err(HistoryError::UnexpectedEntry(entry.location)));
    }
}

/// The summary is derived again, so any change to the derivation needs a new format version.
#[test]
fn verify_file_of_version_1() {
    let mut ledger = Ledger::new();
    ledger.fleet =
        orbital_fixtures::TestFleet::create_stand_in(&FleetSpec { format: FleetFormat::V3, ..FleetSpec::new(7, 2) });
    let text = include_str!("version_1.json");
    let stated = HistoryProof::from_json(text).unwrap().summary;
    let summary = ledger.verify_json(text).unwrap();
    assert_eq!((stated.is_complete, stated.commands.len()), (true, 2));
    assert_eq!((&summary.commands, summary.content_hash), (&stated.commands, stated.content_hash));
    // The file ends with a link, which a fast clock can have signed before further runs.
    assert!(matches!(summary.gaps[..], [HistoryGap::UnprovenPeriod { cause: UnprovenCause::AfterLastPoint, .. }]));
    let mutations = list_mutations(&serde_json::from_str(text).unwrap());
    assert!(mutations.iter().all(|(_, file)| ledger.verify_json(&file.to_string()).is_err()));
}

#[test]
fn verify_file_of_version_2() {
    let mut ledger = Ledger::new();
    let spec = FleetSpec { format: FleetFormat::V5, ..FleetSpec::new(7, 2) }.with_witness_votes();
    ledger.fleet = orbital_fixtures::TestFleet::create_stand_in(&spec);
    let summary = ledger.verify_json(include_str!("version_2.json")).unwrap();
    assert_eq!((summary.is_complete, summary.commands.len()), (true, 2));
}
