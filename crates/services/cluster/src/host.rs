//! The directory of one host of a deployment. It has the layout of a cluster directory, with only that host's nodes and
//! principals. Their keys are generated in place, so no secret key is ever copied.

use crate::cluster::{CLOCK_FILE, DATA_DIRECTORY, DICTIONARY_FILE, GENESIS_FILE, KEY_FILE, PLAN_FILE};
use crate::planner_files::{INPUT_DIRECTORY, find_planner_name};
use crate::{Cluster, ClusterError, ProcessId};
use orbital_config::{generate_key_files, read_genesis, read_secret_keys, read_text, write_text};
use orbital_protocol::codec::Statement;
use orbital_protocol::{Ed25519PublicKey, Hash, LogId, Registry, SecretKeys, Signer, codec};
use orbital_signer::{KeyFile, read_public_key};
use orbital_storage::durable_file::replace_file;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const CLIENT_DIRECTORY: &str = "clients";
const PUBLIC_KEY_DIRECTORY: &str = "public-keys";
/// Beside a satellite's key until its provisioned data is installed. A key that is restored from a backup lacks it.
const UNUSED_KEY_MARKER: &str = "unused-key";
const STAGING_DIRECTORY: &str = "installing";

pub struct Host(PathBuf);

pub struct InstallOptions {
    pub fingerprint: Hash,
    pub planner_instances: Vec<u8>,
    /// Replaces a file that differs from the fleet's, and keeps it as `NAME.old`.
    pub replaces_files: bool,
    /// Accepts a key that governance has registered or will register.
    pub allows_unlisted_keys: bool,
}

#[derive(Debug, Default)]
pub struct Installation {
    pub processes: Vec<ProcessId>,
    pub principals: Vec<String>,
    /// They differ from the fleet's, and are unchanged.
    pub kept_paths: Vec<PathBuf>,
}

pub(crate) fn is_principal_name(name: &str) -> bool {
    !name.is_empty()
        && !name.starts_with('.')
        && name.chars().all(|letter| letter.is_alphanumeric() || "-_.@".contains(letter))
}

fn create_error<T>(message: String) -> Result<T, ClusterError> {
    Err(ClusterError::InvalidHost(message))
}

/// Returns the sorted names in `directory`, and none if it is absent.
fn list_names(directory: &Path) -> Result<Vec<String>, ClusterError> {
    if !directory.is_dir() {
        return Ok(Vec::new());
    }
    let children = fs::read_dir(directory).and_then(|children| children.collect::<Result<Vec<_>, _>>());
    let children = children.map_err(ClusterError::from_io("read", directory))?;
    let mut names = Vec::from_iter(children.into_iter().filter_map(|child| child.file_name().into_string().ok()));
    names.sort();
    Ok(names)
}

fn read_file(path: &Path) -> Result<Vec<u8>, ClusterError> {
    fs::read(path).map_err(ClusterError::from_io("read", path))
}

fn write_file(path: &Path, bytes: &[u8]) -> Result<(), ClusterError> {
    replace_file(path, bytes).map_err(ClusterError::from_io("write", path))
}

fn copy_directory(source: &Path, target: &Path) -> Result<(), ClusterError> {
    list_names(source)?.into_iter().try_for_each(|name| {
        let (source, target) = (source.join(&name), target.join(&name));
        if source.is_dir() { copy_directory(&source, &target) } else { write_file(&target, &read_file(&source)?) }
    })
}

/// Returns the public key of a principal's key file, and the text of its `.pub` file. It needs no passphrase, token or agent.
fn read_principal_key(key_path: &Path) -> Result<(Ed25519PublicKey, String), ClusterError> {
    let public_path = match KeyFile::read_file(key_path)? {
        KeyFile::Plain(seed) => {
            let keys = SecretKeys::from_seed(*seed).get_node_keys();
            return Ok((keys.ed25519, codec::format_json(&keys)));
        }
        KeyFile::SshAgent(_) => key_path.to_owned(),
        KeyFile::Encrypted(_) | KeyFile::Pkcs11(_) => key_path.with_added_extension("pub"),
    };
    Ok((read_public_key(&public_path)?, read_text(&public_path)?))
}

impl Host {
    /// Fails for any user but the directory's owner, whose nodes could not read another user's keys.
    pub fn open_directory(directory: &Path) -> Result<Self, ClusterError> {
        fs::create_dir_all(directory).map_err(ClusterError::from_io("create", directory))?;
        let owner = directory.metadata().map_err(ClusterError::from_io("read", directory))?.uid();
        if owner != rustix::process::geteuid().as_raw() {
            let directory = directory.display();
            return create_error(format!(
                "{directory} belongs to user {owner}; run this as that user, as with `sudo -u orbital`"
            ));
        }
        Ok(Self(directory.to_owned()))
    }

    /// Generates a key for each node or principal that has none, and returns the files of all their public keys.
    pub fn generate_keys(&self, names: &[String]) -> Result<Vec<PathBuf>, ClusterError> {
        let directories = names.iter().map(|name| self.find_key_directory(name)).collect::<Result<Vec<_>, _>>()?;
        let generate_key = |(name, directory): (&String, PathBuf)| {
            let key_path = directory.join(KEY_FILE);
            if !key_path.exists() {
                if let Ok(ProcessId::Satellite(_)) = name.parse() {
                    write_text(&directory.join(UNUSED_KEY_MARKER), "")?;
                }
                generate_key_files(&key_path)?;
            }
            let public_path = self.0.join(PUBLIC_KEY_DIRECTORY).join(format!("{name}.pub"));
            let text = if directory.starts_with(self.0.join(CLIENT_DIRECTORY)) {
                read_principal_key(&key_path)?.1
            } else {
                codec::format_json(&read_secret_keys(&key_path)?.get_node_keys())
            };
            write_text(&public_path, &text)?;
            Ok(public_path)
        };
        names.iter().zip(directories).map(generate_key).collect()
    }

    fn find_key_directory(&self, name: &str) -> Result<PathBuf, ClusterError> {
        let has_prefix = |role: &str| name.strip_prefix(role).is_some_and(|rest| rest.starts_with('-'));
        match name.parse() {
            Ok(id @ (ProcessId::Validator { .. } | ProcessId::Gateway(_) | ProcessId::Satellite(_)))
                if id.to_string() == name =>
            {
                Ok(self.0.join(name))
            }
            _ if has_prefix("governor") => {
                create_error(format!("generate the key of {name} offline, with `orbital key generate`"))
            }
            _ if is_principal_name(name) && !["validator", "gateway", "satellite"].into_iter().any(has_prefix) => {
                Ok(self.0.join(CLIENT_DIRECTORY).join(name))
            }
            _ => create_error(format!("{name:?} is not a principal's name, or a node's such as validator-1001-3")),
        }
    }

    /// Copies the shared files of `fleet`, and those of each node and principal whose key is here. It changes nothing if
    /// a check fails, and can be repeated.
    pub fn install_fleet(&self, fleet: &Cluster, options: &InstallOptions) -> Result<Installation, ClusterError> {
        let genesis = read_genesis(&fleet.get_genesis_path())?;
        let (fingerprint, installed_path) = (genesis.compute_hash(), self.0.join(GENESIS_FILE));
        if fingerprint != options.fingerprint {
            return create_error(format!("the fleet has fingerprint {fingerprint}, expected {}", options.fingerprint));
        }
        if installed_path.exists() && read_genesis(&installed_path)?.compute_hash() != fingerprint {
            return create_error(format!("{} is another fleet's, and is never replaced", installed_path.display()));
        }
        let mut installation = self.list_members(&options.planner_instances)?;
        if !options.allows_unlisted_keys {
            self.check_keys(&installation, &genesis.registry)?;
        }
        for &id in installation.processes.iter().filter(|id| matches!(id, ProcessId::Planner(_))) {
            let name = find_planner_name(&genesis.registry, id).map_err(ClusterError::InvalidHost)?;
            if !options.allows_unlisted_keys && !installation.principals.iter().any(|principal| principal == name) {
                return create_error(format!(
                    "{id} signs as {name}, whose key is on another host; give it a key of its own with `orbital host \
                     generate-keys {id}` and `cluster init --principal {id}=planner`"
                ));
            }
        }
        let mut paths = Vec::from_iter([GENESIS_FILE, CLOCK_FILE, PLAN_FILE].map(PathBuf::from));
        paths.extend(fleet.directory.join(DICTIONARY_FILE).exists().then(|| DICTIONARY_FILE.into()));
        let configurations = installation.processes.iter().map(|id| fleet.get_config_path(*id));
        let profiles = installation.principals.iter().map(|name| fleet.get_profile_path(name));
        let get_relative_path =
            |path: PathBuf| path.strip_prefix(&fleet.directory).expect("it is in the cluster").to_owned();
        paths.extend(configurations.chain(profiles).map(get_relative_path));
        if !options.planner_instances.is_empty() {
            paths.extend(
                list_names(&fleet.get_planning_directory())?.iter().map(|name| Path::new(INPUT_DIRECTORY).join(name)),
            );
        }
        let contents =
            paths.iter().map(|path| read_file(&fleet.directory.join(path))).collect::<Result<Vec<_>, _>>()?;
        for &id in &installation.processes {
            self.install_data(fleet, id)?;
        }
        for (path, bytes) in paths.iter().map(|path| self.0.join(path)).zip(contents) {
            match path.exists().then(|| read_file(&path)).transpose()? {
                Some(previous) if previous == bytes => {}
                Some(_) if !options.replaces_files => installation.kept_paths.push(path),
                previous => {
                    previous.map_or(Ok(()), |previous| write_file(&path.with_added_extension("old"), &previous))?;
                    write_file(&path, &bytes)?;
                }
            }
        }
        Ok(installation)
    }

    fn list_members(&self, planner_instances: &[u8]) -> Result<Installation, ClusterError> {
        let list_key_owners = |directory: &Path| {
            let mut names = list_names(directory)?;
            names.retain(|name| directory.join(name).join(KEY_FILE).exists());
            Ok::<_, ClusterError>(names)
        };
        let mut processes = Vec::from_iter(list_key_owners(&self.0)?.iter().filter_map(|name| name.parse().ok()));
        let principals = list_key_owners(&self.0.join(CLIENT_DIRECTORY))?;
        if processes.is_empty() && principals.is_empty() {
            return create_error(format!("{} has no key; run `orbital host generate-keys` first", self.0.display()));
        }
        processes.extend(planner_instances.iter().copied().map(ProcessId::Planner));
        Ok(Installation { processes, principals, kept_paths: Vec::new() })
    }

    fn check_keys(&self, members: &Installation, registry: &Registry) -> Result<(), ClusterError> {
        let mut unlisted_names = Vec::new();
        for &id in &members.processes {
            let listed_keys = match id {
                ProcessId::Validator { center, number } => registry
                    .get_validators(LogId { center, epoch: 0 })
                    .and_then(|validators| validators.get_keys(number)),
                ProcessId::Gateway(node) | ProcessId::Satellite(node) => registry.get_node_keys(node),
                ProcessId::Emulator | ProcessId::Planner(_) => continue,
            };
            let keys = read_secret_keys(&self.0.join(id.to_string()).join(KEY_FILE))?.get_node_keys();
            unlisted_names.extend((listed_keys != Some(&keys)).then(|| id.to_string()));
        }
        for name in &members.principals {
            let (key, _) = read_principal_key(&self.0.join(CLIENT_DIRECTORY).join(name).join(KEY_FILE))?;
            let is_listed =
                registry.principals.values().any(|principal| (&principal.name, principal.key) == (name, key));
            unlisted_names.extend((!is_listed).then(|| name.clone()));
        }
        if unlisted_names.is_empty() {
            return Ok(());
        }
        create_error(format!(
            "the genesis does not list this host's key of {}; pass --allow-unlisted-keys if governance registers it",
            unlisted_names.join(", ")
        ))
    }

    /// A satellite's provisioned data states that its key has never voted, so it is installed at most once per key.
    fn install_data(&self, fleet: &Cluster, id: ProcessId) -> Result<(), ClusterError> {
        let directory = self.0.join(id.to_string());
        let (data_path, marker_path) = (directory.join(DATA_DIRECTORY), directory.join(UNUSED_KEY_MARKER));
        fs::create_dir_all(&data_path).map_err(ClusterError::from_io("create", &data_path))?;
        if !marker_path.exists() {
            return Ok(());
        }
        // The data directory may be a mount point, which no rename replaces or crosses.
        let staging_path = data_path.join(STAGING_DIRECTORY);
        if staging_path.exists() {
            fs::remove_dir_all(&staging_path).map_err(ClusterError::from_io("remove", &staging_path))?;
        }
        if !orbital_satellite::is_provisioned(&data_path).map_err(ClusterError::from_io("read", &data_path))? {
            copy_directory(&fleet.get_data_directory(id), &staging_path)?;
        }
        // After a crash between the next two steps, the satellite rejoins as after a lost disk, which is safe.
        fs::remove_file(&marker_path).map_err(ClusterError::from_io("remove", &marker_path))?;
        sync_directory(&directory)?;
        for name in list_names(&staging_path)? {
            fs::rename(staging_path.join(&name), data_path.join(&name))
                .map_err(ClusterError::from_io("create", &data_path.join(&name)))?;
        }
        let _absent = fs::remove_dir(&staging_path);
        sync_directory(&data_path)
    }
}

fn sync_directory(path: &Path) -> Result<(), ClusterError> {
    fs::File::open(path).and_then(|file| file.sync_all()).map_err(ClusterError::from_io("sync", path))
}
