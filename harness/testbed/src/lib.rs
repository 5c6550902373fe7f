//! Runs scenarios and the demo on real processes.
