//! Raw pages.

use lazypage_client::{ErrorKind, TransactionId, WriteOptions, WriteStatus};
use lazypage_core::PageSize;

use crate::support::*;

const PAGE_BYTES: usize = 1024;

fn create_empty_volume() -> Volume {
    let mut volume = Volume::create("CREATE TABLE unused (id)");
    volume.name += "-raw";
    volume.admin.create_volume(&volume.name, PageSize::new(PAGE_BYTES as u32).unwrap()).unwrap();
    volume
}

#[test]
fn gaps_and_regrown_pages_read_as_zeros() {
    let volume = create_empty_volume();
    let (writer, reader) = (volume.create_device(), volume.create_device());
    let mut transaction = writer.begin_pages().unwrap();
    assert_eq!(transaction.read_page(0).unwrap_err().kind, ErrorKind::PageOutOfRange);
    assert_eq!(transaction.write_page(0, &[1]).unwrap_err().kind, ErrorKind::InvalidArgument);
    [0, 2, 3]
        .into_iter()
        .for_each(|index| transaction.write_page(index, &[7; PAGE_BYTES]).unwrap());
    transaction.commit(&WriteOptions::default()).unwrap();
    let read_first_bytes = || {
        reader.sync().unwrap();
        let mut transaction = reader.begin_pages().unwrap();
        Vec::from_iter(
            (0..transaction.get_page_count()).map(|i| transaction.read_page(i).unwrap()[0]),
        )
    };
    assert_eq!(read_first_bytes(), [7, 0, 7, 7]);

    let mut transaction = writer.begin_pages().unwrap();
    transaction.set_page_count(1);
    transaction.write_page(4, &[9; PAGE_BYTES]).unwrap();
    transaction.commit(&WriteOptions::default()).unwrap();
    assert_eq!(read_first_bytes(), [7, 0, 0, 0, 9]);
}

#[test]
fn id_reused_with_another_page_count_is_refused() {
    let volume = create_empty_volume();
    let options =
        WriteOptions { transaction_id: Some(TransactionId([7; 16])), ..WriteOptions::default() };
    let resize_volume = |page_count| {
        let device = volume.create_device();
        let mut transaction = device.begin_pages().unwrap();
        transaction.set_page_count(page_count);
        transaction.commit(&options).map(drop).map_err(|error| error.kind)
    };
    assert_eq!([3, 3, 5].map(resize_volume), [Ok(()), Ok(()), Err(ErrorKind::TransactionIdReused)]);
    let head = volume.admin.get_volume_info(&volume.name).unwrap().head;
    assert_eq!((head.id.lsn, head.page_count), (1, 3));
}

#[test]
fn offline_commits_chain_and_prefetched_pages_are_readable_offline() {
    let volume = create_empty_volume();
    let writer = volume.create_device();
    writer.set_offline(true);
    for index in 0..50 {
        let mut transaction = writer.begin_pages().unwrap();
        assert_eq!(transaction.get_page_count(), index);
        transaction.write_page(index, &[index as u8; PAGE_BYTES]).unwrap();
        assert_eq!(
            transaction.commit(&WriteOptions::default()).unwrap().status,
            WriteStatus::Queued
        );
    }
    assert_eq!(volume.copy_device(&writer).sync().unwrap().snapshot.id.lsn, 50);

    let reader = volume.create_device();
    let mut transaction = reader.begin_pages().unwrap();
    reader.link.take_operations();
    transaction.prefetch_pages([3, 20, 41, 999]).unwrap();
    assert_eq!(reader.link.take_operations().len(), 1);
    reader.set_offline(true);
    assert_eq!(transaction.read_page(41).unwrap(), [41; PAGE_BYTES]);
    assert_eq!(transaction.read_page(4).unwrap_err().kind, ErrorKind::NotResident);
}
