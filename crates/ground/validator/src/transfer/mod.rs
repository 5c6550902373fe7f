//! Carries the requests of [`orbital_transfer`] over [`orbital_net::Service::CatchUp`].

mod addresses;
mod links;
mod server;

pub(crate) use addresses::AddressBook;
pub(crate) use links::SourceLinks;
pub(crate) use server::serve_peer;
