//! The gate and the courier, through their public interfaces.

mod courier;
mod gate;
mod ledger;
