//! Submits entries, reads them and verifies every answer.
