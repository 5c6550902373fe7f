//! The branches and the culprits of each forked log, for the overview.

use crate::culprit_store::CulpritStore;
use orbital_client::{CertifiedTrees, Client, ClientError, LogBranch, Refusal};
use orbital_protocol::*;
use parking_lot::Mutex;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;
use tokio::{sync::watch, task::JoinSet};

const REFRESH_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, Serialize)]
pub(crate) struct ForkOverview {
    pub center: NodeId,
    pub epoch: u32,
    /// Whether the root has closed the epoch.
    pub is_ruled: bool,
    /// Those that the root has recorded, and those that have signed two conflicting trees.
    pub culprits: BTreeSet<ValidatorId>,
    pub root_final_size: u64,
    /// Those with entries outside the root's anchor; or, while those that are served do not conflict, the trees of the
    /// evidence.
    pub branches: Vec<BranchOverview>,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct BranchOverview {
    pub size: u64,
    pub root: Hash,
    /// Empty if unknown.
    pub signers: Vec<ValidatorId>,
    /// Its first entry that neither the anchor nor an earlier branch holds. `None` if unknown.
    pub first_index: Option<u64>,
}

impl BranchOverview {
    fn contradicts_anchor(&self, anchor_size: u64) -> bool {
        self.first_index.is_some_and(|first_index| first_index < anchor_size)
    }
}

/// Returns whether `branches` show both sides of a fork. They do not while the holders of one side are down.
fn has_conflict(branches: &[BranchOverview], anchor_size: u64) -> bool {
    branches.len() > 1 || branches.iter().any(|branch| branch.contradicts_anchor(anchor_size))
}

#[derive(Clone, Default)]
struct BranchReport {
    anchor_size: u64,
    branches: Vec<BranchOverview>,
    culprits: BTreeSet<ValidatorId>,
}

impl BranchReport {
    /// Only a larger anchor can absorb a branch. Otherwise a search that finds fewer has missed a holder.
    fn update_branches(&mut self, anchor_size: u64, branches: Vec<BranchOverview>) {
        if anchor_size != self.anchor_size || branches.len() >= self.branches.len() {
            (self.anchor_size, self.branches) = (anchor_size, branches);
        }
    }
}

/// Follows each forked log in a task of its own, because a search for branches can take longer than an overview may.
pub(crate) struct ForkMonitor {
    culprits: CulpritStore,
    branches: Mutex<BTreeMap<LogId, watch::Receiver<BranchReport>>>,
    tasks: Mutex<JoinSet<()>>,
}

impl ForkMonitor {
    pub fn new(directory: &Path) -> Self {
        Self {
            culprits: CulpritStore::new(directory.join("culprits")),
            branches: Mutex::default(),
            tasks: Mutex::default(),
        }
    }

    /// Returns `None` unless `log` has forked.
    pub fn describe_fork(&self, client: &Client, log: LogId) -> Option<ForkOverview> {
        let session = client.get_session();
        let log_state = session.get_root_log(log).filter(|_| session.has_forked(log))?;
        let root_final_size = log_state.get_size();
        let BranchReport { mut branches, mut culprits, .. } = self.get_report(client, log);
        let mut is_ruled = false;
        if let EpochStatus::Forked { culprits: recorded } = &log_state.status {
            culprits.extend(recorded);
            is_ruled = log_state.is_tail_orphaned();
        }
        if let Some(evidence) = session.get_evidence(log) {
            let head = session.get_head();
            culprits.extend(evidence.verify(session.get_context(), head.state.registry.get_validators(log)?).ok()?);
            if !has_conflict(&branches, root_final_size) {
                branches = Vec::from([&evidence.smaller, &evidence.larger].map(|certificate| {
                    let Checkpoint { size, root, .. } = *certificate.get_checkpoint();
                    BranchOverview { size, root, signers: list_signers(client, certificate), first_index: None }
                }));
            }
        }
        let culprits = self.culprits.merge_culprits(log, culprits);
        Some(ForkOverview { center: log.center, epoch: log.epoch, is_ruled, culprits, root_final_size, branches })
    }

    fn get_report(&self, client: &Client, log: LogId) -> BranchReport {
        let start_task = || {
            let (sender, receiver) = watch::channel(BranchReport::default());
            self.tasks.lock().spawn(follow_branches(client.clone(), log, sender));
            receiver
        };
        self.branches.lock().entry(log).or_insert_with(start_task).borrow().clone()
    }
}

async fn follow_branches(client: Client, log: LogId, sender: watch::Sender<BranchReport>) {
    let mut described_trees = None;
    loop {
        if let Ok(certified) = client.collect_certified_trees(log).await
            && described_trees.as_ref() != Some(&certified)
        {
            match describe_branches(&client, &certified).await {
                Ok((branches, is_complete)) => {
                    let culprits = list_double_signers(&client, certified.anchor, &branches);
                    sender.send_modify(|report| {
                        report.update_branches(certified.anchor.size, branches);
                        report.culprits.extend(culprits);
                    });
                    described_trees = is_complete.then_some(certified);
                }
                Err(error) => tracing::debug!(%log, %error, "cannot find the branches"),
            }
        }
        tokio::time::sleep(REFRESH_INTERVAL).await;
    }
}

/// Returns the branches that are served, and whether every tree of `certified` is.
async fn describe_branches(
    client: &Client,
    certified: &CertifiedTrees,
) -> Result<(Vec<BranchOverview>, bool), ClientError> {
    let mut branches = Vec::new();
    let mut is_complete = true;
    for branch in client.find_branches(certified).await {
        let LogBranch { tree, first_index } = match branch {
            // Its holders have stopped, or a faulty validator shows the receipt of a branch whose entries nobody has.
            Err(ClientError::Refused(Refusal::Unavailable)) => {
                is_complete = false;
                continue;
            }
            branch => branch?,
        };
        let certificates = certified.certificates.iter().filter(|certificate| *certificate.get_checkpoint() == tree);
        let signers = certificates.flat_map(|certificate| list_signers(client, certificate)).collect();
        branches.push(BranchOverview { size: tree.size, root: tree.root, signers, first_index: Some(first_index) });
    }
    Ok((branches, is_complete))
}

fn list_signers(client: &Client, certificate: &CheckpointCertificate) -> Vec<ValidatorId> {
    let session = client.get_session();
    let head = session.get_head();
    let validators = head.state.registry.get_validators(certificate.get_checkpoint().log);
    validators.and_then(|validators| certificate.verify(session.get_context(), validators).ok()).unwrap_or_default()
}

/// Any two of `branches` conflict, and one that starts inside `anchor` conflicts with that too.
fn list_double_signers(client: &Client, anchor: Checkpoint, branches: &[BranchOverview]) -> Vec<ValidatorId> {
    let certificate = client.get_session().get_root_log(anchor.log).and_then(|state| state.certificate);
    let certificate =
        certificate.map(CheckpointCertificate::Anchor).filter(|newest| *newest.get_checkpoint() == anchor);
    let anchor_signers = certificate.map(|certificate| list_signers(client, &certificate)).unwrap_or_default();
    let mut culprits = Vec::new();
    for (index, branch) in branches.iter().enumerate() {
        culprits.extend(branch.signers.iter().filter(|signer| {
            (branch.contradicts_anchor(anchor.size) && anchor_signers.contains(signer))
                || branches[..index].iter().any(|earlier| earlier.signers.contains(signer))
        }));
    }
    culprits
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_branch(first_index: u64, size: u64) -> BranchOverview {
        BranchOverview { size, root: Hash::default(), signers: Vec::new(), first_index: Some(first_index) }
    }

    #[test]
    fn find_no_conflict_in_single_branch_that_extends_the_anchor() {
        assert!(!has_conflict(&[], 5));
        assert!(!has_conflict(&[create_branch(5, 9)], 5));
        assert!(has_conflict(&[create_branch(4, 9)], 5));
        assert!(has_conflict(&[create_branch(5, 9), create_branch(6, 8)], 5));
    }

    #[test]
    fn keep_branch_whose_holders_have_stopped_until_the_anchor_changes() {
        let mut report = BranchReport::default();
        report.update_branches(5, vec![create_branch(5, 9), create_branch(6, 8)]);
        report.update_branches(5, vec![create_branch(5, 9)]);
        assert_eq!(report.branches.len(), 2);
        report.update_branches(9, vec![create_branch(6, 8)]);
        assert_eq!(report.branches.len(), 1);
    }
}
