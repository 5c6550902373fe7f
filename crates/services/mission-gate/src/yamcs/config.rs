//! The table `[yamcs]` of `gate.toml`.

use crate::CommandPort;
use reqwest::Url;
use serde::{Deserialize, Serialize};
use std::net::IpAddr;
use std::path::PathBuf;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct YamcsConfig {
    /// HTTPS, or HTTP to a loopback address.
    pub url: String,
    pub instance: String,
    #[serde(default = "get_default_processor")]
    pub processor: String,
    /// A file with the line `USER:PASSWORD`. Absent if Yamcs has no authentication.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credentials: Option<PathBuf>,
}

fn get_default_processor() -> String {
    "realtime".to_owned()
}

impl YamcsConfig {
    /// Whoever can forge the server's answers can issue commands, so cleartext must not leave the machine.
    pub(crate) fn parse_url(&self) -> Result<Url, String> {
        let url = Url::parse(&self.url).map_err(|error| format!("yamcs.url is not a URL: {error}"))?;
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let is_loopback = host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback());
        if url.scheme() != "https" && !(url.scheme() == "http" && is_loopback) {
            return Err("yamcs.url must use https, or http with a loopback address".to_owned());
        }
        if !url.username().is_empty() || url.password().is_some() {
            return Err("yamcs.url has a user or a password; put them into the file of yamcs.credentials".to_owned());
        }
        Ok(url)
    }

    pub(crate) fn validate_fields(&self) -> Result<(), String> {
        let is_name_character = |character: char| character.is_ascii_alphanumeric() || "_-.".contains(character);
        for (key, name) in [("instance", &self.instance), ("processor", &self.processor)] {
            if !(1..=128).contains(&name.len()) || !name.chars().all(is_name_character) {
                return Err(format!("yamcs.{key} is {name:?}, expected 1 to 128 letters, digits and `_-.`"));
            }
        }
        self.parse_url().map(drop)
    }
}

/// Returns whether the command `name` is `prefix`, or is in the space system `prefix`.
pub(super) fn has_prefix(name: &str, prefix: &str) -> bool {
    name.strip_prefix(prefix.trim_end_matches('/')).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

/// Each command of Yamcs must belong to at most one port, since that decides its satellite.
pub(crate) fn check_command_prefixes(ports: &[CommandPort], has_yamcs: bool) -> Result<(), String> {
    let prefixes = Vec::from_iter(ports.iter().flat_map(|port| &port.yamcs_commands));
    if prefixes.is_empty() == has_yamcs {
        return Err("[yamcs] and a [[command]] table with yamcs_commands need each other".to_owned());
    }
    for (index, prefix) in prefixes.iter().enumerate() {
        if !prefix.starts_with('/') {
            return Err(format!("yamcs_commands has {prefix:?}, expected a qualified name such as \"/satellite\""));
        }
        if let Some(other) =
            prefixes[..index].iter().find(|other| has_prefix(prefix, other) || has_prefix(other, prefix))
        {
            return Err(format!("yamcs_commands has {other:?} and {prefix:?}, which overlap"));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use crate::GateConfig;
    use orbital_config::ConfigFile;

    #[test]
    fn reject_ambiguous_or_unprotected_configuration() {
        let valid = "version = 1\nyamcs = { url = 'http://127.0.0.1:1', instance = 'fleet' }\ncommand = [\n\
            { satellite = 1, input.udp = '127.0.0.1:2', yamcs_commands = ['/sat1'] },\n\
            { satellite = 10, input.udp = '127.0.0.1:3', yamcs_commands = ['/sat10/'] }]";
        let validate_text = |text: &str| toml::from_str::<GateConfig>(text).unwrap().validate_fields();
        assert_eq!(validate_text(valid), Ok(()));
        for (old, new, expected) in [
            ("/sat10/", "/sat1/burn", "overlap"),
            ("/sat10/", "/", "overlap"),
            ("/sat10/", "sat10", "qualified name"),
            ("http://127.0.0.1", "http://192.0.2.1", "https"),
            ("http://", "http://user:secret@", "credentials"),
            ("'fleet'", "'../fleet'", "yamcs.instance"),
            ("yamcs = ", "# ", "need each other"),
        ] {
            let message = validate_text(&valid.replace(old, new)).unwrap_err();
            assert!(message.contains(expected), "{new}: {message}");
        }
    }
}
