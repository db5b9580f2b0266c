//! One integer that the harness sets and a faulty node reads. It outlives the node's process, and needs no polling.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, Result};

pub(crate) struct CounterFile(File);

impl CounterFile {
    /// Creates the file with the value 0.
    pub fn create(path: &Path) -> Result<Self> {
        let create_file = || {
            let file = Self(File::create_new(path)?);
            file.write_value(0).map(|()| file)
        };
        create_file().with_context(|| format!("cannot create {}", path.display()))
    }

    pub fn open(path: &Path) -> Result<Self> {
        File::open(path).map(Self).with_context(|| format!("cannot open {}", path.display()))
    }

    pub fn write_value(&self, value: i64) -> io::Result<()> {
        self.0.write_all_at(&value.to_le_bytes(), 0)
    }

    /// # Panics
    ///
    /// If the file has been truncated, since the scenario would otherwise go on without its fault.
    pub fn read_value(&self) -> i64 {
        let mut bytes = [0; 8];
        self.0.read_exact_at(&mut bytes, 0).expect("a counter file has 8 bytes");
        i64::from_le_bytes(bytes)
    }
}
