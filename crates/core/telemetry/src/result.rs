//! From a capture and a proof to what `orbital telemetry verify` and `orbital verify` print.

use crate::{CaptureComparison, CaptureReport, PeriodError, PeriodSummary, verify_proof_file};
use orbital_protocol::RootVerifier;
use orbital_protocol::ccsds::{CaptureError, CaptureReader};
use serde::Serialize;
use std::io::{self, BufRead, BufReader, Read};

/// The bytes between two reports of progress.
const PROGRESS_STEP_BYTES: usize = 1 << 16;

/// A capture whose packets await their comparison.
pub struct HashedCapture {
    pub comparison: CaptureComparison,
    truncated_bytes: u64,
    /// Between and after the packets. No log covers them.
    pub padding_bytes: u64,
}

#[derive(Serialize)]
pub struct CaptureResult {
    #[serde(flatten)]
    pub report: CaptureReport,
    /// The size of a cut-off last packet, which no digest covers.
    pub truncated_bytes: u64,
}

#[derive(Serialize)]
pub struct TelemetryResult {
    #[serde(flatten)]
    pub period: PeriodSummary,
    #[serde(flatten)]
    pub capture: Option<CaptureResult>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the capture does not match the logs (unlogged_count {}, missing_count {}, reordered_count {}, truncated_bytes {})",
    .0[0], .0[1], .0[2], .0[3]
)]
pub struct CaptureMismatch([u64; 4]);

impl HashedCapture {
    /// `report_progress` takes the bytes of packets since its last call.
    pub fn read_capture(
        mut reader: CaptureReader<impl BufRead>,
        report_progress: impl Fn(u64),
    ) -> Result<Self, CaptureError> {
        let mut comparison = CaptureComparison::default();
        let mut unreported_bytes = 0;
        while let Some(packet) = reader.read_packet()? {
            let describe_error = |error| io::Error::other(format!("cannot write a temporary file in TMPDIR: {error}"));
            comparison.add_packet(packet).map_err(describe_error)?;
            unreported_bytes += packet.get_bytes().len();
            if unreported_bytes >= PROGRESS_STEP_BYTES {
                report_progress(std::mem::take(&mut unreported_bytes) as u64);
            }
        }
        let summary = reader.read_summary()?;
        Ok(Self { comparison, truncated_bytes: summary.truncated_bytes, padding_bytes: summary.padding_bytes })
    }

    pub fn compare_packets(self) -> io::Result<CaptureResult> {
        let mut report = self.comparison.create_report()?;
        report.is_match &= self.truncated_bytes == 0;
        Ok(CaptureResult { report, truncated_bytes: self.truncated_bytes })
    }
}

struct CountingReader<'a, R>(R, &'a dyn Fn(u64));

impl<R: Read> Read for CountingReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|size| (self.1)(*size as u64))
    }
}

impl TelemetryResult {
    /// Verifies a proof file, and compares `capture` with it. `report_progress` takes the bytes since its last call.
    pub fn from_proof(
        proof: impl Read,
        verifier: &RootVerifier,
        mut capture: Option<HashedCapture>,
        report_progress: &dyn Fn(u64),
    ) -> Result<Self, PeriodError> {
        let input = BufReader::with_capacity(PROGRESS_STEP_BYTES, CountingReader(proof, report_progress));
        let add_digest = |digest| capture.as_mut().map_or(Ok(()), |capture| capture.comparison.add_digest(digest));
        let period = verify_proof_file(input, verifier, add_digest)?;
        Ok(Self { period, capture: capture.map(HashedCapture::compare_packets).transpose()? })
    }

    /// Succeeds also without a capture.
    pub fn check_match(&self) -> Result<(), CaptureMismatch> {
        match &self.capture {
            Some(CaptureResult { report, truncated_bytes }) if !report.is_match => Err(CaptureMismatch([
                report.unlogged_count,
                report.missing_count,
                report.reordered_count,
                *truncated_bytes,
            ])),
            _ => Ok(()),
        }
    }
}
