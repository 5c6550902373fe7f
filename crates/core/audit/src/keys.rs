//! Verifies each submission under the keys that its client can have had at its time.

use orbital_protocol::*;
use orbital_storage::LogRecord;

/// A registry's earliest time is by the clock of the center that logged its operation, which may be another one.
const MAX_CLOCK_OFFSET_MS: u64 = 2 * 86_400_000;

pub(crate) struct KeyHistory {
    pub context: CryptoContext,
    pub registries: RegistryHistory,
}

impl KeyHistory {
    /// Checks all records in one batch, each under the newest key of its time.
    pub fn verify_batch(&self, records: &[LogRecord]) -> bool {
        let create_claim = |LogRecord { time, signed, .. }: &LogRecord| {
            let (key, _) = self.registries.get_registry_at(*time).get_client(signed.submission.client)?;
            Some(self.context.create_claim(key, &signed.submission, &signed.signature))
        };
        let claims: Option<Vec<_>> =
            records.iter().filter(|record| !record.signed.is_closing()).map(create_claim).collect();
        claims.is_some_and(|claims| self.context.scheme.verify_ed25519(&claims))
    }

    pub fn verify_record(&self, LogRecord { time, signed, .. }: &LogRecord) -> bool {
        let keys = self.registries.list_client_keys(signed.submission.client, time.add_ms(MAX_CLOCK_OFFSET_MS));
        signed.is_closing()
            || keys.iter().any(|key| self.context.verify_ed25519(key, &signed.submission, &signed.signature))
    }
}
