//! Tests of the entry log against an independent model.

mod append;
mod archive;
mod bit_flips;
mod corruption;
mod crash;
mod fork;
mod model;
mod prefix;
mod shards;
