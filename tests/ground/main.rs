//! One center under faults, through real sockets and the real client.

mod center;
mod connection;
mod disks;
mod epochs;
mod load;
mod processes;
mod submissions;
