//! Names in place of the numbers of nodes and principals.

use super::plan::loader::NameOptions;
use anyhow::{Context, bail};
use clap::{Arg, Command, CommandFactory};
use orbital_contact_plan::NodeNames;
use orbital_protocol::{NodeId, PrincipalId, Registry, RegistryHistory};
use std::{collections::BTreeMap, ffi::OsString, path::PathBuf, sync::LazyLock};

/// The value parsers need the names, and --names can follow their arguments, so a pass without parsers finds it.
static NODE_NAMES: LazyLock<Result<NodeNames, String>> = LazyLock::new(|| {
    let matches = remove_value_parsers(crate::Arguments::command()).get_matches();
    let name_paths = matches.get_many::<OsString>("name_paths").into_iter().flatten().map(PathBuf::from).collect();
    NameOptions { name_paths }.read_names().map_err(|error| format!("{error:#}"))
});

fn remove_value_parsers(command: Command) -> Command {
    let remove_parser = |argument: Arg| match argument.get_action().takes_values() {
        true => argument.value_parser(clap::value_parser!(OsString)),
        false => argument,
    };
    command.mut_args(remove_parser).mut_subcommands(remove_value_parsers)
}

/// Returns the table of --names.
pub fn get_node_names() -> Result<&'static NodeNames, String> {
    NODE_NAMES.as_ref().map_err(String::clone)
}

pub fn parse_node(text: &str) -> Result<NodeId, String> {
    get_node_names()?.parse_node(text)
}

/// Returns the principal of `registry` whose number or name is `text`.
pub fn resolve_principal(text: &str, registry: &Registry) -> anyhow::Result<PrincipalId> {
    let mut matches =
        registry.principals.iter().filter(|(id, principal)| principal.name == text || text.parse().ok() == Some(**id));
    let (id, _) = matches.next().with_context(|| format!("principal {text:.80} does not exist"))?;
    if let Some((other, _)) = matches.next() {
        bail!("`{text}` names both principal {id} and principal {other}");
    }
    Ok(*id)
}

/// Omits each number that has had several names, since an entry's time does not prove which of them has submitted it.
pub fn list_principal_names(history: &RegistryHistory) -> BTreeMap<PrincipalId, String> {
    let mut names = BTreeMap::new();
    for version in history.get_versions().iter().filter(|_| history.is_complete()) {
        for (id, principal) in &version.registry.principals {
            names.entry(*id).or_insert(Some(&principal.name)).take_if(|name| **name != principal.name);
        }
    }
    names.into_iter().filter_map(|(id, name)| Some((id, name?.clone()))).collect()
}
