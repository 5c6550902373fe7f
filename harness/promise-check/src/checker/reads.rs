//! Rules about one session's reads.

use super::{Checker, Rule, find_known_head};
use crate::record::{Answer, Event, Read, Record};
use crate::tree::{compute_path_root, hash_leaf_bytes};
use orbital_protocol::{EntryProof, EntryStatus, RootVerifier, StandardScheme, ValidatorId};
use std::collections::HashMap;
use std::sync::Arc;

impl Checker<'_> {
    pub(super) fn check_reads(&self, record: &Record) {
        let name = &record.name;
        let heads = record.list_heads().collect::<Vec<_>>();
        let verifier = RootVerifier::new(&self.run.genesis, Arc::new(StandardScheme::default()));
        let mut histories = HashMap::<_, Vec<(u64, EntryStatus)>>::new();
        for timed in &record.events {
            if let Event::InvalidAnswers { center, validator, reason } = &timed.event {
                let mut forks = self.run.faults.forks.iter().filter(|fork| fork.log.center == *center);
                let is_culprit = forks.any(|fork| fork.culprits.iter().any(|culprit| culprit.0 == *validator));
                let is_byzantine = self.run.faults.byzantine_validators.contains(&(*center, ValidatorId(*validator)));
                self.require(Rule::AnswersAreValid, is_culprit || is_byzantine, || {
                    format!("{name}: validator {validator} of center {center}: {reason}")
                });
            }
            let Event::Read(read) = &timed.event else { continue };
            let location = read.location;
            let has_forked = self.run.faults.has_forked(read.location.log);
            let may_have_orphans = self.run.faults.may_have_orphans(location.log);
            self.add_count("reads over HTTP", read.is_http.into());
            if matches!(read.answer, Answer::Orphaned) {
                let is_true = may_have_orphans
                    && !self.is_anchored(location)
                    && !self.is_under_withheld_anchor(location)
                    && self.final_head.has_ruled(location);
                self.require(Rule::StatusMatchesRoot, is_true, || format!("{name}: {read:?}"));
                self.add_count("reads, orphaned without a proof", 1);
                continue;
            }
            let Answer::Proof(proof) = &read.answer else {
                // The proof that an entry lost needs the winner's data, which a losing branch fetches after the ruling.
                let (is_excused, count_name) = match read.answer {
                    Answer::Absent => (false, "reads, absent"),
                    Answer::Unavailable => (has_forked, "reads, unavailable"),
                    _ => (true, "reads, no answer"),
                };
                let is_withheld = matches!(read.answer, Answer::Unavailable) && self.is_under_withheld_anchor(location);
                self.require(Rule::AcknowledgedIsReadable, is_withheld || (is_excused && !read.is_last), || {
                    format!("{name}: {read:?}")
                });
                self.add_count(count_name, 1);
                continue;
            };
            let status = proof.verdict.get_status();
            let describe_read =
                || format!("{name}: {location:?} read as {status} at {} us; is_http = {}", timed.time_us, read.is_http);
            self.add_count(format!("reads, {status}"), 1);
            self.add_count("reads under a witnessed header", proof.root_record.is_witnessed().into());
            self.require(Rule::AcknowledgedIsReadable, true, describe_read);
            self.require(Rule::ProofVerifies, is_proof_valid(read, proof, &verifier), describe_read);

            let is_stored = self.get_leaf_hashes(location, 1) == Some(&[read.leaf_hash]);
            let is_winner = is_stored && self.is_anchored(location);
            let is_undecided = self.final_head.undecided_logs.contains(&location.log) && !self.is_anchored(location);
            let is_witnessed = proof.root_record.is_witnessed();
            if is_witnessed {
                self.check_witnessed_checkpoint(name, &proof.root_record.record.checkpoint);
            }
            let (is_true, is_ruling) = match status {
                EntryStatus::RootFinal => (is_winner || (is_undecided && is_witnessed), true),
                EntryStatus::Orphaned => (may_have_orphans && !is_winner && (is_witnessed || !is_undecided), true),
                EntryStatus::Contested => (has_forked || (may_have_orphans && self.was_undecided(location.log)), false),
                _ => (has_forked || is_stored || (may_have_orphans && !self.is_anchored(location)), false),
            };
            self.require(Rule::StatusMatchesRoot, is_true, describe_read);
            let was_ruled =
                !read.is_http && find_known_head(&heads, read.start_us).is_some_and(|head| head.has_ruled(location));
            let must_settle = read.is_last && !is_undecided;
            self.require(Rule::StatusIsCurrent, is_ruling || !(was_ruled || must_settle), describe_read);

            let history = histories.entry((location, read.leaf_hash, read.is_http)).or_default();
            let is_regression = history.iter().any(|&(end_us, earlier)| {
                let may_follow = earlier == status
                    || earlier == EntryStatus::GroundFinal
                    || (earlier == EntryStatus::Contested && is_ruling);
                end_us < read.start_us && !may_follow
            });
            self.require(Rule::StatusNeverRegresses, !is_regression, || {
                format!("{}, after {history:?}", describe_read())
            });
            history.push((timed.time_us, status));
        }
    }
}

/// The leaf and its path are checked here. The certificates are left to the verifier that `orbital verify` uses.
fn is_proof_valid(read: &Read, proof: &EntryProof, verifier: &RootVerifier) -> bool {
    hash_leaf_bytes(&proof.leaf_bytes) == read.leaf_hash
        && proof.root_record.record.checkpoint.log == read.location.log
        && compute_path_root(read.leaf_hash, read.location.index, proof.tree_size, &proof.inclusion) == Some(proof.root)
        && proof.verify(verifier).is_ok()
}
