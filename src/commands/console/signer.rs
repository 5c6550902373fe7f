//! Decides what is signed. It trusts neither the console nor its server: it decodes each statement itself, signs an order only
//! after its user has confirmed it, and signs a submission only if that holds nothing but confirmed orders.

use super::listener::{SigningRequest, Statements};
use crate::commands::client_session::ClientSession;
use crate::commands::command::{CommandView, OrderFormat};
use crate::commands::history_file::format_variant;
use crate::commands::order_text::format_reason;
use anyhow::{Context, ensure};
use orbital_protocol::*;
use std::collections::HashSet;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::timeout;

/// Bounds each read that only improves the display, because a cancellation must not wait for a center that is down.
const READ_TIMEOUT: Duration = Duration::from_secs(3);

struct ConsoleSigner<'a> {
    session: &'a ClientSession,
    input_lines: mpsc::UnboundedReceiver<String>,
    confirmed_ids: HashSet<CommandId>,
}

pub async fn refresh_head(session: &ClientSession) {
    if !matches!(timeout(READ_TIMEOUT, session.client.refresh_head(session.center)).await, Ok(Ok(_))) {
        eprintln!("warning: center {} does not answer, so the hazard table may be outdated", session.center);
    }
}

/// Answers one request at a time.
pub async fn answer_requests(session: &ClientSession, mut requests: mpsc::Receiver<SigningRequest>) {
    let (line_sender, input_lines) = mpsc::unbounded_channel();
    std::thread::spawn(move || {
        std::io::stdin().lines().map_while(Result::ok).try_for_each(|line| line_sender.send(line))
    });
    let mut signer = ConsoleSigner { session, input_lines, confirmed_ids: HashSet::new() };
    while let Some(SigningRequest { statements, mut reply }) = requests.recv().await {
        tokio::select! {
            () = reply.closed() => println!("The console has withdrawn its request."),
            result = signer.sign_statements(statements) => {
                if let Err(error) = &result {
                    println!("Nothing was signed: {error:#}");
                }
                let _browser_has_left = reply.send(result);
            }
        }
    }
}

impl ConsoleSigner<'_> {
    async fn sign_statements(&mut self, statements: Statements) -> anyhow::Result<Vec<Ed25519Signature>> {
        let client = &self.session.client;
        match statements {
            Statements::Orders(texts) => {
                let orders = texts.iter().map(|text| Ok(codec::decode::<CommandOrder>(&hex::decode(text)?)?));
                let orders = orders.collect::<anyhow::Result<Vec<_>>>().context("an order is malformed")?;
                self.print_orders(&orders).await?;
                orders.iter().try_for_each(|order| client.check_own_limits(order))?;
                self.require_confirmation(orders.len()).await?;
                let signatures = orders.iter().map(|order| client.sign_statement(order)).collect::<Result<_, _>>()?;
                self.confirmed_ids.extend(orders.iter().map(CommandOrder::compute_id));
                println!("Signed. The console shows the receipt.");
                Ok(signatures)
            }
            Statements::Submission(text) => {
                let submission: Submission =
                    codec::decode(&hex::decode(text)?).context("the submission is malformed")?;
                let is_confirmed = |entry: &Entry| matches!(entry, Entry::Command(command) if self.confirmed_ids.contains(&command.order.compute_id()));
                ensure!(
                    submission.entries.iter().all(is_confirmed),
                    "the submission has an entry that was not confirmed"
                );
                Ok(vec![client.sign_statement(&submission)?])
            }
        }
    }

    async fn print_orders(&self, orders: &[CommandOrder]) -> anyhow::Result<()> {
        let session = self.session;
        refresh_head(session).await;
        let format = OrderFormat::new(session)?;
        let mut views = CommandView::decode_orders(session, &Vec::from_iter(orders)).await;
        if !matches!(timeout(READ_TIMEOUT, CommandView::add_review(session, &mut views)).await, Ok(Ok(()))) {
            println!("\nWARNING: the conflicts and attachments could not be read.");
        }
        println!("\nThe console asks for your signature on:");
        let [view] = &views[..] else {
            for view in &views {
                println!("{}{}", format_row(view, &format), view.format_conflicts(format.utc, "    "));
            }
            return Ok(());
        };
        let text = format.format_view(view)?;
        println!("  command    {}\n{}", view.order.compute_id(), text.split_once('\n').unwrap_or_default().1);
        // A selection of none shows the first command of its group, and its deadline.
        let named_ids = match view.order.action {
            CommandAction::Select { choice } => Vec::from_iter(choice.or(view.order.get_group_id())),
            _ => view.order.list_target_ids(),
        };
        if let [target] = named_ids[..] {
            match timeout(READ_TIMEOUT, session.client.get_command_report(session.center, target)).await {
                Ok(Ok(report)) => {
                    let views = CommandView::decode_orders(session, &[&report.command.order]).await;
                    println!("It names this command, which is {}:\n{}", report.stage, format_row(&views[0], &format));
                    if let Some(deadline) = report.find_draft_deadline(view.order) {
                        println!("It must be on board and ready by {}.", format.utc.format_time(deadline));
                    }
                }
                _ => println!("WARNING: command {target}, which it names, could not be read."),
            }
        }
        Ok(())
    }

    /// The code is new for each request, so a line that was typed for another one confirms nothing.
    async fn require_confirmation(&mut self, order_count: usize) -> anyhow::Result<()> {
        while self.input_lines.try_recv().is_ok() {}
        let code = rand::random_range(1000..10_000).to_string();
        let subject = if order_count == 1 { "it".into() } else { format!("these {order_count} orders") };
        println!("Enter {code} to sign {subject}, or anything else to decline:");
        let line = self.input_lines.recv().await.context("`orbital console` has no standard input to confirm on")?;
        ensure!(line.trim() == code, "the request was declined in the terminal");
        Ok(())
    }
}

fn format_row(view: &CommandView<'_>, format: &OrderFormat) -> String {
    let order = view.order;
    let [start, deadline] =
        [order.get_start_time(), order.get_start_deadline()].map(|time| format.utc.format_time(time));
    format!(
        "  {:.12}  satellite {}  {}  {start} to {deadline}  {}{}{}",
        order.compute_id(),
        order.satellite,
        format_variant(view.class),
        view.format_action(),
        String::from_iter(order.list_required_commands().map(|id| format!("  after {id:.12}"))),
        format_reason(order)
    )
}
