//! The tables of a log's [`Index`](orbital_index::Index).

/// An index of another version is rebuilt. Raise it with each change to the keys, values or meaning of a table, or to a
/// type in a checkpoint.
pub const INDEX_VERSION: u32 = 5;

pub(crate) const SLOTS: u8 = 1;
pub(crate) const OPERATIONS: u8 = 2;
pub(crate) const OPERATION_HASHES: u8 = 3;
pub(crate) const UNVERIFIED_OPERATION_COUNTS: u8 = 4;
pub(crate) const DEFERRED_COMMANDS: u8 = 5;
pub(crate) const OPEN_ORDERS: u8 = 6;
pub(crate) const OPEN_ORDER_KEYS: u8 = 7;
pub(crate) const CAMPAIGN_ENDS: u8 = 8;
pub(crate) const POSTDATED_OUTCOMES: u8 = 9;
pub(crate) const PLAN_CHANGES: u8 = 10;
pub(crate) const HAZARDOUS_ORDERS: u8 = 11;
pub(crate) const HAZARDOUS_ORDER_KEYS: u8 = 12;
/// The owner of the index can use the tags from here on.
pub const FIRST_UNUSED_TABLE_TAG: u8 = 32;
