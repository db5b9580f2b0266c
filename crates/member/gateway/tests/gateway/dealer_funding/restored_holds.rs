//! Of two open fundings with one note, the one that held it before a restart holds it afterwards.

use super::*;

/// Two members award the only note in turn. With `is_renewed`, the first funding holds it again once the second's hold ends.
fn check_holder_after_restart(is_renewed: bool, has_checkpoint: bool, is_ascending: bool) {
    let (mut fixture, mut client, messages) = create_fixture();
    let members = [5, 6].map(|index| get_decision_node(0, index));
    let mut orders = [(); 2].map(|()| client.sign_order(&mut fixture, HOLDING));
    orders.sort_by_key(|order| compute_digest(&fixture, order));
    if !is_ascending {
        orders.reverse();
    }
    orders.iter().zip(members).for_each(|(order, member)| request_and_award(&mut fixture, order, member));
    fixture.run_until(|_| messages.borrow().fundings.len() == 2);
    // A halt keeps the ledger's deadlines of both quotes open.
    fixture.committee.set_halted(true);
    if is_renewed {
        fixture.run_for(UNCERTIFIED_HOLD_MS + 200);
        report_win(&mut fixture, &orders[0], &[4, 5, 6]);
        fixture.run_for(200);
    }
    if has_checkpoint {
        write_checkpoint(&mut fixture);
    }
    fixture.committee.set_halted(false);
    restart_gateway(&mut fixture);
    messages.take();

    orders.iter().zip(members).for_each(|(order, member)| send_award(&mut fixture, order, member, None));
    fixture.run_for(100);

    assert_eq!(
        Vec::from_iter(messages.take().fundings.iter().map(|(member, _)| *member)),
        [members[usize::from(!is_renewed)]],
        "has_checkpoint {has_checkpoint}, is_ascending {is_ascending}"
    );
}

const CASES: [(bool, bool); 4] = [(false, false), (false, true), (true, false), (true, true)];

#[test]
fn restore_a_preempted_note_to_the_later_funding() {
    for (has_checkpoint, is_ascending) in CASES {
        check_holder_after_restart(false, has_checkpoint, is_ascending);
    }
}

#[test]
fn restore_a_note_to_the_earlier_funding_that_has_held_it_again() {
    for (has_checkpoint, is_ascending) in CASES {
        check_holder_after_restart(true, has_checkpoint, is_ascending);
    }
}
