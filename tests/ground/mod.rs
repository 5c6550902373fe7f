//! One center under faults, through real sockets and the real client.

mod archive_outages;
mod archives;
mod audit;
mod backup_losses;
mod backups;
mod center;
mod connection;
mod disks;
mod epochs;
mod events;
mod formats;
mod gateway;
mod gateway_links;
mod load;
mod losing_branches;
mod maintenance;
mod mirror_audit;
mod mirror_faults;
mod mirrors;
mod moves;
mod old_disks;
mod processes;
mod read_limits;
mod recovery;
mod revocations;
mod submissions;
