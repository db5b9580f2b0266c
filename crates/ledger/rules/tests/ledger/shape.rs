//! Limits and structural rules, which apply before any signature or proof.

use vireo_crypto::Commitment;
use vireo_ledger_rules::{
    ValidationError, derive_submission_unchecked,
    testing::{BOND_ASSET, CASH_ASSET},
};
use vireo_protocol::{
    AssetId, Backing, BondChange, InputNote, InstructionBatch, KeySet, Memo, Mode, NoteOrigin, Nullifier,
    Party, Payment, PaymentKind, ProvedDecision, QuorumError, ShapeError, Side, Submission, Trade,
    VenueCommittee, limits::*,
};
use vireo_prover::testing::derive_test_key;

use crate::chain::{Chain, get_input};

/// Returns the error of `submission`. A count that is out of range is reduced to the name of its field.
const UNKNOWN_VENUE: ValidationError = ValidationError::Quorum(QuorumError::UnknownKeySet(KeySet {
    venue: 2,
    committee: VenueCommittee::Decision,
    revision: 0,
}));

#[expect(clippy::disallowed_methods, reason = "the submissions are test data")]
fn find_error(chain: &Chain, submission: &Submission) -> Option<String> {
    derive_submission_unchecked(&chain.builder.configuration, submission).err().map(|error| match error {
        ValidationError::Shape(ShapeError::CountOutOfRange { field, .. }) => field.to_owned(),
        error => error.to_string(),
    })
}

fn describe_error(error: impl Into<ValidationError>) -> Option<String> {
    Some(error.into().to_string())
}

fn describe_count(field: &str) -> Option<String> {
    Some(field.to_owned())
}

fn repeat_input(input: InputNote, count: usize) -> Vec<InputNote> {
    (0..count as u16)
        .map(|output_index| InputNote { origin: NoteOrigin { output_index, ..input.origin }, ..input })
        .collect()
}

fn set_line_count(trade: &mut Trade, count: usize) {
    trade.order.body.lines = vec![trade.order.body.lines[0]; count];
    trade.quote.body.prices = vec![trade.quote.body.prices[0]; count];
    trade.cash = vec![trade.cash[0]; count];
    trade.client_memo = Memo(vec![0; Memo::get_trade_length(count)]);
    trade.dealer_memo = trade.client_memo.clone();
}

fn get_decision(batch: &mut InstructionBatch) -> &mut ProvedDecision {
    let Backing::Evidence(proved) = &mut batch.instructions[0].backing else { unreachable!() };
    proved
}

#[test]
fn check_the_structure_of_a_trade() {
    let mut chain = Chain::new();
    let trade = chain.create_trade();
    let check = |change: &dyn Fn(&mut Trade), expected| {
        let mut trade = trade.clone();
        change(&mut trade);
        assert_eq!(find_error(&chain, &chain.create_batch(&trade, Mode::Optimistic)), expected);
    };
    let (client_input, dealer_input) = (trade.order.body.inputs[0], trade.quote.body.inputs[0]);
    check(&|trade| set_line_count(trade, MAX_LINES_PER_ORDER), None);
    check(&|trade| set_line_count(trade, MAX_LINES_PER_ORDER + 1), describe_count("lines"));
    check(&|trade| set_line_count(trade, 0), describe_count("lines"));
    check(&|trade| trade.order.body.inputs = repeat_input(client_input, MAX_INPUT_NOTES), None);
    check(
        &|trade| trade.order.body.inputs = repeat_input(client_input, MAX_INPUT_NOTES + 1),
        describe_count("input notes"),
    );
    check(&|trade| trade.quote.body.inputs.clear(), describe_count("input notes"));
    check(&|trade| trade.order.body.inputs.push(client_input), describe_error(ShapeError::DuplicateInput));
    check(&|trade| trade.quote.body.inputs.push(dealer_input), describe_error(ShapeError::DuplicateInput));
    check(&|trade| trade.order.body.venues.push(2), describe_count("venues"));
    check(&|trade| trade.order.body.venues = vec![1], describe_error(ShapeError::VenueNotAllowed(0)));
    check(
        &|trade| trade.order.body.is_claim_allowed = false,
        describe_error(ValidationError::ClaimNotAllowed { index: 0 }),
    );
    check(&|trade| trade.quote.body.dealer = trade.order.body.client, describe_error(ShapeError::SelfTrade));
    check(&|trade| trade.quote.body.prices.push(Commitment::default()), describe_count("prices"));
    check(&|trade| trade.cash.clear(), describe_count("cash commitments"));
    check(&|trade| trade.client_memo.0.push(0), describe_count("bytes of client_memo"));
    check(&|trade| trade.dealer_memo.0.clear(), describe_count("bytes of dealer_memo"));
}

#[test]
fn check_the_structure_of_a_batch() {
    let mut chain = Chain::new();
    let trade = chain.create_trade();
    let check = |mode, change: &dyn Fn(&mut InstructionBatch), expected| {
        let Submission::Instructions(mut batch) = chain.create_batch(&trade, mode) else { unreachable!() };
        change(&mut batch);
        assert_eq!(find_error(&chain, &Submission::Instructions(batch)), expected);
    };
    let repeat_instruction =
        |batch: &mut InstructionBatch, count| batch.instructions = vec![batch.instructions[0].clone(); count];
    let (claim, proven) = (Mode::Optimistic, Mode::Proven);
    check(claim, &|batch| repeat_instruction(batch, MAX_INSTRUCTIONS_PER_BATCH), None);
    check(
        claim,
        &|batch| repeat_instruction(batch, MAX_INSTRUCTIONS_PER_BATCH + 1),
        describe_count("instructions"),
    );
    check(claim, &|batch| repeat_instruction(batch, 0), describe_count("instructions"));
    check(claim, &|batch| batch.venue = 2, describe_error(UNKNOWN_VENUE));
    check(
        claim,
        &|batch| batch.proof.0 = vec![0; MAX_SUBMISSION_BYTES],
        describe_count("bytes of a submission"),
    );
    for (count, expected) in [(12, None), (13, describe_count("proved values"))] {
        let enlarge_batch = |batch: &mut InstructionBatch| {
            set_line_count(&mut batch.instructions[0].trade, MAX_LINES_PER_ORDER);
            repeat_instruction(batch, count);
        };
        check(claim, &enlarge_batch, expected);
    }
    for (evidence_weight, is_valid) in [(0, false), (3, false), (4, true), (128, true), (129, false)] {
        let expected = describe_count("quotes in evidence_weight").filter(|_| !is_valid);
        check(claim, &|batch| batch.instructions[0].backing = Backing::Claim { evidence_weight }, expected);
    }

    let mismatch = describe_error(ValidationError::DecisionMismatch { index: 0 });
    check(proven, &|batch| batch.instructions[0].trade.order.body.attempt = 1, mismatch.clone());
    check(proven, &|batch| get_decision(batch).decision.ranking.side = Side::Sell, mismatch.clone());
    check(proven, &|batch| get_decision(batch).decision.ranking.winner = Commitment::default(), mismatch);
    let missing = describe_error(ValidationError::MissingCertificate { index: 0 });
    check(proven, &|batch| batch.certificates.clear(), missing.clone());
    check(proven, &|batch| get_decision(batch).path.index = 1, missing.clone());
    check(proven, &|batch| get_decision(batch).decision.rivals.push(Commitment::default()), missing);
    let (many_rivals, unsorted_rivals) =
        (vec![Commitment::default(); MAX_QUOTES_PER_ORDER], vec![trade.cash[0], Commitment::default()]);
    check(
        proven,
        &|batch| get_decision(batch).decision.rivals = many_rivals.clone(),
        describe_count("rivals"),
    );
    check(
        proven,
        &|batch| get_decision(batch).decision.rivals = unsorted_rivals.clone(),
        describe_error(ShapeError::UnsortedRivals),
    );
    check(
        proven,
        &|batch| batch.certificates[0].signatures.truncate(4),
        describe_count("certificate signatures"),
    );
    let foreign = ValidationError::ForeignCertificate { expected: 0, actual: 1 };
    check(proven, &|batch| batch.certificates[0].venue = 1, describe_error(foreign));
    let unused = ValidationError::UnusedCertificate { index: 0 };
    check(
        proven,
        &|batch| batch.instructions[0].backing = Backing::Claim { evidence_weight: 4 },
        describe_error(unused),
    );
    let repeat_certificate = |batch: &mut InstructionBatch| {
        repeat_instruction(batch, 2);
        batch.certificates.push(batch.certificates[0].clone());
    };
    check(proven, &repeat_certificate, describe_error(ValidationError::UnusedCertificate { index: 1 }));
}

#[test]
fn check_the_structure_of_a_payment() {
    let mut chain = Chain::new();
    let (note, other_key) = (get_input(&chain.create_trade(), Party::Client), derive_test_key("client-1"));
    let (deposit, _) = chain.builder.create_deposit(note.owner, CASH_ASSET, MAX_OUTPUTS_PER_PAYMENT);
    let (transfer, withdrawal) =
        (chain.builder.create_transfer(note, other_key).0, chain.builder.create_withdrawal(note));
    let check = |submission: &Submission, change: &dyn Fn(&mut Payment), expected| {
        let Submission::Payment(mut payment) = submission.clone() else { unreachable!() };
        change(&mut payment);
        assert_eq!(find_error(&chain, &Submission::Payment(payment)), expected);
    };
    let (wrong_issuer, unissued_asset) =
        (describe_error(ValidationError::WrongIssuer(CASH_ASSET)), AssetId([1; 16]));
    check(&deposit, &|_| (), None);
    check(
        &deposit,
        &|payment| payment.body.payouts.push(payment.body.payouts[0].clone()),
        describe_count("outputs"),
    );
    check(&deposit, &|payment| payment.body.sender = other_key, wrong_issuer.clone());
    let unissued = describe_error(ValidationError::WrongIssuer(unissued_asset));
    check(&deposit, &|payment| payment.body.payouts[0].outputs[9].asset = unissued_asset, unissued);
    check(
        &deposit,
        &|payment| payment.body.inputs.push(note.body),
        describe_count("input notes of a deposit"),
    );

    let unbalanced = describe_error(ValidationError::Unbalanced(CASH_ASSET));
    check(
        &transfer,
        &|payment| payment.body.payouts.push(payment.body.payouts[0].clone()),
        unbalanced.clone(),
    );
    check(&transfer, &|payment| payment.body.inputs = repeat_input(note.body, 2), unbalanced.clone());
    check(&transfer, &|payment| payment.body.inputs[0].asset = BOND_ASSET, unbalanced);
    check(
        &transfer,
        &|payment| payment.body.inputs.push(note.body),
        describe_error(ShapeError::DuplicateInput),
    );
    check(&transfer, &|payment| payment.body.inputs.clear(), describe_count("input notes"));
    check(
        &transfer,
        &|payment| payment.body.payouts[0].memo.0.push(0),
        describe_count("bytes of a payout's memo"),
    );

    let signature_mismatch = describe_error(ValidationError::IssuerSignatureMismatch);
    check(&withdrawal, &|payment| payment.body.payouts.clear(), describe_count("outputs"));
    check(&withdrawal, &|payment| payment.body.payouts[0].owner = other_key, wrong_issuer);
    check(&withdrawal, &|payment| payment.issuer_signature = None, signature_mismatch.clone());
    check(&withdrawal, &|payment| payment.body.kind = PaymentKind::Transfer, signature_mismatch);
}

#[test]
fn check_the_structure_of_disputes_and_bond_operations() {
    let mut chain = Chain::new();
    let (trade, account, claim) = (chain.create_trade(), derive_test_key("challenger"), Nullifier([1; 32]));
    for (count, is_valid) in
        [(0, false), (MAX_CHALLENGES_PER_BATCH, true), (MAX_CHALLENGES_PER_BATCH + 1, false)]
    {
        let challenges = chain.builder.create_challenges(account, vec![claim; count]);
        assert_eq!(find_error(&chain, &challenges), describe_count("challenges").filter(|_| !is_valid));
    }
    for (venue, count, rival_count, expected) in [
        (0, MAX_EVIDENCE_PER_BATCH, 16, None),
        (0, MAX_EVIDENCE_PER_BATCH, 17, describe_count("proved values")),
        (0, MAX_EVIDENCE_PER_BATCH + 1, 0, describe_count("evidence items")),
        (0, 0, 0, describe_count("evidence items")),
        (0, 1, MAX_QUOTES_PER_ORDER, describe_count("rivals")),
        (2, 1, 0, describe_error(UNKNOWN_VENUE)),
    ] {
        let mut decision = chain.builder.create_decision(&trade);
        decision.rivals = vec![Commitment::default(); rival_count];
        assert_eq!(
            find_error(&chain, &chain.builder.create_evidence(venue, vec![(claim, decision); count])),
            expected
        );
    }
    for change in [BondChange::TopUp(0), BondChange::Withdrawal(0)] {
        let operation = chain.builder.create_bond_operation(account, change);
        assert_eq!(find_error(&chain, &operation), describe_error(ValidationError::ZeroBondAmount));
    }
}

#[test]
fn limit_the_quotes_of_a_trade_by_the_version_of_the_rules() {
    for (version, max_count) in [(2, 64), (3, 64), (4, MAX_QUOTES_PER_ORDER)] {
        let mut chain = Chain::with_genesis(|spec| spec.version = version);
        let trade = chain.create_trade();
        for (quote_count, is_valid) in [(max_count, true), (max_count + 1, false)] {
            let mut decision = chain.builder.create_decision(&trade);
            decision.rivals = vec![Commitment::default(); quote_count - 1];
            let evidence = chain.builder.create_evidence(0, vec![(Nullifier([0; 32]), decision)]);
            let mut claim = chain.create_batch(&trade, Mode::Optimistic);
            let Submission::Instructions(batch) = &mut claim else { unreachable!() };
            batch.instructions[0].backing = Backing::Claim { evidence_weight: quote_count as u16 };

            let errors = [evidence, claim].map(|submission| find_error(&chain, &submission));

            let expected = ["rivals", "quotes in evidence_weight"]
                .map(|field| describe_count(field).filter(|_| !is_valid));
            assert_eq!(errors, expected, "version {version}, quote_count {quote_count}");
        }
    }
}
