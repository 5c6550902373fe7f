//! The keys that clients have had. The root state holds only the current ones.

use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

pub(crate) struct KeyHistory {
    context: CryptoContext,
    /// Newest last.
    keys: BTreeMap<PrincipalId, Vec<Ed25519PublicKey>>,
    governance_keys: Vec<GovernanceKeys>,
    /// The sequence numbers of the root-final operations that no audited log has shown yet.
    unseen_operations: BTreeSet<u64>,
}

impl KeyHistory {
    pub fn new(context: CryptoContext, genesis: &Registry, current: &Registry) -> Self {
        let unseen_operations = (genesis.governance_sequence..current.governance_sequence).collect();
        let mut history = Self { context, keys: BTreeMap::new(), governance_keys: Vec::new(), unseen_operations };
        for registry in [genesis, current] {
            history.governance_keys.push(registry.governance_keys.clone());
            registry.principals.iter().for_each(|(id, principal)| history.add_key(*id, principal.key));
            registry
                .centers
                .iter()
                .for_each(|(id, center)| history.add_key(PrincipalId::from_gateway(*id), center.gateway.ed25519));
        }
        history
    }

    /// False while a governance operation may have been logged by another center, with keys that are unknown here.
    pub fn is_complete(&self) -> bool {
        self.unseen_operations.is_empty()
    }

    pub fn add_keys_from_governance(&mut self, submission: &Submission) {
        for entry in &submission.entries {
            let Entry::Governance(governance) = entry else { continue };
            if !self.governance_keys.iter().any(|keys| governance.verify(&self.context, keys).is_ok()) {
                continue;
            }
            self.unseen_operations.remove(&governance.operation.sequence);
            for action in &governance.operation.actions {
                match action {
                    GovernanceAction::SetPrincipal { id, principal } => self.add_key(*id, principal.key),
                    GovernanceAction::SetGateway { center, keys }
                    | GovernanceAction::AddCenter { center, gateway: keys, .. } => {
                        self.add_key(PrincipalId::from_gateway(*center), keys.ed25519);
                    }
                    GovernanceAction::SetGovernanceKeys { keys } if !self.governance_keys.contains(keys) => {
                        self.governance_keys.push(keys.clone());
                    }
                    _ => {}
                }
            }
        }
    }

    /// Checks all submissions in one batch, each under the key of its client that verified last.
    pub fn verify_batch<'a>(&self, submissions: impl Iterator<Item = &'a SignedSubmission>) -> bool {
        let create_claim = |signed: &SignedSubmission| {
            let key = self.keys.get(&signed.submission.client)?.last()?;
            Some(self.context.create_claim(key, &signed.submission, &signed.signature))
        };
        let claims: Option<Vec<_>> = submissions.filter(|signed| !signed.is_closing()).map(create_claim).collect();
        claims.is_some_and(|claims| self.context.scheme.verify_ed25519(&claims))
    }

    /// Checks one submission under every key that its client has had.
    pub fn verify_submission(&mut self, signed: &SignedSubmission) -> bool {
        let Some(keys) = self.keys.get_mut(&signed.submission.client) else { return signed.is_closing() };
        let is_signer =
            |key: &Ed25519PublicKey| self.context.verify_ed25519(key, &signed.submission, &signed.signature);
        keys.iter().rposition(is_signer).map(|index| keys[index..].rotate_left(1)).is_some()
    }

    fn add_key(&mut self, client: PrincipalId, key: Ed25519PublicKey) {
        let keys = self.keys.entry(client).or_default();
        if !keys.contains(&key) {
            keys.push(key);
        }
    }
}
