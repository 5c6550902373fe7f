//! The lists of `orbital serve`, once most commands have left its memory.

use super::*;
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, Stdio};
use std::{fs, net::TcpStream};

/// It is killed when dropped.
pub struct Server {
    process: Child,
    address: String,
    token: String,
}

impl Server {
    pub fn start_server(cluster: &TestCluster) -> Self {
        let token = get_stdout(cluster.run_orbital("token")).trim().to_owned();
        let mut command = create_command(cluster.directory.path(), "serve --listen 127.0.0.1:0");
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let banner = BufReader::new(process.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        Self { process, address: banner.rsplit('/').next().unwrap().into(), token }
    }

    /// Returns once the server has read the log and stored a checkpoint. The manifest's number is 0 until then.
    fn start_with_checkpoint(cluster: &TestCluster) -> Self {
        let server = Self::start_server(cluster);
        server.wait_until_read();
        let manifest_path = cluster.get_path("clients/relay/data/commands/current");
        wait_until("a checkpoint is durable", || fs::read(&manifest_path).is_ok_and(|bytes| bytes[0] > 0));
        server
    }

    pub fn fetch_json(&self, path: &str) -> Value {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        // The response to HTTP/1.0 has no chunked encoding.
        write!(stream, "GET {path} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", self.token).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
    }

    pub fn wait_until_read(&self) {
        wait_until("the server has read the log", || {
            let unread_logs = &self.fetch_json("/v1/commands?limit=1")["unread_logs"];
            // A server that has evicted commands has read them.
            unread_logs.as_array().is_some_and(|logs| logs.iter().all(|log| log.to_string().contains("their share")))
        });
    }

    pub fn get_process_path(&self) -> PathBuf {
        PathBuf::from(format!("/proc/{}", self.process.id()))
    }

    /// Repeats the request until every log is read.
    fn fetch_page(&self, path: &str) -> Value {
        let mut page = Value::Null;
        wait_until(path, || {
            page = self.fetch_json(path);
            page["is_complete"] == true
        });
        page
    }

    /// Returns the identifiers on all pages, and checks the `total_count` of each.
    fn list_all_ids(&self, query: &str) -> Vec<String> {
        let mut pages = vec![self.fetch_page(&format!("/v1/commands?{query}"))];
        while let Some(cursor) = pages[pages.len() - 1]["next_cursor"].as_str() {
            pages.push(self.fetch_page(&format!("/v1/commands?{query}&cursor={cursor}")));
        }
        let ids = Vec::from_iter(pages.iter().flat_map(|page| list_ids(&page["items"])));
        assert!(pages.iter().all(|page| page["total_count"] == ids.len()), "{query}: {} commands", ids.len());
        ids
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

#[test]
fn list_archived_commands_through_a_late_entry_a_restart_and_damage() {
    let cluster = TestCluster::create_long_lived();
    get_stdout(cluster.run_orbital("cluster up --only validator"));
    let open_burn = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 01 --not-before +4000h");
    let image = BlobId::from_bytes(b"image").unwrap();
    cluster.log_executed_load(image);
    let campaign_ids = Vec::from_iter(cluster.log_executed_campaigns(30).iter().map(ToString::to_string));
    cluster.restart_processes(ALL_NODES);
    cluster.wait_until_old(0);
    // A validator may stop before it has stored the newest head, which the gateway then supplies.
    cluster.restart_processes("validator,gateway");
    let history = cluster.run_json("command history");
    let all_ids = list_ids(&history);
    let table_directory = cluster.get_path("clients/relay/data/commands/tables");
    let list_tables =
        || Vec::from_iter(fs::read_dir(&table_directory).into_iter().flatten().map(|file| file.unwrap().path()));
    let start_server = || Server::start_with_checkpoint(&cluster);

    let server = start_server();
    let campaigns = server.fetch_page("/v1/campaigns");
    let mut expected_ids = list_ids(&cluster.run_json("campaign list"));
    expected_ids.reverse();
    assert_eq!((list_ids(&campaigns["items"]), &campaigns["total_count"]), (expected_ids, &Value::from(30)));
    assert_eq!(campaigns["items"][29]["status_counts"], serde_json::json!({"executed": 50}));
    assert_eq!(server.list_all_ids("is_terminal=false"), [open_burn]);
    assert_eq!(server.list_all_ids(&format!("id_prefix={:.9}", all_ids[7])), all_ids[7..8]);
    assert_eq!(server.fetch_json(&format!("/v1/commands/{}", all_ids[200]))["outcomes"], history[200]["outcomes"]);
    assert_eq!(server.fetch_json(&format!("/v1/campaigns/{}", campaign_ids[5]))["stage_counts"]["executed"], 50);
    assert!(server.list_all_ids("limit=170").iter().eq(all_ids.iter().rev()));
    drop(server);

    let server = start_server();
    assert_eq!(server.fetch_page("/v1/images")["items"][1]["image"], serde_json::json!(image));
    let is_selected = |report: &&Value| report["command"]["order"]["satellite"] == 2;
    let selected_ids = list_ids(&history.as_array().unwrap().iter().filter(is_selected).cloned().collect());
    assert_eq!(server.list_all_ids("center=1001&satellite=2&stage=executed&order=ascending&limit=70"), selected_ids);
    // A second copy of an archived order names its command again.
    let command: SignedCommand = serde_json::from_value(history[1]["command"].clone()).unwrap();
    cluster.run_operator(async |client| {
        client.open_submitter(CENTER).submit_entries(vec![Entry::Command(Box::new(command))]).await.unwrap();
    });
    assert_eq!(server.list_all_ids("order=ascending&from_ms=1&limit=1000"), all_ids);
    assert_eq!(server.fetch_json(&format!("/v1/commands/{}", all_ids[1]))["stage"], "executed");
    drop(server);

    for path in list_tables() {
        let mut bytes = fs::read(&path).unwrap();
        let (start, end) = (bytes.len() * 3 / 5, bytes.len() * 4 / 5);
        bytes[start..end].iter_mut().step_by(1000).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
    }
    assert_eq!(Server::start_server(&cluster).list_all_ids("order=ascending&limit=1000"), all_ids);
}

#[test]
fn store_a_checkpoint_although_no_command_has_ended() {
    let cluster = TestCluster::create_long_lived();
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    let open_burn = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 01 --not-before +4000h");
    cluster.log_plan_changes(300);
    cluster.wait_until_old(0);
    // A validator may stop before it has stored the newest head, which the gateway then supplies.
    cluster.restart_processes("validator,gateway");
    drop(Server::start_with_checkpoint(&cluster));
    assert_eq!(Server::start_server(&cluster).list_all_ids("is_terminal=false"), [open_burn]);
}
