//! What every subcommand that acts as a client shares: the profile, the runtime, the saved state and the output.

use super::command::TrackArguments;
use super::input::parse_timeout;
use super::order_text::TextContext;
use super::receipt_timeout::{SubmitTimeout, limit_receipt_wait};
use anyhow::{Context, anyhow};
use orbital_client::{Client, ClientError, Submitter, Timeouts};
use orbital_config::{ClientProfile, ConfigFile, UtcScale};
use orbital_contact_plan::NodeNames;
use orbital_orders::{Dictionaries, DraftContext};
use orbital_protocol::{
    CommandId, CommandOrder, LogId, MissionTime, NodeId, PrincipalId, Role, ledger::list_mirror_centers,
};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The wait for the periods of maintenance, and for the names of principals. A session can do without both.
const OPTIONAL_READ_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CenterSelection {
    Fixed,
    Failover,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Client")]
pub struct ClientArguments {
    /// The client profile [default: that of --as in the directory of --cluster].
    #[arg(long, global = true, env = "ORBITAL_PROFILE")]
    profile: Option<PathBuf>,
    /// The principal of a local cluster to act as. It overrides --profile [default: operator-1].
    #[arg(long = "as", global = true, value_name = "NAME")]
    principal: Option<String>,
    /// The directory of a local cluster.
    #[arg(long, global = true, env = "ORBITAL_CLUSTER", default_value = "cluster")]
    cluster: PathBuf,
    /// The center's number or name [default: the profile's, or to log something another one while that is down].
    #[arg(long, global = true)]
    center: Option<String>,
    /// How long to wait for each answer of the center.
    #[arg(long, global = true, default_value = "10s", value_parser = parse_timeout)]
    timeout: Duration,
    /// Print the result as JSON.
    #[arg(long, global = true)]
    json: bool,
}

/// A client with the options of its subcommand.
pub struct ClientSession {
    pub client: Client,
    pub profile: ClientProfile,
    pub center: NodeId,
    pub is_json: bool,
    pub utc: UtcScale,
    timeout: Duration,
    dictionaries: futures::lock::Mutex<Dictionaries>,
    principal_names: tokio::sync::OnceCell<BTreeMap<PrincipalId, String>>,
}

/// Reads the profile of the principal `name` of the local cluster in `directory`.
pub fn find_cluster_profile(directory: &Path, name: &str) -> anyhow::Result<PathBuf> {
    let cluster = orbital_cluster::Cluster::open_directory(directory).with_context(|| {
        format!(
            "`{}` is not a cluster directory; run `orbital cluster init`, or pass --cluster or --profile",
            directory.display()
        )
    })?;
    Ok(cluster.get_profile_path(name))
}

fn read_cluster_profile(directory: &Path, name: &str) -> anyhow::Result<ClientProfile> {
    ClientProfile::read_file(&find_cluster_profile(directory, name)?)
        .with_context(|| format!("the cluster has no usable profile for `{name}`"))
}

impl ClientArguments {
    /// Returns the value of --center.
    pub fn get_selected_center(&self) -> anyhow::Result<Option<NodeId>> {
        self.center.as_deref().map(super::names::parse_node).transpose().map_err(|error| anyhow!("--center: {error}"))
    }

    /// Returns the value of --center, which may be one of `names`.
    pub fn resolve_center(&self, names: &NodeNames) -> anyhow::Result<Option<NodeId>> {
        self.center.as_deref().map(|text| names.parse_node(text)).transpose().map_err(anyhow::Error::msg)
    }

    pub fn is_json(&self) -> bool {
        self.json
    }

    fn read_profile(&self) -> anyhow::Result<ClientProfile> {
        if let (Some(path), None) = (&self.profile, &self.principal) {
            return Ok(ClientProfile::read_file(path)?);
        }
        read_cluster_profile(&self.cluster, self.principal.as_deref().unwrap_or("operator-1"))
    }

    /// Loads the profile and the saved state, refreshes the root head and runs `run_action`. Afterwards, also if the
    /// action failed, it compares the certificates that the client has seen and saves its state.
    pub fn run_session(
        &self,
        run_action: impl AsyncFnOnce(&ClientSession) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.run_session_at(CenterSelection::Fixed, run_action)
    }

    /// Does what [`Self::run_session`] does, for an action that logs something. Without --center, it uses another center if
    /// the profile's is in maintenance or takes no entries. The choice precedes the action, so nothing is sent twice.
    pub fn run_session_with_failover(
        &self,
        run_action: impl AsyncFnOnce(&ClientSession) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.run_session_at(CenterSelection::Failover, run_action)
    }

    pub fn run_session_at(
        &self,
        selection: CenterSelection,
        run_action: impl AsyncFnOnce(&ClientSession) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.run_with_client(async |session| {
            session.client.refresh_head(session.center).await.map_err(|error| match error {
                ClientError::Timeout { .. } => anyhow!(error)
                    .context("the center is unreachable; is the cluster up? `orbital cluster status` shows it"),
                error => error.into(),
            })?;
            if selection == CenterSelection::Failover && self.center.is_none() {
                session.center = session.select_center().await?;
            }
            run_action(session).await
        })
    }

    /// Does what [`Self::run_session`] does, except that it needs no answer from the center before `run_action`.
    pub fn run_session_from_saved_head(
        &self,
        run_action: impl AsyncFnOnce(&ClientSession) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.run_with_client(async |session| run_action(session).await)
    }

    fn run_with_client(
        &self,
        run_action: impl AsyncFnOnce(&mut ClientSession) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let profile = self.read_profile()?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        runtime.block_on(async {
            let client = Client::from_profile_with_timeouts(
                &profile,
                Timeouts { request: self.timeout, ..Timeouts::default() },
            )?;
            let center = self.get_selected_center()?.unwrap_or(profile.center);
            let utc = UtcScale::from_genesis(client.get_session().get_genesis());
            let mut session = ClientSession { client, profile, center, is_json: self.json, utc, timeout: self.timeout, dictionaries: Default::default(), principal_names: Default::default() };
            let result = run_action(&mut session).await;
            for log in session.client.get_session().list_mirrored_logs() {
                eprintln!("warning: the validators of {log} are unreachable; a mirror answered, which may lack the newest entries");
            }
            for log in session.client.audit_certificates().await {
                eprintln!("warning: {log} has forked; the evidence was sent to every center that is reachable");
            }
            // The action has taken effect, so a failure here must not suggest that it should be repeated.
            if let Err(error) = session.client.get_session().save_state(&session.profile.data_directory) {
                eprintln!("warning: {error}");
            }
            // A listing ends when its reader closes the pipe, as `head` does. That is not a failure.
            let is_pipe_closed = |error: &anyhow::Error| {
                error
                    .downcast_ref::<std::io::Error>()
                    .is_some_and(|error| error.kind() == std::io::ErrorKind::BrokenPipe)
            };
            result.or_else(|error| if is_pipe_closed(&error) { Ok(()) } else { Err(error) })
        })
    }
}

pub fn describe_unread_status(noun: &str, id: CommandId) -> String {
    format!("{noun} {id} is logged, but its status is unknown; read it before you repeat anything")
}

impl ClientSession {
    async fn select_center(&self) -> anyhow::Result<NodeId> {
        let home = self.center;
        if list_mirror_centers(&self.client.get_session().get_head().state.registry, home).is_empty() {
            return Ok(home);
        }
        let read = self.client.fetch_centers_in_maintenance(self.get_time()?);
        let avoided =
            tokio::time::timeout(OPTIONAL_READ_TIMEOUT, read).await.ok().and_then(Result::ok).unwrap_or_default();
        let center = self.client.select_center(home, &avoided, self.timeout / 2).await;
        if center != home {
            let cause = if avoided.contains(&home) { "is in maintenance" } else { "takes no entries" };
            eprintln!(
                "warning: center {home} {cause}; using center {center}, which `get` and `log` read with --center {center}"
            );
        }
        Ok(center)
    }

    pub fn get_time(&self) -> anyhow::Result<MissionTime> {
        Ok(self.profile.read_clock()?.get_time())
    }

    pub fn create_draft_context(&self) -> anyhow::Result<DraftContext> {
        let state = self.client.get_session().get_head().state.clone();
        Ok(DraftContext { state, owner: self.client.get_principal()?, utc: self.utc, now: self.get_time()? })
    }

    /// Returns the current dictionary and those that `orders` name.
    pub async fn load_dictionaries(&self, orders: &[&CommandOrder]) -> Dictionaries {
        let mut dictionaries = self.dictionaries.lock().await;
        let head = self.client.get_session().get_head();
        dictionaries.load_missing(&head.state.registry, orders, |id| self.client.get_dictionary(id)).await;
        dictionaries.clone()
    }

    pub async fn create_text_context(&self, orders: impl IntoIterator<Item = &CommandOrder>) -> TextContext {
        let orders = Vec::from_iter(orders);
        let dictionaries =
            if orders.is_empty() { Dictionaries::default() } else { self.load_dictionaries(&orders).await };
        TextContext {
            utc: self.utc,
            dictionaries,
            principal_names: self.principal_names.get_or_init(|| self.fetch_principal_names()).await.clone(),
            registry: self.client.get_session().get_head().state.registry.clone(),
        }
    }

    async fn fetch_principal_names(&self) -> BTreeMap<PrincipalId, String> {
        if self.is_json {
            return BTreeMap::new();
        }
        let history = tokio::time::timeout(OPTIONAL_READ_TIMEOUT, self.client.collect_registries()).await;
        history.map(|history| super::names::list_principal_names(&history)).unwrap_or_default()
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Fails unless the registry gives the profile's principal `role`.
    pub fn require_role(&self, role: Role) -> anyhow::Result<()> {
        let id = self.client.get_principal()?;
        let head = self.client.get_session().get_head();
        let principal = head.state.registry.principals.get(&id).context("the profile's key is not a principal's")?;
        anyhow::ensure!(
            principal.roles.contains(&role),
            "this needs the role {role:?}, but `{}` has {:?}; select another principal with --as or --profile",
            principal.name,
            principal.roles
        );
        Ok(())
    }

    /// Returns the center's log of `epoch`, by default its newest.
    pub fn select_log(&self, epoch: Option<u32>) -> anyhow::Result<LogId> {
        let current_log = self.client.get_session().get_current_log(self.center)?;
        let epoch = epoch.unwrap_or(current_log.epoch);
        anyhow::ensure!(
            epoch <= current_log.epoch,
            "center {} has no epoch {epoch}; its newest is {}",
            self.center,
            current_log.epoch
        );
        Ok(LogId { epoch, ..current_log })
    }

    /// Limits the wait for a receipt of `submitter` to the timeout, from when a submission is queued.
    pub async fn await_receipt<T>(
        &self,
        submitter: &Submitter,
        result: impl Future<Output = Result<T, ClientError>>,
    ) -> anyhow::Result<T> {
        let is_pending = || submitter.get_pending_count() > 0;
        match limit_receipt_wait(self.timeout, is_pending, result).await {
            Ok(result) => Ok(result?),
            Err(SubmitTimeout::Preparation(timeout)) => {
                Err(anyhow!("the checks before the submission have not ended within {timeout:?}"))
            }
            Err(SubmitTimeout::Receipt) => {
                let cause = submitter.get_last_failure().map_or("no answer".to_owned(), |error| error.to_string());
                Err(anyhow!(
                    "no receipt within {:?} ({cause}). The submission may still be logged: check with `orbital log` \
                     before you repeat it",
                    self.timeout
                ))
            }
        }
    }

    /// Takes the `result` of the report that follows the receipt of the command or campaign `id`. Only with `wait` is its
    /// failure an error, because a script may repeat what has failed.
    pub fn finish_logged_order(
        &self,
        noun: &str,
        TrackArguments { id, wait }: TrackArguments,
        result: anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let Err(error) = result else { return Ok(()) };
        if wait {
            let is_read_failure = error.is::<ClientError>();
            return Err(if is_read_failure { error.context(describe_unread_status(noun, id)) } else { error });
        }
        eprintln!("warning: {}: {error:#}", describe_unread_status(noun, id));
        let value = serde_json::json!({"id": id, "status": null, "stage": null});
        self.print_result(&value, format!("logged\n  {noun}  {id}"))
    }

    /// Prints `value` with --json, and `text` otherwise.
    pub fn print_result(&self, value: &impl serde::Serialize, text: impl std::fmt::Display) -> anyhow::Result<()> {
        let text = if self.is_json { format!("{:#}", self.utc.to_json(value)?) } else { text.to_string() };
        println!("{text}");
        Ok(())
    }
}
