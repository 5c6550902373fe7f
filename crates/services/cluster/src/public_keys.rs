//! Public key files, from which a genesis is built without any secret key leaving its host.

use crate::{ClusterError, ProcessId};
use orbital_config::read_public_keys;
use orbital_protocol::{FleetSpec, Genesis, KeyOwner};
use std::path::Path;

/// Returns the name of a key's file, without extension: that of its process, principal or governor.
fn get_key_name(spec: &FleetSpec, owner: KeyOwner) -> String {
    match owner {
        KeyOwner::Satellite(node) => ProcessId::Satellite(node).to_string(),
        KeyOwner::Gateway(center) => ProcessId::Gateway(center).to_string(),
        KeyOwner::Validator(log, number) => ProcessId::Validator { center: log.center, number }.to_string(),
        KeyOwner::Principal(id) => spec.principals[id.0 as usize - 1].0.clone(),
        KeyOwner::Governance(index) => format!("governor-{}", u16::from(index) + 1),
    }
}

/// Builds a genesis from the files `NAME.pub` or `NAME.key.pub` in `directory`.
pub(crate) fn read_genesis_keys(spec: &FleetSpec, directory: &Path) -> Result<Genesis, ClusterError> {
    let find_path = |owner| {
        let path = directory.join(get_key_name(spec, owner));
        let generated_path = path.with_added_extension("key.pub");
        if generated_path.exists() { generated_path } else { path.with_added_extension("pub") }
    };
    let read_client_key = |owner| orbital_signer::read_public_key(&find_path(owner));
    Ok(spec.build_genesis_with_client_keys(|owner| read_public_keys(&find_path(owner)), read_client_key)?)
}
