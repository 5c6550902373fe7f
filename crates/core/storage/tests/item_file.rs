use orbital_storage::{Directory, ItemFile};

fn open_items(directory: &Directory) -> (ItemFile, Vec<Vec<u8>>) {
    let mut payloads = Vec::new();
    (ItemFile::open(directory, "items", |_, payload| payloads.push(payload.to_vec())).unwrap(), payloads)
}

#[test]
fn keep_exactly_the_items_before_any_flipped_bit_or_truncation() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = Directory::open(temporary.path()).unwrap();
    let path = temporary.path().join("items");
    let payloads = [b"ab".to_vec(), b"cd".to_vec(), b"ef".to_vec()];
    let mut items = open_items(&directory).0;
    assert_eq!(payloads.each_ref().map(|payload| items.append_item(payload).unwrap()), [0, 10, 20]);
    let intact = std::fs::read(&path).unwrap();
    assert_eq!(intact[..10], [2, 0, 0, 0, b'a', b'b', 215, 124, 138, 210]);
    for offset in 0..intact.len() {
        let mut flipped = intact.clone();
        flipped[offset] ^= 0x40;
        for damaged in [&flipped[..], &intact[..offset]] {
            std::fs::write(&path, damaged).unwrap();
            let (mut items, mut expected) = open_items(&directory);
            assert_eq!(expected, payloads[..offset / 10]);
            items.append_item(b"gh").unwrap();
            expected.push(b"gh".to_vec());
            assert_eq!(open_items(&directory).1, expected);
        }
    }
}

#[test]
fn retain_selected_items_and_append_after_them() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = Directory::open(temporary.path()).unwrap();
    let mut items = open_items(&directory).0;
    let offsets = [b"ab", b"cd", b"ef"].map(|payload| items.append_item(payload).unwrap());
    assert!(items.retain_items([offsets[0], 1].into_iter().enumerate(), |_, _| {}).is_err());
    let mut new_offsets = Vec::new();
    items
        .retain_items([(2, offsets[2]), (0, offsets[0])].into_iter(), |key, offset| new_offsets.push((key, offset)))
        .unwrap();
    assert_eq!(new_offsets, [(2, 0), (0, 10)]);
    assert_eq!(items.append_item(b"gh").unwrap(), 20);
    assert_eq!(open_items(&directory).1, [b"ef", b"ab", b"gh"]);
}
