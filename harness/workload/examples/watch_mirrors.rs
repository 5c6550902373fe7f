//! Prints the statuses of one center's validators twice a second, as a JSON line: `watch_mirrors CLUSTER CENTER`.
//!
//! It contacts no other center, so it adds no WAN traffic. `tools/benchmark_wan.py` runs it.

use anyhow::bail;
use orbital_client::{Session, SessionOptions};
use orbital_cluster::Cluster;
use orbital_config::{ClientProfile, ConfigFile, read_secret_keys};
use orbital_protocol::NodeId;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

#[tokio::main(worker_threads = 1)]
async fn main() -> anyhow::Result<()> {
    let [_, directory, center] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: watch_mirrors CLUSTER CENTER")
    };
    let center: NodeId = center.parse()?;
    let cluster = Cluster::open_directory(Path::new(directory))?;
    let mut profile = ClientProfile::read_file(&cluster.get_profile_path("auditor"))?;
    profile.validators.retain(|address| address.center == center);
    let session = Session::new(&cluster.read_genesis()?, SessionOptions::new(profile.validators, Vec::new()));
    let client = session.create_client(read_secret_keys(&profile.key)?);
    loop {
        let results = client.get_validator_statuses(center, SAMPLE_INTERVAL).await?;
        let statuses: Vec<_> = results.into_iter().filter_map(|(_, status)| status.ok()).collect();
        println!("{}", serde_json::json!({ "unix_s": UNIX_EPOCH.elapsed()?.as_secs_f64(), "validators": statuses }));
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}
