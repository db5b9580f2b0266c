//! One replica without Raft.

use std::time::Instant;

use tokio::sync::{mpsc, oneshot};
use vireo_replication::{MAX_WRITE_BYTES, ReplicaState, StartKind, Storage, StorageError};
use vireo_runtime::{Log, LogCommand, Rows};

use crate::replica::{ARCHIVE_LOG, FILE_NAME, MAIN_LOG, PRUNED_LOG, create_single_config};

fn create_append(entry: Vec<u8>, retention_key: u64, on_synced: Option<u32>) -> LogCommand<u32> {
    LogCommand::Append { entry, retention_key, on_synced }
}

#[tokio::test]
async fn write_plain_logs_and_files_without_a_raft_directory() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::start(create_single_config(directory.path())).unwrap();
    let session = storage.wait_for_session().await.unwrap();
    assert_eq!(
        (storage.get_status().state, session.get_start_kind()),
        (ReplicaState::Starting, StartKind::Restart)
    );
    session.mark_active();
    assert_eq!((storage.get_status().state, session.is_fenced()), (ReplicaState::Active, false));

    let (sender, mut completions) = mpsc::unbounded_channel();
    let [main_log, archive, pruned_log] =
        [MAIN_LOG, ARCHIVE_LOG, PRUNED_LOG].map(|name| session.open_writer(name, sender.clone()).unwrap());
    main_log.send_commands([create_append(vec![1], 0, Some(1)), create_append(vec![2], 0, Some(2))]).unwrap();
    assert_eq!([completions.recv().await, completions.recv().await], [Some(1), Some(2)]);
    assert_eq!(session.read_file(FILE_NAME).await.unwrap(), None);
    let (file_sender, file_completion) = oneshot::channel();
    session.write_file(FILE_NAME, b"{}".to_vec(), || _ = file_sender.send(())).unwrap();
    file_completion.await.unwrap();
    assert_eq!(std::fs::read(directory.path().join(FILE_NAME)).unwrap(), b"{}");

    // A stop stores writes that nobody waits for.
    archive.send_commands([create_append(vec![3], 0, None)]).unwrap();
    pruned_log.send_commands((0..4).map(|key| create_append(vec![key as u8; 2 << 10], key, None))).unwrap();
    pruned_log.send_commands([LogCommand::Prune { below_retention_key: 2 }]).unwrap();
    storage.stop().unwrap();
    assert!(session.is_fenced());
    assert!(matches!(
        main_log.send_commands([create_append(vec![4], 0, None)]),
        Err(StorageError::SessionEnded)
    ));
    let list_first_bytes =
        |name| Vec::from_iter(Log::open(directory.path().join(name)).unwrap().1.map(|entry| entry[0]));
    assert_eq!([MAIN_LOG, ARCHIVE_LOG, PRUNED_LOG].map(list_first_bytes), [vec![1, 2], vec![3], vec![2, 3]]);
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 5);
}

#[tokio::test]
async fn report_when_each_log_has_received_its_last_entry() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::start(create_single_config(directory.path())).unwrap();
    let session = storage.wait_for_session().await.unwrap();
    let (writer, start_time) =
        (session.open_writer(MAIN_LOG, mpsc::unbounded_channel().0).unwrap(), Instant::now());

    writer.send_commands([create_append(vec![1], 0, None)]).unwrap();
    session.commit_writes().await.unwrap();
    let end_time = Instant::now();

    assert!((start_time..=end_time).contains(&session.read_receipt_time(MAIN_LOG).await.unwrap()));
    assert!(session.read_receipt_time(ARCHIVE_LOG).await.unwrap() <= start_time);
}

#[tokio::test]
async fn read_the_latest_value_of_each_row_during_merges_and_after_a_restart() {
    let (directory, mut expected) = (tempfile::tempdir().unwrap(), Rows::new());
    for start_index in 0..3u32 {
        let storage = Storage::start(create_single_config(directory.path())).unwrap();
        let session = storage.wait_for_session().await.unwrap();
        let (table, (sender, mut completions)) =
            (session.open_table().await.unwrap(), mpsc::unbounded_channel());
        let writer = session.open_writer(MAIN_LOG, sender).unwrap();
        for batch_index in start_index * 7..(start_index + 1) * 7 {
            assert!(table.list_rows(vec![0]..=vec![u8::MAX; 2], usize::MAX) == expected);
            let create_row = |index: u32| {
                (
                    (index * (2 * batch_index + 1)).to_le_bytes()[..2].to_vec(),
                    batch_index.to_le_bytes().to_vec(),
                )
            };
            let rows = Rows::from_iter((0..3_000).map(create_row));
            expected.extend(rows.clone());
            writer
                .send_commands([LogCommand::PutRows { rows: rows.into(), on_stored: batch_index }])
                .unwrap();
            assert_eq!(completions.recv().await, Some(batch_index));
            assert!(
                expected.iter().step_by(7).all(|(key, value)| table.get_value(key).as_ref() == Some(value))
            );
        }
        assert_eq!(table.get_value(&[1, 2, 3]), None);
        storage.stop().unwrap();
    }
}

#[tokio::test]
async fn end_the_session_at_an_oversized_write_and_keep_the_earlier_ones() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::start(create_single_config(directory.path())).unwrap();
    let session = storage.wait_for_session().await.unwrap();
    let sender = mpsc::unbounded_channel().0;
    assert!(matches!(session.open_writer("other", sender.clone()), Err(StorageError::UnknownName(_))));
    let writer = session.open_writer(MAIN_LOG, sender).unwrap();
    writer.send_commands([create_append(vec![1], 0, None)]).unwrap();
    let result = writer.send_commands([create_append(vec![0; MAX_WRITE_BYTES + 1], 0, None)]);
    assert!(matches!(result, Err(StorageError::WriteTooLarge { .. })));
    assert!(matches!(session.wait_until_unfenced().await, Err(StorageError::SessionEnded)));

    let next_session = storage.wait_for_session().await.unwrap();
    let entries = next_session.read_log(MAIN_LOG).await.unwrap();
    assert_eq!(Vec::from_iter(entries.into_iter().map(|entry| entry.bytes)), [[1]]);
    assert_eq!(next_session.get_holder_id(), session.get_holder_id());
}

#[tokio::test]
async fn report_a_storage_error_instead_of_a_completion() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::start(create_single_config(directory.path())).unwrap();
    let session = storage.wait_for_session().await.unwrap();
    std::fs::create_dir(directory.path().join(FILE_NAME)).unwrap();
    let (sender, completion) = oneshot::channel();
    session.write_file(FILE_NAME, Vec::new(), || _ = sender.send(())).unwrap();
    assert!(completion.await.is_err());
    session.wait_until_ended().await;
    assert!(matches!(storage.wait_for_session().await, Err(StorageError::File(_))));
}
