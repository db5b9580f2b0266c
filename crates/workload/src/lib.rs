//! Workload directories: parsing, validation and seeded generation.
