//! The key that a satellite generates on command. It is the file `KEY.next`, until it votes and replaces `KEY`.
//!
//! There is at most one, and only its own promotion removes it. So no command can destroy a key that governance is about to register.

use orbital_config::{NodeFiles, read_secret_keys, write_key_file};
use orbital_protocol::{Ed25519PublicKey, SecretKeys, Signer};
use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;

pub(crate) struct NextKey {
    files: NodeFiles,
    path: PathBuf,
    signer: Option<Arc<dyn Signer>>,
}

impl NextKey {
    pub fn open(files: &NodeFiles) -> anyhow::Result<Self> {
        let path = files.key.with_added_extension("next");
        let keys = path.try_exists()?.then(|| read_secret_keys(&path)).transpose()?;
        Ok(Self { files: files.clone(), path, signer: keys.map(|keys| Arc::new(keys) as _) })
    }

    pub fn get_signer(&self) -> Option<&Arc<dyn Signer>> {
        self.signer.as_ref()
    }

    /// Generates the key unless it exists. Returns every key on the disk, with that one last.
    pub fn provide_key(&mut self) -> anyhow::Result<Vec<Arc<dyn Signer>>> {
        if !self.path.try_exists()? {
            write_key_file(&self.path, &SecretKeys::generate().get_seed())?;
        }
        let paths = [&self.files.key].into_iter().chain(&self.files.next_key).chain([&self.path]);
        let signers =
            paths.map(|path| Ok(Arc::new(read_secret_keys(path)?) as _)).collect::<anyhow::Result<Vec<_>>>()?;
        self.signer = signers.last().cloned();
        Ok(signers)
    }

    /// Destroys the previous key once the root-final committee has the generated one as `voting_key`.
    pub fn promote_key(&mut self, voting_key: Option<Ed25519PublicKey>) -> std::io::Result<()> {
        if self.signer.as_ref().is_none_or(|signer| Some(signer.get_ed25519_key()) != voting_key) {
            return Ok(());
        }
        fs::rename(&self.path, &self.files.key)?;
        self.signer = None;
        File::open(std::path::absolute(&self.path)?.with_file_name("."))?.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_one_next_key_across_restarts_until_it_votes() {
        let directory = tempfile::tempdir().unwrap();
        let key = directory.path().join("secret.key");
        write_key_file(&key, &[1; 32]).unwrap();
        let (genesis, data_directory, clock, log_directory) = Default::default();
        let files =
            NodeFiles { key, genesis, data_directory, clock, log_directory, clock_offset_ms: 0, next_key: None };
        let list_keys = |next_key: &mut NextKey| {
            Vec::from_iter(next_key.provide_key().unwrap().iter().map(|signer| signer.get_ed25519_key()))
        };
        let first_keys = list_keys(&mut NextKey::open(&files).unwrap());
        let mut next_key = NextKey::open(&files).unwrap();
        next_key.promote_key(Some(first_keys[0])).unwrap();
        assert_eq!(list_keys(&mut next_key), first_keys);

        next_key.promote_key(Some(first_keys[1])).unwrap();
        let second_keys = list_keys(&mut next_key);
        assert!(second_keys[0] == first_keys[1] && !first_keys.contains(&second_keys[1]), "{second_keys:?}");
    }
}
