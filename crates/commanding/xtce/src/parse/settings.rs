//! What XTCE cannot express, and a dictionary declares in ancillary data.

use crate::model::CalibratorDirection;
use crate::packet::Checksum;
use itertools::Itertools;

pub const SETTING_PREFIX: &str = "orbital:";
const CHECKSUMS: [(&str, Checksum); 3] = [
    ("crc-16-ccitt", Checksum::Crc16Ccitt),
    ("cfs", Checksum::Cfs { byte_index: 7 }),
    ("cfs-swapped", Checksum::Cfs { byte_index: 6 }),
];
const DIRECTIONS: [(&str, CalibratorDirection); 2] = [
    ("raw-to-engineering", CalibratorDirection::RawToEngineering),
    ("engineering-to-raw", CalibratorDirection::EngineeringToRaw),
];

#[derive(Default)]
pub struct Settings {
    pub checksum: Option<Checksum>,
    pub calibrator_direction: Option<CalibratorDirection>,
}

impl Settings {
    pub fn set_value(&mut self, name: &str, text: &str) -> Result<(), String> {
        let result = match name {
            "orbital:checksum" => set_once(&mut self.checksum, &CHECKSUMS, text),
            "orbital:calibrators" => set_once(&mut self.calibrator_direction, &DIRECTIONS, text),
            _ => Err("is neither orbital:checksum nor orbital:calibrators".into()),
        };
        result.map_err(|reason| format!("the ancillary data {name:?} {reason}"))
    }
}

fn set_once<T: Copy + PartialEq>(setting: &mut Option<T>, choices: &[(&str, T)], text: &str) -> Result<(), String> {
    let Some(&(_, value)) = choices.iter().find(|(name, _)| *name == text) else {
        return Err(format!("is {text:?}, expected {}", choices.iter().map(|(name, _)| name).join(" or ")));
    };
    match setting.replace(value) {
        Some(earlier) if earlier != value => Err("has two values".into()),
        _ => Ok(()),
    }
}
