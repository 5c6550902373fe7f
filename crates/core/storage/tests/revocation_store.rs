use orbital_faulty_disk::FaultyDisk;
use orbital_protocol::{GovernanceAction, GovernanceOperation, PrincipalId, SignedGovernance, codec};
use orbital_storage::{RevocationStore, StateStore, StorageError};

fn create_revocations() -> Vec<SignedGovernance> {
    let actions = vec![GovernanceAction::RevokePrincipal { id: PrincipalId(5) }];
    vec![SignedGovernance::create_unsigned(GovernanceOperation { sequence: 0, actions })]
}

fn read_payload(payload: &[u8]) -> Result<Vec<SignedGovernance>, StorageError> {
    let disk = FaultyDisk::new(0);
    let directory = disk.open_directory("/data");
    StateStore::open(&directory, "revocations").unwrap().0.write_state(payload).unwrap();
    let files = disk.read_files();
    let result = RevocationStore::open(&directory, "revocations");
    assert_eq!(disk.read_files(), files);
    Ok(result?.list_revocations())
}

#[test]
fn read_version_1() {
    assert_eq!(read_payload(&codec::encode_versioned(1, &create_revocations())).unwrap(), create_revocations());
}

#[test]
fn refuse_another_version_and_an_undecodable_payload() {
    let result = read_payload(&codec::encode_versioned(2, &create_revocations()));
    assert!(matches!(result, Err(StorageError::UnsupportedVersion { version: 2, .. })), "{result:?}");
    let result = read_payload(&[1, 9]);
    assert!(matches!(result, Err(StorageError::Corrupt { .. })), "{result:?}");
}
