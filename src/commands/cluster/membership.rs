//! `orbital cluster add`: the files of a node that governance is about to add.

use super::AddressArguments;
use orbital_cluster::{Cluster, Placement, ProcessId};
use orbital_protocol::{MAX_VALIDATOR_COUNT, NodeId, ValidatorId};

#[derive(clap::Args)]
pub struct AddArguments {
    /// A center's number, from 1001, or a satellite's.
    node: NodeId,
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u8).range(4..=MAX_VALIDATOR_COUNT as i64))]
    validator_count: u8,
    /// Generate no keys, because each host has generated its own.
    #[arg(long)]
    no_keys: bool,
    #[command(flatten)]
    addresses: AddressArguments,
}

pub fn add_node(mut cluster: Cluster, arguments: AddArguments) -> anyhow::Result<()> {
    let AddArguments { node, validator_count, no_keys, addresses } = arguments;
    anyhow::ensure!(node.is_center() || node.is_satellite(), "{node} is not the number of a center or satellite");
    let validators =
        (1..=validator_count).map(|number| ProcessId::Validator { center: node, number: ValidatorId(number) });
    let (action, ids) = match node.is_center() {
        true => ("add-center", [ProcessId::Gateway(node)].into_iter().chain(validators).collect()),
        false => ("set-satellite", vec![ProcessId::Satellite(node)]),
    };
    let placement =
        Placement { hosts: addresses.hosts, placements: addresses.placement, first_port: addresses.first_port };
    cluster.add_node(node, &ids, &placement, !no_keys)?;
    let format_key_path = |id: &ProcessId| match no_keys {
        true => format!("{id}.key.pub"),
        false => format!("{}.pub", cluster.get_key_path(*id).display()),
    };
    println!("Wrote the files of node {node}, and listed it in the others'. It joins the fleet through governance:");
    println!(
        "  orbital governance draft add-{node}.json {action} {node} {}",
        Vec::from_iter(ids.iter().map(format_key_path)).join(" ")
    );
    Ok(())
}
