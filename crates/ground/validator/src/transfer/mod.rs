//! Carries the requests of [`orbital_transfer`] over [`orbital_net::Service::CatchUp`].

mod addresses;
mod links;
mod predecessors;
mod server;

pub(crate) use addresses::AddressBook;
pub(crate) use links::SourceLinks;
pub(crate) use predecessors::{Predecessors, accept_predecessor, identify_predecessor, offer_logs};
pub(crate) use server::{PeerLimits, serve_peer};
