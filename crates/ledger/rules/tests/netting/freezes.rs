//! An obligation with a frozen party neither settles nor ends, and no escrow stays locked.

use vireo_protocol::{ChangeAction, Refusal, SetKind, Side, Submission};
use vireo_prover::ActionDraft;

use crate::fixture::*;

fn set_frozen(fixture: &mut Fixture, member: usize, is_frozen: bool) {
    let account = fixture.members.keys[member].get_account();
    let action = if is_frozen {
        ChangeAction::FreezeAccount { account }
    } else {
        ChangeAction::UnfreezeAccount { account }
    };
    let signed = fixture.chain.network.sign_change(action, Vec::new());
    fixture.execute_block(vec![Submission::Change(Box::new(signed))]);
}

#[test]
fn book_settle_and_cancel_nothing_with_a_frozen_party_and_release_its_sets() {
    for frozen_member in [CLIENT, DEALER] {
        let (mut fixture, set) = Fixture::with_open_set();
        let nullifiers = fixture.book_trades(&[create_trade(CLIENT, Side::Buy, 1, 1)]);
        let proposal = fixture.tender_set(CLIENT, SetKind::Cancellation, &nullifiers);
        set_frozen(&mut fixture, frozen_member, true);

        let trade = create_trade(CLIENT, Side::Buy, 2, 2);
        let booking = fixture.members.create_booking(&mut fixture.chain.network, &[trade]);
        for events in [
            fixture.execute_block(vec![booking]),
            fixture.settle_sets(DEALER, std::slice::from_ref(&set)),
            fixture.execute_action(DEALER, ActionDraft::Cancel(vec![proposal.set.clone()])),
        ] {
            assert_eq!(find_refusal(&events), Some(Refusal::AccountFrozen));
        }
        let events = fixture.execute_action(DEALER, ActionDraft::Release(vec![set, proposal]));

        assert_eq!(list_names(&events), ["set_released", "set_released", "netting_applied"]);
        assert_eq!([CLIENT, DEALER].map(|member| fixture.get_balances(member)), [[1_000, 0], [0, 100]]);
    }
}

#[test]
fn open_no_set_with_a_frozen_party_and_settle_its_obligation_after_the_freeze() {
    for (frozen_member, expected) in [(CLIENT, "operation_refused"), (DEALER, "netting_applied")] {
        let (mut fixture, nullifier) = Fixture::with_obligation();
        set_frozen(&mut fixture, frozen_member, true);

        let tender = fixture.sign_tender(CLIENT, SetKind::Settlement, &[nullifier]);
        assert_eq!(list_names(&fixture.execute_netting(tender)), [expected]);
        assert_eq!(fixture.get_balances(CLIENT), [1_000, 0]);

        set_frozen(&mut fixture, frozen_member, false);
        let set = fixture.tender_set(CLIENT, SetKind::Settlement, &[nullifier]);
        fixture.settle_sets(DEALER, &[set]);
        assert_eq!([CLIENT, DEALER].map(|member| fixture.get_balances(member)), [[910, 100], [90, 0]]);
    }
}
