//! Replays a contact plan with delay, loss, bit errors and bandwidth caps.
