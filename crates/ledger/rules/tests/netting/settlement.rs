//! Honest tenders, settlements and releases.

use std::sync::Arc;

use vireo_crypto::ProofScheme;
use vireo_protocol::{Event, Receipt, Refusal, SetKind, Side, Submission, wire::encode};
use vireo_prover::ActionDraft;
use vireo_wallet::{SettlementReceipt, SettlementReceiptError, Wallet, open_events};

use crate::fixture::*;

#[test]
fn settle_a_short_sale_and_its_purchase_with_only_the_cash_difference_under_each_proof_scheme() {
    for &proof_scheme in ProofScheme::ALL {
        let mut fixture = Fixture::with_genesis(|spec| spec.parameters.proof_scheme = proof_scheme);
        fixture.deposit_amount(CLIENT, CASH, 4_950_000);
        fixture.deposit_amount(OTHER_CLIENT, BOND, 5_000_000);
        fixture.deposit_amount(DEALER, CASH, 10_000);
        let trades = [
            create_trade(CLIENT, Side::Buy, 5_000_000, 4_950_000),
            create_trade(OTHER_CLIENT, Side::Sell, 5_000_000, 4_960_000),
        ];
        let nullifiers = fixture.book_trades(&trades);
        let released = fixture.tender_set(CLIENT, SetKind::Settlement, &nullifiers[..1]);
        fixture.execute_action(DEALER, ActionDraft::Release(vec![released]));
        let sets =
            [CLIENT, OTHER_CLIENT].map(|member| fixture.tender_set(member, SetKind::Settlement, &nullifiers));
        let alone = fixture.members.create_settlement(DEALER, &sets[..1]);
        assert!(fixture.members.sign_action(&mut fixture.chain.network, DEALER, alone).is_err());

        fixture.settle_sets(DEALER, &sets);

        let balances = [CLIENT, OTHER_CLIENT, DEALER].map(|member| fixture.get_balances(member));
        assert_eq!(balances, [[0, 5_000_000], [4_960_000, 0], [0, 0]], "{proof_scheme}");
    }
}

#[test]
fn show_an_escrow_as_outgoing_and_return_it_at_the_release() {
    let (mut fixture, set) = Fixture::with_open_set();
    let escrows = fixture.members.get_wallet(CLIENT).sum_escrows();
    assert_eq!(
        (fixture.get_balances(CLIENT), escrows[&CASH].outgoing, escrows[&BOND].incoming),
        ([910, 0], 90, 100)
    );

    fixture.execute_action(DEALER, ActionDraft::Release(vec![set]));

    assert_eq!(fixture.get_balances(CLIENT), [1_000, 0]);
    assert!(fixture.members.get_wallet(CLIENT).sum_escrows().is_empty());
}

#[test]
fn restore_a_wallet_from_its_encoding_after_every_event() {
    let (mut fixture, set) = Fixture::with_open_set();
    fixture.settle_sets(DEALER, &[set]);
    for member in [CLIENT, DEALER] {
        let keys = &fixture.members.keys[member];
        let (receipts, mut wallet) =
            (fixture.chain.list_receipts(keys.get_account()), Wallet::new(keys.get_account()));
        for opened in open_events(
            receipts.iter().map(|receipt| (keys, receipt.get_event())),
            &mut fixture.chain.network.rng,
        ) {
            wallet.apply_event(&opened);
            wallet = borsh::from_slice(&encode(&wallet)).unwrap();
        }
        assert_eq!(&wallet, fixture.members.get_wallet(member));
    }
    assert_eq!([CLIENT, DEALER].map(|member| fixture.get_balances(member)), [[910, 100], [90, 0]]);
}

#[test]
fn verify_the_receipt_of_a_settled_obligation_and_of_no_other() {
    let (mut fixture, first) = Fixture::with_obligation();
    let nullifiers = fixture.book_trades(&[create_trade(CLIENT, Side::Sell, 5, 4); 2]);
    let set = fixture.tender_set(CLIENT, SetKind::Settlement, &[first, nullifiers[0]]);
    fixture.settle_sets(DEALER, std::slice::from_ref(&set));
    let receipts = fixture.chain.list_receipts(fixture.members.keys[CLIENT].get_account());
    let find_receipt = |name| -> Arc<Receipt> {
        receipts.iter().find(|receipt| <&str>::from(receipt.get_event()) == name).unwrap().clone()
    };
    let bookings = Vec::from_iter(receipts.iter().filter_map(|receipt| match receipt.get_event() {
        Event::TradeBooked(effects) => Some(effects),
        _ => None,
    }));
    let create_receipt =
        |index: usize| SettlementReceipt::new(bookings[index], &set, find_receipt("set_settled"));
    let network = &mut fixture.chain.network;
    let mut verify_receipt =
        |receipt: SettlementReceipt| receipt.verify(&network.configuration, &mut network.rng);
    let receipt = create_receipt(1).unwrap();

    assert_eq!(
        [0, 1, 2].map(|index| create_receipt(index).map(&mut verify_receipt)),
        [Some(Ok(())), Some(Ok(())), None]
    );
    let open_obligation = SettlementReceipt { obligation: bookings[2].to_obligation(), ..receipt.clone() };
    assert_eq!(verify_receipt(open_obligation), Err(SettlementReceiptError::ForeignObligation));
    let swapped_roles =
        SettlementReceipt { client: receipt.dealer, dealer: receipt.client, ..receipt.clone() };
    assert_eq!(verify_receipt(swapped_roles), Err(SettlementReceiptError::ForeignObligation));
    let mut tendered = SettlementReceipt { receipt: find_receipt("set_tendered"), ..receipt };
    assert_eq!(verify_receipt(tendered.clone()), Err(SettlementReceiptError::NotSettled));
    Arc::make_mut(&mut tendered.receipt).proved.record.event = Event::SetSettled(set.set.clone().into());
    assert!(matches!(verify_receipt(tendered), Err(SettlementReceiptError::Receipt(_))));
}

#[test]
fn charge_a_tender_to_the_payment_budget_although_its_set_is_refused() {
    const OBLIGATION_COUNT: usize = 7_000;
    let (mut fixture, nullifier) = Fixture::with_obligation();
    let mut set = fixture.members.create_set(CLIENT, SetKind::Cancellation, &[nullifier]);
    let create_unbooked = |index: usize| {
        let mut tendered = set.obligations[0].clone();
        tendered.obligation.nullifier.0[..8].copy_from_slice(&index.to_le_bytes());
        tendered
    };
    set.obligations = (0..OBLIGATION_COUNT).map(create_unbooked).collect();
    let tenders = (0..60)
        .map(|_| Submission::Netting(fixture.sign_action(CLIENT, ActionDraft::Tender(vec![set.clone()]))));
    let tenders = tenders.collect();

    let events = fixture.execute_block(tenders);

    // A whole budget pays for 409,600 items.
    let applied_count = events.iter().take_while(|event| matches!(event, Event::NettingApplied(_))).count();
    assert_eq!(
        (applied_count, find_refusal(&events)),
        (409_600 / OBLIGATION_COUNT, Some(Refusal::PaymentBudgetExceeded))
    );
}
