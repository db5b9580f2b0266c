//! The marker of a test network whose creation has not completed.

use std::fs;

use anyhow::{Context, Result};

use crate::Layout;

/// Runs before any node has data, so that a later loss of `endpoints.json` cannot make that data deletable.
pub fn remove_incomplete_marker(layout: &Layout) -> Result<()> {
    let marker_path = layout.resolve_path(Layout::INCOMPLETE_MARKER_FILE);
    if marker_path.exists() {
        fs::remove_file(&marker_path).with_context(|| format!("cannot remove {}", marker_path.display()))?;
    }
    Ok(())
}
