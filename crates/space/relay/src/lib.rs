//! What satellites and gateways share.
//!
//! [`Relay`] joins the pass protocol, the root replica and the command courier, and decides what goes first in a
//! pass. Like them it has no I/O and no clock. The [`driver`] module holds the sockets and files of a real process.
//!
//! # Driver contract
//!
//! After any input, and at [`RadioNode::get_deadline`], poll the node's effects. Apply their [`Write`]s in order,
//! and make every [critical](RecordName::is_critical) one durable before acting on anything else in them.

mod briefings;
mod carriage;
mod catch_up_links;
pub mod driver;
mod message;
mod node;
mod plan_chunks;
mod plans;
mod pruned_anchors;
mod radio;
mod record;
mod relay;
mod running_clock;
mod traffic;
mod versions;

pub use briefings::{Briefings, ReceivedBriefing};
pub use message::{MESSAGE_FORMAT_VERSION, PassMessage};
pub use node::{NodeEvent, NodeSetup, RadioNode};
pub use orbital_link::Transmit;
pub use orbital_root::StoredState;
pub use plans::{PlanMessage, Plans};
pub use radio::Radio;
pub use record::{RecordName, RecordValue, Records, UnreadableRecord, Write, apply_writes};
pub use relay::Relay;
pub use running_clock::RunningClock;
