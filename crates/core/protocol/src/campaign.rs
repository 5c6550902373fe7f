//! Campaigns: orders that are reviewed and approved together. A campaign's identifier is that of its last order.

use crate::*;

pub const MAX_CAMPAIGN_COMMAND_COUNT: usize = 2000;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CampaignError {
    #[error("{0} is not the identifier of a campaign; `orbital campaign list` shows those")]
    NotACampaign(CommandId),
    #[error("the orders do not form the campaign at index {0}")]
    BrokenLink(u16),
}

/// Checks that `orders` are exactly those of campaign `id`, in order.
pub fn verify_campaign(id: CommandId, orders: &[&CommandOrder]) -> Result<(), CampaignError> {
    let last = orders.last().filter(|last| last.compute_id() == id);
    let last_link = last.and_then(|last| last.get_final_campaign_link()).ok_or(CampaignError::NotACampaign(id))?;
    let mut previous = None;
    for (order, index) in orders.iter().zip(0..) {
        let expected = CampaignLink { index, previous, ..last_link.clone() };
        if order.extensions.campaign.as_deref() != Some(&expected) || index >= expected.command_count {
            return Err(CampaignError::BrokenLink(index));
        }
        previous = Some(order.compute_id());
    }
    Ok(())
}

impl CommandOrder {
    /// Returns the order's link if it is the last of a campaign.
    pub fn get_final_campaign_link(&self) -> Option<&CampaignLink> {
        let link = self.extensions.campaign.as_deref()?;
        (usize::from(link.index) < MAX_CAMPAIGN_COMMAND_COUNT && link.index + 1 == link.command_count).then_some(link)
    }
}

/// Splits `entries` into the fewest submissions, in order.
pub fn split_submissions(entries: impl IntoIterator<Item = Entry>) -> Vec<Vec<Entry>> {
    let mut submissions = Vec::<Vec<Entry>>::new();
    let mut last_bytes = 0;
    for entry in entries {
        let size = codec::get_encoded_size(&entry);
        last_bytes += size;
        match submissions.last_mut() {
            Some(last) if last_bytes <= MAX_SUBMISSION_BYTES && last.len() < MAX_SUBMISSION_ENTRY_COUNT => {
                last.push(entry)
            }
            _ => {
                submissions.push(vec![entry]);
                last_bytes = size;
            }
        }
    }
    submissions
}
