//! Copies of the disks of the gateways and the issuer, from every step in which one changed.

use std::collections::BTreeMap;

use rand::{Rng, seq::IndexedRandom};
use vireo_crypto::PublicKey;
use vireo_runtime::simulation::{DiskCopy, Simulation};

use crate::directory::{get_key, list_single_nodes};

#[derive(Default)]
pub struct OldDisks(BTreeMap<PublicKey, Vec<DiskCopy>>);

impl OldDisks {
    pub fn copy_changed_disks(&mut self, simulation: &Simulation) {
        for key in list_single_nodes().map(get_key) {
            let (copies, copy) = (self.0.entry(key).or_default(), simulation.copy_disk(key));
            if copies.last() != Some(&copy) {
                copies.push(copy);
            }
        }
    }

    /// Returns `None` unless `key` is a gateway or the issuer.
    pub fn select_copy(&self, key: &PublicKey, rng: &mut impl Rng) -> Option<DiskCopy> {
        self.0.get(key)?.choose(rng).cloned()
    }
}
