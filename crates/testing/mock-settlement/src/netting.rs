//! The wallets of a [`TestChain`]'s members, with builders of signed and proved netting submissions.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use vireo_crypto::{Blinding, Digest, Opening, PRICE_SCALE, ProofError, Secret};
use vireo_protocol::{
    AssetId, Decision, InputBinding, ItemizedSet, LineAssets, LineValues, Mode, Netting, Nullifier,
    OrderAuthorization, OrderLine, QuoteAuthorization, Ranking, SetKind, Side, Signed, Stream, Submission,
    Trade, TradeValues, limits::MIN_SET_LIFETIME_MS,
};
use vireo_prover::{
    AccountKeys, ActionDraft, BatchDraft, DerivedTrade, InstructionDraft, LineAmounts, NettingDraft,
    RankingWitness, SetDraft, TradeMemo, create_netting,
    testing::{TestNetwork, derive_test_keys},
};
use vireo_wallet::{Book, Funds, NoteChange, Wallet, compute_nets, create_set_draft, open_events};

use crate::TestChain;

/// A one-line netted trade between two members, by their indexes.
#[derive(Clone, Copy, Debug)]
pub struct NettedTrade {
    pub client: usize,
    pub dealer: usize,
    pub assets: LineAssets,
    pub quantity: u64,
    pub cash: u64,
}

/// Every method panics on invalid arguments.
pub struct TestMembers {
    /// [`Self::new`] gives those of `member-0`, `member-1` and so on.
    pub keys: Vec<AccountKeys>,
    funds: Vec<Funds<()>>,
    applied_block_count: usize,
}

impl TestMembers {
    pub fn new(member_count: usize) -> Self {
        Self::from_keys((0..member_count).map(|index| derive_test_keys(&format!("member-{index}"))).collect())
    }

    pub fn from_keys(keys: Vec<AccountKeys>) -> Self {
        let funds = keys.iter().map(|keys| Funds::new(Wallet::new(keys.get_account()))).collect();
        Self { keys, funds, applied_block_count: 0 }
    }

    pub fn get_wallet(&self, member: usize) -> &Wallet {
        self.funds[member].get_wallet()
    }

    pub fn get_book(&self, member: usize) -> &Book {
        self.get_wallet(member).get_book()
    }

    /// Applies each member's own view of the chain's new blocks.
    pub fn apply_blocks(&mut self, chain: &mut TestChain) {
        let records = chain.blocks[self.applied_block_count..].iter().flat_map(|block| &block.records);
        for (keys, funds) in self.keys.iter().zip(&mut self.funds) {
            let stream = Stream::Account(keys.get_account());
            let own_records = records.clone().filter(|record| record.event.list_streams().contains(&stream));
            let mut own_records = Vec::from_iter(own_records.cloned());
            own_records.iter_mut().for_each(|record| record.hide_accounts(|other| *other == stream));
            let events = own_records.iter().map(|record| (keys, &record.event));
            open_events(events, &mut chain.network.rng).iter().for_each(|opened| funds.apply_event(opened));
        }
        self.applied_block_count = chain.blocks.len();
    }

    /// Adds a deposit to those of `network`.
    pub fn create_deposit(&self, network: &mut TestNetwork, member: usize, asset: AssetId, amount: u64) {
        network.create_funding(&format!("member-{member}"), vec![(asset, amount)]);
    }

    /// Returns `trade` at a price of 1, with accrued interest that gives its cash.
    pub fn derive_trade(&self, network: &mut TestNetwork, trade: NettedTrade) -> DerivedTrade {
        let (NettedTrade { assets, quantity, cash, .. }, rng) = (trade, &mut network.rng);
        let (client_keys, dealer_keys) = (&self.keys[trade.client], &self.keys[trade.dealer]);
        let settlement_date = network.market.settlement_date;
        let memo = TradeMemo {
            request_secret: Secret::generate(rng),
            trade_secret: Secret::generate(rng),
            lines: vec![LineAmounts { quantity, price: PRICE_SCALE, cash, settlement_date }],
        };
        let (quantity, cash) = memo.list_openings().next().expect("the memo has a line");
        let limit = if assets.side == Side::Buy { u64::MAX } else { 0 };
        let [accrued, limit, price] = [cash.value - quantity.value, limit.into(), PRICE_SCALE.into()]
            .map(|value| Opening { value, blinding: Blinding::generate(rng) });
        let order = OrderAuthorization {
            client: client_keys.get_account(),
            order_tag: Digest(rng.random()),
            attempt: 0,
            inputs: Vec::new(),
            lines: vec![OrderLine {
                assets,
                quantity: quantity.commit(),
                accrued: accrued.commit(),
                limit: limit.commit(),
            }],
            venues: vec![0],
            is_claim_allowed: false,
            expiry_ms: network.expiry_ms,
            terms_digest: Digest::default(),
            input_binding: InputBinding::Salted(rng.random()),
            date_bound: None,
            is_netted: true,
        };
        let quote = QuoteAuthorization {
            dealer: dealer_keys.get_account(),
            prices: vec![price.commit()],
            inputs: Vec::new(),
            expiry_ms: network.expiry_ms,
            terms_digest: Digest::default(),
            max_wall_time_ms: None,
        };
        let order_digest = order.compute_digest(network.configuration.get_network_id());
        let [client_memo, dealer_memo] =
            [client_keys, dealer_keys].map(|keys| memo.seal(&keys.viewing_key.derive_memo_key(rng.random())));
        let ranking = Ranking { side: assets.side, winner: quote.prices[0] };
        let trade = Trade {
            order: Signed { body: order, signature: client_keys.signing_key.sign(&order_digest) },
            quote: Signed {
                signature: dealer_keys.signing_key.sign(&quote.compute_digest(&order_digest)),
                body: quote,
            },
            cash: vec![cash.commit()],
            client_memo,
            dealer_memo,
        };
        let lines = vec![LineValues { assets, quantity, accrued, limit, price, cash }];
        DerivedTrade {
            decision: Decision { trade_digest: trade.compute_digest(), ranking, rivals: Vec::new() },
            trade,
            values: TradeValues { lines, client_change: Vec::new(), dealer_change: Vec::new() },
            witness: RankingWitness { side: assets.side, winner: price, rivals: Vec::new() },
        }
    }

    /// Returns a batch of venue 0 that books `trades`.
    pub fn create_booking(&self, network: &mut TestNetwork, trades: &[NettedTrade]) -> Submission {
        let trades = trades.iter().map(|trade| self.derive_trade(network, *trade)).collect();
        create_batch(network, trades, Mode::Proven)
    }

    /// Returns a set of the obligations that the orders `nullifiers` have booked.
    pub fn create_set(&self, member: usize, kind: SetKind, nullifiers: &[Nullifier]) -> SetDraft {
        let obligations = self.get_book(member).list_obligations();
        let obligations =
            Vec::from_iter(obligations.filter(|booked| nullifiers.contains(&booked.obligation.nullifier)));
        create_set_draft(kind, &obligations, MIN_SET_LIFETIME_MS)
            .expect("the obligations are open and readable")
    }

    pub fn list_sets(&self, member: usize) -> Vec<ItemizedSet> {
        self.get_book(member).list_sets().map(|(_, set)| ItemizedSet::clone(&set.itemized)).collect()
    }

    pub fn create_settlement(&self, member: usize, sets: &[ItemizedSet]) -> ActionDraft {
        let book = self.get_book(member);
        let open_set = |ItemizedSet { set, .. }: &ItemizedSet| {
            let obligations =
                book.list_set_obligations(book.get_set(&set.compute_id()).expect("the set is open"));
            (set.clone(), compute_nets(obligations).expect("the memos are valid"))
        };
        ActionDraft::Settle(sets.iter().map(open_set).collect())
    }

    /// Spends every note that `member` has of the assets of `action`.
    pub fn sign_action(
        &self,
        network: &mut TestNetwork,
        member: usize,
        action: ActionDraft,
    ) -> Result<Netting, ProofError> {
        let assets: BTreeSet<_> = match &action {
            ActionDraft::Tender(sets) => sets.iter().flat_map(|set| set.nets.keys()).copied().collect(),
            ActionDraft::Settle(sets) => sets.iter().flat_map(|(_, nets)| nets.keys()).copied().collect(),
            ActionDraft::Cancel(_) | ActionDraft::Release(_) => BTreeSet::new(),
        };
        let groups = Vec::from_iter(
            self.list_groups(member)
                .into_iter()
                .filter(|(_, asset)| assets.contains(asset))
                .map(|(group, _)| group),
        );
        let funding = self.funds[member].create_funding(&groups).expect("the notes are unspent");
        let draft =
            NettingDraft { tag: Digest(network.rng.random()), funding, action, expiry_ms: network.expiry_ms };
        create_netting(&self.keys[member], &network.configuration, draft, &mut network.rng)
    }

    fn list_groups(&self, member: usize) -> BTreeMap<u128, AssetId> {
        let read_change =
            |(NoteChange::Added { asset, group, .. } | NoteChange::Removed { asset, group })| (group, asset);
        self.get_wallet(member).list_notes().map(read_change).collect()
    }
}

/// Returns a batch in which venue 0 certifies, proves and signs `trades`.
pub fn create_batch(network: &mut TestNetwork, trades: Vec<DerivedTrade>, mode: Mode) -> Submission {
    let decisions = trades
        .iter()
        .map(|derived| Decision { trade_digest: derived.trade.compute_digest(), ..derived.decision.clone() });
    let decisions = network.certify_decisions(0, decisions.collect());
    let drafts = trades.into_iter().zip(decisions).map(|(derived, decision)| InstructionDraft {
        derived,
        decision,
        mode,
    });
    let draft = BatchDraft::new(&network.configuration, 0, drafts.collect());
    Submission::Instructions(network.complete_batch(draft))
}
