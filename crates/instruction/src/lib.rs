//! The instruction quorum node, which proves and threshold-signs certified decisions.
