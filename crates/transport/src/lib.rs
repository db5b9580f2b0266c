//! Authenticated, encrypted messaging with per-peer quotas.
