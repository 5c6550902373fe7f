//! What `orbital audit` asks the running fleet, because no copy can show it.

use super::client_session::find_cluster_profile;
use anyhow::Context;
use orbital_audit::{Cause, Finding, LogReport};
use orbital_client::Client;
use orbital_config::{ClientProfile, ConfigFile};
use orbital_protocol::{NodeId, RootAnchor, RootSnapshot};
use std::path::{Path, PathBuf};
use tokio::runtime::{Builder, Runtime};

const OFFLINE_ADVICE: &str = "pass --offline to audit the copy by itself, which cannot show a rollback";

pub struct FleetConnection {
    client: Client,
    runtime: Runtime,
}

/// Returns the profile that the environment names, or the auditor's of the local cluster.
pub fn find_default_profile() -> anyhow::Result<PathBuf> {
    if let Some(path) = std::env::var_os("ORBITAL_PROFILE") {
        return Ok(path.into());
    }
    let directory = std::env::var_os("ORBITAL_CLUSTER").unwrap_or_else(|| "cluster".into());
    let path = find_cluster_profile(Path::new(&directory), "auditor").ok();
    path.with_context(|| format!("pass --profile to check the copy against the current root head, or {OFFLINE_ADVICE}"))
}

impl FleetConnection {
    /// Fetches the head from the profile's center and all others, since the audited one may have been removed.
    pub fn open(profile_path: &Path) -> anyhow::Result<Self> {
        let profile = ClientProfile::read_file(profile_path)?;
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let client = runtime.block_on(async {
            let client = Client::from_profile(&profile)?;
            let result = client.refresh_head(profile.center).await;
            result.with_context(|| format!("cannot fetch the current root head; {OFFLINE_ADVICE}"))?;
            anyhow::Ok(client)
        })?;
        Ok(Self { client, runtime })
    }

    pub fn get_head(&self) -> RootSnapshot {
        (*self.client.get_session().get_head()).clone()
    }

    /// Lists the anchors of the logs of `center` that witness votes have made root-final beyond the head's.
    pub fn list_witnessed_anchors(&self, center: NodeId) -> Vec<RootAnchor> {
        let session = self.client.get_session();
        let head = session.get_head();
        let logs = head.state.chain.logs.keys().filter(|log| log.center == center);
        logs.filter_map(|log| session.get_newest_anchor(*log)).filter(|anchor| anchor.proof.is_witnessed()).collect()
    }

    /// Removes a finding of [`Cause::BranchSignature`] if an honest validator has the same bytes, so that the copy is unaltered.
    pub fn clear_invented_entries(&self, report: &mut LogReport) -> anyhow::Result<()> {
        if let Some(Finding { cause: cause @ Cause::BranchSignature { submissions, .. }, .. }) = &report.finding
            && self.runtime.block_on(self.client.confirm_branch_submissions(report.log, submissions))?
        {
            eprintln!("note: {}: {cause}. Three validators hold the same bytes, so this copy is unaltered", report.log);
            report.finding = None;
        }
        Ok(())
    }
}
