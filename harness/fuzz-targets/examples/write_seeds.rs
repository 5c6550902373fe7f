//! Writes the seeds into the directory that the first argument names, and prints the names of the targets.

use std::{env, fs, io, path::PathBuf};

fn main() -> io::Result<()> {
    let directory = PathBuf::from(env::args_os().nth(1).ok_or_else(|| io::Error::other("expected a directory"))?);
    fs::create_dir_all(&directory)?;
    for (index, seed) in orbital_fuzz_targets::list_seeds().iter().enumerate() {
        fs::write(directory.join(index.to_string()), seed)?;
    }
    orbital_fuzz_targets::TARGETS.iter().for_each(|target| println!("{}", target.name));
    Ok(())
}
