//! The client against scripted validators, over real TLS connections and with real signatures.

mod command_reports;
mod commands;
mod finality;
mod mock;
mod reads;
mod submissions;
