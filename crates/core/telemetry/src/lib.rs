//! Compares a telemetry capture with the logged digests, and proves which digests a period has.
//!
//! A [`PeriodVerifier`] takes the [`ProofRecord`]s of a period, from the validators or from a file, and yields the digests
//! of one satellite. A [`CaptureComparison`] takes those and the packets of a capture. Both use constant memory. See
//! `docs/telemetry.md` for the rules, and `journal/telemetry-verification.md` for the reasons.

mod comparison;
mod copy_runs;
mod disk_array;
mod proof_file;
mod result;
mod sorter;
mod verifier;

pub use comparison::{
    CaptureComparison, CaptureReport, MAX_FINDING_COUNT, MissingRange, ORDER_TOLERANCE_MS, PacketFault, PacketRange,
};
pub use copy_runs::OutboxMarker;
pub use proof_file::{PROOF_MAGIC, PeriodHeader, ProofRecord, ProofWriter, verify_proof_file};
pub use result::{CaptureMismatch, CaptureResult, HashedCapture, TelemetryResult};
pub use verifier::{
    LogSection, LoggedDigest, PeriodError, PeriodGap, PeriodSummary, PeriodVerifier, SourceCount, is_log_superseded,
};
