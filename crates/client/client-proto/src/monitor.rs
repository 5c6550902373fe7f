//! Keeps the root head fresh, compares certificates and spreads fork evidence.

use crate::channel::{Channel, expect_response};
use crate::machine::Scheduler;
use crate::query::{Agreement, Query, count_voters};
use crate::session::ValidatorSlot;
use crate::trust::LogAudit;
use crate::{Client, ClientError};
use futures::future::{join, join_all};
use orbital_protocol::ledger::Request;
use orbital_protocol::{CheckpointCertificate, LogId, NodeId, SignedGovernance};
use rand::seq::IteratorRandom;
use std::sync::Arc;
use std::time::Duration;

/// Every client runs this task, and in each interval one of a session's clients does the work.
pub(crate) fn run_monitor(client: &Client) -> impl Future<Output = ()> + use<> {
    let state = Arc::downgrade(&client.0);
    let scheduler = client.0.scheduler.clone();
    let clock = client.get_session().0.clock.clone();
    let interval = client.get_timeouts().monitor_interval;
    async move {
        loop {
            Scheduler::sleep_until(&scheduler, &clock, clock().saturating_add(interval)).await;
            let Some(client) = state.upgrade().map(Client) else { return };
            let session = client.get_session();
            {
                let mut next_time = session.0.next_monitor_time.lock();
                if clock() < *next_time {
                    continue;
                }
                *next_time = clock() + interval / 2;
            }
            let slot = session.0.validators.values().flatten().choose(&mut *session.0.random.lock());
            let exchange_state = async {
                if let Some(slot) = slot
                    && let Err(error) = client.exchange_state(slot).await
                {
                    session.record_failure(&slot.address, &error);
                }
            };
            client.limit_time(client.get_timeouts().request, join(exchange_state, client.audit_certificates())).await;
        }
    }
}

fn create_head_query(center: NodeId) -> Query {
    Query {
        center,
        log: None,
        agreement: Agreement::OneHonest,
        server_wait: Duration::ZERO,
        asks_all: false,
        spans_epochs: false,
        is_broadcast: false,
    }
}

impl Client {
    /// Takes the newest root head from `center` and from every other center that responds promptly. While `center` is
    /// down, any other center suffices.
    pub async fn refresh_head(&self, center: NodeId) -> Result<(), ClientError> {
        let other_centers = self.get_session().0.validators.keys().filter(|other| **other != center);
        let other_timeout = self.get_timeouts().failover * 20;
        let refresh_others =
            join_all(other_centers.map(|other| self.limit_time(other_timeout, self.refresh_head_from(*other))));
        let fetch_head = |channel: Arc<Channel>| async move { self.fetch_head(&channel).await };
        let (result, other_results) =
            join(self.query_with_mirrors(create_head_query(center), fetch_head, || true), refresh_others).await;
        // The head from which the query started may not have shown that the center without an address is retired.
        let result = match result {
            Err(ClientError::UnknownCenter(_))
                if self.get_session().get_head().state.registry.is_center_retired(center) =>
            {
                Ok(())
            }
            result => result.map(drop),
        };
        let mut other_errors = other_results.into_iter().flatten().filter_map(Result::err);
        other_errors.find(|error| matches!(error, ClientError::ConflictingHeads { .. })).map_or(result, Err)
    }

    /// Takes the newest root head that an honest validator of `center` has.
    pub async fn refresh_head_from(&self, center: NodeId) -> Result<(), ClientError> {
        let query = create_head_query(center);
        self.query_validators(query, |channel| async move { self.fetch_head(&channel).await }).await.map(drop)
    }

    /// Takes the root head and the witnessed anchors of every validator of every center, since a single one may hold the
    /// last copy. Returns the centers of which a quorum has answered.
    pub async fn refresh_head_from_all(&self) -> Result<Vec<NodeId>, ClientError> {
        let fetch_from = |slot| {
            self.limit_time(self.get_timeouts().request, async move {
                let channel = self.get_channel(slot).await?;
                self.fetch_head(&channel).await.map(|()| channel.key)
            })
        };
        let results = join_all(self.get_session().0.validators.values().flatten().map(fetch_from)).await;
        let mut keys = Vec::new();
        for result in results.into_iter().flatten() {
            match result {
                Ok(key) => keys.push(key),
                Err(error @ ClientError::ConflictingHeads { .. }) => return Err(error),
                Err(_) => {}
            }
        }
        let head = self.get_session().get_head();
        let centers = head.state.registry.centers.iter().filter(|(_, center)| {
            center.epochs.iter().any(|voters| count_voters(voters, keys.iter()) >= voters.get_quorum_size())
        });
        Ok(centers.map(|(id, _)| *id).collect())
    }

    /// Returns the verified revocations that an honest validator of `center` holds and that are not root-final yet.
    pub async fn fetch_revocations(&self, center: NodeId) -> Result<Vec<SignedGovernance>, ClientError> {
        let fetch_verified = |channel: Arc<Channel>| async move {
            let operations = expect_response!(channel, Request::GetRevocations, Revocations);
            let context = self.get_session().get_context();
            let head = self.get_session().get_head();
            // A failure means that the validator is faulty, or that its head has other governance keys.
            let is_valid =
                |signed: &SignedGovernance| signed.verify(context, &head.state.registry.governance_keys).is_ok();
            Ok(operations.into_iter().take_while(is_valid).collect::<Vec<_>>())
        };
        Ok(self.query_validators(create_head_query(center), fetch_verified).await?.concat())
    }

    /// Takes a validator's head, and shows it the certificate of its center that the session compares others with.
    async fn exchange_state(&self, slot: &ValidatorSlot) -> Result<(), ClientError> {
        let channel = self.get_channel(slot).await?;
        self.fetch_head(&channel).await?;
        let log = self.get_session().get_current_log(slot.address.center)?;
        let reference = self.get_trust().audits.lock().get(&log).and_then(|audit| audit.reference.clone());
        if let Some(certificate) = reference {
            channel.send_request(Request::ReportCertificate(Box::new((*certificate).clone()))).await?;
        }
        Ok(())
    }

    /// Compares the newest certificate from each validator with the earlier ones and with the root's anchor, and sends
    /// any evidence of a fork to every validator. Returns the logs that are known to have forked and are still active.
    ///
    /// A long-lived client does this in the background; a short-lived one should call it before it exits.
    pub async fn audit_certificates(&self) -> Vec<LogId> {
        let trust = self.get_trust();
        let head = self.get_session().get_head();
        let audits: Vec<_> = {
            let mut audits = trust.audits.lock();
            audits.retain(|log, _| {
                head.state.get_active_validators(*log).is_some() && trust.get_evidence(*log).is_none()
            });
            audits.iter().map(|(log, audit)| (*log, audit.clone())).collect()
        };
        join_all(audits.into_iter().map(|(log, audit)| {
            let anchor = self.get_session().get_root_log(log).and_then(|state| state.certificate);
            self.audit_log(log, audit, anchor.map(|anchor| Arc::new(CheckpointCertificate::Anchor(anchor))))
        }))
        .await;
        let evidence = trust.list_pending_evidence();
        let slots = || self.get_session().0.validators.values().flatten();
        join_all(
            evidence.iter().map(|evidence| {
                self.broadcast_request(slots(), Request::ReportEvidence(Box::new((**evidence).clone())))
            }),
        )
        .await;
        evidence.iter().map(|evidence| evidence.get_log()).collect()
    }

    async fn audit_log(&self, log: LogId, audit: LogAudit, anchor: Option<Arc<CheckpointCertificate>>) {
        let mut certificates: Vec<_> =
            audit.reference.iter().chain(audit.samples.values()).chain(&anchor).cloned().collect();
        certificates.sort_by_key(|certificate| certificate.get_checkpoint().size);
        certificates.dedup_by_key(|certificate| *certificate.get_checkpoint());
        let Some(largest) = certificates.pop() else { return };
        let compare_with_largest = |certificate| {
            let largest = &*largest;
            let compare_certificates = move |channel: Arc<Channel>| async move {
                match self.compare_certificates(certificate, largest, None, &channel).await {
                    Err(ClientError::Forked(_)) => Ok(()),
                    result => result,
                }
            };
            self.query_with_mirrors(Query::new(log, Agreement::One), compare_certificates, || true)
        };
        let comparisons = join_all(certificates.iter().map(|certificate| compare_with_largest(certificate)));
        let results = self.limit_time(self.get_timeouts().failover * 20, comparisons).await;
        if results.is_some_and(|results| results.iter().all(Result::is_ok)) {
            if let Some(current) = self.get_trust().audits.lock().get_mut(&log) {
                current.samples.retain(|source, sample| audit.samples.get(source) != Some(sample));
                current.reference = Some(largest);
            }
        } else if let Ok(slots) = self.get_session().get_slots(log.center) {
            // No validator proves the larger tree. One that holds another branch can compare it with its own log.
            self.broadcast_request(slots.iter(), Request::ReportCertificate(Box::new((*largest).clone()))).await;
        }
    }

    /// Sends `request` to each validator once, without regard to the answers.
    async fn broadcast_request(&self, slots: impl Iterator<Item = &ValidatorSlot>, request: Request) {
        let request = &request;
        let send_request = |slot| async move { self.get_channel(slot).await?.send_request(request.clone()).await };
        self.limit_time(self.get_timeouts().failover * 20, join_all(slots.map(send_request))).await;
    }
}
