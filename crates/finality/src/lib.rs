//! Anchors, root heads, entry status and fork detection for one validator.
