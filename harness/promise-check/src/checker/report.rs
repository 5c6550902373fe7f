//! The rules, and the result of a check.

use serde::Serialize;
use std::collections::BTreeMap;

const MAX_EXAMPLE_COUNT: usize = 10;

/// `docs/testing/promise-check.md` maps each rule to its promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Rule {
    AcknowledgedIsStored,
    ReceiptMatchesLog,
    ReceiptHasQuorum,
    StoredOnce,
    StoredWasSent,
    RejectedIsAbsent,
    RetryReturnsFirstResult,
    ClientOrder,
    LogOrder,
    ReplicasAgree,
    MirrorsAgree,
    LossIsBounded,
    AuditAgrees,
    BackupIsComplete,
    RevokedIsRefused,
    OperationIsTaken,
    RegistryMatchesOperations,
    HeadsAgree,
    HeadsAdvance,
    AnchorMatchesLog,
    WitnessedIsKept,
    TailIsDecided,
    NoReceiptAgainstRoot,
    StatusMatchesRoot,
    StatusIsCurrent,
    StatusNeverRegresses,
    ForkIsAttributed,
    ProofVerifies,
    AcknowledgedIsReadable,
    AnswersAreValid,
    SubscriptionHasNoGap,
    SubscriptionMatchesLog,
    SearchIsSound,
    SearchIsComplete,
    EventStreamMatchesLog,
    ForwardedWasSent,
    ForwardedIsLogged,
    ForwardedIsRootFinal,
    ForwardedIsFound,
    HttpWriteIsLogged,
    DurableIsRootFinal,
    BookedOnce,
    PlannedIsBooked,
    ExecutedOnce,
    ExecutedIsLogged,
    ExecutedAsOrdered,
    ExecutedIsAuthorized,
    HazardousIsRootFinal,
    NoHazardousWithoutQuorum,
    OutcomeIsTrue,
    OutcomeIsLogged,
    OutcomeIsRootFinal,
    OutcomeIsAtTwoCenters,
    RefusalHasCause,
    CancelledNeverRuns,
    AcceptedIsNotMissed,
    HoldHasCause,
    ReportIsTrue,
    UplinkIsLogged,
    HistoryIsTrue,
    HistoryIsComplete,
    CenterAccepts,
    EverythingSettles,
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub rules: BTreeMap<Rule, RuleResult>,
    pub counts: BTreeMap<String, u64>,
    /// By record.
    pub load: BTreeMap<String, LoadSummary>,
}

#[derive(Debug, Default, Serialize)]
pub struct RuleResult {
    pub evaluation_count: u64,
    pub violation_count: u64,
    pub examples: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct LoadSummary {
    pub start_ms: u64,
    pub entries_per_s: u64,
    /// The time from the scheduled send time to the verified receipt, per submission, outages included.
    pub latency_p50_us: u64,
    pub latency_p99_us: u64,
    /// The periods over 200 ms without an acknowledgement: milliseconds since `start_ms`, and length in milliseconds.
    pub stalls_ms: Vec<(u64, u64)>,
}

impl Report {
    pub fn list_violated_rules(&self) -> Vec<Rule> {
        self.rules.iter().filter(|(_, result)| result.violation_count > 0).map(|(rule, _)| *rule).collect()
    }

    pub(super) fn add_evaluation(&mut self, rule: Rule, violation: Option<String>) {
        let result = self.rules.entry(rule).or_default();
        result.evaluation_count += 1;
        result.violation_count += u64::from(violation.is_some());
        if result.examples.len() < MAX_EXAMPLE_COUNT {
            result.examples.extend(violation);
        }
    }
}
