//! The approvals that clients have announced. They are kept only in memory, and affect no delivery.

use orbital_protocol::{CommandId, PrincipalId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

/// A client has logged its approval by then, or has failed.
const LIFETIME: Duration = Duration::from_secs(120);
/// Per principal. A server announces for all of its users. The oldest announcements leave first.
const MAX_COMMAND_COUNT: usize = 65_536;

struct Announcement {
    nonce: [u8; 16],
    received_at: Instant,
    /// Never empty.
    commands: Vec<CommandId>,
}

#[derive(Default)]
pub struct AnnouncedApprovals(BTreeMap<PrincipalId, VecDeque<Announcement>>);

impl AnnouncedApprovals {
    /// Answers [`orbital_net::gateway::GatewayRequest::AnnounceApproval`].
    pub fn handle_announcement(
        &mut self,
        now: Instant,
        (principal, nonce): (PrincipalId, [u8; 16]),
        commands: Vec<CommandId>,
        rivals: Vec<CommandId>,
    ) -> Vec<CommandId> {
        for (owner, announcements) in &mut self.0 {
            announcements
                .retain(|other| now - other.received_at < LIFETIME && (*owner, other.nonce) != (principal, nonce));
        }
        let mut rivals = BTreeSet::from_iter(rivals);
        let announced = self.0.values().flatten().flat_map(|other| &other.commands);
        let announced_rivals = announced.filter_map(|command| rivals.take(command)).collect();
        let own = self.0.entry(principal).or_default();
        own.extend((!commands.is_empty()).then_some(Announcement { nonce, received_at: now, commands }));
        let mut command_count: usize = own.iter().map(|announcement| announcement.commands.len()).sum();
        while command_count > MAX_COMMAND_COUNT {
            command_count -= own.pop_front().expect("the count is that of the announcements").commands.len();
        }
        announced_rivals
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::Hash;

    const BURN: CommandId = Hash([1; 32]);
    const FIRST_CLIENT: (PrincipalId, [u8; 16]) = (PrincipalId(1), [0; 16]);

    fn is_burn_announced(approvals: &mut AnnouncedApprovals, now: Instant) -> bool {
        approvals.handle_announcement(now, (PrincipalId(1), [1; 16]), Vec::new(), vec![BURN]) == [BURN]
    }

    #[test]
    fn keep_announcement_until_its_withdrawal_or_expiry() {
        let (mut approvals, now) = (AnnouncedApprovals::default(), Instant::now());
        for _ in 0..2 {
            assert_eq!(approvals.handle_announcement(now, FIRST_CLIENT, vec![BURN], vec![BURN]), []);
        }
        approvals.handle_announcement(now, (PrincipalId(2), FIRST_CLIENT.1), Vec::new(), Vec::new());
        assert!(is_burn_announced(&mut approvals, now));
        approvals.handle_announcement(now, FIRST_CLIENT, Vec::new(), Vec::new());
        assert!(!is_burn_announced(&mut approvals, now));
        approvals.handle_announcement(now, FIRST_CLIENT, vec![BURN], Vec::new());
        assert!(is_burn_announced(&mut approvals, now + LIFETIME / 2));
        assert!(!is_burn_announced(&mut approvals, now + LIFETIME));
    }

    #[test]
    fn evict_only_announcements_of_the_principal_that_exceeds_its_limit() {
        let (mut approvals, now) = (AnnouncedApprovals::default(), Instant::now());
        approvals.handle_announcement(now, FIRST_CLIENT, vec![BURN], Vec::new());
        for (principal, is_kept) in [(PrincipalId(2), true), (FIRST_CLIENT.0, false)] {
            approvals.handle_announcement(
                now,
                (principal, [2; 16]),
                vec![Hash([2; 32]); MAX_COMMAND_COUNT],
                Vec::new(),
            );
            assert_eq!(is_burn_announced(&mut approvals, now), is_kept);
        }
    }
}
