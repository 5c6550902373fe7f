//! Registry fields beyond those of the first format.
//!
//! A field that has its default value is encoded as nothing, in borsh and in JSON. Adding a field therefore changes the
//! bytes and the hash of no registry that does not use it. If any field is set, the registry's encoding starts with
//! [`EXTENSION_MARKER`], a `u32` count and that many pairs of a `u8` tag and a value, in ascending order of tag.

use crate::{derive::*, *};
use borsh::io;

/// A registry without extensions starts with its committee epoch, which is never `u32::MAX`: a snapshot holds one
/// handover per epoch.
pub(crate) const EXTENSION_MARKER: [u8; 4] = [0xff; 4];

macro_rules! define_extensions {
    ($($(#[$attribute:meta])* $tag:literal => $name:ident: $value_type:ty,)*) => {
        #[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct RegistryExtensions {
            $($(#[$attribute])* #[serde(skip_serializing_if = "is_default")] pub $name: $value_type,)*
        }

        impl BorshSerialize for RegistryExtensions {
            fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                let field_count = 0 $(+ u32::from(!is_default(&self.$name)))*;
                BorshSerialize::serialize(&field_count, writer)?;
                $(if !is_default(&self.$name) {
                    <(u8, &$value_type) as BorshSerialize>::serialize(&($tag, &self.$name), writer)?;
                })*
                Ok(())
            }
        }

        impl BorshDeserialize for RegistryExtensions {
            fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                let mut extensions = Self::default();
                let mut previous_tag = None;
                for _ in 0..u32::deserialize_reader(reader)? {
                    let tag = u8::deserialize_reader(reader)?;
                    let has_default_value = match tag {
                        $($tag => {
                            extensions.$name = BorshDeserialize::deserialize_reader(reader)?;
                            is_default(&extensions.$name)
                        })*
                        _ => return Err(create_error(format!("registry extension {tag} needs a newer program"))),
                    };
                    if has_default_value || previous_tag >= Some(tag) {
                        return Err(create_error(format!("registry extension {tag} is empty or out of order")));
                    }
                    previous_tag = Some(tag);
                }
                Ok(extensions)
            }
        }
    };
}

// Append only: tags ascend, and a tag and the encoding of its type never change.
define_extensions! {
    /// Idempotent commands that run whatever the target's clock and incarnation.
    0 => recovery_rules: Vec<RoutineRule>,
    1 => governance: GovernanceHistory,
    /// The current XTCE dictionary, then former ones. Only gateways store them, and no rule depends on their content.
    2 => dictionaries: Vec<BlobId>,
    3 => format: FleetFormat,
    4 => principal_limits: std::collections::BTreeMap<PrincipalId, PrincipalLimits>,
    /// The newest sets of endorsers, oldest first. A ruling accepts the endorsements of each.
    5 => endorser_sets: Vec<Endorsers>,
    /// The last key of each satellite that was retired in format 5 or later, and has not returned.
    6 => retired_satellites: std::collections::BTreeMap<NodeId, Ed25519PublicKey>,
}

pub const MAX_DICTIONARY_COUNT: usize = 16;

impl RegistryExtensions {
    /// Returns what a new order with `action` names as its dictionary.
    pub fn find_dictionary_digest(&self, action: &CommandAction) -> Option<Hash> {
        match action {
            CommandAction::Packet { .. } => self.dictionaries.first().map(|id| id.digest),
            _ => None,
        }
    }

    pub fn set_dictionary(&mut self, dictionary: BlobId) {
        self.dictionaries.retain(|former| *former != dictionary);
        self.dictionaries.insert(0, dictionary);
        self.dictionaries.truncate(MAX_DICTIONARY_COUNT);
    }
}

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Reads the value that follows [`EXTENSION_MARKER`], or returns the default if `reader` does not start with the marker.
/// Also returns the rest of the input. `owner` names the enclosing type in an error.
pub(crate) fn read_extension<T: BorshDeserialize + Default + PartialEq>(
    reader: &mut impl io::Read,
    owner: &'static str,
) -> io::Result<(T, impl io::Read)> {
    let prefix = <[u8; 4]>::deserialize_reader(reader)?;
    let mut unread_prefix = std::io::Cursor::new(prefix);
    let mut extension = T::default();
    if prefix == EXTENSION_MARKER {
        unread_prefix.set_position(EXTENSION_MARKER.len() as u64);
        extension = T::deserialize_reader(reader)?;
        if is_default(&extension) {
            return Err(create_error(format!("{owner} has the extension marker and no extension")));
        }
    }
    Ok((extension, io::Read::chain(unread_prefix, reader)))
}

fn create_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

impl BorshSerialize for Registry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            committee,
            centers,
            principals,
            hazard_table,
            contact_plan,
            proposers,
            governance_keys,
            governance_sequence,
            parameters,
            extensions,
        } = self;
        if !is_default(extensions) {
            BorshSerialize::serialize(&(EXTENSION_MARKER, extensions), writer)?;
        }
        BorshSerialize::serialize(&(committee, centers, principals, hazard_table, contact_plan, proposers), writer)?;
        BorshSerialize::serialize(&(governance_keys, governance_sequence, parameters), writer)
    }
}

impl BorshDeserialize for Registry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (extensions, mut reader) = read_extension(reader, "registry")?;
        let reader = &mut reader;
        Ok(Self {
            committee: BorshDeserialize::deserialize_reader(reader)?,
            centers: BorshDeserialize::deserialize_reader(reader)?,
            principals: BorshDeserialize::deserialize_reader(reader)?,
            hazard_table: BorshDeserialize::deserialize_reader(reader)?,
            contact_plan: BorshDeserialize::deserialize_reader(reader)?,
            proposers: BorshDeserialize::deserialize_reader(reader)?,
            governance_keys: BorshDeserialize::deserialize_reader(reader)?,
            governance_sequence: BorshDeserialize::deserialize_reader(reader)?,
            parameters: BorshDeserialize::deserialize_reader(reader)?,
            extensions,
        })
    }
}
