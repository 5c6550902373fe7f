/// Verify a proof file offline.
#[derive(clap::Args)]
pub struct Arguments {}

pub fn run_command(_arguments: Arguments) -> anyhow::Result<()> {
    anyhow::bail!("proof verification is not implemented yet")
}
