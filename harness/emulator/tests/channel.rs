use orbital_config::{ClockConfig, ConfigFile, EmulatorConfig, FormatVersion, LinkConditions, RadioAddress};
use orbital_contact_plan::ContactPlan;
use orbital_emulator::{Channel, ChannelEvent, Emulator, PassRecord};
use orbital_link::modem::{Carrier, FromModem, MAX_PACKET_SIZE, ModemPacket, ToModem};
use orbital_protocol::{MissionTime, NodeId};
use std::net::UdpSocket;
use std::time::Duration;

/// Sends `datagrams` as (time in ms, size) from node 1 to node 2, and returns all events with their times.
fn run_channel(plan: &str, conditions: LinkConditions, datagrams: &[(u64, usize)]) -> Vec<(u64, ChannelEvent)> {
    let mut channel = Channel::new(&ContactPlan::parse(plan).unwrap(), conditions, 1);
    let mut events = Vec::new();
    let mut collect_events = |channel: &mut Channel, end_ms: u64| {
        while let Some(now) = channel.get_deadline().filter(|deadline| deadline.0 <= end_ms) {
            events.extend(std::iter::from_fn(|| channel.poll_event(now)).map(|event| (now.0, event)));
        }
    };
    for &(time_ms, size) in datagrams {
        collect_events(&mut channel, time_ms);
        channel.send_datagram(MissionTime(time_ms), NodeId(1), NodeId(2), vec![0; size]);
    }
    collect_events(&mut channel, u64::MAX);
    events
}

fn collect_arrivals(events: &[(u64, ChannelEvent)]) -> Vec<(u64, &[u8])> {
    (events.iter())
        .filter_map(|(time_ms, event)| match event {
            ChannelEvent::Datagram { datagram, .. } => Some((*time_ms, &datagram[..])),
            _ => None,
        })
        .collect()
}

fn collect_arrival_sizes(events: &[(u64, ChannelEvent)]) -> Vec<(u64, usize)> {
    collect_arrivals(events).into_iter().map(|(time_ms, datagram)| (time_ms, datagram.len())).collect()
}

#[test]
fn cap_rate_and_cut_at_end_of_contact() {
    let conditions = LinkConditions { delay_ms: 20, ..Default::default() };
    let datagrams = [(9_999, 10), (10_000, 100), (10_000, 200), (13_500, 100), (13_500, 100), (14_000, 10)];
    let events = run_channel("a contact +10 +14 1 2 100\na contact +0 +99 2 1 100", conditions, &datagrams);
    assert_eq!(collect_arrival_sizes(&events), [(11_020, 100), (13_020, 200), (14_020, 50)]);
    let expected = PassRecord { sender: 1, receiver: 2, start_ms: 10_000, end_ms: 14_000, sent_bytes: 500 };
    assert!(events.contains(&(14_000, ChannelEvent::PassEnded(expected))));
}

#[test]
fn merge_overlapping_contacts_into_one_pass() {
    let plan = "a contact +0 +10 1 2 100\na contact +10 +20 1 2 100\na contact +15 +30 1 2 200";
    let events = run_channel(plan, LinkConditions::default(), &[(14_000, 300)]);
    let rates: Vec<_> = (events.iter())
        .filter_map(|(time_ms, event)| match event {
            ChannelEvent::Carrier { bytes_per_s, .. } => Some((*time_ms, *bytes_per_s)),
            _ => None,
        })
        .collect();
    assert_eq!(rates, [(0, Some(100)), (15_000, Some(200)), (30_000, None)]);
    assert_eq!(collect_arrival_sizes(&events), [(16_000, 300)]);
}

#[test]
fn keep_end_and_add_passes_when_plan_is_replaced() {
    let [old_plan, new_plan] = ["+0 +10 1 3", "+20 +30 1 4"]
        .map(|contact| ContactPlan::parse(&format!("a contact +0 +10 1 2 100\na contact {contact} 100")).unwrap());
    let mut channel = Channel::new(&old_plan, LinkConditions::default(), 1);
    channel.replace_plan(MissionTime(4000), &new_plan);
    let passes: Vec<_> = std::iter::from_fn(|| channel.poll_event(MissionTime(99_000)))
        .filter_map(|event| match event {
            ChannelEvent::PassEnded(record) => Some((record.receiver, record.start_ms, record.end_ms)),
            _ => None,
        })
        .collect();
    assert_eq!(passes, [(3, 0, 4000), (2, 0, 10_000), (4, 20_000, 30_000)]);
}

#[test]
fn drop_datagrams_beyond_queue_limit() {
    let events = run_channel("a contact +0 +1000 1 2 100", LinkConditions::default(), &[(0, 100); 500]);
    assert_eq!(collect_arrivals(&events).len(), 31);
}

#[test]
fn apply_loss_and_bit_error_rates() {
    let conditions = LinkConditions { delay_ms: 0, loss: 0.2, bit_error_rate: 1e-3 };
    let datagrams: Vec<_> = (0..10_000).map(|index| (index * 1000, 125)).collect();
    let events = run_channel("a contact +0 +10000 1 2 1000", conditions, &datagrams);
    let arrivals = collect_arrivals(&events);
    let flip_count: u32 = arrivals.iter().flat_map(|(_, datagram)| *datagram).map(|byte| byte.count_ones()).sum();
    assert!((7_800..8_200).contains(&arrivals.len()), "{} arrivals", arrivals.len());
    assert!((7_600..8_400).contains(&flip_count), "{flip_count} flipped bits");
    assert_eq!(events, run_channel("a contact +0 +10000 1 2 1000", conditions, &datagrams));
}

#[test]
fn carry_datagram_over_udp_only_in_contact_direction() {
    let directory = tempfile::tempdir().unwrap();
    let plan = directory.path().join("plan.ionrc");
    let clock = directory.path().join("clock.toml");
    std::fs::write(&plan, "a contact +0 +100000 1 2 100000").unwrap();
    ClockConfig::start_after(Duration::ZERO, 1.0).write_file(&clock).unwrap();
    let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let radios = (1..)
        .zip(&sockets)
        .map(|(node, socket)| RadioAddress { node: NodeId(node), address: socket.local_addr().unwrap() });
    let config = EmulatorConfig {
        version: FormatVersion,
        listen: "127.0.0.1:0".parse().unwrap(),
        clock,
        plan,
        data_directory: directory.path().join("data"),
        seed: 1,
        link: LinkConditions::default(),
        stations: None,
        frames: None,
        radios: radios.collect(),
    };
    let mut emulator = Emulator::open(&config).unwrap();
    for (socket, peer) in [(&sockets[1], 1), (&sockets[0], 2)] {
        socket.set_nonblocking(true).unwrap();
        let packet = ToModem::Datagram { peer: NodeId(peer), datagram: vec![7] };
        socket.send_to(&packet.encode_packet(), emulator.get_address().unwrap()).unwrap();
    }

    let mut received = [Vec::new(), Vec::new()];
    let expected = FromModem::Datagram { peer: NodeId(1), datagram: vec![7] };
    for _ in 0..200 {
        emulator.run_iteration().unwrap();
        let mut buffer = [0; MAX_PACKET_SIZE];
        for (socket, packets) in sockets.iter().zip(&mut received) {
            while let Ok(size) = socket.recv(&mut buffer) {
                packets.push(FromModem::decode_packet(&buffer[..size]).unwrap());
            }
        }
        if received[1].contains(&expected) {
            break;
        }
    }
    assert!(received[1].contains(&expected));
    received[0].dedup();
    assert_eq!(received[0], [FromModem::Status { carriers: vec![Carrier { peer: NodeId(2), bytes_per_s: 100_000 }] }]);
}
