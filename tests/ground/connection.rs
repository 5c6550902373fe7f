//! A connection to one validator without the client's retries and failover, so that a test sees each answer.

use super::center::{TIMEOUT, wait_for_value};
use orbital_net::{
    Connection,
    ledger::{ClientMessage, CommittedRun, Refusal, Request, Response, ServerMessage, ValidatorStatus},
};
use orbital_protocol::SignedSubmission;

pub struct RawConnection(pub Connection);

impl RawConnection {
    pub async fn send_message(&mut self, message: ClientMessage) {
        self.0.writer.write_message(&message).await.unwrap();
    }

    /// Returns the next message other than a tree.
    pub async fn receive_answer(&mut self) -> ServerMessage {
        loop {
            match tokio::time::timeout(TIMEOUT, self.0.reader.read_message()).await.unwrap().unwrap() {
                ServerMessage::Tree(_) => {}
                message => return message,
            }
        }
    }

    pub async fn receive_response(&mut self) -> Result<Response, Refusal> {
        match self.receive_answer().await {
            ServerMessage::Response { result, .. } => result,
            message => panic!("expected a response, got {message:?}"),
        }
    }

    pub async fn receive_commit(&mut self) -> Result<CommittedRun, Refusal> {
        match self.receive_answer().await {
            ServerMessage::Committed(run) => Ok(run),
            ServerMessage::Refused { refusal, .. } => Err(refusal),
            message => panic!("expected the answer to a submission, got {message:?}"),
        }
    }

    pub async fn send_request(&mut self, request: Request) -> Result<Response, Refusal> {
        self.send_message(ClientMessage::Request { id: 0, request }).await;
        self.receive_response().await
    }

    pub async fn get_status(&mut self) -> ValidatorStatus {
        match self.send_request(Request::GetStatus).await {
            Ok(Response::Status(status)) => status,
            result => panic!("expected a status, got {result:?}"),
        }
    }

    /// Returns the submission's first index. Repeats it for as long as the validator is not ready.
    pub async fn submit_signed(&mut self, signed: &SignedSubmission) -> Result<u64, Refusal> {
        wait_for_value("an answer other than NotReady", async || {
            self.send_message(ClientMessage::Submit(signed.clone())).await;
            let result = self.receive_commit().await.map(|run| run.proof.get_first_index());
            Some(result).filter(|result| *result != Err(Refusal::NotReady))
        })
        .await
    }
}
