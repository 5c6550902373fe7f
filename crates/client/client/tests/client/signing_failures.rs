//! A key that stops signing, as when its token is removed.

use crate::mock::*;
use orbital_client::*;
use orbital_net::GroundSigner;
use orbital_protocol::{Ed25519PublicKey, Ed25519Signature, KeyOwner, SigningError};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

/// Signs every handshake, and as many digests as its counter allows.
struct RemovableKey(GroundSigner, Arc<AtomicI64>);

impl MessageSigner for RemovableKey {
    fn get_public_key(&self) -> Ed25519PublicKey {
        self.0.get_public_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Ed25519Signature, SigningError> {
        if message.len() == 32 && self.1.fetch_sub(1, Ordering::SeqCst) <= 0 {
            return Err(SigningError("the token is not present".into()));
        }
        self.0.sign_message(message)
    }
}

fn create_client(fleet: &MockFleet, signature_count: i64) -> (Client, Arc<AtomicI64>) {
    let remaining_count = Arc::new(AtomicI64::new(signature_count));
    let key =
        RemovableKey(GroundSigner::new(create_keys(KeyOwner::Principal(OPERATOR)).into()), remaining_count.clone());
    (fleet.create_client(OPERATOR).get_session().create_client(PrincipalKey::from_signer(key)), remaining_count)
}

#[tokio::test]
async fn fail_unsigned_submissions_without_effect_and_continue_their_sequence() {
    let fleet = MockFleet::start_fleet();
    let (client, remaining_count) = create_client(&fleet, 2);
    let submitter = client.open_submitter(CENTER);
    let results = futures::future::join_all((0..5).map(|tag| submitter.submit_entries(create_entries([tag])))).await;
    assert!(results[..2].iter().all(Result::is_ok), "{results:?}");
    for result in &results[2..] {
        assert!(matches!(result, Err(error @ ClientError::Signing(_)) if error.is_retryable()), "{result:?}");
    }

    remaining_count.store(1, Ordering::SeqCst);
    assert_eq!(submitter.submit_entries(create_entries([2])).await.unwrap().sequence, 2);
    assert_eq!(fleet.list_entries(LOG), create_entries(0..3));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn log_stored_entries_once_after_key_returns() {
    let fleet = MockFleet::start_fleet();
    let (client, remaining_count) = create_client(&fleet, 0);
    let directory = tempfile::tempdir().unwrap();
    let outbox = Outbox::open_directory(directory.path(), OutboxLimits::default()).unwrap();
    let submitter = client.open_durable_submitter(CENTER, outbox, DurableOptions::default());
    submitter.store_entries(create_entries(0..3)).await.unwrap();
    while remaining_count.load(Ordering::SeqCst) > -2 {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }

    remaining_count.store(i64::MAX, Ordering::SeqCst);
    submitter.get_outbox().wait_until_acknowledged().await.unwrap();
    assert_eq!(fleet.list_entries(LOG), create_entries(0..3));
}
