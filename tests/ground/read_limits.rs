//! The limits on a connection's unanswered reads.

use super::center::*;
use orbital_net::ledger::{ClientMessage, Request, Response};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answer_a_request_behind_many_reads_that_wait_for_a_round() {
    let mut center = TestCenter::create();
    center.start_process(1);
    let is_status_first = async || {
        let mut connection = center.connect_client(CLIENTS[0], 1).await;
        for id in 0..200 {
            let request = Request::FindSubmission { log: LOG, client: CLIENTS[0], sequence: None };
            connection.send_message(ClientMessage::Request { id, request }).await;
        }
        connection.send_message(ClientMessage::Request { id: 200, request: Request::GetStatus }).await;
        matches!(connection.receive_response().await, Ok(Response::Status(_)))
    };
    wait_until("the status precedes the waiting reads", is_status_first).await;
}
