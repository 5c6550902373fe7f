#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let a: Vec<std::path::PathBuf> = std::env::args().map(Into::into).collect();
    if a.len() == 4 {
        orbital_config::initialize_logging();
        return orbital_validator::run_validator(&a[3]).unwrap();
    }
    let workload = orbital_workload::Workload::read_file(&a[3]).unwrap();
    let cluster = orbital_cluster::Cluster::open_directory(&a[5]).unwrap();
    let report = orbital_workload::run_remote_workload(&workload, &cluster, &|_| {}).unwrap();
    std::fs::write(&a[7], serde_json::to_string(&report).unwrap()).unwrap();
}
