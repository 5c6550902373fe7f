//! The validator process driver.
