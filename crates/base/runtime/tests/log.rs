//! Recovery of the log from torn and damaged files.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use vireo_runtime::{Log, LogError, LogOptions, LogPosition, get_segment_path};

fn list_segments(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory).unwrap().map(|file| file.unwrap().path()).collect();
    paths.sort();
    paths
}

fn open_log(directory: &Path, options: LogOptions) -> Result<(Log, Vec<Vec<u8>>), LogError> {
    let mut entries = Vec::new();
    let log = Log::open_with(directory, options, |entry| {
        entries.push(entry.bytes);
        Ok::<_, LogError>(())
    })?;
    Ok((log, entries))
}

fn recover_entries(directory: &Path) -> Result<Vec<Vec<u8>>, LogError> {
    Log::open(directory).map(|(_, entries)| entries.collect())
}

/// Writes and syncs each of `groups`, and returns the path and content of the only segment.
fn write_groups(directory: &Path, groups: &[&[&[u8]]]) -> (PathBuf, Vec<u8>, Vec<LogPosition>) {
    let (mut log, _) = Log::open(directory).unwrap();
    let mut positions = Vec::new();
    for group in groups {
        positions.extend(group.iter().map(|entry| log.append(entry, 0).unwrap()));
        log.sync().unwrap();
    }
    // Recovery cuts the padding.
    drop(log);
    recover_entries(directory).unwrap();
    let path = list_segments(directory).remove(0);
    let content = fs::read(&path).unwrap();
    (path, content, positions)
}

fn flip_byte(content: &[u8], offset: usize) -> Vec<u8> {
    let mut content = content.to_vec();
    content[offset] ^= 0x40;
    content
}

const SMALL_SEGMENTS: LogOptions = LogOptions { segment_bytes: 100, first_recovered_position: None };

#[test]
fn pad_a_segment_only_for_small_syncs() {
    for (entries_per_sync, expected_is_padded) in [(1, true), (16, false)] {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, _) = open_log(directory.path(), LogOptions::default()).unwrap();
        for _ in 0..entries_per_sync {
            log.append(&[1; 1_000], 0).unwrap();
            log.flush().unwrap();
        }
        log.sync().unwrap();

        let file_length = fs::metadata(&list_segments(directory.path())[0]).unwrap().len();
        assert_eq!(file_length > log.get_end_position().offset.into(), expected_is_padded);
    }
}

#[test]
fn read_recover_and_prune_across_segments() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, _) = open_log(directory.path(), SMALL_SEGMENTS).unwrap();
    // Each entry fills a segment. Entry 1 has the highest retention key.
    let positions =
        [(0, 0), (1, 9), (2, 2), (3, 3), (4, 0)].map(|(byte, key)| log.append(&[byte; 90], key).unwrap());
    assert!(positions.is_sorted());
    log.sync().unwrap();
    log.prune(3).unwrap();
    let reader = log.get_reader();
    let first_bytes = positions.map(|position| reader.read(position).unwrap().map(|entry| entry[0]));
    assert_eq!(first_bytes, [None, Some(1), None, Some(3), Some(4)]);
    drop(log);

    assert_eq!(recover_entries(directory.path()).unwrap(), [[1; 90], [3; 90], [4; 90]]);
    let options = LogOptions { first_recovered_position: Some(positions[3]), ..SMALL_SEGMENTS };
    let (mut log, entries) = open_log(directory.path(), options).unwrap();
    assert_eq!(entries, [[3; 90], [4; 90]]);
    log.prune(u64::MAX).unwrap();
    assert_eq!(log.get_reader().read(positions[1]).unwrap(), Some(vec![1; 90]));
}

/// Returns a log that recycles, with ten entries of one size in each of `segment_count` segments. An entry's bytes and
/// its retention key are the index of its segment.
fn fill_recycling_log(directory: &Path, segment_count: u8) -> Log {
    let options = LogOptions { segment_bytes: 1_000, ..LogOptions::default() };
    let mut log = open_log(directory, options).unwrap().0.recycle_segments().unwrap();
    for index in (0..segment_count).flat_map(|index| [index; 10]) {
        assert_eq!(log.append(&[index; 72], index.into()).unwrap().segment_index, u32::from(index));
        log.sync().unwrap();
    }
    log
}

#[test]
fn recover_no_old_record_from_a_recycled_segment() {
    for new_count in 0..3 {
        let directory = tempfile::tempdir().unwrap();
        let mut log = fill_recycling_log(directory.path(), 2);
        let get_inode = |index| fs::metadata(get_segment_path(directory.path(), index)).unwrap().ino();
        // The open file keeps a deleted inode from being allocated again.
        let pruned_file = fs::File::open(get_segment_path(directory.path(), 0)).unwrap();
        log.prune(1).unwrap();
        (0..new_count).for_each(|_| _ = log.append(&[2; 72], 2).unwrap());
        log.sync().unwrap();
        log.append(&[3; 72], 3).unwrap();
        assert_eq!(get_inode(2), pruned_file.metadata().unwrap().ino());
        drop(log);

        let expected = [vec![[1; 72]; 10], vec![[2; 72]; new_count]].concat();
        assert_eq!(recover_entries(directory.path()).unwrap(), expected);
    }
}

#[test]
fn keep_the_bytes_of_a_viewed_segment_in_a_log_that_recycles() {
    let directory = tempfile::tempdir().unwrap();
    let mut log = fill_recycling_log(directory.path(), 2);
    let view = log.view_segments().unwrap().remove(0);
    let expected = view.read_bytes(0, usize::MAX).unwrap();
    log.prune(1).unwrap();
    log.append(&[2; 72], 2).unwrap();
    log.sync().unwrap();
    assert_eq!(view.read_bytes(0, usize::MAX).unwrap(), expected);
}

#[test]
fn keep_four_spare_files_until_the_next_start() {
    let directory = tempfile::tempdir().unwrap();
    let count_files = || directory.path().read_dir().unwrap().count();
    fill_recycling_log(directory.path(), 10).prune(9).unwrap();
    assert_eq!(count_files(), 5);
    fill_recycling_log(directory.path(), 0);
    assert_eq!(count_files(), 1);
}

#[test]
fn cut_a_tail_that_is_torn_at_any_byte_and_append_after_it() {
    let directory = tempfile::tempdir().unwrap();
    let (path, content, positions) = write_groups(directory.path(), &[&[b"first", b""], &[b"second"]]);
    for length in positions[2].offset as usize..content.len() {
        fs::write(&path, &content[..length]).unwrap();
        write_groups(directory.path(), &[&[b"third"]]);
        assert_eq!(recover_entries(directory.path()).unwrap(), [&b"first"[..], b"", b"third"]);
    }
}

#[test]
fn cut_a_last_group_whose_writes_reached_the_disk_out_of_order() {
    let directory = tempfile::tempdir().unwrap();
    let (path, mut content, positions) =
        write_groups(directory.path(), &[&[b"first"], &[b"second", b"third"]]);
    content[positions[1].offset as usize..positions[2].offset as usize].fill(0);
    fs::write(&path, content).unwrap();
    // An entry of the same length must not revive the record after it.
    write_groups(directory.path(), &[&[b"SECOND"]]);
    assert_eq!(recover_entries(directory.path()).unwrap(), [&b"first"[..], b"SECOND"]);
}

#[test]
fn refuse_damage_to_any_byte_before_the_last_group() {
    let directory = tempfile::tempdir().unwrap();
    let (path, content, positions) = write_groups(directory.path(), &[&[b"first", b"second"], &[b"third"]]);
    for offset in 0..positions[2].offset as usize {
        fs::write(&path, flip_byte(&content, offset)).unwrap();
        let error = recover_entries(directory.path()).unwrap_err();
        assert!(matches!(error, LogError::Corrupt { .. } | LogError::UnsupportedVersion { .. }), "{error}");
    }
}

#[test]
fn refuse_damage_at_the_end_of_a_full_segment() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, _) = open_log(directory.path(), SMALL_SEGMENTS).unwrap();
    let positions = [0, 1].map(|byte| log.append(&[byte; 90], 0).unwrap());
    log.sync().unwrap();
    let path = list_segments(directory.path()).remove(0);
    let content = fs::read(&path).unwrap();
    fs::write(&path, flip_byte(&content, content.len() - 1)).unwrap();
    assert!(matches!(log.get_reader().read(positions[0]), Err(LogError::Corrupt { .. })));
    assert!(matches!(recover_entries(directory.path()), Err(LogError::Corrupt { .. })));
}

#[test]
fn write_again_the_entries_that_a_failed_sync_left_only_in_the_page_cache() {
    let directory = tempfile::tempdir().unwrap();
    let (path, mut content, positions) =
        write_groups(directory.path(), &[&[b"synced"], &[b"cached", b"last"]]);
    content[positions[1].offset as usize..].fill(0);

    // The kernel evicts the clean pages once recovery has read them, which exposes what the disk holds.
    let log = Log::open_with(directory.path(), LogOptions::default(), |entry| {
        if entry.bytes == b"last" {
            fs::write(&path, &content).unwrap();
        }
        Ok::<_, LogError>(())
    });
    drop(log.unwrap());

    assert_eq!(recover_entries(directory.path()).unwrap(), [&b"synced"[..], b"cached", b"last"]);
}

#[test]
fn truncate_to_each_earlier_end_and_refuse_a_later_one() {
    let (directory, options) =
        (tempfile::tempdir().unwrap(), LogOptions { segment_bytes: 100, ..LogOptions::default() });
    let entries = Vec::from_iter((0..9).map(|byte| vec![byte; 20]));
    let (mut log, _) = open_log(directory.path(), options).unwrap();
    let mut ends = vec![log.get_end_position()];
    for entry in &entries {
        log.append(entry, 0).unwrap();
        ends.push(log.get_end_position());
    }
    log.sync().unwrap();
    drop(log);
    for entry_count in (0..entries.len()).rev() {
        Log::truncate(directory.path(), ends[entry_count]).unwrap();
        assert!(Log::truncate(directory.path(), ends[entry_count + 1]).is_err());
        let (log, recovered_entries) = open_log(directory.path(), options).unwrap();
        assert_eq!(recovered_entries, entries[..entry_count]);
        assert_eq!(log.get_end_position(), ends[entry_count]);
    }
}
