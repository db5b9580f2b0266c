//! Openings, memos, and the construction of instructions, payments and evidence.
