//! The client against scripted validators, over real TLS connections and with real signatures.

mod commands;
mod finality;
mod mock;
mod reads;
mod submissions;
