//! Root chain voting, view change, proposers and reconciliation.
