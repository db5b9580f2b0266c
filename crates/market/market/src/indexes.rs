//! The lookup tables of a market. Every gateway and decision node holds them, so they store indexes and repeat no key.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    hash::{BuildHasher, Hash, RandomState},
};

use hashbrown::{HashTable, hash_table::Entry};
use vireo_crypto::{PublicKey, is_small_order_x25519};
use vireo_protocol::AssetId;

use crate::{Asset, Instrument, InstrumentId, MarketError, MarketSpec, MemberId, MemberRole, find_pair_id};

/// Maps the keys of a list's items to their indexes. Each call takes `get_key`, which returns the key at an index.
struct IndexTable {
    indexes: HashTable<u32>,
    hasher: RandomState,
}

impl IndexTable {
    fn with_capacity(capacity: usize) -> Self {
        Self { indexes: HashTable::with_capacity(capacity), hasher: RandomState::new() }
    }

    fn find_index<K: Hash + Eq>(&self, key: K, get_key: impl Fn(usize) -> K) -> Option<usize> {
        let index = self.indexes.find(self.hasher.hash_one(&key), |&index| get_key(index as usize) == key)?;
        Some(*index as usize)
    }

    /// Adds `index`, unless its key has an entry already, which it then returns.
    fn insert_index<K: Hash + Eq>(&mut self, index: usize, get_key: impl Fn(usize) -> K) -> Option<&mut u32> {
        let (key, hasher) = (get_key(index), &self.hasher);
        let is_equal = |&other: &u32| get_key(other as usize) == key;
        let hash_key = |&other: &u32| hasher.hash_one(get_key(other as usize));
        match self.indexes.entry(hasher.hash_one(&key), is_equal, hash_key) {
            Entry::Occupied(entry) => Some(entry.into_mut()),
            Entry::Vacant(entry) => {
                entry.insert(index.try_into().expect("a market's list has under 2^32 items"));
                None
            }
        }
    }
}

/// Its methods take the `spec` from which it was built.
pub(crate) struct MemberIndex {
    by_id: IndexTable,
    by_account: IndexTable,
    pub dealer_indexes: Vec<usize>,
    pub gateways: BTreeSet<PublicKey>,
}

impl MemberIndex {
    pub fn build(spec: &MarketSpec) -> Result<Self, MarketError> {
        let members = &spec.members;
        let mut addresses = members.iter().map(|member| &member.address).chain(&spec.issuers);
        if let Some(address) = addresses.find(|address| is_small_order_x25519(address.encryption_key.0)) {
            return Err(MarketError::InvalidEncryptionKey(address.account));
        }
        let [mut by_id, mut by_account] = [members.len(); 2].map(IndexTable::with_capacity);
        let (mut dealer_indexes, mut gateways) = (Vec::new(), BTreeSet::new());
        for (index, member) in members.iter().enumerate() {
            if by_id.insert_index(index, |index| &members[index].id).is_some()
                || by_account.insert_index(index, |index| &members[index].address.account).is_some()
            {
                return Err(MarketError::DuplicateMember(member.id.clone()));
            }
            dealer_indexes.extend((member.role == MemberRole::Dealer).then_some(index));
            gateways.insert(member.gateway);
        }
        Ok(Self { by_id, by_account, dealer_indexes, gateways })
    }

    pub fn find_by_id(&self, spec: &MarketSpec, id: &MemberId) -> Option<usize> {
        self.by_id.find_index(id, |index| &spec.members[index].id)
    }

    pub fn find_by_account(&self, spec: &MarketSpec, account: &PublicKey) -> Option<usize> {
        self.by_account.find_index(account, |index| &spec.members[index].address.account)
    }
}

pub(crate) struct AssetIndex {
    assets: Vec<(Asset, AssetId)>,
    by_asset: IndexTable,
    by_id: IndexTable,
}

impl AssetIndex {
    fn with_capacity(capacity: usize) -> Self {
        let [by_asset, by_id] = [capacity; 2].map(IndexTable::with_capacity);
        Self { assets: Vec::with_capacity(capacity), by_asset, by_id }
    }

    fn add_asset(&mut self, spec: &MarketSpec, asset: Asset) -> Result<AssetId, MarketError> {
        if let Some(asset_id) = self.find_asset_id(&asset) {
            return Ok(asset_id);
        }
        let (asset_id, index) = (spec.compute_asset_id(&asset)?, self.assets.len());
        self.assets.push((asset, asset_id));
        self.by_asset.insert_index(index, |index| &self.assets[index].0);
        self.by_id.insert_index(index, |index| &self.assets[index].1);
        Ok(asset_id)
    }

    /// Returns the ids of the traded asset and the cash asset.
    fn add_instrument(
        &mut self,
        spec: &MarketSpec,
        instrument: &Instrument,
    ) -> Result<(AssetId, AssetId), MarketError> {
        let traded_asset = self.add_asset(spec, instrument.get_traded_asset())?;
        Ok((traded_asset, self.add_asset(spec, instrument.get_cash_asset())?))
    }

    pub fn find_asset_id(&self, asset: &Asset) -> Option<AssetId> {
        self.by_asset.find_index(asset, |index| &self.assets[index].0).map(|index| self.assets[index].1)
    }

    pub fn find_asset(&self, asset_id: &AssetId) -> Option<&Asset> {
        self.by_id.find_index(asset_id, |index| &self.assets[index].1).map(|index| &self.assets[index].0)
    }
}

/// Its methods take the `spec` from which it was built.
pub(crate) struct InstrumentIndex {
    /// Derived from the currency pairs. Their indexes follow those of the listed instruments.
    terms_instruments: Vec<Instrument>,
    /// The traded asset and the cash asset of each instrument.
    pub asset_pairs: Vec<(AssetId, AssetId)>,
    by_id: IndexTable,
    by_assets: IndexTable,
    /// Each pair that repeats the terms of an inverted one, with the id of that.
    pub inverted_ids: BTreeMap<InstrumentId, InstrumentId>,
    pub assets: AssetIndex,
}

impl InstrumentIndex {
    pub fn build(spec: &MarketSpec) -> Result<Self, MarketError> {
        let listed = &spec.instruments;
        let mut terms_instruments =
            Vec::from_iter(listed.iter().filter_map(Instrument::derive_terms_instrument));
        let currencies = HashSet::<_>::from_iter(listed.iter().map(|instrument| instrument.currency));
        let capacity = listed.len() + terms_instruments.len() + spec.currencies.len() + currencies.len();
        let (mut assets, mut asset_pairs) =
            (AssetIndex::with_capacity(capacity), Vec::with_capacity(capacity));
        let [mut by_id, mut by_assets] = [capacity; 2].map(IndexTable::with_capacity);
        let mut inverted_ids = BTreeMap::new();
        for currency in &spec.currencies {
            assets.add_asset(spec, Asset::Currency(*currency))?;
        }
        for (index, instrument) in listed.iter().enumerate() {
            instrument.validate()?;
            asset_pairs.push(assets.add_instrument(spec, instrument)?);
            if let Some(first_index) = by_assets.insert_index(index, |index| asset_pairs[index])
                && listed[*first_index as usize].is_inverted_pair()
            {
                inverted_ids.insert(instrument.id.clone(), listed[*first_index as usize].id.clone());
                *first_index = index as u32;
            }
            if by_id.insert_index(index, |index| &listed[index].id).is_some() {
                return Err(MarketError::DuplicateInstrument(instrument.id.clone()));
            }
        }
        let get_assets = |derived: &Instrument| {
            let get_id = |asset| assets.find_asset_id(&asset).expect("its pair has the same currencies");
            (get_id(derived.get_traded_asset()), get_id(derived.get_cash_asset()))
        };
        // The ledger shows only a line's assets, so those of a listed pair cannot also mean a terms amount.
        terms_instruments.retain(|derived| {
            by_assets.find_index(get_assets(derived), |index| asset_pairs[index]).is_none()
        });
        terms_instruments.sort_by_key(|derived| {
            let pair_index =
                find_pair_id(&derived.id).and_then(|id| by_id.find_index(&id, |index| &listed[index].id));
            pair_index.is_some_and(|index| listed[index].is_inverted_pair())
        });
        for (instrument, index) in terms_instruments.iter().zip(listed.len()..) {
            asset_pairs.push(get_assets(instrument));
            by_assets.insert_index(index, |index| asset_pairs[index]);
            let get_id = |index| &select_instrument(listed, &terms_instruments, index).id;
            if let Some(listed_index) = by_id.insert_index(index, get_id) {
                *listed_index = index as u32;
            }
        }
        Ok(Self { terms_instruments, asset_pairs, by_id, by_assets, inverted_ids, assets })
    }

    pub fn get_instrument<'a>(&'a self, spec: &'a MarketSpec, index: usize) -> &'a Instrument {
        select_instrument(&spec.instruments, &self.terms_instruments, index)
    }

    pub fn find_by_id(&self, spec: &MarketSpec, id: &InstrumentId) -> Option<usize> {
        self.by_id.find_index(id, |index| &self.get_instrument(spec, index).id)
    }

    pub fn find_by_assets(&self, asset_pair: (AssetId, AssetId)) -> Option<usize> {
        self.by_assets.find_index(asset_pair, |index| self.asset_pairs[index])
    }
}

fn select_instrument<'a>(
    listed: &'a [Instrument],
    derived: &'a [Instrument],
    index: usize,
) -> &'a Instrument {
    listed.get(index).unwrap_or_else(|| &derived[index - listed.len()])
}
