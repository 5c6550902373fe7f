//! Data that a release wrote must open whole in every later version.
//!
//! `version-1.tar.gz` was written by the binary of commit 05a83c2 with `write_data.sh`, and `version-1-records.txt` by
//! that commit's library. `version-2.tar.gz` is that of commit 10e8ad4, `version-3.tar.gz` that of 59c83e23, and
//! `version-3-a96668e5.tar.gz` has format 3 with its later additions. None is ever written again; a later release adds files of its own.

mod cluster;
mod data;
mod endorsers;
mod files;
mod planner_service;
mod records;
mod s3;
mod satellite_image;
mod upgrade;
