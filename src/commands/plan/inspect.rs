//! `orbital plan inspect`.

use super::loader::PlanOptions;
use anyhow::Context;
use orbital_contact_plan::{FinalityEstimate, PlanFile, PlanFormat, WaitSummary, estimate_finality};
use orbital_protocol::NodeId;
use std::collections::BTreeSet;
use std::path::PathBuf;

/// Summarize a plan, and the root finality that it allows.
#[derive(clap::Args)]
pub struct Arguments {
    file: PathBuf,
    #[command(flatten)]
    plan_options: PlanOptions,
    /// The node numbers of the ground centers; all other nodes are satellites. Default: the numbers from 1001.
    #[arg(long, value_delimiter = ',')]
    centers: Vec<u64>,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct Summary {
    format: PlanFormat,
    contact_count: usize,
    node_count: usize,
    first_start_s: Option<serde_json::Value>,
    last_end_s: Option<serde_json::Value>,
    finality: Option<FinalityEstimate>,
    warnings: Vec<String>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let loader = arguments.plan_options.create_loader()?;
    let text = orbital_config::read_text(&arguments.file)?;
    let file = PlanFile::parse_in_context(&text, loader.get_context())
        .with_context(|| arguments.file.display().to_string())?;
    let summary = summarize_plan(&file, &arguments.centers)?;
    for warning in &summary.warnings {
        eprintln!("warning: {warning}");
    }
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&summary)?);
        return Ok(());
    }
    println!("{} contacts between {} nodes", summary.contact_count, summary.node_count);
    if let (Some(first_start_s), Some(last_end_s)) = (summary.first_start_s, summary.last_end_s) {
        println!("from {first_start_s} s to {last_end_s} s");
    }
    if let Some(estimate) = summary.finality {
        let FinalityEstimate { satellite_count, center_count, quorum_size, .. } = estimate;
        println!("{satellite_count} satellites (quorum {quorum_size}) and {center_count} centers");
        println!("earliest root finality, with a WAN:  {}", format_waits(estimate.with_wan));
        println!("without a WAN:                       {}", format_waits(estimate.without_wan));
        println!("with the option of witness votes:    {}", format_waits(estimate.with_witness_votes));
    }
    Ok(())
}

fn summarize_plan(file: &PlanFile, listed_centers: &[u64]) -> anyhow::Result<Summary> {
    let nodes = file.collect_nodes();
    if let Some(center) = listed_centers.iter().find(|center| !nodes.contains(center)) {
        anyhow::bail!("--centers names node {center}, which has no contact in the plan");
    }
    let centers: BTreeSet<u64> = match listed_centers {
        [] => nodes
            .range(u64::from(NodeId::FIRST_CENTER.0)..)
            .copied()
            .filter(|node| !u16::try_from(*node).is_ok_and(|node| NodeId(node).is_satellite()))
            .collect(),
        _ => listed_centers.iter().copied().collect(),
    };
    let finality = estimate_finality(file, &centers);
    let mut warnings = file.warnings.clone();
    if file.has_unpinned_times {
        warnings.push("the plan has absolute times, which are shown as Unix time; pass --epoch to pin +0".to_owned());
    }
    match &finality {
        None if nodes.is_empty() => warnings.push("the plan has no scheduled contact".to_owned()),
        None => warnings.push("root finality is not computed: name the centers with --centers".to_owned()),
        Some(estimate) if estimate.with_wan.p50_s.is_none() => warnings.push(format!(
            "the plan {} connects a quorum of {} of its {} satellites for two voting phases",
            if estimate.with_wan.min_s.is_none() { "never" } else { "rarely" },
            estimate.quorum_size,
            estimate.satellite_count
        )),
        Some(_) => {}
    }
    Ok(Summary {
        format: file.format,
        contact_count: file.contacts.len(),
        node_count: nodes.len(),
        first_start_s: file.get_first_start_ms().map(convert_to_seconds),
        last_end_s: file.get_last_end_ms().map(convert_to_seconds),
        finality,
        warnings,
    })
}

/// Returns an integer for a whole number of seconds.
fn convert_to_seconds(time_ms: u64) -> serde_json::Value {
    if time_ms.is_multiple_of(1000) { (time_ms / 1000).into() } else { (time_ms as f64 / 1000.0).into() }
}

fn format_waits(waits: WaitSummary) -> String {
    let format_wait = |wait_s: Option<f64>| {
        wait_s.map_or("after the plan's end".to_owned(), |wait_s| format!("{:.1} h", wait_s / 3600.0))
    };
    format!("p50 {}, p99 {}", format_wait(waits.p50_s), format_wait(waits.p99_s))
}
