//! The small values of all owners, in the slots of one file, so that one data sync commits any number of them.
//!
//! A value goes to a free slot, and frees that of its predecessor after the sync. So a torn write loses nothing.

use std::{
    collections::{BTreeSet, HashMap},
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use borsh::BorshDeserialize;
use vireo_crypto::PublicKey;
use vireo_protocol::wire::encode;

use super::{FILE_VERSION, RegisterValue, Registers};
use crate::{FileError, read_bytes, write_private_file};

/// One block of the disk, so that a write touches no other slot.
const SLOT_BYTES: usize = 4 << 10;
/// The rest of a slot holds the format version, the owner, the value's other fields and a checksum.
pub(super) const MAX_CIPHERTEXT_BYTES: usize = SLOT_BYTES - 64;
/// The file grows by this many slots at once, since only a sync after its growth has to write metadata.
const GROWTH_SLOT_COUNT: usize = 64;

pub(super) struct ValueTable {
    file: File,
    slot_count: usize,
    free_slots: BTreeSet<usize>,
    /// By owner and index, the slot of the register's latest small value.
    used_slots: HashMap<(PublicKey, u16), usize>,
}

fn encode_slot(owner: &PublicKey, value: &RegisterValue) -> Vec<u8> {
    let mut slot = encode(&(FILE_VERSION, owner, value));
    slot.resize(SLOT_BYTES - size_of::<u32>(), 0);
    slot.extend(crc32fast::hash(&slot).to_le_bytes());
    slot
}

/// Returns `None` for an unused or damaged slot.
fn decode_slot(slot: &[u8]) -> Option<(PublicKey, RegisterValue)> {
    let (version, owner, value) = <(u32, _, _)>::deserialize(&mut super::strip_checksum(slot)?).ok()?;
    (version == FILE_VERSION).then_some((owner, value))
}

impl ValueTable {
    /// Opens or creates the file at `path`, and adds each value to `registers` unless they have a later one.
    pub fn open(path: &Path, registers: &mut Registers) -> Result<Self, FileError> {
        if !path.try_exists().map_err(FileError::from_io(path))? {
            write_private_file(path, &[])?;
        }
        let file = File::options().write(true).open(path).map_err(FileError::from_io(path))?;
        // A crash may have preceded its sync.
        file.sync_data().map_err(FileError::from_io(path))?;
        let (content, mut used_slots) = (read_bytes(path)?, HashMap::new());
        for (slot, bytes) in content.chunks_exact(SLOT_BYTES).enumerate() {
            if let Some((owner, value)) = decode_slot(bytes)
                && value.version > registers.get_version(&owner, value.index)
            {
                used_slots.insert((owner, value.index), slot);
                registers.insert_value(owner, value);
            }
        }
        let slot_count = content.len() / SLOT_BYTES;
        let free_slots = &BTreeSet::from_iter(0..slot_count) - &used_slots.values().copied().collect();
        Ok(Self { file, slot_count, free_slots, used_slots })
    }

    /// Returns once `values` are durable. Each has at most [`MAX_CIPHERTEXT_BYTES`], and a register of its own.
    pub fn save_values(&mut self, values: &[(PublicKey, RegisterValue)]) -> io::Result<()> {
        while self.free_slots.len() < values.len() {
            for _ in 0..GROWTH_SLOT_COUNT {
                self.write_slot(self.slot_count, &[0; SLOT_BYTES])?;
                self.free_slots.insert(self.slot_count);
                self.slot_count += 1;
            }
        }
        let slots = Vec::from_iter(self.free_slots.iter().copied().take(values.len()));
        for (&slot, (owner, value)) in slots.iter().zip(values) {
            self.write_slot(slot, &encode_slot(owner, value))?;
        }
        self.file.sync_data()?;
        for (slot, (owner, value)) in slots.into_iter().zip(values) {
            self.free_slots.remove(&slot);
            self.free_slots.extend(self.used_slots.insert((*owner, value.index), slot));
        }
        Ok(())
    }

    fn write_slot(&self, slot: usize, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, (slot * SLOT_BYTES) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_latest_whole_values_across_restarts_and_torn_writes() {
        let (directory, owners) = (tempfile::tempdir().unwrap(), [1, 2].map(|byte| PublicKey([byte; 32])));
        let path = directory.path().join("table");
        let open_table = || {
            let mut registers = Registers::default();
            let table = ValueTable::open(&path, &mut registers).unwrap();
            (table, owners.map(|owner| registers.get_value(&owner, 1).map(|value| value.ciphertext.clone())))
        };
        let mut previous_ciphertext = None;
        for version in 1..6 {
            let ciphertext = vec![version; MAX_CIPHERTEXT_BYTES];
            let value = RegisterValue { index: 1, version: version.into(), ciphertext: ciphertext.clone() };
            let (mut table, _) = open_table();
            table.save_values(&owners.map(|owner| (owner, value.clone()))).unwrap();
            table.write_slot(table.used_slots[&(owners[0], 1)], &[7; 64]).unwrap();
            let (mut table, ciphertexts) = open_table();
            assert_eq!(ciphertexts, [previous_ciphertext.replace(ciphertext.clone()), Some(ciphertext)]);

            table.save_values(&[(owners[0], value)]).unwrap();

            assert_eq!(open_table().1, [previous_ciphertext.clone(), previous_ciphertext.clone()]);
        }
    }
}
