//! The mission control gate: a mission control system sends it bare CCSDS space packets over UDP or TCP, as it would
//! send them to an antenna.
//!
//! Each telecommand becomes a command that the gate's key signs as its operator. The ledger then delivers a routine
//! one, and holds a hazardous one for a second operator and the root. Each telemetry packet is passed on, and its
//! digest is logged. A packet names neither its sender nor its spacecraft, so the port that receives it decides both;
//! see [`GateConfig`] and `docs/mission-control.md`.

mod adoption;
mod channel;
mod command_finality;
mod command_view;
mod config;
mod connector;
mod consumer;
mod drops;
mod event;
mod failures;
mod forwarder;
mod frames;
mod gate;
mod input;
mod issuer;
mod issuer_batch;
mod migration;
mod multicast;
mod open_commands;
mod peer_user;
mod pending_table;
mod port_ledger;
mod port_losses;
mod queue;
mod queue_ports;
mod queue_selection;
mod salvage;
mod sequence;
mod stream;
mod tcp_progress;
mod udp;
mod udp_output;
mod yamcs;

pub use config::{CommandPort, Endpoint, GateConfig, TelemetryPort};
pub use event::GateEvent;
pub use gate::MissionGate;
pub use yamcs::{YamcsConfig, parse_yamcs_input};
