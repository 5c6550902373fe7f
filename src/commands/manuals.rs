//! `orbital completions` and `orbital man-pages`, which both follow from the definition of the command line.

use anyhow::Context;
use clap::CommandFactory;
use std::path::PathBuf;

/// Print the completion script for a shell.
#[derive(clap::Args)]
pub struct CompletionArguments {
    shell: clap_complete::Shell,
}

/// Write a man page for each subcommand.
#[derive(clap::Args)]
pub struct ManPageArguments {
    output_directory: PathBuf,
}

pub fn print_completions(arguments: CompletionArguments) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut crate::Arguments::command(), "orbital", &mut script);
    println!("{}", String::from_utf8(script)?.trim_end());
    Ok(())
}

pub fn write_man_pages(ManPageArguments { output_directory }: ManPageArguments) -> anyhow::Result<()> {
    std::fs::create_dir_all(&output_directory)
        .and_then(|()| clap_mangen::generate_to(crate::Arguments::command(), &output_directory))
        .with_context(|| format!("cannot write to {}", output_directory.display()))
}
