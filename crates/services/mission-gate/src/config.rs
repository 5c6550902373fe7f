//! `gate.toml`.

use crate::multicast::is_source_specific_v6;
use crate::yamcs::{YamcsConfig, check_command_prefixes};
use orbital_config::{ConfigFile, FormatVersion};
use orbital_frames::MAX_SPACECRAFT_ID;
use orbital_frames::tm::{FRAME_BYTES_RANGE, MAX_VIRTUAL_CHANNEL};
use orbital_protocol::NodeId;
use serde::{Deserialize, Deserializer, Serialize, de::Error};
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::num::{NonZeroU32, NonZeroU64};
use std::path::PathBuf;

/// The ports of one gate. Whoever may send to one of them logs entries and issues routine commands as the gate's principal.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GateConfig {
    pub version: FormatVersion,
    /// The disk space for digests that are not root-final. Default: 128 GiB.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_queue_bytes: Option<NonZeroU64>,
    /// Gives a hazardous packet the operator's signature at once, which saves that operator's `approve`. Off by default,
    /// because an approver who can send to a command port then gives both signatures; turn it on only if none can. See
    /// `journal/bug-command-port-has-no-sender.md`.
    #[serde(default)]
    pub sign_hazardous_commands: bool,
    /// The server whose command history the ports with [`CommandPort::yamcs_commands`] read and write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub yamcs: Option<YamcsConfig>,
    #[serde(default, rename = "command")]
    pub command_ports: Vec<CommandPort>,
    #[serde(default, rename = "telemetry")]
    pub telemetry_ports: Vec<TelemetryPort>,
}

/// A socket of the gate, written as `{ udp = "127.0.0.1:10025" }`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Endpoint {
    /// As an input, the gate receives at this address. As an output, it sends to it.
    Udp(#[serde(deserialize_with = "resolve_address")] SocketAddr),
    /// The gate accepts connections at this address.
    TcpServer(#[serde(deserialize_with = "resolve_address")] SocketAddr),
    /// The gate connects to this address, and reconnects.
    TcpClient(#[serde(deserialize_with = "resolve_address")] SocketAddr),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommandPort {
    /// The target of every telecommand of this port.
    pub satellite: NodeId,
    pub input: Endpoint,
    /// The hosts that may send. Empty: this machine only.
    #[serde(default)]
    pub allowed_hosts: Vec<IpAddr>,
    /// The numbers of the local users whose TCP connections may send. Empty: every user, since mission control often runs as
    /// another one than the gate. See `journal/bug-command-port-has-no-sender.md`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub allowed_users: Vec<u32>,
    /// Accepts UDP from other machines. Off by default, because a UDP source address can be forged; turn it on only
    /// if the network drops forged addresses. See `journal/mission-control-gate.md`.
    #[serde(default)]
    pub allow_remote_udp: bool,
    /// Lets each command run without waiting for the port's earlier ones. Off by default, because a routine command then
    /// overtakes a burn that was sent before it; turn it on for a port of urgent commands. See
    /// `journal/mission-gate-order.md`.
    #[serde(default)]
    pub unordered: bool,
    /// The validity window of each command, in mission seconds from its arrival.
    #[serde(default = "get_default_validity_s")]
    pub valid_for_s: u32,
    /// The qualified names of the commands, or of their space systems, that Yamcs sends to this port. The port then takes
    /// no other packet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub yamcs_commands: Vec<String>,
    /// The longest pause inside a packet over TCP, in wall time. Default: 500.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub packet_timeout_ms: Option<NonZeroU32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TelemetryPort {
    /// The origin of every packet of this port.
    pub satellite: NodeId,
    pub input: Endpoint,
    /// Where the packets are passed on to, unchanged.
    pub output: Option<Endpoint>,
    /// The hosts that may send to `input` or connect to `output`. Empty: this machine only.
    #[serde(default)]
    pub allowed_hosts: Vec<IpAddr>,
    /// The longest pause inside a packet over TCP, in wall time. Default: 30,000.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub packet_timeout_ms: Option<NonZeroU32>,
    /// Skips zero bytes between the packets of a TCP stream. Off by default, because the header of a packet with an
    /// APID below 256 and no secondary header starts with one; turn it on for a front end that pads other packets. See
    /// `journal/unaltered-input.md`.
    #[serde(default)]
    pub zero_fill: bool,
    /// `input` has TM transfer frames instead of bare packets.
    pub frames: Option<TelemetryFrames>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TelemetryFrames {
    pub spacecraft_id: u16,
    pub frame_bytes: usize,
    /// The channels whose packets are logged and passed on.
    pub virtual_channels: Vec<u8>,
    #[serde(default = "get_default_error_control")]
    pub has_error_control: bool,
}

fn get_default_error_control() -> bool {
    true
}

impl TelemetryFrames {
    fn validate_fields(&self) -> Result<(), String> {
        let Self { spacecraft_id, frame_bytes, virtual_channels, .. } = self;
        if *spacecraft_id > MAX_SPACECRAFT_ID {
            return Err(format!("frames.spacecraft_id is {spacecraft_id}, expected at most {MAX_SPACECRAFT_ID}"));
        }
        if !FRAME_BYTES_RANGE.contains(frame_bytes) {
            return Err(format!("frames.frame_bytes is {frame_bytes}, expected {FRAME_BYTES_RANGE:?}"));
        }
        if virtual_channels.iter().max().is_none_or(|channel| *channel > MAX_VIRTUAL_CHANNEL) {
            return Err(format!("frames.virtual_channels must list channels from 0 to {MAX_VIRTUAL_CHANNEL}"));
        }
        Ok(())
    }
}

/// Resolves `HOST:PORT` once, to an IPv4 address if the host has one.
fn resolve_address<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SocketAddr, D::Error> {
    let text = String::deserialize(deserializer)?;
    let addresses = text.to_socket_addrs().map_err(|error| D::Error::custom(format!("address `{text}`: {error}")))?;
    let mut address = addresses
        .min_by_key(SocketAddr::is_ipv6)
        .ok_or_else(|| D::Error::custom(format!("`{text}` has no IP address")))?;
    address.set_ip(address.ip().to_canonical());
    Ok(address)
}

fn get_default_validity_s() -> u32 {
    48 * 3600
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Udp(address) => write!(formatter, "udp {address}"),
            Self::TcpServer(address) => write!(formatter, "tcp_server {address}"),
            Self::TcpClient(address) => write!(formatter, "tcp_client {address}"),
        }
    }
}

pub(crate) fn is_host_allowed(allowed_hosts: &[IpAddr], source: SocketAddr) -> bool {
    let host = source.ip().to_canonical();
    if allowed_hosts.is_empty() {
        host.is_loopback()
    } else {
        allowed_hosts.iter().any(|allowed| allowed.to_canonical() == host)
    }
}

/// An address that other machines can reach, with no host allowed to use it, is a mistake.
fn check_listener(address: SocketAddr, allowed_hosts: &[IpAddr]) -> Result<(), String> {
    if address.ip().is_loopback() || !allowed_hosts.is_empty() {
        return Ok(());
    }
    Err(format!("{address} is not a loopback address, so allowed_hosts must list the hosts that may use it"))
}

/// Returns whether a packet can come from `host`, and a connection lead to it.
fn is_unicast(host: IpAddr) -> bool {
    !host.is_multicast() && host != Ipv4Addr::BROADCAST
}

fn check_transport(endpoint: Endpoint) -> Result<(), String> {
    match endpoint {
        Endpoint::TcpServer(address) | Endpoint::TcpClient(address) if !is_unicast(address.ip()) => {
            Err(format!("{endpoint} is a multicast or broadcast address, which needs udp"))
        }
        _ => Ok(()),
    }
}

fn check_input(input: Endpoint, allowed_hosts: &[IpAddr]) -> Result<(), String> {
    check_transport(input)?;
    let mut hosts = allowed_hosts.iter().map(IpAddr::to_canonical);
    if let Some(host) = hosts.find(|host| host.is_unspecified() || !is_unicast(*host)) {
        return Err(format!("allowed_hosts has {host}, which matches no sender; list the unicast address of each"));
    }
    match input {
        Endpoint::Udp(address) if is_source_specific_v6(address.ip()) => {
            Err(format!("{input} is a source-specific IPv6 multicast group, which the gate cannot join"))
        }
        Endpoint::Udp(address) | Endpoint::TcpServer(address) => check_listener(address, allowed_hosts),
        Endpoint::TcpClient(_) => Ok(()),
    }
}

impl ConfigFile for GateConfig {
    fn get_paths(&mut self) -> Vec<&mut PathBuf> {
        self.yamcs.iter_mut().filter_map(|yamcs| yamcs.credentials.as_mut()).collect()
    }

    fn validate_fields(&self) -> Result<(), String> {
        if self.command_ports.is_empty() && self.telemetry_ports.is_empty() {
            return Err("the file has no [[command]] and no [[telemetry]] table".to_owned());
        }
        self.yamcs.as_ref().map_or(Ok(()), YamcsConfig::validate_fields)?;
        check_command_prefixes(&self.command_ports, self.yamcs.is_some())?;
        for port in &self.command_ports {
            if matches!(port.input, Endpoint::Udp(address) if !is_unicast(address.ip())) {
                return Err(format!(
                    "{} is a multicast or broadcast address, and every gate that receives it would issue each telecommand",
                    port.input
                ));
            }
            check_input(port.input, &port.allowed_hosts)?;
            let is_local_server = matches!(port.input, Endpoint::TcpServer(address) if address.ip().is_loopback());
            if !port.allowed_users.is_empty() && !is_local_server {
                return Err(format!(
                    "allowed_users needs a tcp_server on a loopback address, and the input is {}",
                    port.input
                ));
            }
            if matches!(port.input, Endpoint::Udp(address) if !address.ip().is_loopback()) && !port.allow_remote_udp {
                return Err(format!(
                    "{} would take commands from other machines, whose UDP source address can be forged; use \
                     tcp_server or a tunnel to a loopback address, or set allow_remote_udp = true",
                    port.input
                ));
            }
        }
        for (index, port) in self.telemetry_ports.iter().enumerate() {
            check_input(port.input, &port.allowed_hosts)?;
            port.output.map_or(Ok(()), check_transport)?;
            port.frames.as_ref().map_or(Ok(()), TelemetryFrames::validate_fields)?;
            let shares_sender = |other: &TelemetryPort| {
                other.input == port.input && other.allowed_hosts.iter().any(|host| port.allowed_hosts.contains(host))
            };
            if matches!(port.input, Endpoint::Udp(address) if address.ip().is_multicast() && address.port() != 0)
                && self.telemetry_ports[..index].iter().any(shares_sender)
            {
                return Err(format!("two tables would log each packet of the multicast group {}", port.input));
            }
            if let Some(Endpoint::TcpServer(address)) = port.output {
                check_listener(address, &port.allowed_hosts)?;
            }
            // An output that reaches an input of the gate would log one packet forever, or uplink it.
            let inputs = self.telemetry_ports.iter().map(|port| port.input);
            let mut inputs = inputs.chain(self.command_ports.iter().map(|port| port.input));
            if let Some(output) = port.output.filter(|&output| inputs.any(|input| does_output_reach(output, input))) {
                return Err(format!("output {output} is also an input of the gate"));
            }
        }
        Ok(())
    }
}

fn does_output_reach(output: Endpoint, input: Endpoint) -> bool {
    let ((Endpoint::Udp(target), Endpoint::Udp(listener))
    | (Endpoint::TcpClient(target), Endpoint::TcpServer(listener))) = (output, input)
    else {
        return false;
    };
    let is_local = target.ip().is_loopback() || !is_unicast(target.ip());
    target == listener || (target.port() == listener.port() && listener.ip().is_unspecified() && is_local)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn validate_text(tables: &str) -> Result<(), String> {
        toml::from_str::<GateConfig>(&format!("version = 1\n{tables}")).unwrap().validate_fields()
    }

    #[test]
    fn require_explicit_consent_for_remote_sources() {
        let (tcp, udp) = (r#"{ tcp_server = "0.0.0.0:1" }"#, r#"{ udp = "0.0.0.0:1" }"#);
        let hosts = r#"allowed_hosts = ["192.0.2.1"]"#;
        let validate_port =
            |input: &str, keys: &str| validate_text(&format!("[[command]]\nsatellite = 1\ninput = {input}\n{keys}"));
        assert_eq!(validate_port(r#"{ udp = "127.0.0.1:1" }"#, ""), Ok(()));
        assert!(validate_port(tcp, "").unwrap_err().contains("allowed_hosts"));
        assert_eq!(validate_port(tcp, hosts), Ok(()));
        assert!(validate_port(r#"{ udp = "127.0.0.1:1" }"#, "allowed_users = [1]").unwrap_err().contains("tcp_server"));
        assert!(validate_port(udp, hosts).unwrap_err().contains("allow_remote_udp"));
        assert_eq!(validate_port(udp, &format!("{hosts}\nallow_remote_udp = true")), Ok(()));
    }

    #[test]
    fn reject_multicast_address_that_receives_nothing_or_everything_twice() {
        let format_table = |kind: &str, keys: &str| format!("[[{kind}]]\nsatellite = 1\n{keys}\n");
        let hosts = "allowed_hosts = ['127.0.0.1']";
        let group = format!("input.udp = '239.1.1.1:1'\n{hosts}");
        assert_eq!(validate_text(&format_table("telemetry", &group)), Ok(()));
        for (tables, expected) in [
            (format_table("command", &group), "would issue each telecommand"),
            (format_table("telemetry", &group).repeat(2), "two tables"),
            (format_table("telemetry", &group.replace("udp", "tcp_server")), "needs udp"),
            (format_table("telemetry", &format!("{group}\noutput.tcp_client = '239.1.1.2:1'")), "needs udp"),
            (format_table("telemetry", &group.replace("127.0.0.1", "239.1.1.1")), "matches no sender"),
            (format_table("telemetry", &group.replace("127.0.0.1", "0.0.0.0")), "matches no sender"),
            (format_table("telemetry", &group.replace("239.1.1.1", "[ff3e::8000:1]")), "source-specific"),
            (
                format_table("telemetry", &format!("input.udp = '0.0.0.0:1'\noutput.udp = '239.1.1.1:1'\n{hosts}")),
                "also an input",
            ),
        ] {
            let message = validate_text(&tables).unwrap_err();
            assert!(message.contains(expected), "{tables}: {message}");
        }
    }

    #[test]
    fn resolve_host_name() {
        let endpoint: Endpoint = toml::from_str(r#"udp = "localhost:1""#).unwrap();
        assert_eq!(endpoint, Endpoint::Udp("127.0.0.1:1".parse().unwrap()));
    }

    #[test]
    fn reject_output_that_loops_back() {
        let table =
            "[[telemetry]]\nsatellite = 1\ninput = { udp = \"127.0.0.1:1\" }\noutput = { udp = \"127.0.0.1:1\" }";
        assert!(validate_text(table).unwrap_err().contains("also an input"));
    }

    #[test]
    fn allow_only_listed_hosts_or_else_loopback() {
        let [local, remote, mapped] =
            ["127.0.0.1:1", "192.0.2.1:1", "[::ffff:192.0.2.1]:1"].map(|text| text.parse().unwrap());
        assert!(is_host_allowed(&[], local) && !is_host_allowed(&[], remote));
        assert!(is_host_allowed(&[remote.ip()], mapped) && !is_host_allowed(&[remote.ip()], local));
    }
}
