//! Write-ahead log, entry segments, indexes and scrubbing.
