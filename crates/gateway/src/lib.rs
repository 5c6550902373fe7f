//! The gateway node and its process driver.
