//! Certificates under the production signature scheme.

use orbital_fixtures::TestFleet;
use orbital_protocol::*;

fn create_fleet() -> TestFleet {
    TestFleet::create_standard(&FleetSpec::new(31, 1).with_witness_votes())
}

/// Returns three consecutive headers of one view.
fn create_chain(fleet: &TestFleet) -> Vec<BlockHeader> {
    let genesis = fleet.genesis.create_snapshot();
    let snapshots = std::iter::successors(Some(genesis), |parent| Some(fleet.finalize_block(parent, |_| {})));
    snapshots.skip(1).take(3).map(|snapshot| snapshot.head.header).collect()
}

/// Satellite `i` votes for block `i % 3`.
fn certify_chain(fleet: &TestFleet, chain: &[BlockHeader], voters: impl IntoIterator<Item = u16>) -> QuorumCertificate {
    let sign = |voter: u16| fleet.sign_vote(NodeId(voter), Phase::Commit, &chain[usize::from(voter % 3)]);
    let votes: Vec<_> = voters.into_iter().map(sign).collect();
    QuorumCertificate::aggregate(&fleet.context, &fleet.genesis.registry.committee, chain, &votes).unwrap()
}

#[test]
fn count_descendant_votes_toward_quorum() {
    let fleet = create_fleet();
    let chain = create_chain(&fleet);
    let committee = &fleet.genesis.registry.committee;
    let certificate = certify_chain(&fleet, &chain, 1..=21);
    assert_eq!(certificate.verify(&fleet.context, committee), Ok(()));
    assert_eq!(certificate.compute_block_id(), chain[0].compute_id());
    let expected = CertificateError::InsufficientSigners { signer_count: 20, quorum_size: 21 };
    assert_eq!(certify_chain(&fleet, &chain, 1..=20).verify(&fleet.context, committee), Err(expected));
}

#[test]
fn reject_signer_in_two_groups() {
    let fleet = create_fleet();
    let chain = create_chain(&fleet);
    let committee = &fleet.genesis.registry.committee;
    let votes: Vec<_> = (1..=7).flat_map(|voter| chain.iter().map(move |header| (voter, header))).collect();
    let votes: Vec<_> =
        votes.into_iter().map(|(voter, header)| fleet.sign_vote(NodeId(voter), Phase::Commit, header)).collect();
    let certificate = QuorumCertificate::aggregate(&fleet.context, committee, &chain, &votes).unwrap();
    assert_eq!(certificate.verify(&fleet.context, committee), Err(CertificateError::InvalidSigner));
}

#[test]
fn reject_altered_certificate() {
    let fleet = create_fleet();
    let chain = create_chain(&fleet);
    let committee = &fleet.genesis.registry.committee;
    let alterations: [fn(&mut QuorumCertificate); 7] = [
        |certificate| certificate.phase = Phase::Prepare,
        |certificate| certificate.view.rank += 1,
        |certificate| certificate.height += 1,
        |certificate| certificate.content_hash.0[0] ^= 1,
        |certificate| certificate.descendants[1].0[0] ^= 1,
        |certificate| certificate.descendants.push(Hash::default()),
        |certificate| certificate.groups[0].signers.insert_index(30),
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut certificate = certify_chain(&fleet, &chain, 1..=21);
        alter(&mut certificate);
        assert!(certificate.verify(&fleet.context, committee).is_err(), "alteration {index}");
    }
}

#[test]
fn reject_bitmap_with_wrong_length_or_padding() {
    let expected = Err(CertificateError::MalformedBitmap { member_count: 31 });
    assert_eq!(Bitmap::from_indexes(40, 0..21).select_members(&[(); 31]), expected);
    assert_eq!(Bitmap::from_indexes(24, 0..21).select_members(&[(); 31]), expected);
    assert_eq!(Bitmap::from_indexes(32, 11..32).select_members(&[(); 31]), expected);
}

#[test]
fn reject_receipt_with_repeated_signer_or_other_genesis() {
    let fleet = create_fleet();
    let validators = fleet.genesis.registry.get_validators(TestFleet::LOG).unwrap();
    let checkpoint = Checkpoint { log: TestFleet::LOG, size: 1, root: Hash::default() };
    let verify =
        |signers: &[u8], context| fleet.sign_receipt(checkpoint, signers.iter().copied()).verify(context, validators);
    assert_eq!(verify(&[1, 2, 4, 6, 7], &fleet.context), Ok(()));
    assert_eq!(verify(&[1, 1, 1, 1, 1], &fleet.context), Err(CertificateError::InvalidSigner));
    assert_eq!(verify(&[1, 2, 3, 4, 8], &fleet.context), Err(CertificateError::InvalidSigner));
    assert!(matches!(verify(&[1, 2, 3, 4], &fleet.context), Err(CertificateError::InsufficientSigners { .. })));
    let other_context = CryptoContext { genesis_hash: Hash::default(), ..fleet.context.clone() };
    assert_eq!(verify(&[1, 2, 4, 6, 7], &other_context), Err(CertificateError::InvalidSignature));
}

#[test]
fn reject_degenerate_and_unproven_keys() {
    let scheme = StandardScheme::default();
    let keys = SecretKeys::from_seed([1; 32]).get_node_keys();
    assert!(scheme.verify_node_keys(&keys));
    let mut infinity = NodeKeys { bls: BlsPublicKey([0; 96]), bls_possession: BlsSignature([0; 48]), ..keys.clone() };
    infinity.bls.0[0] = 0xc0;
    infinity.bls_possession.0[0] = 0xc0;
    assert!(!scheme.verify_node_keys(&infinity));
    let other_keys = SecretKeys::from_seed([2; 32]).get_node_keys();
    assert!(!scheme.verify_node_keys(&NodeKeys { bls: other_keys.bls, ..keys.clone() }));
    assert!(!scheme.verify_node_keys(&NodeKeys { x25519: X25519PublicKey([0; 32]), ..keys.clone() }));
    assert!(!scheme.verify_node_keys(&NodeKeys { ed25519: Ed25519PublicKey([0; 32]), ..keys }));
}

#[test]
fn reject_bls_batch_whose_errors_cancel() {
    let scheme = StandardScheme::default();
    let message = Hash::compute(b"vote");
    let signers = [SecretKeys::from_seed([1; 32]), SecretKeys::from_seed([2; 32])];
    let mut claims = signers.map(|signer| BlsClaim {
        key: signer.get_node_keys().bls,
        message,
        signature: signer.sign_bls(&message),
    });
    assert!(scheme.verify_bls(&claims));
    (claims[0].signature, claims[1].signature) = (claims[1].signature, claims[0].signature);
    assert!(!scheme.verify_bls(&claims));
}

/// Cofactorless verification accepts a signature with a torsion component in some batches and not in others.
#[test]
fn accept_same_ed25519_signatures_alone_and_in_batch() {
    let scheme = StandardScheme::default();
    let signer = SecretKeys::from_seed([1; 32]);
    let message = Hash::compute(b"entry");
    let valid = Ed25519Claim { key: signer.get_ed25519_key(), message, signature: signer.sign_ed25519(&message) };
    let torsion_points = curve25519_dalek::constants::EIGHT_TORSION.map(|point| point.compress().0);
    for (key, commitment) in
        torsion_points.into_iter().flat_map(|key| torsion_points.map(|commitment| (key, commitment)))
    {
        let signature = Ed25519Signature([commitment, [0; 32]].concat().try_into().unwrap());
        let claim = Ed25519Claim { key: Ed25519PublicKey(key), message, signature };
        assert!(scheme.verify_ed25519(&[claim]) && scheme.verify_ed25519(&[valid, claim]));
        assert!(!scheme.verify_ed25519_key(&claim.key));
    }
    let invalid = Ed25519Claim { message: Hash::default(), ..valid };
    assert!(!scheme.verify_ed25519(&[invalid]) && !scheme.verify_ed25519(&[valid, invalid]));
}

/// Two colluding satellites can register the keys `P` and `-P`, each with a valid proof of possession.
#[test]
fn accept_aggregate_with_group_whose_keys_cancel() {
    let scheme = StandardScheme::default();
    let messages = [Hash::compute(b"parent"), Hash::compute(b"child")];
    let [honest, faulty] = [1, 2].map(|seed| SecretKeys::from_seed([seed; 32]));
    let honest_key = honest.get_node_keys().bls;
    let faulty_key = faulty.get_node_keys().bls;
    let signatures = [honest.sign_bls(&messages[0]), faulty.sign_bls(&messages[1])];
    // The third bit of a compressed point is its sign.
    let mut negated_key = faulty_key;
    let mut negated_signature = signatures[1];
    negated_key.0[0] ^= 0x20;
    negated_signature.0[0] ^= 0x20;
    assert!(scheme.verify_bls(&[BlsClaim { key: negated_key, message: messages[1], signature: negated_signature }]));

    let groups = [
        BlsGroup { keys: vec![&honest_key], message: messages[0] },
        BlsGroup { keys: vec![&faulty_key, &negated_key], message: messages[1] },
    ];
    let aggregate = scheme.aggregate_bls(&[signatures[0], signatures[1], negated_signature]).unwrap();
    assert!(scheme.verify_bls_aggregate(&groups, &aggregate));
    assert!(!scheme.verify_bls_aggregate(&groups, &signatures[1]));
    let infinity = scheme.aggregate_bls(&[signatures[1], negated_signature]).unwrap();
    assert!([aggregate, infinity].iter().all(|signature| !scheme.verify_bls_aggregate(&groups[1..], signature)));
}

/// The sum of two swapped signatures is valid, although neither is.
#[test]
fn reject_batch_of_aggregates_with_swapped_signatures() {
    let scheme = StandardScheme::default();
    let signers = [1, 2].map(|seed| SecretKeys::from_seed([seed; 32]));
    let keys = signers.each_ref().map(|signer| signer.get_node_keys().bls);
    let groups =
        [b"first", b"other"].map(|text| BlsGroup { keys: keys.iter().collect(), message: Hash::compute(text) });
    let sign_group = |group: &BlsGroup<'_>| {
        scheme.aggregate_bls(&signers.each_ref().map(|signer| signer.sign_bls(&group.message))).unwrap()
    };
    let [first, second] = groups.each_ref().map(sign_group);
    let verify_batch = |signatures: [BlsSignature; 2]| {
        scheme.verify_bls_aggregates(&Vec::from_iter(groups.iter().cloned().zip(signatures)))
    };
    assert_eq!([[first, second], [second, first], [first, first]].map(verify_batch), [true, false, false]);
}

/// Quorums of the same validators share pairings, and the last group shares no key.
#[test]
fn reject_batch_of_overlapping_quorums_with_any_invalid_signature() {
    let scheme = StandardScheme::default();
    let signers = Vec::from_iter((0..7).map(|seed| SecretKeys::from_seed([seed; 32])));
    let keys = Vec::from_iter(signers.iter().map(|signer| signer.get_node_keys().bls));
    let quorums = [[0, 1, 2], [0, 1, 3], [0, 2, 3], [0, 1, 2], [1, 2, 3], [0, 1, 2], [4, 5, 6]];
    let sign_message = |quorum: &[usize], message| {
        scheme.aggregate_bls(&Vec::from_iter(quorum.iter().map(|index| signers[*index].sign_bls(&message)))).unwrap()
    };
    let batch = Vec::from_iter(quorums.iter().zip(0..).map(|(quorum, number)| {
        let message = Hash::compute(&[number]);
        (BlsGroup { keys: quorum.iter().map(|index| &keys[*index]).collect(), message }, sign_message(quorum, message))
    }));
    assert!(scheme.verify_bls_aggregates(&batch));
    for (index, quorum) in quorums.iter().enumerate() {
        let mut damaged = batch.clone();
        damaged[index].1 = sign_message(&quorum[1..], batch[index].0.message);
        assert!(!scheme.verify_bls_aggregates(&damaged), "index {index}");
    }
}

/// Go's `sumdb/note` checks the cofactorless equation, and one failing signature makes it reject the whole note.
#[test]
fn reject_note_signature_that_only_zip_215_accepts() {
    use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
    use sha2::{Digest, Sha512};
    let checkpoint = Checkpoint { log: TestFleet::LOG, size: 1, root: Hash::default() };
    let note = CheckpointNote::new(Hash::default(), &checkpoint);
    let text = note.format_note(&[]);
    let secret = Scalar::from(5_u8);
    let nonce = Scalar::from(7_u8);
    let key = EdwardsPoint::mul_base(&secret).compress().0;
    for (torsion_index, torsion) in EIGHT_TORSION.into_iter().enumerate() {
        let commitment = (EdwardsPoint::mul_base(&nonce) + torsion).compress().0;
        let digest = Sha512::digest([&commitment, &key, text.strip_suffix('\n').unwrap().as_bytes()].concat());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret;
        let signature = Ed25519Signature([commitment, response.to_bytes()].concat().try_into().unwrap());
        assert_eq!(note.verify_signature(&Ed25519PublicKey(key), &signature), torsion_index == 0);
    }
}
