//! The key that a satellite generates on command. It is the file `KEY.next`, until it votes and replaces `KEY`.
//!
//! There is at most one, and only its own promotion removes it. So no command can destroy a key that governance is about to register.

use orbital_config::{NodeFiles, read_secret_keys, write_key_file};
use orbital_protocol::{Ed25519PublicKey, ExpiringSigner, SecretKeys, Signer};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub(crate) struct NextKey {
    files: NodeFiles,
    path: PathBuf,
    signer: Option<Arc<dyn Signer>>,
}

/// The keys of `node.key` and `node.next_key` at the start. The operator can change both files and settings since.
pub(crate) struct ConfiguredKeys(pub Vec<Arc<dyn Signer>>);

impl ConfiguredKeys {
    /// Returns whether `node.key` replaces `node.next_key` and not the reverse, so that it does not expire.
    pub fn is_first_key_new(&self, has_voted: impl Fn(Ed25519PublicKey) -> bool) -> bool {
        self.0.len() > 1 && !has_voted(self.0[0].get_ed25519_key())
    }

    /// Returns whether the next start may read `node.key` from another file, and so miss a generated key.
    pub fn is_rotation_open(
        &self,
        settled_key: Option<Ed25519PublicKey>,
        has_voted: impl Fn(Ed25519PublicKey) -> bool,
    ) -> bool {
        let [key, next_key] = &self.0[..] else { return false };
        let next_key = next_key.get_ed25519_key();
        let is_former_key = has_voted(next_key) && settled_key.is_some_and(|settled_key| settled_key != next_key);
        key.get_ed25519_key() != next_key && !is_former_key
    }
}

impl NextKey {
    pub fn open(files: &NodeFiles) -> anyhow::Result<Self> {
        let mut path = files.key.with_added_extension("next");
        // The file of `node.next_key` is the operator's, and the next start needs it.
        if files.next_key.as_ref().is_some_and(|configured_path| is_same_file(configured_path, &path)) {
            path.add_extension("next");
        }
        let keys = path.try_exists()?.then(|| read_secret_keys(&path)).transpose()?;
        Ok(Self { files: files.clone(), path, signer: keys.map(|keys| Arc::new(keys) as _) })
    }

    /// Appends the generated key, if there is one, to the configured `signers`. Any next key is about to replace the first:
    /// a generated one by its promotion, and that of `node.next_key` by the operator, who need not restart the node.
    pub fn extend_signers(&self, signers: &mut Vec<Arc<dyn Signer>>) {
        signers.extend(self.signer.clone());
        if signers.len() > 1 {
            signers[0] = Arc::new(ExpiringSigner(signers[0].clone()));
        }
    }

    pub fn has_generated_key(&self) -> bool {
        self.signer.is_some()
    }

    /// Generates the key unless it exists. Returns every key on the disk, with that one last.
    pub fn provide_key(&mut self) -> anyhow::Result<Vec<Arc<dyn Signer>>> {
        if !self.path.try_exists()? {
            write_key_file(&self.path, &SecretKeys::generate().get_seed())?;
        }
        let paths = [&self.files.key].into_iter().chain(&self.files.next_key);
        let mut signers =
            paths.map(|path| Ok(Arc::new(read_secret_keys(path)?) as _)).collect::<anyhow::Result<Vec<_>>>()?;
        self.signer = Some(Arc::new(read_secret_keys(&self.path)?));
        self.extend_signers(&mut signers);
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

fn is_same_file(left: &Path, right: &Path) -> bool {
    fs::canonicalize(left).is_ok_and(|left| fs::canonicalize(right).is_ok_and(|right| left == right))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_files(directory: &Path) -> NodeFiles {
        let key = directory.join("secret.key");
        write_key_file(&key, &[1; 32]).unwrap();
        let (genesis, data_directory, clock, log_directory) = Default::default();
        NodeFiles { key, genesis, data_directory, clock, log_directory, clock_offset_ms: 0, next_key: None }
    }

    #[test]
    fn mark_the_key_that_a_generated_one_replaces_as_expiring() {
        let directory = tempfile::tempdir().unwrap();
        let files = create_files(directory.path());
        let list_flags =
            |signers: &[Arc<dyn Signer>]| Vec::from_iter(signers.iter().map(|signer| signer.is_expiring()));
        let list_flags_at_start = || {
            let mut signers = vec![Arc::new(read_secret_keys(&files.key).unwrap()) as _];
            NextKey::open(&files).unwrap().extend_signers(&mut signers);
            list_flags(&signers)
        };
        assert_eq!(list_flags_at_start(), [false]);
        assert_eq!(list_flags(&NextKey::open(&files).unwrap().provide_key().unwrap()), [true, false]);
        assert_eq!(list_flags_at_start(), [true, false]);
    }

    #[test]
    fn follow_each_step_of_a_rotation_by_the_operator() {
        let [old, new] = [(); 2].map(|()| Arc::new(SecretKeys::generate()) as Arc<dyn Signer>);
        // The configured keys, the keys that have voted, and whether the first key is new and the rotation is open.
        let cases: [(&[_], &[_], _); 6] = [
            (&[&old], &[&old], (false, false)),
            (&[&old, &new], &[&old], (false, true)),
            (&[&old, &new], &[&old, &new], (false, true)),
            (&[&new, &old], &[&old], (true, true)),
            (&[&new, &new], &[&old], (true, false)),
            (&[&new, &old], &[&old, &new], (false, false)),
        ];
        for (index, (signers, voting_signers, expected)) in cases.into_iter().enumerate() {
            let configured = ConfiguredKeys(signers.iter().copied().cloned().collect());
            let voting_keys = Vec::from_iter(voting_signers.iter().map(|signer| signer.get_ed25519_key()));
            let has_voted = |key| voting_keys.contains(&key);
            let is_open = configured.is_rotation_open(voting_keys.last().copied(), has_voted);
            assert_eq!((configured.is_first_key_new(has_voted), is_open), expected, "case {index}");
        }
    }

    #[test]
    fn keep_the_file_of_a_configured_next_key() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("./secret.key.next");
        write_key_file(&path, &[2; 32]).unwrap();
        let files = NodeFiles { next_key: Some(path.clone()), ..create_files(directory.path()) };
        let read_keys = || [&files.key, &path].map(|path| read_secret_keys(path).unwrap().get_ed25519_key());
        let keys = read_keys();
        let mut next_key = NextKey::open(&files).unwrap();
        let mut signers = Vec::from([&files.key, &path].map(|path| Arc::new(read_secret_keys(path).unwrap()) as _));
        next_key.extend_signers(&mut signers);
        assert!(signers[0].is_expiring() && !signers[1].is_expiring());
        next_key.promote_key(Some(keys[1])).unwrap();
        assert_eq!(read_keys(), keys);

        let generated_key = next_key.provide_key().unwrap()[2].get_ed25519_key();
        next_key.promote_key(Some(generated_key)).unwrap();
        assert_eq!(read_keys(), [generated_key, keys[1]]);
    }

    #[test]
    fn keep_one_next_key_across_restarts_until_it_votes() {
        let directory = tempfile::tempdir().unwrap();
        let files = create_files(directory.path());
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
