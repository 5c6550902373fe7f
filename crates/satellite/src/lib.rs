//! The satellite node and its process driver.
