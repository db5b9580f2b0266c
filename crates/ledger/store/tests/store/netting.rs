//! Net settlement in a node's store: its records, and the holdings that it attests.

use vireo_crypto::Digest;
use vireo_ledger_access::{CertifiedLedger, HoldingAttestor};
use vireo_mock_settlement::{NettedTrade, TestChain, TestMembers};
use vireo_protocol::{
    AssetId, Event, InputNote, LineAssets, Note, Party, SetKind, Side, Submission, list_leg_notes,
    rpc::{HoldingQuery, OriginRange, ReadResult},
};
use vireo_prover::{
    ActionDraft,
    testing::{TestNetwork, derive_test_keys},
};
use vireo_store::{Store, StoreOptions};
use vireo_wallet::Holding;

use crate::model::SMALL_OPTIONS;

const BOND: AssetId = AssetId(*b"\0bond-asset-id..");
const CASH: AssetId = AssetId([0; 16]);
const SELLER: usize = 0;
const BUYER: usize = 1;

struct History {
    chain: TestChain,
    members: TestMembers,
    /// For each block, each member's holding of the bond if that block's time is a record time.
    holdings: Vec<[Holding; 2]>,
}

impl History {
    fn add_block(&mut self, submissions: Vec<Submission>) {
        let submissions = self.chain.prepend_deposits(submissions);
        self.chain.execute_block(Digest::default(), &submissions);
        self.members.apply_blocks(&mut self.chain);
        for record in &self.chain.blocks.last().unwrap().records {
            let Some(set) =
                record.event.find_set().filter(|_| !matches!(record.event, Event::SetTendered(_)))
            else {
                continue;
            };
            let is_settled = matches!(record.event, Event::SetSettled(_));
            self.holdings
                .iter_mut()
                .flatten()
                .for_each(|holding| holding.finish_claim(set.compute_id(), is_settled));
        }
        let get_holding =
            |member| self.members.get_wallet(member).list_holdings([BOND].into_iter()).remove(&BOND).unwrap();
        self.holdings.push([SELLER, BUYER].map(get_holding));
    }

    fn sign_action(&mut self, member: usize, action: ActionDraft) -> Submission {
        Submission::Netting(self.members.sign_action(&mut self.chain.network, member, action).unwrap())
    }

    fn add_action(&mut self, member: usize, action: ActionDraft) {
        let submission = self.sign_action(member, action);
        self.add_block(vec![submission]);
    }

    fn create_tender(&self, member: usize) -> ActionDraft {
        let booked = self.members.get_book(member).list_obligations().next().unwrap();
        ActionDraft::Tender(vec![self.members.create_set(
            member,
            SetKind::Settlement,
            &[booked.obligation.nullifier],
        )])
    }

    /// The seller has 100 of the bond, and sells 30 twice. Each party tenders one of the trades.
    fn new() -> Self {
        let (chain, members) = (TestChain::new(TestNetwork::default()), TestMembers::new(2));
        let mut history = Self { chain, members, holdings: Vec::new() };
        history.members.create_deposit(&mut history.chain.network, SELLER, BOND, 100);
        history.members.create_deposit(&mut history.chain.network, BUYER, CASH, 100);
        let assets = LineAssets { side: Side::Sell, traded_asset: BOND, cash_asset: CASH };
        let trade = NettedTrade { client: SELLER, dealer: BUYER, assets, quantity: 30, cash: 1 };
        let booking = history.members.create_booking(&mut history.chain.network, &[trade; 2]);
        history.add_block(vec![booking]);
        history.add_action(SELLER, history.create_tender(SELLER));
        history.add_action(BUYER, ActionDraft::Release(history.members.list_sets(BUYER)));
        for (tenderer, counterparty) in [(SELLER, BUYER), (BUYER, SELLER)] {
            let refused_tender = history.sign_action(counterparty, history.create_tender(counterparty));
            history.add_action(tenderer, history.create_tender(tenderer));
            history.add_block(vec![refused_tender]);
            let settlement =
                history.members.create_settlement(counterparty, &history.members.list_sets(counterparty));
            history.add_action(counterparty, settlement);
        }
        history.add_block(Vec::new());
        history
    }

    /// Returns each note of the bond that an event has created or could pass for, with its owner's index.
    fn list_candidate_notes(&self) -> Vec<(usize, InputNote)> {
        let list_notes = |event: &Event| -> Vec<Note> {
            match event {
                Event::PaymentApplied(effects) => {
                    effects.list_payout_notes().flat_map(|(_, notes)| notes).collect()
                }
                Event::NettingApplied(effects) => effects.list_notes().collect(),
                Event::TradeBooked(effects) => {
                    list_leg_notes(&effects.reference, &effects.lines, Party::Client, Party::Dealer).collect()
                }
                Event::SetTendered(tendered) => {
                    let (set, set_id) = (&tendered.set, tendered.set.compute_id());
                    set.list_escrow_notes(set_id).chain(set.list_proceeds_notes(set_id)).collect()
                }
                _ => Vec::new(),
            }
        };
        let notes = self
            .chain
            .blocks
            .iter()
            .flat_map(|block| &block.records)
            .flat_map(|record| list_notes(&record.event));
        let buyer = self.members.keys[BUYER].get_account();
        notes
            .filter(|note| note.body.asset == BOND)
            .map(|note| (usize::from(note.owner == buyer), note.body))
            .collect()
    }
}

#[test]
fn pay_one_coupon_for_bonds_settled_just_after_the_record_time() {
    let (history, signing_key) = (History::new(), derive_test_keys("node").signing_key);
    let (blocks, configuration) = (&history.chain.blocks, &history.chain.network.configuration);
    // Every note that a wallet has ever counted in a holding. Any other candidate is zero or has never existed.
    let held_notes =
        history.holdings.iter().flatten().flat_map(|holding| holding.select_notes(OriginRange::FULL).0);
    let held_notes = Vec::from_iter(held_notes);
    for options in [StoreOptions::default(), StoreOptions { checkpoint_blocks: 1, ..SMALL_OPTIONS }] {
        let directory = tempfile::tempdir().unwrap();
        let (mut store, reader) = Store::open_with(directory.path(), configuration.clone(), options).unwrap();
        blocks.iter().for_each(|block| store.apply_block(block).and_then(|()| store.sync()).unwrap());
        let (mut seller_amounts, mut shared_attestor) = (Vec::new(), HoldingAttestor::default());
        for (block, holdings) in blocks[..blocks.len() - 1].iter().zip(&history.holdings) {
            let header = block.certificate.header;
            assert_eq!(
                reader.inspect_block(header.height, |_, records| records == block.records).unwrap(),
                Some(true)
            );
            let mut is_attested = |member: usize, notes| {
                let (account, origins) = (history.members.keys[member].get_account(), OriginRange::FULL);
                let query = HoldingQuery { account, ledger_time_ms: header.ledger_time_ms, notes, origins };
                let network_id = configuration.get_network_id();
                let [result, shared_result] =
                    [&mut HoldingAttestor::default(), &mut shared_attestor].map(|attestor| {
                        attestor.attest_holdings(&reader, network_id, &signing_key, &query).unwrap()
                    });
                assert_eq!(result, shared_result, "the summaries of earlier scans have changed the answer");
                matches!(result, ReadResult::Holdings(_))
            };
            let selected = holdings.each_ref().map(|holding| holding.select_notes(OriginRange::FULL));
            assert!(holdings.iter().all(Holding::is_final));
            assert_eq!(
                selected[SELLER].1.value + selected[BUYER].1.value,
                100,
                "at height {}",
                header.height
            );
            seller_amounts.push(selected[SELLER].1.value);
            for (member, note) in history.list_candidate_notes() {
                let is_leg = blocks[0]
                    .records
                    .iter()
                    .filter_map(|record| record.event.find_trade())
                    .any(|trade| trade.nullifier == note.origin.nullifier);
                if is_leg || held_notes.contains(&note) {
                    assert_eq!(
                        is_attested(member, vec![note]),
                        selected[member].0.contains(&note),
                        "{note:?} at height {}",
                        header.height
                    );
                }
            }
        }
        assert_eq!(seller_amounts, [100, 100, 100, 100, 100, 70, 70, 70, 40]);
    }
}
