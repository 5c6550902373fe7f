//! The on-board command gate and the delivery of commands and outcomes.
