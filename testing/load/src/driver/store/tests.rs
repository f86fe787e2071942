use proptest::prelude::*;

use super::*;
use crate::random::create_stream;

fn read_content(image: StoreImage) -> Vec<u8> {
    let file = SimulatedStore::from_image(image, false).open_file("file").unwrap();
    let mut content = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut content).unwrap();
    content
}

proptest! {
    #[test]
    fn matches_a_byte_vector_and_keeps_earlier_copies(
        changes in prop::collection::vec((0..20_000_usize, 0..9000_usize, any::<u8>()), 1..20),
    ) {
        let store = SimulatedStore::default();
        let (file, mut expected) = (store.open_file("file").unwrap(), Vec::new());
        for (offset, length, byte) in changes {
            let (earlier_image, earlier_content) = (store.copy_image(), expected.clone());
            if byte < 64 {
                file.truncate(offset as u64).unwrap();
                expected.truncate(offset);
            } else {
                file.write_at(offset as u64, &vec![byte; length]).unwrap();
                expected.resize(expected.len().max(offset + length), 0);
                expected[offset..offset + length].fill(byte);
            }
            prop_assert!(read_content(store.copy_image()) == expected);
            prop_assert!(read_content(earlier_image) == earlier_content);
        }
    }
}

#[test]
fn power_loss_keeps_synced_blocks_and_some_others() {
    let store = SimulatedStore::from_image(StoreImage::default(), true);
    let file = store.open_file("file").unwrap();
    file.write_at(0, &[1; 64 * BLOCK_BYTES]).unwrap();
    store.crash_after(2);
    file.sync().unwrap();
    file.write_at(BLOCK_BYTES as u64, &[2; 63 * BLOCK_BYTES]).unwrap();
    assert!(!store.has_crashed() && file.sync().is_err() && store.has_crashed());

    let content = read_content(store.crash_store(Some(&mut create_stream(1, "", "", 0))));
    let (synced, overwritten) = content.split_at(BLOCK_BYTES);
    assert!(synced == [1; BLOCK_BYTES] && overwritten.contains(&1) && overwritten.contains(&2));
}
