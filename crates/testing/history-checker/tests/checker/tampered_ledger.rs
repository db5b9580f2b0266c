//! The committee executed wrongly, and certified the result with its own keys.

use vireo_crypto::Opening;
use vireo_history_checker::{Promise::*, Report};
use vireo_protocol::{Event, InstructionBatch, Submission, TradeEffects};

use crate::{assert_violation, run::*};

fn check_tampered_run(alter_run: impl FnOnce(&mut Run)) -> Report {
    let mut run = Run::new();
    alter_run(&mut run);
    run.into_output().check_files()
}

fn get_proven_effects(run: &mut Run) -> &mut TradeEffects {
    let Event::TradeSettled(effects) = &mut run.get_block(TRADE_HEIGHT).events[0] else { unreachable!() };
    std::sync::Arc::make_mut(effects)
}

fn get_proven_batch(run: &mut Run) -> &mut InstructionBatch {
    let Submission::Instructions(batch) = &mut run.get_block(TRADE_HEIGHT).submissions[0] else {
        unreachable!()
    };
    batch
}

fn move_events(run: &mut Run, source_height: u64, target_height: u64) {
    let events = std::mem::take(&mut run.get_block(source_height).events);
    run.get_block(target_height).events.extend(events);
}

#[test]
fn catch_a_trade_with_one_leg() {
    let report = check_tampered_run(|run| get_proven_effects(run).dealer.spent_notes.clear());
    assert_violation(&report, P2, "differ from its instruction");
    assert_violation(&report, P2, "does not fund its legs");
}

#[test]
fn catch_an_input_note_that_never_existed() {
    let report = check_tampered_run(|run| _ = run.get_block(1).events.remove(0));
    assert_violation(&report, P2, "spent at height 2, does not exist");
}

#[test]
fn catch_a_certified_state_that_the_events_do_not_explain() {
    let report = check_tampered_run(|run| {
        let earlier = run.get_block(REJECTION_HEIGHT - 1).header;
        let header = &mut run.get_block(REJECTION_HEIGHT).header;
        (header.set_digest, header.state_root) = (earlier.set_digest, earlier.state_root);
    });
    assert_violation(&report, P2, "the certified notes and claims at height 7");
    assert_violation(&report, P5, "the certified bonds and counts at height 7");
}

#[test]
fn catch_an_order_that_settles_twice() {
    let report = check_tampered_run(|run| {
        let event = Event::TradeSettled(get_proven_effects(run).clone().into());
        run.get_block(REJECTION_HEIGHT).events.push(event);
    });
    assert_violation(&report, P3, "is consumed again at height 7");
    assert_violation(&report, P3, "is spent again at height 7");
    assert_violation(&report, P3, "two different final statuses");
}

#[test]
fn catch_a_claim_with_two_final_receipts() {
    let report = check_tampered_run(|run| {
        let event = run.get_block(SETTLEMENT_HEIGHT).events[0].clone();
        run.get_block(REJECTION_HEIGHT).events.push(event);
    });
    assert_violation(&report, P3, "has another outcome at height 7");
}

#[test]
fn catch_a_claim_that_settles_one_millisecond_early() {
    let report = check_tampered_run(|run| run.get_block(SETTLEMENT_HEIGHT).header.ledger_time_ms -= 1);
    assert_violation(&report, P4, "settled at 4999 ms, before its deadline 5000 ms");
}

#[test]
fn catch_a_window_that_never_starts_or_starts_without_a_certificate() {
    let report = check_tampered_run(|run| {
        for block in &mut run.blocks {
            block.events.retain(|event| !matches!(event, Event::WindowsStarted { .. }));
        }
    });
    assert_violation(&report, P4, "settled at 5000 ms, before its deadline");
    let report = check_tampered_run(|run| {
        run.get_block(TRADE_HEIGHT).events.push(Event::WindowsStarted { certified_height: TRADE_HEIGHT });
    });
    assert_violation(&report, P4, "the block at height 2 carries certified_height 2");
}

#[test]
fn catch_ledger_time_that_outruns_wall_time() {
    let report = check_tampered_run(|run| run.get_block(SETTLEMENT_HEIGHT).header.wall_time_ms -= 1);
    assert_violation(&report, P4, "outruns wall time at height 5");
    let report =
        check_tampered_run(|run| run.get_block(REJECTION_HEIGHT).header.wall_time_ms += BLOCK_INTERVAL_MS);
    assert_violation(&report, P4, "the wall time at height 7 is 900 ms in the future");
}

#[test]
fn catch_a_challenged_claim_that_settles_without_evidence() {
    let report = check_tampered_run(|run| run.get_block(DEFENCE_HEIGHT).events.clear());
    assert_violation(&report, P5, "was ignored");
    assert_violation(&report, P5, "settled without an answer to its challenge");
}

#[test]
fn catch_a_defence_with_invalid_evidence() {
    let report = check_tampered_run(|run| {
        let Submission::Evidence(batch) = &mut run.get_block(DEFENCE_HEIGHT).submissions[0] else {
            unreachable!()
        };
        batch.certificates[0].signatures.pop();
    });
    assert_violation(&report, P5, "has an invalid decision certificate");
    let report = check_tampered_run(|run| {
        run.get_block(DEFENCE_HEIGHT).submissions = run.get_block(CHALLENGE_HEIGHT).submissions.clone();
    });
    assert_violation(&report, P5, "was defended without valid evidence");
}

#[test]
fn catch_an_ignored_challenge() {
    let report = check_tampered_run(|run| _ = run.get_block(CHALLENGE_HEIGHT).events.pop());
    assert_violation(&report, P5, "a valid challenge of claim");
}

#[test]
fn catch_an_early_rejection_and_a_bond_paid_to_another_account() {
    let report = check_tampered_run(|run| move_events(run, REJECTION_HEIGHT, REJECTION_HEIGHT - 1));
    assert_violation(&report, P5, "rejected without an overdue challenge");
    let report = check_tampered_run(|run| {
        let Event::ClaimRejected { challenger, reference } = &mut run.get_block(REJECTION_HEIGHT).events[0]
        else {
            unreachable!()
        };
        *challenger = reference.dealer;
    });
    assert_violation(&report, P5, "rejected without an overdue challenge by the bond's payee");
    assert_violation(&report, P5, "the bonds total");
}

#[test]
fn catch_change_that_mints() {
    let report = check_tampered_run(|run| {
        let commitment = &mut get_proven_effects(run).client.change[0].commitment;
        let unit = Opening { value: 1, ..Opening::default() }.compute_point();
        *commitment = (commitment.decompress().unwrap() + unit).compress();
    });
    assert_violation(&report, P9, "is not its inputs minus its legs");
}

#[test]
fn catch_an_invalid_proof_or_signature() {
    let alterations: [(fn(&mut InstructionBatch), _, _); 3] = [
        (|batch| batch.proof.0[40] ^= 1, P9, "has an invalid proof"),
        (|batch| batch.signature.0[0] ^= 1, P9, "has an invalid threshold signature"),
        (|batch| batch.certificates[0].signatures[0].1.0[0] ^= 1, P9, "has an invalid decision certificate"),
    ];
    for (alter_batch, promise, expected_message) in alterations {
        assert_violation(
            &check_tampered_run(|run| alter_batch(get_proven_batch(run))),
            promise,
            expected_message,
        );
    }
}

#[test]
fn catch_a_spend_without_the_owners_signature() {
    let report = check_tampered_run(|run| {
        let mut auction = run.network.create_bond_auction("proven");
        auction.order.request.authorization.signature.0[0] ^= 1;
        let (draft, _) = run.network.create_batch_draft(0, &[auction], vireo_protocol::Mode::Proven);
        *get_proven_batch(run) = run.network.complete_batch(draft);
    });
    assert_violation(&report, P10, "has an invalid owner's signature");
}

#[test]
fn catch_a_trade_without_a_submission_and_a_stolen_note() {
    let report = check_tampered_run(|run| _ = run.get_block(TRADE_HEIGHT).submissions.remove(0));
    assert_violation(&report, P10, "an event at height 2 has no submission");
    let report = check_tampered_run(|run| {
        let effects = get_proven_effects(run);
        std::mem::swap(&mut effects.client.spent_notes, &mut effects.dealer.spent_notes);
    });
    assert_violation(&report, P10, "an account that does not own it");
}

#[test]
fn catch_a_settled_memo_that_its_owner_cannot_open() {
    let report = check_tampered_run(|run| get_proven_effects(run).dealer.memo.0[20] ^= 1);
    assert_violation(&report, P11, "cannot open");
}
