//! Drives [`orbital_transfer`] over [`orbital_net::Service::CatchUp`].

mod addresses;
mod links;
mod server;
mod worker;

pub(crate) use addresses::AddressBook;
pub(crate) use links::{SourceLinks, decode_reply};
pub(crate) use server::{identify_validator, serve_peer};
pub(crate) use worker::{TransferHandle, TransferInput, log_source_fault, spawn_worker};
