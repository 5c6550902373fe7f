//! Runs a [`ClientMachine`] on tokio: one task for its timers and effects, and one per TLS connection.

use orbital_client_proto::{ClientError, ClientMachine, Connection, GatewayCall, Job, Refusal};
use orbital_net::{Endpoint, Frame, NetError, RemotePeer, Service};
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, ready};
use tokio::time::Instant;

/// `origin` is the zero of the session's clock.
pub(crate) async fn run_machine(mut machine: ClientMachine, endpoint: Endpoint, origin: Instant) {
    let mut timer = std::pin::pin!(tokio::time::sleep_until(origin));
    poll_fn(|context| {
        let effects = machine.poll_effects(context.waker());
        for connection in effects.connections {
            tokio::spawn(run_connection(endpoint.clone(), connection));
        }
        for call in effects.gateway_calls {
            tokio::spawn(call_gateway(endpoint.clone(), call));
        }
        for job in effects.jobs {
            match job {
                Job::Read(read) => drop(tokio::spawn(read)),
                Job::Computation(compute) => drop(tokio::task::spawn_blocking(compute)),
            }
        }
        if effects.is_finished {
            return Poll::Ready(());
        }
        if let Some(deadline) = machine.get_deadline().and_then(|deadline| origin.checked_add(deadline)) {
            timer.as_mut().reset(deadline);
            ready!(timer.as_mut().poll(context));
            machine.handle_timeout();
            context.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await
}

async fn run_connection(endpoint: Endpoint, mut connection: Connection) {
    if let Err(error) = exchange_messages(&endpoint, &mut connection).await {
        connection.handle_failure(convert_error(error));
    }
}

/// Returns `Ok` once the client has closed the connection.
async fn exchange_messages(endpoint: &Endpoint, connection: &mut Connection) -> Result<(), NetError> {
    let Connection { validator, preferred_key, awaits_receipts, .. } = *connection;
    let dial_service = |service| endpoint.connect_address(validator.address, preferred_key, service);
    let dial = async {
        match dial_service(Service::Ledger).await {
            Err(refusal @ NetError::Refused { .. }) if awaits_receipts => {
                dial_service(Service::Receipts).await.or(Err(refusal))
            }
            result => result,
        }
    };
    let orbital_net::Connection { peer_key, mut reader, mut writer, .. } = tokio::select! {
        () = poll_fn(|context| connection.poll_closed(context.waker())) => return Ok(()),
        result = dial => result?,
    };
    connection.handle_handshake(peer_key);
    let read_messages = async {
        loop {
            connection.handle_message(reader.read_message().await?);
        }
    };
    let write_messages = async {
        loop {
            let messages = poll_fn(|context| connection.poll_messages(context.waker())).await;
            let frames = Vec::from_iter(messages.into_iter().map(|message| Frame::encode_message(&message)));
            // A failed write also fails a read, after the answers that have already arrived.
            if writer.write_frames(&frames).await.is_err() {
                return std::future::pending().await;
            }
        }
    };
    tokio::select! {
        biased;
        () = poll_fn(|context| connection.poll_closed(context.waker())) => Ok(()),
        () = write_messages => Ok(()),
        Err::<Infallible, _>(error) = read_messages => Err(error),
    }
}

async fn call_gateway(endpoint: Endpoint, GatewayCall { gateway, key, request, mut response }: GatewayCall) {
    let exchange_messages = async {
        let peer = RemotePeer { address: gateway.address, key };
        let mut connection = endpoint.connect_peer(&peer, Service::GatewayClient).await?;
        connection.writer.write_message(&request).await?;
        connection.reader.read_message().await
    };
    tokio::select! {
        () = response.cancellation() => {}
        result = exchange_messages => drop(response.send(result.map_err(convert_error))),
    }
}

fn convert_error(error: NetError) -> ClientError {
    match error {
        NetError::InvalidMessage(_) | NetError::FrameTooLarge { .. } => ClientError::InvalidAnswer(error.to_string()),
        NetError::Refused { reason } => Refusal::Invalid(reason).into(),
        error => ClientError::Connection(Arc::new(error)),
    }
}
