//! `orbital command`: issues, approves, cancels, confirms and tracks commands to satellites.

mod attachments;
mod clocks;
mod countersign;
mod dictionary;
mod history;
mod images;
mod issue;
mod later_runs;
mod remaining;
mod report;
mod request;
mod status;
mod upload;
mod view;

pub use issue::{require_no_conflict, upload_image};
pub use later_runs::find_later_runs;
pub use report::OrderFormat;
pub use status::POLL_INTERVAL;
pub use view::CommandView;

pub use history::warn_of_unread_logs;

use super::client_session::{CenterSelection, ClientArguments};
use super::input::parse_hash;
use issue::{IssueArguments, approve_command, issue_command};
use orbital_protocol::CommandId;
use request::{cancel_command, confirm_command, select_command};
use status::report_command;

/// Issue, approve, cancel, confirm and track commands to satellites.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Sign a command and log it. A hazardous one then needs `approve` from a second operator.
    Issue(Box<IssueArguments>),
    /// Add the second signature. The identifier is the hash of the order, so check the order with `status` first.
    ///
    /// A hazardous packet from a mission gate needs this twice: from the gate's operator, and then from an approver.
    Approve(ApproveArguments),
    /// Add a further signature to approved commands, so that they still run after one of their signers is revoked.
    Countersign(countersign::CountersignArguments),
    /// Ask the satellite not to execute a command. That holds only once the satellite has signed the cancellation.
    ///
    /// A hazardous command is cancelled by one of its own signers, or by two people who each run this.
    Cancel {
        #[command(flatten)]
        track: TrackArguments,
        /// A campaign has the identifier of its last command. Exit 0 once that one is cancelled, although others can still run.
        #[arg(long)]
        single: bool,
    },
    /// Release a command that its satellite holds after a restart. First check in telemetry that it has not run.
    ///
    /// A hazardous command needs two people who each run this.
    Confirm(TrackArguments),
    /// Select which of a command's alternatives runs. Two people each run this; it needs only a receipt and one pass.
    ///
    /// It holds once the satellite has signed it. Until then the default runs at its time.
    Select {
        #[command(flatten)]
        track: TrackArguments,
        /// Run no command of the group of ID, not even its default.
        #[arg(long)]
        none: bool,
    },
    /// Upload a software load's image, or the fleet's plan or dictionary, after the gateways have lost it.
    Upload {
        /// The file that was given to `issue --image` or `set-contact-plan`, or all files of `set-dictionary` at once.
        #[arg(required = true)]
        files: Vec<std::path::PathBuf>,
        #[command(flatten)]
        name_options: crate::commands::plan::loader::NameOptions,
    },
    /// Save the files that are attached to a command, each with its proof.
    Attachments {
        #[arg(value_parser = parse_hash)]
        id: CommandId,
        #[arg(long, default_value = ".")]
        output_directory: std::path::PathBuf,
    },
    /// Show how far each satellite's clock was ahead of each gateway's in their last two-way pass.
    Clocks,
    /// List the image that each satellite has loaded last, by its signed outcomes.
    Images,
    /// List the commands of the fleet's dictionary, with their arguments, units and valid ranges.
    Dictionary {
        /// List only the commands whose names contain this text.
        pattern: Option<String>,
    },
    /// Show a command's order, signatures, deliveries and outcome.
    Status(TrackArguments),
    /// List the commands of all centers, or of --center; or prove which commands a satellite ran.
    History(history::HistoryArguments),
}

#[derive(Clone, Copy, clap::Args)]
pub struct TrackArguments {
    /// The identifier, as `issue` prints it.
    #[arg(value_parser = parse_hash)]
    pub id: CommandId,
    /// Wait for the signed outcome of each command, and exit nonzero unless it is the intended one.
    #[arg(long)]
    pub wait: bool,
}

#[derive(Clone, Copy, clap::Args)]
pub struct ApproveArguments {
    #[command(flatten)]
    pub track: TrackArguments,
    /// Approve it although another approved hazardous command of its satellite can start at the same time.
    #[arg(long)]
    pub allow_conflicts: bool,
}

pub fn run_command(Arguments { action, client }: Arguments) -> anyhow::Result<()> {
    let selection = match action {
        Action::Upload { .. }
        | Action::Attachments { .. }
        | Action::Clocks
        | Action::Images
        | Action::Dictionary { .. }
        | Action::Status(_)
        | Action::History(_) => CenterSelection::Fixed,
        _ => CenterSelection::Failover,
    };
    client.run_session_at(selection, async |session| match action {
        Action::Issue(arguments) => issue_command(session, *arguments).await,
        Action::Approve(ApproveArguments { track, allow_conflicts }) => {
            approve_command(session, track.id, allow_conflicts).await?;
            session.finish_logged_order("command", track, report_command(session, track).await)
        }
        Action::Countersign(arguments) => countersign::countersign_commands(session, arguments).await,
        Action::Cancel { track, single } => cancel_command(session, track, single).await,
        Action::Confirm(arguments) => confirm_command(session, arguments).await,
        Action::Select { track, none } => select_command(session, track, none).await,
        Action::Upload { files, name_options } => upload::upload_file(session, &files, &name_options).await,
        Action::Attachments { id, output_directory } => {
            attachments::save_attachments(session, id, &output_directory).await
        }
        Action::Clocks => clocks::print_clock_offsets(session).await,
        Action::Images => images::print_installed_images(session).await,
        Action::Dictionary { pattern } => dictionary::print_dictionary(session, &pattern.unwrap_or_default()).await,
        Action::Status(arguments) => report_command(session, arguments).await,
        Action::History(arguments) => history::print_history(session, client.get_selected_center()?, arguments).await,
    })
}
