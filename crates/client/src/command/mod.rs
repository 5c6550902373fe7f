//! Issues commands, and reports what became of them.

mod issue;
mod report;

pub use issue::OrderOptions;
pub use report::{CommandReport, CommandStage};
