//! Admission, ordering and receipts of a ground ledger.
