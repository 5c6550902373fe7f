#![allow(dead_code)]
mod constraints;
mod fleet;
mod flood;
pub mod optimize;
mod pass;
mod waits;
pub use fleet::*;
pub use pass::*;
