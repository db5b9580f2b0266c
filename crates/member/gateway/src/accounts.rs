//! The accounts that a gateway holds: one for each hosted member, and its own bond account.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    ops::{Index, IndexMut, Range},
    sync::Arc,
};

use anyhow::ensure;
use vireo_crypto::{PublicKey, Secret};
use vireo_market::{MAX_MEMBERS_PER_GATEWAY, Market, MemberId};
use vireo_protocol::Nullifier;
use vireo_prover::{AccountKeys, Funding};
use vireo_wallet::{Allocation, Allocator, Funds, GroupId, Wallet};

use crate::{
    api::{Controls, MembersFile, Setting},
    context::Caller,
    distributions::{Delivery, Entitlements},
    held_orders::HeldOrders,
    trades::PendingTrades,
    users::{StoredUser, UserKey, Users},
};

pub(crate) type AccountIndex = usize;
/// Names the notes that a dealer holds for the awards of one order.
pub(crate) type ReservationId = u64;

/// The index of the gateway's own account, whose key is the node key.
pub(crate) const BOND_ACCOUNT: AccountIndex = 0;

/// Two call ids of one key that differ by more than this are of two processes, each with a random first id.
const MAX_CALL_ID_DISTANCE: u64 = 1 << 28;

/// What notes are reserved for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Holder {
    Order(Nullifier),
    Quote(ReservationId),
    Payment(Nullifier),
    /// An account has one netting submission in progress at a time.
    Netting,
}

pub(crate) struct Account {
    /// `None` for the bond account.
    pub member: Option<MemberId>,
    pub keys: Arc<AccountKeys>,
    /// The keys that get its events.
    pub api_keys: Vec<PublicKey>,
    /// A change to it goes through [`Accounts::update_funds`].
    funds: Funds<Holder>,
    /// Copied on write while a checkpoint shares it.
    pub pending_trades: Arc<PendingTrades>,
    pub controls: Controls,
    /// The id of the latest call with which each API key has replaced each setting.
    setting_call_ids: HashMap<(PublicKey, Setting), u64>,
    pub entitlements: Entitlements,
    /// The deliveries for which it may owe the buyer a coupon.
    pub late_deliveries: Vec<Delivery>,
    pub held_orders: HeldOrders,
}

impl Account {
    fn new(member: Option<MemberId>, seed: &Secret) -> Self {
        let keys = Arc::new(AccountKeys::from_seed(seed));
        let funds = Funds::new(Wallet::new(keys.get_account()));
        Self {
            member,
            keys,
            api_keys: Vec::new(),
            funds,
            pending_trades: Arc::default(),
            controls: Controls::default(),
            setting_call_ids: HashMap::new(),
            entitlements: Entitlements::default(),
            late_deliveries: Vec::new(),
            held_orders: HeldOrders::default(),
        }
    }

    /// Returns whether the call of `caller`, or a later one of its process, has replaced `setting`.
    pub fn has_applied_call(&self, caller: Caller, setting: Setting) -> bool {
        (self.setting_call_ids.get(&(caller.key, setting)))
            .is_some_and(|latest_id| latest_id.wrapping_sub(caller.call_id) <= MAX_CALL_ID_DISTANCE)
    }

    pub fn record_call(&mut self, caller: Caller, setting: Setting) {
        self.setting_call_ids.insert((caller.key, setting), caller.call_id);
    }

    pub fn get_funds(&self) -> &Funds<Holder> {
        &self.funds
    }

    pub fn get_wallet(&self) -> &Wallet {
        self.funds.get_wallet()
    }

    pub fn update_pending_trades(&mut self) -> &mut PendingTrades {
        Arc::make_mut(&mut self.pending_trades)
    }

    /// Returns the inputs that spend `groups`, which the allocator has just selected.
    pub fn create_funding(&self, groups: &[GroupId]) -> Funding {
        self.funds.create_funding(groups).expect("the allocator grants only unspent notes")
    }
}

pub(crate) struct Accounts {
    accounts: Vec<Account>,
    indexes_by_key: HashMap<PublicKey, AccountIndex>,
    indexes_by_member: HashMap<MemberId, AccountIndex>,
    pub users: Users,
    /// The accounts whose allocators may have work.
    due_allocators: BTreeSet<AccountIndex>,
    /// The stored controls of accounts that the members file or the market does not list yet.
    pub unhosted_controls: BTreeMap<PublicKey, Controls>,
}

impl Accounts {
    pub fn new(node_secret: &Secret, market: &Market, file: MembersFile) -> anyhow::Result<Self> {
        let bond_account = Account::new(None, node_secret);
        let mut accounts = Self {
            indexes_by_key: [(bond_account.keys.get_account(), BOND_ACCOUNT)].into(),
            users: Users::new(bond_account.keys.get_account(), &file.operator_keys),
            accounts: vec![bond_account],
            indexes_by_member: HashMap::new(),
            due_allocators: BTreeSet::new(),
            unhosted_controls: BTreeMap::new(),
        };
        accounts.add_members(market, file)?;
        Ok(accounts)
    }

    /// Hosts each member of `file` that `market` lists and that is not hosted yet, and returns their indexes.
    /// After an error, none is added.
    pub fn add_members(&mut self, market: &Market, file: MembersFile) -> anyhow::Result<Range<AccountIndex>> {
        let gateway = self.accounts[BOND_ACCOUNT].keys.get_account();
        let (mut ids, mut new_accounts) = (HashSet::new(), Vec::new());
        // The market's order is the same at every start, so a member that was served is never displaced.
        let own_members = market.members.iter().filter(|member| member.gateway == gateway);
        let excess_ids: HashSet<_> =
            own_members.skip(MAX_MEMBERS_PER_GATEWAY).map(|member| &member.id).collect();
        for hosted in file.members {
            let id = hosted.id.clone();
            ensure!(ids.insert(id.clone()), "member {id} is hosted twice");
            if excess_ids.contains(&id) {
                tracing::error!(
                    "cannot host member {id}: a gateway hosts at most {MAX_MEMBERS_PER_GATEWAY} members"
                );
                continue;
            }
            let Some(listed) = market.get_member(&id).filter(|_| !self.is_hosted(&id)) else { continue };
            let account = Account::new(Some(id.clone()), &hosted.seed);
            // Another firm's member has the id, so this entry is not admitted.
            if listed.gateway != gateway && listed.address != account.keys.address {
                continue;
            }
            ensure!(
                listed.address == account.keys.address,
                "the seed of member {id} does not give its listed address"
            );
            ensure!(listed.gateway == gateway, "the market lists member {id} at gateway {}", listed.gateway);
            ensure!(listed.address.account != gateway, "member {id} has the gateway's node key");
            new_accounts.push((hosted, listed.role, account));
        }
        let indexes = self.accounts.len()..self.accounts.len() + new_accounts.len();
        for (index, (hosted, role, mut account)) in indexes.clone().zip(new_accounts) {
            account.controls = self.unhosted_controls.remove(&account.keys.get_account()).unwrap_or_default();
            self.indexes_by_key.insert(account.keys.get_account(), index);
            self.users.add_member(account.keys.get_account(), role, &hosted);
            self.users.update_grants(index, &mut account.api_keys);
            self.indexes_by_member.insert(hosted.id, index);
            self.accounts.push(account);
        }
        Ok(indexes)
    }

    /// Returns the controls of every hosted or unhosted account that are not the default.
    pub fn list_controls(&self) -> BTreeMap<PublicKey, Controls> {
        let hosted = self.accounts.iter().map(|account| (account.keys.get_account(), &account.controls));
        let controls = hosted.chain(self.unhosted_controls.iter().map(|(key, controls)| (*key, controls)));
        controls
            .filter(|(_, controls)| **controls != Controls::default())
            .map(|(key, controls)| (key, controls.clone()))
            .collect()
    }

    pub fn restore_controls(&mut self, key: PublicKey, controls: Controls) {
        match self.find_account(&key) {
            Some(index) => self.accounts[index].controls = controls,
            None => _ = self.unhosted_controls.insert(key, controls),
        }
    }

    pub fn is_hosted(&self, member: &MemberId) -> bool {
        self.indexes_by_member.contains_key(member)
    }

    pub fn iter(&self) -> std::slice::Iter<'_, Account> {
        self.accounts.iter()
    }

    pub fn find_account(&self, key: &PublicKey) -> Option<AccountIndex> {
        self.indexes_by_key.get(key).copied()
    }

    pub fn find_member(&self, member: &MemberId) -> Option<AccountIndex> {
        self.indexes_by_member.get(member).copied()
    }

    /// Replaces the entry of a user, and returns the keys that no longer get the events of its account.
    pub fn set_user(&mut self, key: UserKey, user: Option<StoredUser>) -> Vec<PublicKey> {
        let index = self.find_account(&key.0);
        self.users.set_user(key, user);
        index.map_or_else(Vec::new, |index| {
            self.users.update_grants(index, &mut self.accounts[index].api_keys)
        })
    }

    /// A created user's `key` gets events from its first call on.
    pub fn subscribe_idle_reader(&mut self, key: &PublicKey) {
        if let Some(index) = self.users.take_idle_reader(key) {
            self.accounts[index].api_keys.push(*key);
        }
    }

    /// Returns the funds of an account for a change, which the next [`Accounts::poll_allocator`] follows up.
    pub fn update_funds(&mut self, index: AccountIndex) -> &mut Funds<Holder> {
        self.due_allocators.insert(index);
        &mut self.accounts[index].funds
    }

    pub fn update_allocator(&mut self, index: AccountIndex) -> &mut Allocator<Holder> {
        &mut self.update_funds(index).allocator
    }

    /// Advances one allocator that is due, if there is one.
    pub fn poll_allocator(&mut self) -> Option<(AccountIndex, Vec<Allocation<Holder>>)> {
        let index = self.due_allocators.pop_first()?;
        Some((index, self.accounts[index].funds.allocator.advance()))
    }

    /// Returns 0 if an allocator is due.
    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.due_allocators.first().map(|_| 0)
    }
}

impl Index<AccountIndex> for Accounts {
    type Output = Account;

    fn index(&self, index: AccountIndex) -> &Account {
        &self.accounts[index]
    }
}

impl IndexMut<AccountIndex> for Accounts {
    fn index_mut(&mut self, index: AccountIndex) -> &mut Account {
        &mut self.accounts[index]
    }
}

#[cfg(test)]
mod tests {
    use vireo_market::Member;
    use vireo_prover::testing::{create_market_spec, derive_test_key, derive_test_keys, derive_test_secret};

    use super::*;
    use crate::api::HostedMember;

    #[test]
    fn host_the_earlier_members_of_a_stored_market_above_the_limit() {
        let (mut spec, gateway) = (create_market_spec(), derive_test_key("full-gateway"));
        let template = spec.members[0].clone();
        let ids = Vec::from_iter((0..=MAX_MEMBERS_PER_GATEWAY).map(|index| format!("member-{index}")));
        spec.members.extend(ids.iter().map(|id| {
            let address = derive_test_keys(id).address;
            Member { id: id.parse().unwrap(), address, gateway, ..template.clone() }
        }));
        let create_entry =
            |id: &String| HostedMember::new(id.parse().unwrap(), derive_test_secret(id), Vec::new());
        let file = MembersFile::new(ids.iter().rev().map(create_entry).collect(), Vec::new());

        let accounts =
            Accounts::new(&derive_test_secret("full-gateway"), &spec.try_into().unwrap(), file).unwrap();

        let unhosted_ids = Vec::from_iter(ids.iter().filter(|id| !accounts.is_hosted(&id.parse().unwrap())));
        assert_eq!(unhosted_ids, ["member-8190"]);
    }
}
