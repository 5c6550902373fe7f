//! Who proposes in a view, how a proposer signs, and the order of proposers for a contact plan.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_contact_plan::{ContactPlan, Topology};
use orbital_protocol::{codec::hash_value, *};

/// How many ranks ahead of its view a satellite may complain.
pub(crate) const MAX_RANK_STEP: u16 = 5;
/// At most this many gateways precede each satellite in the order, so that one complaint can skip them all.
const MAX_GATEWAY_RUN: usize = 3;
/// The number of start times at which [`order_proposers`] measures each candidate.
const SAMPLE_COUNT: u64 = 24;
/// [`order_proposers`] measures the whole path to finality for this many of the best-connected satellites.
const MEASURED_SATELLITE_COUNT: usize = 32;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Proposer {
    /// A quorum of the gateways.
    Sequencer,
    Node(NodeId),
}

impl Proposer {
    /// Ranks above the length of [`Registry::proposers`] wrap around. A satellite has a rank only once it votes.
    pub fn select(registry: &Registry, view: View) -> Self {
        let Some(index) = usize::from(view.rank).checked_sub(1) else { return Self::Sequencer };
        let committee = &registry.committee;
        if committee.candidates.is_empty() {
            return Self::Node(registry.proposers[index % registry.proposers.len()]);
        }
        let has_rank = |node: &NodeId| node.is_center() || committee.get_index(*node).is_some();
        let mut proposers = Vec::from_iter(registry.proposers.iter().copied().filter(has_rank));
        if proposers.is_empty() {
            proposers.extend(committee.members.iter().map(|member| member.id));
        }
        Self::Node(proposers[index % proposers.len()])
    }

    /// Lists the proposers of `view` and of the ranks that a complaint can reach from it.
    pub(crate) fn list_candidates(registry: &Registry, view: View) -> impl Iterator<Item = Self> {
        (view.rank..=view.rank.saturating_add(MAX_RANK_STEP))
            .map(move |rank| Self::select(registry, View { rank, ..view }))
    }

    /// Returns a node of the contact plan that stands for this proposer. The WAN makes all centers equivalent.
    pub(crate) fn get_location(self, registry: &Registry) -> NodeId {
        match self {
            Self::Sequencer => registry.list_active_centers().next().unwrap_or(NodeId::FIRST_CENTER),
            Self::Node(node) => node,
        }
    }
}

pub(crate) fn has_sequencer(registry: &Registry) -> bool {
    registry.parameters.has_sequencer && registry.parameters.has_wan
}

/// Returns the view in which a committee starts, given the registry of its base.
pub fn get_first_view(registry: &Registry) -> View {
    View { term: 0, rank: u16::from(!has_sequencer(registry)) }
}

/// Returns the smallest size at which two quorums of gateways share an honest one, such as 4 of 6.
pub const fn compute_sequencer_quorum(gateway_count: usize) -> usize {
    compute_minimal_quorum_size(gateway_count)
}

/// A proposer's signature.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Authorization {
    Node(BlsSignature),
    /// `signers` indexes [`Registry::centers`].
    Sequencer {
        signers: Bitmap,
        signature: BlsSignature,
    },
}

impl Authorization {
    /// Aggregates the signatures of distinct gateways without verifying them.
    pub fn aggregate(context: &CryptoContext, registry: &Registry, shares: &[(NodeId, BlsSignature)]) -> Option<Self> {
        let find_index = |share: &(NodeId, _)| registry.centers.keys().position(|&center| center == share.0);
        let indexes: Vec<_> = shares.iter().map(find_index).collect::<Option<_>>()?;
        let signature = context.scheme.aggregate_bls(&shares.iter().map(|share| share.1).collect::<Vec<_>>())?;
        Some(Self::Sequencer { signers: Bitmap::from_indexes(registry.centers.len(), indexes), signature })
    }

    pub fn verify(
        &self,
        context: &CryptoContext,
        registry: &Registry,
        proposer: Proposer,
        message: Hash,
    ) -> Result<(), CertificateError> {
        let (group, signature) = self.select_signers(registry, proposer, message)?;
        verify_groups(context, &[group], &signature)
    }

    /// Returns the keys that the signature must match, if they can sign for `proposer`.
    pub(crate) fn select_signers<'a>(
        &self,
        registry: &'a Registry,
        proposer: Proposer,
        message: Hash,
    ) -> Result<(BlsGroup<'a>, BlsSignature), CertificateError> {
        let (keys, signature) = match (self, proposer) {
            (Self::Node(signature), Proposer::Node(node)) => {
                (vec![&registry.get_node_keys(node).ok_or(CertificateError::InvalidSigner)?.bls], signature)
            }
            (Self::Sequencer { signers, signature }, Proposer::Sequencer) => {
                let centers = Vec::from_iter(registry.centers.values());
                let signers = signers.select_members(&centers)?;
                // The first quorum is the one that 10e8ad4 checks. Anyone can sign for a retired gateway, hence the second.
                check_signer_count(signers.len(), compute_sequencer_quorum(centers.len()))?;
                check_signer_count(
                    signers.iter().filter(|center| !center.is_retired()).count(),
                    compute_sequencer_quorum(registry.list_active_centers().count().max(1)),
                )?;
                (signers.iter().map(|center| &center.gateway.bls).collect(), signature)
            }
            _ => return Err(CertificateError::InvalidSigner),
        };
        Ok((BlsGroup { keys, message }, *signature))
    }
}

pub(crate) fn verify_groups(
    context: &CryptoContext,
    groups: &[BlsGroup<'_>],
    signature: &BlsSignature,
) -> Result<(), CertificateError> {
    context.scheme.verify_bls_aggregate(groups, signature).then_some(()).ok_or(CertificateError::InvalidSignature)
}

/// Returns the value for [`Registry::proposers`]: gateways and satellites, those first that finalize a center's entry soonest
/// under `plan`. `seed` breaks ties.
pub fn order_proposers(
    plan: &ContactPlan,
    satellites: &[NodeId],
    centers: &[NodeId],
    has_wan: bool,
    seed: u64,
) -> Vec<NodeId> {
    let topology = Topology::new(plan, satellites.iter().copied(), centers.iter().copied(), has_wan);
    let contacts = plan.get_contacts();
    let first_start = contacts.first().map_or(MissionTime::ZERO, |contact| contact.start);
    let last_end = contacts.iter().map(|contact| contact.end).max().unwrap_or(first_start);
    // The last third of the plan is left for the samples to finish in.
    let sample_step_ms = last_end.get_ms_since(first_start) / 3 * 2 / SAMPLE_COUNT;
    // With a WAN one center stands for all.
    let origins = &centers[..if has_wan { centers.len().min(1) } else { centers.len() }];
    let samples: Vec<_> = (0..SAMPLE_COUNT)
        .flat_map(|index| origins.iter().map(move |&origin| (origin, first_start.add_ms(index * sample_step_ms))))
        .map(|(origin, start)| (origin, start, topology.compute_arrivals(origin, start)))
        .collect();
    let quorum_size = compute_quorum_size(satellites.len());

    // The sum of squares weighs the slow samples, since the p99 wait is what counts.
    let compute_cost = |candidate: NodeId, includes_voting: bool| -> u128 {
        let compute_wait_ms = |(origin, start, arrivals): &(NodeId, MissionTime, orbital_contact_plan::NodeTimes)| {
            let mut end = arrivals.get(&candidate).copied();
            if includes_voting {
                end = end.and_then(|time| topology.compute_quorum_time(candidate, *origin, time, quorum_size, 2));
            }
            end.unwrap_or(last_end).get_ms_since(*start)
        };
        samples.iter().map(|sample| u128::from(compute_wait_ms(sample) / 1000).pow(2)).sum()
    };
    let sort_candidates = |candidates: &mut [NodeId], includes_voting: bool| {
        candidates.sort_by_cached_key(|&candidate| {
            (compute_cost(candidate, includes_voting), hash_value("orbital/1/proposer-order", &(seed, candidate)))
        });
    };
    let mut order = satellites.to_vec();
    sort_candidates(&mut order, false);
    order.splice(0..0, centers.iter().copied());
    let measured_count = order.len().min(centers.len() + MEASURED_SATELLITE_COUNT);
    sort_candidates(&mut order[..measured_count], true);
    limit_gateway_runs(order)
}

/// Moves satellites forward, so that the root never depends on a long run of gateways.
fn limit_gateway_runs(mut order: Vec<NodeId>) -> Vec<NodeId> {
    for end in MAX_GATEWAY_RUN..order.len() {
        if order[end - MAX_GATEWAY_RUN..=end].iter().all(|node| node.is_center())
            && let Some(offset) = order[end..].iter().position(|node| node.is_satellite())
        {
            order[end..=end + offset].rotate_right(1);
        }
    }
    order
}
