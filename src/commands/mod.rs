//! One module per subcommand.

mod verify;

#[derive(clap::Subcommand)]
pub enum Command {
    Verify(verify::Arguments),
}

impl Command {
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            Self::Verify(arguments) => verify::run_command(arguments),
        }
    }
}
