//! The `vireo` executable.

fn main() {}
