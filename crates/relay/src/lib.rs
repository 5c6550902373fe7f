//! The store-and-forward stack that satellites and gateways share.
