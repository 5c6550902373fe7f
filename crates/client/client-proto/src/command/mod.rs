//! Issues commands, and reports what became of them.

mod approval_announcement;
mod attachments;
mod branch_orders;
mod chains;
mod checks;
mod conflicts;
mod explanation;
mod follower;
mod governance_pages;
mod history;
mod indexed_orders;
mod issue;
mod prerequisites;
mod report;
mod time_search;
mod watermark;

pub use approval_announcement::{ApprovalAnnouncement, RivalPair};
pub use explanation::{Explanation, ForecastState, ObstacleText};
pub use follower::{CommandFollower, CommandScope, FollowerCheckpoint, OpenCommandFollower, UnreadLog};
pub use issue::OrderOptions;
pub use orbital_history::{CommandReport, CommandStage};
