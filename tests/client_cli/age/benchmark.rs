//! The CPU time and the memory of everyday operations while a log grows. It needs Linux.
//!
//!     ORBITAL_AGE_SIZES=10000,100000 cargo test --release measure_cost_by_command_count -- --ignored --nocapture
//!
//! `ORBITAL_TEST_BINARY` names another build of `orbital` to measure.

use super::{server::Server, *};
use std::fs;
use std::path::Path;

const REPETITION_COUNT: u32 = 5;
const TICK_MS: f64 = 10.0;

fn read_sizes(default_sizes: &str) -> Vec<usize> {
    let text = std::env::var("ORBITAL_AGE_SIZES").unwrap_or(default_sizes.into());
    text.split(',').map(|size| size.parse().expect("ORBITAL_AGE_SIZES is a list of numbers")).collect()
}

/// `first_field` counts from 1, as in proc(5): 14 for the process, and 16 for its children that have ended.
fn read_cpu_ms(process: &Path, first_field: usize) -> f64 {
    let text = fs::read_to_string(process.join("stat")).unwrap();
    let fields = text.rsplit(") ").next().unwrap().split(' ').skip(first_field - 3).take(2);
    fields.map(|ticks| ticks.parse::<f64>().unwrap() * TICK_MS).sum()
}

fn describe_process(process: &Path) -> String {
    let status = fs::read_to_string(process.join("status")).unwrap();
    let read_number = |name: &str| -> u64 {
        let line = status.lines().find_map(|line| line.strip_prefix(name)).unwrap();
        line.split_whitespace().next().unwrap().parse().unwrap()
    };
    let (memory_mib, thread_count) = (read_number("RssAnon:") / 1024, read_number("Threads:"));
    format!("{:.0} CPU ms, {memory_mib} MiB, {thread_count} threads", read_cpu_ms(process, 14))
}

fn measure_directory_bytes(path: &Path) -> u64 {
    let Ok(children) = fs::read_dir(path) else { return fs::metadata(path).map_or(0, |metadata| metadata.len()) };
    children.flatten().map(|child| measure_directory_bytes(&child.path())).sum()
}

impl Server {
    /// A server that has run for a while has stored its checkpoint and built its search index.
    fn wait_until_idle(&self) {
        wait_until("the server is idle", || {
            let start_ms = read_cpu_ms(&self.get_process_path(), 14);
            std::thread::sleep(Duration::from_secs(5));
            read_cpu_ms(&self.get_process_path(), 14) - start_ms < 250.0
        });
    }
}

impl TestCluster {
    fn find_process(&self, name: &str) -> PathBuf {
        let has_name = |process: &PathBuf| {
            let arguments = fs::read_to_string(process.join("cmdline")).unwrap_or_default();
            let directory = self.directory.path();
            arguments.contains(name)
                && (arguments.contains(directory.to_str().unwrap())
                    || fs::read_link(process.join("cwd")).is_ok_and(|path| path.starts_with(directory)))
        };
        fs::read_dir("/proc").unwrap().flatten().map(|child| child.path()).find(has_name).unwrap()
    }

    fn measure_client(&self, arguments: &str) {
        let read_total = || read_cpu_ms(Path::new("/proc/self"), 16);
        let start_ms = read_total();
        for _ in 0..REPETITION_COUNT {
            let _absent = fs::remove_file(self.directory.path().join("change.json"));
            get_stdout(self.run_client(arguments));
        }
        println!("  {arguments:.50}: {:.0} CPU ms", (read_total() - start_ms) / f64::from(REPETITION_COUNT));
    }

    fn measure_operations(&self) {
        self.restart_processes(ALL_NODES);
        self.wait_until_old(3 * HOUR_MS);
        let id = self.run_json("command issue --satellite 1 --apid 16 --data 01")["id"].as_str().unwrap().to_owned();
        self.wait_for_status(&id, |status| status["stage"] == "executed");
        self.measure_client(&format!("command status {id}"));
        self.measure_client("command history --from -1h");
        self.measure_client("campaign list");
        self.measure_client("governance draft change.json revoke-principal 2");
        let server = Server::start_server(self);
        server.wait_until_read();
        server.wait_until_idle();
        drop(server);
        let server = Server::start_server(self);
        server.wait_until_read();
        println!("  serve, restart until a whole list: {}", describe_process(&server.get_process_path()));
        server.wait_until_idle();
        let start_ms = read_cpu_ms(&server.get_process_path(), 14);
        for _ in 0..50 {
            assert!(!list_ids(&server.fetch_json("/v1/commands?limit=25")["items"]).is_empty());
        }
        println!(
            "  GET /v1/commands?limit=25: {:.1} CPU ms",
            (read_cpu_ms(&server.get_process_path(), 14) - start_ms) / 50.0
        );
        drop(server);

        get_stdout(self.run_orbital("cluster down"));
        let start = Instant::now();
        get_stdout(self.run_orbital(&format!("cluster up --only {ALL_NODES}")));
        get_stdout(self.run_client("submit action restarted"));
        println!("  restart until a receipt: {} ms", start.elapsed().as_millis());
        for name in ["validator-1001-1", "gateway-1001", "satellite-1"] {
            let disk_mib = measure_directory_bytes(&self.get_path(name)) >> 20;
            println!("  {name} by then: {}, {disk_mib} MiB on disk", describe_process(&self.find_process(name)));
        }
    }
}

#[test]
#[ignore = "a benchmark"]
fn measure_cost_by_command_count() {
    let cluster = TestCluster::create_long_lived();
    let mut logged_count = 0;
    for command_count in read_sizes("10000,100000") {
        cluster.restart_processes("validator");
        cluster.log_executed_campaigns((command_count - logged_count) / usize::from(CAMPAIGN_SIZE));
        logged_count = command_count;
        println!("{command_count} commands");
        cluster.measure_operations();
    }
}

/// Each operation replaces the key of one principal.
#[test]
#[ignore = "a benchmark"]
fn measure_cost_by_operation_count() {
    let cluster = TestCluster::create_long_lived();
    cluster.restart_processes(ALL_NODES);
    for operation_count in read_sizes("10,1000") {
        while let sequence = cluster.read_registry().governance_sequence
            && sequence < operation_count as u64
        {
            cluster.apply_operations((sequence..sequence + 10).map(create_rekeying).collect());
        }
        println!("{operation_count} governance operations");
        cluster.measure_operations();
    }
}

#[test]
#[ignore = "a benchmark"]
fn measure_cost_by_epoch_count() {
    let cluster = TestCluster::create_long_lived();
    cluster.restart_processes(ALL_NODES);
    for epoch_count in read_sizes("1,100") {
        while cluster.read_registry().centers[&CENTER].epochs.len() < epoch_count {
            cluster.open_next_epoch();
        }
        println!("{epoch_count} epochs");
        cluster.measure_operations();
    }
}
