//! Predicts when satellites see ground stations and each other, from TLE or OMM element sets or OEM ephemerides.
//!
//! | Quantity | Convention |
//! |---|---|
//! | Propagation | SGP4 and SDP4 with the WGS 72 constants, to which element sets are fitted. The result is in TEME. |
//! | Earth rotation | Greenwich mean sidereal time of IAU 1982, with UTC for UT1 and no polar motion: at most 420 m |
//! | Stations | Geodetic coordinates on the WGS 84 ellipsoid |
//! | Elevation | Geometric, from the ellipsoid's normal, without refraction or light time |

mod bulletin;
mod elements;
mod ephemeris;
mod frames;
mod intervals;
mod json;
mod oem;
mod oem_conflicts;
mod omm;
mod predictor;
mod satellite;
mod station;
mod tle;
mod walker;

pub use bulletin::describe_skipped_header;
pub use elements::{ElementSet, number_satellites, parse_elements, parse_selected_elements};
pub use oem::Segment;
pub use predictor::{GroundPasses, OpportunityOptions, Pass, PredictionError, Predictor};
pub use satellite::{Orbit, Satellite, parse_satellites};
pub use station::{Station, parse_stations};
pub use walker::WalkerFleet;
