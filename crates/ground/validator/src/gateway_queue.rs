//! The messages that wait for one gateway's connection.
//!
//! The open commands can exceed any send buffer, and a gateway can ask for all of them again at any time. So each waits
//! here once, behind every other message and every cancellation, and their authors take turns.

use orbital_net::{Frame, SendError};
use orbital_protocol::{CommandAction, LogId, PrincipalId, ToGateway};
use std::collections::{BTreeMap, VecDeque};

const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// Holds a full share of the largest commands of three principals. Gateways that are sent one frame share its memory.
const MAX_BUNDLE_BYTES: usize = 512 << 20;

type BundleLocation = (LogId, u64);

#[derive(Default)]
pub(crate) struct GatewayQueue {
    messages: VecDeque<Frame>,
    message_bytes: usize,
    cancellations: BundleQueue,
    /// [`ToGateway::CancellationsRepeated`], which follows `cancellations`.
    confirmation: Option<Frame>,
    commands: BundleQueue,
}

impl GatewayQueue {
    /// `frame` encodes `message`. The queue is full only if the gateway has long stopped reading.
    pub fn push_message(&mut self, message: &ToGateway, frame: Frame) -> Result<(), SendError> {
        match message {
            ToGateway::Command(bundle) => {
                let action = bundle.get_command().map(|signed| &signed.order.action);
                let queue = match action {
                    Ok(CommandAction::Cancel { .. }) => &mut self.cancellations,
                    _ => &mut self.commands,
                };
                queue.push_bundle(bundle.leaf.client, (bundle.get_checkpoint().log, bundle.index), frame);
            }
            ToGateway::CancellationsRepeated => self.confirmation = Some(frame),
            _ => {
                self.message_bytes += frame.get_byte_count();
                self.messages.push_back(frame);
            }
        }
        let bundle_bytes = self.cancellations.byte_count + self.commands.byte_count;
        if self.message_bytes > MAX_MESSAGE_BYTES || bundle_bytes > MAX_BUNDLE_BYTES {
            Err(SendError::Full)
        } else {
            Ok(())
        }
    }

    pub fn pop_frame(&mut self) -> Option<Frame> {
        let message = self.messages.pop_front().inspect(|frame| self.message_bytes -= frame.get_byte_count());
        message
            .or_else(|| self.cancellations.pop_bundle())
            .or_else(|| self.confirmation.take())
            .or_else(|| self.commands.pop_bundle())
    }
}

#[derive(Default)]
struct BundleQueue {
    frames: BTreeMap<BundleLocation, Frame>,
    locations_by_author: BTreeMap<PrincipalId, VecDeque<BundleLocation>>,
    /// The keys of `locations_by_author`, in the order of their turns.
    authors: VecDeque<PrincipalId>,
    byte_count: usize,
}

impl BundleQueue {
    /// A bundle that is already queued keeps its position, and gets the newer proof.
    fn push_bundle(&mut self, author: PrincipalId, location: BundleLocation, frame: Frame) {
        self.byte_count += frame.get_byte_count();
        if let Some(previous) = self.frames.insert(location, frame) {
            self.byte_count -= previous.get_byte_count();
            return;
        }
        let locations = self.locations_by_author.entry(author).or_default();
        if locations.is_empty() {
            self.authors.push_back(author);
        }
        locations.push_back(location);
    }

    fn pop_bundle(&mut self) -> Option<Frame> {
        let author = self.authors.pop_front()?;
        let locations = self.locations_by_author.get_mut(&author).expect("an author in the rotation has a queue");
        let location = locations.pop_front().expect("an author in the rotation has a bundle");
        if locations.is_empty() {
            self.locations_by_author.remove(&author);
        } else {
            self.authors.push_back(author);
        }
        let frame = self.frames.remove(&location).expect("a queued location has a frame");
        self.byte_count -= frame.get_byte_count();
        Some(frame)
    }
}
