//! The link emulator: replays a contact plan with delay, loss, bit errors and bandwidth caps.
//!
//! [`Channel`] is the model, without I/O; the simulator drives it on virtual time. [`Emulator`] drives it on the
//! mission clock and is the UDP modem of every satellite and gateway process.

mod channel;
mod frame_radios;
mod process;
mod stations;

pub use channel::{Channel, ChannelEvent, PassRecord};
pub use process::{Emulator, read_pass_records};
pub use stations::{ScheduleError, ScheduleUpdate, Stations, read_schedule_updates};
