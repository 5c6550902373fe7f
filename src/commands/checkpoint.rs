//! `orbital checkpoint`: prints a center's checkpoint as a C2SP signed note.

use super::client_session::ClientArguments;

/// Print a center's checkpoint as a C2SP signed note.
#[derive(clap::Args)]
pub struct Arguments {
    /// Print the validators' verifier keys instead of the note.
    #[arg(long)]
    keys: bool,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.client.run_session(async |session| {
        let signed = session.client.get_signed_note(session.center).await?;
        let text = if arguments.keys { signed.verifier_keys.join("\n") } else { signed.note.trim_end().to_owned() };
        session.print_result(&signed, text)
    })
}
