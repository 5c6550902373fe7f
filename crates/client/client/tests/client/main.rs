//! The client against scripted validators, over real TLS connections and with real signatures.

mod absence;
mod command_reports;
mod commands;
mod durable;
mod finality;
mod governance_reads;
mod incomplete_reads;
mod mirror_reports;
mod mock;
mod periods;
mod plan_changes;
mod reads;
mod relog;
mod signing_failures;
mod stream_tags;
mod submissions;
mod unreadable_ranges;
mod witnessed;
