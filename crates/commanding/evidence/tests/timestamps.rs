//! Tokens of `openssl ts`, and what they prove about an entry.

use orbital_evidence::*;
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_merkle::{PrefixProof, prove_inclusion};
use orbital_protocol::*;
use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;

const LOG: LogId = TestFleet::LOG;
const P256: &str = "ec -pkeyopt ec_paramgen_curve:P-256";

struct TestAuthority(tempfile::TempDir);

impl TestAuthority {
    fn create_authority(key_option: &str, usage: &str, config_lines: &[&str]) -> Self {
        let authority = Self(tempfile::tempdir().unwrap());
        authority.run_script(&[&["create", key_option, usage], config_lines].concat(), &[]);
        authority
    }

    fn run_script(&self, arguments: &[&str], input: &[u8]) -> Vec<u8> {
        let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/authority.sh"));
        command.args(arguments).current_dir(self.0.path());
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        child.stdin.take().unwrap().write_all(input).unwrap();
        let output = child.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    fn read_ca(&self) -> Authorities {
        let text = std::fs::read_to_string(self.0.path().join("ca.pem")).unwrap();
        Authorities::parse_certificates(format!("\u{feff}{}", text.replace('\n', "\r\n")).as_bytes()).unwrap()
    }

    fn request_token(&self, digest: Hash) -> anyhow::Result<Vec<u8>> {
        let request = TokenRequest::new(digest, [0xff; 16]);
        request.accept_response(&self.run_script(&["reply"], &request.encode_request()), &self.read_ca())
    }
}

#[test]
fn accept_tokens_of_each_common_algorithm_and_no_changed_one() {
    let digest = Hash::compute(b"head");
    for (key_option, config_lines) in [
        ("rsa:2048", &["ess_cert_id_alg=sha1", "signer_digest=sha512"][..]),
        ("ec -pkeyopt ec_paramgen_curve:P-384", &["ess_cert_id_alg=sha384", "signer_digest=sha384", "tsa_name=yes"]),
        (P256, &["clock_precision_digits=6", "accuracy=secs:3600,millisecs:500,microsecs:200", "ordering=yes"]),
    ] {
        let authority = TestAuthority::create_authority(key_option, "timeStamping", config_lines);
        let start = jiff::Timestamp::now();
        let (bytes, trusted) = (authority.request_token(digest).unwrap(), authority.read_ca());
        let token = Token::parse_token(&bytes).unwrap();
        assert_eq!(token.verify_signature(&trusted).unwrap(), "CN=Test authority");
        let time = token.time - Duration::from_micros(if key_option == P256 { 3_600_500_200 } else { 0 });
        assert!((start - Duration::from_secs(1)..=jiff::Timestamp::now()).contains(&time), "{time}");
        for index in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            if let Some(other) =
                Token::parse_token(&changed).ok().filter(|other| (other.digest, other.time) != (digest, token.time))
            {
                assert!(other.verify_signature(&trusted).is_err(), "byte {index}");
            }
        }
        let mut changed = bytes.clone();
        *changed.last_mut().unwrap() ^= 1;
        assert!(Token::parse_token(&changed).unwrap().verify_signature(&trusted).is_err());
    }
}

#[test]
fn reject_replay_refusal_and_untrusted_authority() {
    let assert_error = |result: anyhow::Result<Vec<u8>>, expected: &str| {
        let message = format!("{:#}", result.unwrap_err());
        assert!(message.contains(expected), "{message}");
    };
    let authority = TestAuthority::create_authority(P256, "timeStamping", &[]);
    let request = TokenRequest::new(Hash([1; 32]), [1; 16]);
    let response = authority.run_script(&["reply"], &request.encode_request());
    for other in [TokenRequest::new(Hash([2; 32]), [1; 16]), TokenRequest::new(Hash([1; 32]), [2; 16])] {
        assert_error(other.accept_response(&response, &authority.read_ca()), "another request");
    }
    assert_error(request.accept_response(b"<html>", &authority.read_ca()), "not one of RFC 3161");
    let refusing = TestAuthority::create_authority(P256, "timeStamping", &["digests=sha512"]);
    assert_error(refusing.request_token(Hash::default()), "refuses the request with status 2");
    assert_error(request.accept_response(&response, &refusing.read_ca()), "under the given CA");
    assert_error(
        TestAuthority::create_authority(P256, "serverAuth", &[]).request_token(Hash::default()),
        "under the given CA",
    );
    assert!(Authorities::parse_certificates(b"text").is_err());
}

#[test]
fn accept_intermediate_that_is_not_restricted_to_other_purposes() {
    for usage in ["", "anyExtendedKeyUsage", "serverAuth,timeStamping"] {
        TestAuthority::create_authority(P256, usage, &[]).request_token(Hash::default()).unwrap();
    }
}

/// Signs the content of a valid token again, under a certificate with `usage` and with `options` of `openssl cms`.
fn verify_resigned_token(key_option: &str, usage: &str, options: &str) -> Result<String, String> {
    let authority = TestAuthority::create_authority(P256, "timeStamping", &[]);
    let run_shell = |script: String| {
        let output = Command::new("sh").args(["-c", &script]).current_dir(authority.0.path()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    };
    // The certificate is created first, since it must be valid at the token's time.
    run_shell(format!(
        "openssl req -x509 -noenc -config /dev/null -newkey {key_option} -keyout other.key -out other.pem -subj /CN=Other \
           -CA ca.pem -CAkey ca.key -addext extendedKeyUsage={usage}"
    ));
    std::fs::write(authority.0.path().join("token.der"), authority.request_token(Hash::default()).unwrap()).unwrap();
    let bytes = run_shell(format!(
        "openssl cms -verify -noverify -binary -inform DER -in token.der -out content.der &&
         openssl cms -sign -cades -nodetach -binary -md sha256 -econtent_type 1.2.840.113549.1.9.16.1.4 -in content.der \
           -signer other.pem -inkey other.key {options} -outform DER"
    ));
    let token = Token::parse_token(&bytes).unwrap();
    token.verify_signature(&authority.read_ca()).map_err(|error| error.to_string())
}

#[test]
fn reject_signer_unless_timestamping_is_its_only_and_critical_purpose() {
    assert_eq!(verify_resigned_token(P256, "critical,timeStamping", ""), Ok("CN=Other".into()));
    for usage in ["timeStamping", "critical,serverAuth,timeStamping", "critical,anyExtendedKeyUsage"] {
        assert!(verify_resigned_token(P256, usage, "").unwrap_err().contains("only purpose"), "{usage}");
    }
}

#[test]
fn name_unsupported_key_and_salt_instead_of_invalid_signature() {
    let verify_token = |key_option, options: &str| verify_resigned_token(key_option, "critical,timeStamping", options);
    let format_options = |salt_bytes| format!("-keyopt rsa_padding_mode:pss -keyopt rsa_pss_saltlen:{salt_bytes}");
    assert_eq!(verify_token("rsa:2048", &format_options(32)), Ok("CN=Other".into()));
    assert!(verify_token("rsa:2048", &format_options(20)).unwrap_err().contains("salt of 20 bytes is not supported"));
    let error = verify_token("ec -pkeyopt ec_paramgen_curve:brainpoolP256r1", "").unwrap_err();
    assert!(error.contains("key of the authority CN=Other is not supported"), "{error}");
}

#[test]
fn expose_backdated_entry_and_cover_only_entries_under_the_stamped_anchor() {
    let authority = TestAuthority::create_authority(P256, "timeStamping", &[]);
    let mut spec = FleetSpec::new(4, 1);
    spec.mission_start_unix_ms = jiff::Timestamp::now().as_millisecond() as u64 - 300 * 86_400_000;
    let fleet = TestFleet::create_stand_in(&spec);
    let mut log = FillerLog::default();
    log.fill_to_size(10);
    let stamped_head = fleet.finalize_log(&fleet.genesis.create_snapshot(), &log, LOG);
    log.fill_to_size(25);
    let root_record = fleet.finalize_log(&stamped_head, &log, LOG).prove_record(LOG).unwrap();
    let tree = root_record.record.checkpoint;
    let header = stamped_head.head.header.clone();
    let token = authority.request_token(header.compute_id().hash).unwrap();
    let stamped = StampedHead::new(header, token.clone(), stamped_head.prove_record(LOG));

    let trusted = authority.read_ca();
    let verify_entry = |index, head: &StampedHead, prefix, max_delay_days: u64| {
        let proof = EntryProof {
            format_version: PROOF_FORMAT_VERSION,
            genesis_hash: fleet.context.genesis_hash,
            leaf_bytes: codec::encode(&log.read_leaf(index).unwrap()),
            index,
            tree_size: tree.size,
            root: tree.root,
            inclusion: prove_inclusion(&log, index, tree.size).unwrap(),
            verdict: Verdict::RootFinal {},
            root_record: root_record.clone(),
            handovers: Vec::new(),
        };
        let path = authority.0.path().join("proof.json");
        let mut timestamps = TimestampFile::new(Vec::new());
        timestamps.add_link(head, tree, prefix);
        std::fs::write(&path, proof.to_json()).unwrap();
        std::fs::write(get_timestamp_path(&path), timestamps.to_json()).unwrap();
        let max_delay = Some(Duration::from_secs(max_delay_days * 86_400));
        let options = VerifyOptions { authorities: Some(&trusted), max_delay, ..Default::default() };
        let result = verify_path(&path, &fleet.genesis, &fleet.create_verifier(), options);
        result
            .and_then(|verification| verification.check_claims())
            .err()
            .map(|error| format!("{error:#}"))
            .unwrap_or_default()
    };
    let read_prefix = |size| Some(PrefixProof::read(&log, size, tree.size).unwrap());
    assert_eq!(verify_entry(9, &stamped, read_prefix(10), 301), "");
    assert!(verify_entry(9, &stamped, read_prefix(10), 299).contains("may be backdated"));
    assert!(verify_entry(10, &stamped, read_prefix(10), 301).contains("have no timestamp"));
    for prefix in [None, read_prefix(11)] {
        assert!(verify_entry(9, &stamped, prefix, 301).contains("timestamps is not valid"));
    }
    for header in [&stamped.header, &root_record.head.header] {
        let later = StampedHead::new(header.clone(), token.clone(), [root_record.clone()]);
        assert!(verify_entry(10, &later, None, 301).contains("timestamps is not valid"));
    }
}
