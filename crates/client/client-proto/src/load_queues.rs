//! The images of unrelated commands that share a load's uplinks.

use crate::Client;
use crate::run_evidence::{STATUS_TIMEOUT, get_image};
use futures::future::join_all;
use orbital_forecast::{LinkReports, PrecedingImages, count_unsent_bytes};
use orbital_protocol::gateway::{GatewayRequest, GatewayResponse, QueuedLoad};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// The loads of each target, in the order of their transfer.
pub(crate) struct LoadQueues {
    queues: BTreeMap<NodeId, Vec<QueuedLoad>>,
    /// The images that the forecast has as its own, or has counted ahead of one of those.
    counted_images: BTreeSet<(NodeId, BlobId)>,
}

impl Client {
    /// Asks the gateways that have sent `link_reports` about the targets of the loads among `orders`.
    pub(crate) async fn fetch_load_queues(&self, orders: &[&CommandOrder], link_reports: &LinkReports) -> LoadQueues {
        let counted_images =
            BTreeSet::from_iter(orders.iter().filter_map(|order| Some((order.satellite, get_image(order)?))));
        let request = &GatewayRequest::ListLoads(counted_images.iter().map(|(target, _)| *target).collect());
        let list_loads = |center| async move {
            match self.limit_time(STATUS_TIMEOUT, self.query_gateway(center, request)).await {
                Some(Ok(GatewayResponse::Loads(loads))) => loads,
                _ => Vec::new(),
            }
        };
        let gateways = link_reports.iter().filter(|(_, report)| report.is_some() && !counted_images.is_empty());
        let centers = Vec::from_iter(gateways.map(|(center, _)| *center));
        let mut queues = BTreeMap::<_, Vec<_>>::new();
        for loads in join_all(centers.into_iter().map(list_loads)).await {
            // A gateway that has restarted, or has no WAN, lacks some loads.
            for loads in loads.chunk_by(|left, right| left.order.satellite == right.order.satellite) {
                let queue = queues.entry(loads[0].order.satellite).or_default();
                if loads.len() > queue.len() {
                    *queue = loads.to_vec();
                }
            }
        }
        LoadQueues { queues, counted_images }
    }
}

impl LoadQueues {
    /// Returns the images ahead of that of `order` that no earlier call has returned.
    pub fn take_preceding_images(
        &mut self,
        id: CommandId,
        order: &CommandOrder,
        reports: &LinkReports,
    ) -> PrecedingImages {
        let mut preceding = PrecedingImages::default();
        let Some(queue) = get_image(order).and(self.queues.get(&order.satellite)) else { return preceding };
        // No gateway has ranked an unreleased load. It overtakes those that are due only after its last start time.
        let is_ranked = queue.iter().any(|load| load.order.id == id && load.is_released);
        let earlier_loads = queue.iter().take_while(|load| load.order.id != id);
        for load in earlier_loads.filter(|load| is_ranked || load.order.start_time <= order.get_start_deadline()) {
            if let Some(image) = load.order.image
                && self.counted_images.insert((order.satellite, image))
            {
                let bytes =
                    if load.is_released { &mut preceding.released_bytes } else { &mut preceding.unreleased_bytes };
                *bytes = bytes.saturating_add(count_unsent_bytes(reports, order.satellite, image));
            }
        }
        preceding
    }
}
