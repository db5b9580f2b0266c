//! Forgeries under every proof scheme. The forger holds every key that the test does not name as missing.

use std::{collections::BTreeMap, sync::Arc};

use curve25519_dalek::Scalar;
use frost_ed25519 as frost;
use vireo_crypto::{
    Blinding, Commitment, Digest, InvalidCommitment, Opening, ProofError, ProofScheme, PublicKey, Relation,
    Signature, prove,
};
use vireo_ledger_rules::{
    ValidationError, VerifiedSubmission, derive_submission_unchecked, verify_submissions,
};
use vireo_market::Auction;
use vireo_protocol::{
    BatchHints, BondChange, BondOperation, ChallengeBatch, EncodedSubmission, Event, GenesisSpec,
    InstructionBatch, Mode, Parameters, Party, Payment, PaymentKind, QuorumError, Refusal, ShapeError, Side,
    Signed, Submission, Trade, TradeError,
};
use vireo_prover::{
    PaymentDraft, PayoutDraft, create_evidence_batch, create_payment, derive_trade,
    testing::{BOND_ID, FX_ID, TestNetwork, create_genesis_spec, derive_test_key, derive_test_keys},
};

use crate::chain::{Chain, list_refusals};

const PROOF_FAILURE: ValidationError = ValidationError::Proof(ProofError::VerificationFailed);

fn list_specs() -> impl Iterator<Item = GenesisSpec> {
    let create_spec =
        |&proof_scheme| create_genesis_spec(Parameters { proof_scheme, ..Parameters::default() });
    ProofScheme::ALL
        .iter()
        .map(create_spec)
        .flat_map(|spec| [GenesisSpec { version: 1, ..spec.clone() }, spec])
        .filter(|spec| spec.get_rules().allows_proof_scheme())
}

fn list_networks() -> impl Iterator<Item = TestNetwork> {
    list_specs().map(TestNetwork::new)
}

fn sign_digest(signer: &str, digest: &Digest) -> Signature {
    derive_test_keys(signer).signing_key.sign(digest)
}

fn verify_submission(
    network: &mut TestNetwork,
    submission: Submission,
) -> Result<VerifiedSubmission, ValidationError> {
    verify_submissions(&network.configuration, &[submission], &mut network.rng).remove(0)
}

fn find_batch_error(network: &mut TestNetwork, batch: InstructionBatch) -> Option<ValidationError> {
    verify_submission(network, Submission::Instructions(batch)).err()
}

/// Adds `amount` to the value of `commitment`.
fn shift_commitment(commitment: &mut Commitment, amount: i128) {
    let shift = Opening { value: amount, blinding: Blinding::default() }.compute_point();
    *commitment = (commitment.decompress().unwrap() + shift).compress();
}

/// Returns a claim whose trade `change_trade` has altered after the auction, which `dealer-1` must win.
///
/// The quorum signs the altered batch, and the proof of the original values is made for its context. With
/// `is_signed_by_owners`, both parties sign the alteration too.
fn forge_claim(
    network: &mut TestNetwork,
    auction: &Auction,
    is_signed_by_owners: bool,
    change_trade: impl FnOnce(&mut Trade),
) -> InstructionBatch {
    let (mut draft, _) = network.create_batch_draft(0, std::slice::from_ref(auction), Mode::Optimistic);
    let trade = &mut draft.instructions[0].trade;
    change_trade(trade);
    if is_signed_by_owners {
        let order_digest = trade.order.body.compute_digest(network.configuration.get_network_id());
        trade.order.signature = sign_digest("client-0", &order_digest);
        trade.quote.signature = sign_digest("dealer-1", &trade.quote.body.compute_digest(&order_digest));
    }
    network.complete_batch(draft)
}

fn create_batch(network: &mut TestNetwork, venue: u16, auction: &Auction, mode: Mode) -> InstructionBatch {
    let (draft, _) = network.create_batch_draft(venue, std::slice::from_ref(auction), mode);
    network.complete_batch(draft)
}

/// Verifies and executes `submissions` in one block.
#[expect(clippy::disallowed_methods, reason = "the submissions are test data")]
fn execute_submissions(
    network: &mut TestNetwork,
    chain: &mut Chain,
    submissions: &[Submission],
) -> Vec<Event> {
    let results = verify_submissions(&network.configuration, submissions, &mut network.rng);
    let verified: Vec<_> = results.into_iter().map(|result| Arc::new(result.unwrap())).collect();
    for (submission, verified) in submissions.iter().zip(&verified) {
        assert_eq!(derive_submission_unchecked(&network.configuration, submission).as_ref(), Ok(&**verified));
    }
    chain.execute_verified(0, &verified)
}

fn create_funded_chain(network: &mut TestNetwork) -> Chain {
    let mut chain = Chain::from_genesis(network.configuration.clone());
    let deposits: Vec<_> = network.deposits.drain(..).map(Submission::Payment).collect();
    assert_eq!(list_refusals(&execute_submissions(network, &mut chain, &deposits)), []);
    chain
}

#[test]
fn give_the_same_digest_and_verdict_whatever_the_hints() {
    let mut network = list_networks().next().unwrap();
    let auctions = Vec::from_iter((0..5).map(|index| network.create_bond_auction(&index.to_string())));
    let (draft, _) = network.create_batch_draft(0, &auctions, Mode::Optimistic);
    let valid = network.complete_batch(draft.clone());
    let hinted = draft.into_hinted_batch(&network.configuration, valid.proof.clone(), valid.signature);
    let right_hints = hinted.hints.clone();
    assert_eq!(InstructionBatch { hints: BatchHints::default(), ..hinted }, valid);
    let [mut wrong_change, mut wrong_signature, mut wrong_proof] = [(); 3].map(|()| valid.clone());
    wrong_proof.proof.0.as_chunks_mut::<32>().0.swap(0, 1);
    wrong_change.change.swap(0, 1);
    wrong_signature.instructions[1].trade.order.signature = valid.instructions[0].trade.order.signature;
    for (batch, is_valid) in
        [(valid, true), (wrong_change, false), (wrong_signature, false), (wrong_proof, false)]
    {
        let plain = EncodedSubmission::new(&Submission::Instructions(batch.clone()));
        let expected =
            verify_submissions(&network.configuration, &[plain.decode().unwrap()], &mut network.rng);
        assert_eq!(expected[0].is_ok(), is_valid);
        let BatchHints { signatures, trades, change, proof } = right_hints.clone();
        let misplaced_hints =
            BatchHints { signatures: trades, trades: change, change: proof, proof: signatures };
        for hints in
            [right_hints.clone(), misplaced_hints, BatchHints::compute_with_change(&batch.instructions).0]
        {
            let submission = Submission::Instructions(InstructionBatch { hints, ..batch.clone() });
            let hinted = EncodedSubmission::new(&submission);
            assert_eq!((hinted.compute_digest(), &hinted.remove_hints()), (plain.compute_digest(), &plain));
            assert_eq!(hinted.decode().unwrap(), submission);
            assert_eq!(verify_submissions(&network.configuration, &[submission], &mut network.rng), expected);
            for length in 0..hinted.0.len() - plain.0.len() + 2 {
                assert!(EncodedSubmission(hinted.0.slice(..length)).decode().is_err());
            }
        }
        let hints =
            BatchHints { trades: vec![Default::default(); plain.0.len() / 32 + 1], ..Default::default() };
        let oversized =
            EncodedSubmission::new(&Submission::Instructions(InstructionBatch { hints, ..batch }));
        assert!(oversized.decode().is_err());
    }
}

#[test]
fn settle_a_proven_package_and_defend_a_claim() {
    for mut network in list_networks() {
        let lines = vec![
            network.create_line(BOND_ID, Side::Buy, "1000000", None),
            network.create_line(FX_ID, Side::Sell, "250000", Some("1.05")),
        ];
        let draft = network.create_order_draft("package", lines, 2);
        let package = network.create_auction(draft, &[&["99.5", "1.08"], &["99.6", "1.09"]]);
        let auction = network.create_bond_auction("claim");
        let (draft, defences) = network.create_batch_draft(1, &[auction], Mode::Optimistic);
        let batches = [create_batch(&mut network, 0, &package, Mode::Proven), network.complete_batch(draft)];
        let mut chain = create_funded_chain(&mut network);
        let events = execute_submissions(&mut network, &mut chain, &batches.map(Submission::Instructions));
        assert!(matches!(events[..], [Event::TradeSettled(_), _, Event::ClaimAccepted { .. }, _]));

        let body = ChallengeBatch {
            challenger: derive_test_key("challenger"),
            claims: vec![defences[0].claim],
            expiry_ms: 1,
        };
        let signature =
            sign_digest("challenger", &body.compute_digest(network.configuration.get_network_id()));
        execute_submissions(&mut network, &mut chain, &[Submission::Challenges(Signed { body, signature })]);
        let evidence = create_evidence_batch(&network.configuration, &defences, &mut network.rng).unwrap();
        let events = execute_submissions(&mut network, &mut chain, &[Submission::Evidence(evidence)]);
        assert!(matches!(events[..], [Event::ClaimDefended { .. }]));
    }
}

#[test]
fn refuse_false_arithmetic_although_everyone_signs_it() {
    for mut network in list_networks() {
        let auction = network.create_bond_auction("order");
        let values = derive_trade(&auction).unwrap().values;
        let line = values.lines[0];
        let (client_change, dealer_change) =
            (values.client_change[0].1.value, values.dealer_change[0].1.value);
        let mut check = |name: &str, change: &dyn Fn(&mut Trade)| {
            let batch = forge_claim(&mut network, &auction, true, change);
            assert_eq!(
                find_batch_error(&mut network, batch),
                (name != "control").then_some(PROOF_FAILURE),
                "{name}"
            );
        };
        check("control", &|trade| trade.order.body.attempt += 1);
        check("cash one too high", &|trade| shift_commitment(&mut trade.cash[0], 1));
        check("cash one too low", &|trade| shift_commitment(&mut trade.cash[0], -1));
        check("price one past the limit", &|trade| {
            shift_commitment(&mut trade.order.body.lines[0].limit, line.price.value - line.limit.value - 1);
        });
        check("client one short", &|trade| {
            shift_commitment(&mut trade.order.body.inputs[0].commitment, -client_change - 1)
        });
        check("dealer one short", &|trade| {
            shift_commitment(&mut trade.quote.body.inputs[0].commitment, -dealer_change - 1)
        });
        check("negative quantity and cash", &|trade| {
            shift_commitment(&mut trade.order.body.lines[0].quantity, -2 * line.quantity.value);
            shift_commitment(&mut trade.order.body.lines[0].accrued, -2 * line.accrued.value);
            shift_commitment(&mut trade.cash[0], -2 * line.cash.value);
        });
        check("cash and accrued interest wrapped", &|trade| {
            shift_commitment(&mut trade.order.body.lines[0].accrued, 1 << 64);
            shift_commitment(&mut trade.cash[0], 1 << 64);
            shift_commitment(&mut trade.order.body.inputs[0].commitment, 1 << 64);
        });
    }
}

#[test]
fn refuse_listed_change_that_is_not_inputs_minus_legs() {
    for mut network in list_networks() {
        let auction = network.create_bond_auction("order");
        let valid = create_batch(&mut network, 0, &auction, Mode::Optimistic);
        let alterations: [fn(&mut Vec<Commitment>); 4] = [
            |change| shift_commitment(&mut change[1], 1),
            |change| change.swap(0, 1),
            |change| change.truncate(1),
            |change| change.push(change[0]),
        ];
        for alter in alterations {
            let mut batch = valid.clone();
            alter(&mut batch.change);
            assert_eq!(find_batch_error(&mut network, batch), Some(ValidationError::ChangeMismatch));
        }
    }
}

#[test]
fn refuse_a_malformed_commitment_or_a_leg_without_an_input() {
    for mut network in list_networks() {
        let auction = network.create_bond_auction("order");
        let batch = forge_claim(&mut network, &auction, true, |trade| trade.cash[0].0[31] |= 0x80);
        assert_eq!(find_batch_error(&mut network, batch), Some(TradeError::from(InvalidCommitment).into()));
        let batch = forge_claim(&mut network, &auction, true, |trade| {
            trade.order.body.lines[0].assets.side = Side::Sell
        });
        let missing_input =
            TradeError::MissingInput { payer: Party::Client, asset: network.get_asset_id(BOND_ID) };
        assert_eq!(find_batch_error(&mut network, batch), Some(missing_input.into()));
    }
}

#[test]
fn refuse_cancelling_errors_in_one_batch_and_across_batches() {
    for mut network in list_networks() {
        let auctions = ["first", "second"].map(|order_id| network.create_bond_auction(order_id));
        let (mut draft, _) = network.create_batch_draft(0, &auctions, Mode::Optimistic);
        let mut batches = Vec::new();
        for (index, amount) in [1, -1].into_iter().enumerate() {
            shift_commitment(&mut draft.instructions[index].trade.cash[0], amount);
            batches.push(forge_claim(&mut network, &auctions[index], true, |trade| {
                shift_commitment(&mut trade.cash[0], amount)
            }));
        }
        batches.push(network.complete_batch(draft));
        let submissions: Vec<_> = batches.into_iter().map(Submission::Instructions).collect();
        assert_eq!(
            verify_submissions(&network.configuration, &submissions, &mut network.rng),
            vec![Err(PROOF_FAILURE); 3]
        );
    }
}

#[test]
fn refuse_a_trade_that_an_owner_did_not_sign() {
    for mut network in list_networks() {
        let (auction, other_auction) =
            (network.create_bond_auction("order"), network.create_bond_auction("other"));
        let other_trade = derive_trade(&other_auction).unwrap().trade;
        let order_digest =
            auction.order.request.authorization.body.compute_digest(network.configuration.get_network_id());
        let changes: [&dyn Fn(&mut Trade); 6] = [
            &|trade| trade.order.signature = Signature([0; 64]),
            &|trade| trade.quote.signature = Signature([0; 64]),
            &|trade| trade.order.signature = sign_digest("quorum-0", &order_digest),
            &|trade| trade.order.body.expiry_ms += 1,
            &|trade| trade.quote.body.expiry_ms += 1,
            &|trade| trade.quote = other_trade.quote.clone(),
        ];
        for change in changes {
            let batch = forge_claim(&mut network, &auction, false, change);
            assert_eq!(find_batch_error(&mut network, batch), Some(ValidationError::InvalidSignature));
        }
    }
}

#[test]
fn refuse_a_batch_that_its_quorum_did_not_sign() {
    for mut network in list_networks() {
        let auction = network.create_bond_auction("order");
        let batch = create_batch(&mut network, 0, &auction, Mode::Optimistic);
        let mut forgeries = vec![batch; 3];
        forgeries[0].venue = 1;
        forgeries[1].instructions[0].trade.client_memo.0[0] ^= 1;
        forgeries[2].instructions[0].backing = vireo_protocol::Backing::Claim { evidence_weight: 8 };
        for forgery in forgeries {
            assert_eq!(find_batch_error(&mut network, forgery), Some(ValidationError::InvalidSignature));
        }
    }
}

/// Runs FROST among `signers`, and sums their shares without checking the result.
fn sign_with_frost(
    signers: &[frost::keys::KeyPackage],
    digest: &Digest,
    rng: &mut rand_chacha::ChaCha12Rng,
) -> Signature {
    let (nonces, commitments): (Vec<_>, BTreeMap<_, _>) = (signers.iter())
        .map(|signer| {
            let (nonces, commitments) = frost::round1::commit(signer.signing_share(), rng);
            (nonces, (*signer.identifier(), commitments))
        })
        .unzip();
    let package = frost::SigningPackage::new(commitments, &vireo_crypto::encode_signed_message(digest));
    let mut response = Scalar::ZERO;
    for (signer, nonces) in signers.iter().zip(&nonces) {
        let (identifier, share, group_key) =
            (*signer.identifier(), *signer.signing_share(), *signer.verifying_key());
        let unchecked =
            frost::keys::KeyPackage::new(identifier, share, *signer.verifying_share(), group_key, 2);
        let bytes = frost::round2::sign(&package, nonces, &unchecked).unwrap().serialize();
        response += Scalar::from_bytes_mod_order(bytes.try_into().unwrap());
    }
    let factors = frost_core::compute_binding_factor_list(&package, signers[0].verifying_key(), &[]).unwrap();
    let nonce_point = frost_core::compute_group_commitment(&package, &factors).unwrap().to_element();
    Signature([nonce_point.compress().0, response.to_bytes()].concat().try_into().unwrap())
}

#[test]
fn accept_three_frost_signers_but_not_two() {
    let mut rng: rand_chacha::ChaCha12Rng = frost::rand_core::SeedableRng::seed_from_u64(1);
    let (shares, group) =
        frost::keys::generate_with_dealer(7, 3, frost::keys::IdentifierList::Default, &mut rng).unwrap();
    let members: Vec<frost::keys::KeyPackage> =
        shares.into_values().map(|share| share.try_into().unwrap()).collect();
    for mut spec in list_specs() {
        spec.venues[0].instruction_key =
            PublicKey(group.verifying_key().serialize().unwrap().try_into().unwrap());
        let mut network = TestNetwork::new(spec);
        let auction = network.create_bond_auction("order");
        let (draft, _) = network.create_batch_draft(0, &[auction], Mode::Optimistic);
        let digest = draft.compute_digest(&network.configuration);
        let batch = network.complete_batch(draft);
        for (signers, expected) in [
            (&members[..3], None),
            (&members[4..], None),
            (&members[..2], Some(ValidationError::InvalidSignature)),
        ] {
            let signature = sign_with_frost(signers, &digest, &mut rng);
            assert_eq!(
                find_batch_error(&mut network, InstructionBatch { signature, ..batch.clone() }),
                expected
            );
        }
    }
}

#[test]
fn refuse_a_proof_from_another_instruction_or_network() {
    for spec in list_specs() {
        let mut other_spec = spec.clone();
        other_spec.parameters.suspension_ms += 1;
        let (mut network, mut other_network) = (TestNetwork::new(spec), TestNetwork::new(other_spec));
        let (auction, other_auction) =
            (network.create_bond_auction("order"), network.create_bond_auction("other"));
        let batch = create_batch(&mut network, 0, &auction, Mode::Optimistic);
        assert_eq!(
            find_batch_error(&mut other_network, batch.clone()),
            Some(ValidationError::InvalidSignature)
        );

        // All but the first of these prove exactly the commitments of `batch`, so only the context differs.
        let (draft, defences) =
            network.create_batch_draft(0, std::slice::from_ref(&auction), Mode::Optimistic);
        for proof in [
            create_batch(&mut network, 0, &other_auction, Mode::Optimistic).proof,
            create_batch(&mut network, 1, &auction, Mode::Optimistic).proof,
            forge_claim(&mut network, &auction, true, |trade| trade.order.body.attempt += 1).proof,
            draft.create_proof(&other_network.configuration, &mut network.rng).unwrap(),
        ] {
            assert_eq!(
                find_batch_error(&mut network, InstructionBatch { proof, ..batch.clone() }),
                Some(PROOF_FAILURE)
            );
        }
        let evidence =
            create_evidence_batch(&other_network.configuration, &defences, &mut network.rng).unwrap();
        assert_eq!(verify_submission(&mut network, Submission::Evidence(evidence)), Err(PROOF_FAILURE));
    }
}

#[test]
fn refuse_a_reused_nullifier_in_one_instruction_one_block_and_across_blocks() {
    for mut network in list_networks() {
        let attempts = [(); 3].map(|()| network.create_bond_auction("one order id"));
        let batch = forge_claim(&mut network, &attempts[0], true, |trade| {
            trade.order.body.inputs.push(trade.order.body.inputs[0])
        });
        assert_eq!(find_batch_error(&mut network, batch), Some(ShapeError::DuplicateInput.into()));

        let batches =
            [(0, 0, Mode::Optimistic), (1, 0, Mode::Proven), (1, 1, Mode::Proven), (0, 2, Mode::Proven)].map(
                |(venue, index, mode)| {
                    Submission::Instructions(create_batch(&mut network, venue, &attempts[index], mode))
                },
            );
        let mut chain = create_funded_chain(&mut network);
        let events = execute_submissions(&mut network, &mut chain, &batches[..3]);
        assert!(matches!(events[0], Event::ClaimAccepted { .. }));
        assert_eq!(list_refusals(&events), [Refusal::DuplicateNullifier; 2]);
        let events = execute_submissions(&mut network, &mut chain, &batches);
        assert_eq!(list_refusals(&events), [Refusal::DuplicateNullifier]);
    }
}

#[test]
fn refuse_evidence_without_five_signers_or_with_a_better_rival() {
    for mut network in list_networks() {
        let auction = network.create_bond_auction("order");
        let (_, mut defences) = network.create_batch_draft(0, &[auction], Mode::Optimistic);
        let evidence = create_evidence_batch(&network.configuration, &defences, &mut network.rng).unwrap();
        let mut forgeries = [(); 4].map(|()| evidence.clone());
        forgeries[0].certificates[0].signatures[1] = evidence.certificates[0].signatures[0];
        forgeries[1].certificates[0].signatures[4].0 = 5;
        forgeries[2].certificates[0].venue = 1;
        forgeries[3].evidence[0].claim.0[0] ^= 1;
        let expected_errors = [
            QuorumError::InvalidSigner(0).into(),
            ValidationError::InvalidSignature,
            ValidationError::InvalidSignature,
            PROOF_FAILURE,
        ];
        for (forgery, expected) in forgeries.into_iter().zip(expected_errors) {
            assert_eq!(verify_submission(&mut network, Submission::Evidence(forgery)), Err(expected));
        }

        let (witness, mut decision) = (&defences[0].witness, defences[0].decision.proved.decision.clone());
        let best_rival = witness.rivals.iter().map(|rival| rival.value).min().unwrap();
        shift_commitment(&mut decision.ranking.winner, best_rival + 1 - witness.winner.value);
        defences[0].decision = network.certify_decisions(0, vec![decision]).remove(0);
        let forgery = create_evidence_batch(&network.configuration, &defences, &mut network.rng).unwrap();
        assert_eq!(verify_submission(&mut network, Submission::Evidence(forgery)), Err(PROOF_FAILURE));
    }
}

/// Returns a payment in which `client-0` pays 60 of its 100 cents to `payee`.
fn create_client_payment(network: &mut TestNetwork, kind: PaymentKind, payee: &str) -> Payment {
    let asset = network.get_asset_id("USD");
    let create_payout = |(name, amount)| PayoutDraft {
        payee: derive_test_keys(name).address,
        amounts: vec![(asset, amount)],
    };
    let draft = PaymentDraft {
        kind,
        payment_tag: Digest::default(),
        funding: network.create_funding("client-0", vec![(asset, 100)]),
        payouts: [(payee, 60), ("client-0", 40)].map(create_payout).into(),
        expiry_ms: network.expiry_ms,
    };
    create_payment(&derive_test_keys("client-0"), &network.configuration, draft, &mut network.rng).unwrap()
}

#[test]
fn refuse_a_payment_that_mints() {
    for mut network in list_networks() {
        let payment = create_client_payment(&mut network, PaymentKind::Transfer, "client-1");
        let unbalanced = ValidationError::Unbalanced(network.get_asset_id("USD"));
        for (amounts, expected) in [
            ([60, 40], None),
            ([60, 41], Some(unbalanced)),
            ([101, -1], Some(PROOF_FAILURE)),
            ([100 + (1 << 64), -(1 << 64)], Some(PROOF_FAILURE)),
        ] {
            let mut forgery = payment.clone();
            let create_opening = |value| Opening { value, blinding: Blinding::default() };
            forgery.body.inputs[0].commitment = create_opening(100).commit();
            for (payout, amount) in forgery.body.payouts.iter_mut().zip(amounts) {
                payout.outputs[0].commitment = create_opening(amount).commit();
            }
            // The proof is of the amounts' low 64 bits, which are always in range.
            let values = amounts.map(|amount| create_opening((amount as u64).into())).into();
            let (relation, scheme) =
                (Relation { values, products: Vec::new() }, network.configuration.parameters.proof_scheme);
            let digest = forgery.body.compute_digest(network.configuration.get_network_id());
            forgery.proof = prove(scheme, &digest, &relation, &mut network.rng).unwrap();
            forgery.signature = sign_digest("client-0", &digest);
            assert_eq!(verify_submission(&mut network, Submission::Payment(forgery)).err(), expected);
        }
    }
}

#[test]
fn require_the_right_signer_of_each_operation() {
    let mut network = TestNetwork::default();
    let network_id = *network.configuration.get_network_id();
    let withdrawal = create_client_payment(&mut network, PaymentKind::Withdrawal, "issuer");
    let (deposit, account) = (network.deposits[0].clone(), derive_test_key("client-0"));
    for signer in ["client-0", "issuer", "client-1"] {
        let create_bond_operation = |change| {
            let body = BondOperation {
                account,
                change,
                operation_tag: Digest::default(),
                expiry_ms: 1,
                issuer_revision: 0,
            };
            Submission::Bond(Signed {
                body,
                signature: sign_digest(signer, &body.compute_digest(&network_id)),
            })
        };
        let create_withdrawal = |sender, issuer| {
            let digest = withdrawal.body.compute_digest(&network_id);
            let (signature, issuer_signature) =
                (sign_digest(sender, &digest), Some(sign_digest(issuer, &digest)));
            Submission::Payment(Payment { signature, issuer_signature, ..withdrawal.clone() })
        };
        let challenges = ChallengeBatch {
            challenger: account,
            claims: vec![deposit.body.compute_nullifier(&network_id)],
            expiry_ms: 1,
        };
        let challenge_signature = sign_digest(signer, &challenges.compute_digest(&network_id));
        let deposit_signature = sign_digest(signer, &deposit.body.compute_digest(&network_id));
        for (submission, required_signer) in [
            (create_bond_operation(BondChange::TopUp(1)), "issuer"),
            (create_bond_operation(BondChange::Withdrawal(1)), "client-0"),
            (create_withdrawal(signer, "issuer"), "client-0"),
            (create_withdrawal("client-0", signer), "issuer"),
            (Submission::Payment(Payment { signature: deposit_signature, ..deposit.clone() }), "issuer"),
            (Submission::Challenges(Signed { body: challenges, signature: challenge_signature }), "client-0"),
        ] {
            let expected = (signer != required_signer).then_some(ValidationError::InvalidSignature);
            assert_eq!(verify_submission(&mut network, submission).err(), expected);
        }
    }
}

#[test]
fn refuse_the_identity_key_for_which_anyone_can_sign() {
    let mut identity = [0; 32];
    identity[0] = 1;
    let (account, change) = (PublicKey(identity), BondChange::Withdrawal(1));
    let body =
        BondOperation { account, change, operation_tag: Digest::default(), expiry_ms: 1, issuer_revision: 0 };
    let signature = Signature([identity, [0; 32]].concat().try_into().unwrap());
    let result = verify_submission(&mut TestNetwork::default(), Submission::Bond(Signed { body, signature }));
    assert_eq!(result, Err(ValidationError::InvalidSignature));
}

#[test]
fn isolate_each_invalid_submission_of_a_group() {
    for mut network in list_networks() {
        let asset = network.get_asset_id("USD");
        (0..11).for_each(|amount| drop(network.create_funding("client-0", vec![(asset, amount)])));
        let mut deposits = network.deposits.clone();
        deposits[0].signature = deposits[1].signature;
        deposits[3].proof = deposits[1].proof.clone();
        deposits[4].proof.0.pop();
        deposits[5].body.payouts.clear();
        deposits[10].proof = deposits[1].proof.clone();
        let submissions: Vec<_> = deposits.into_iter().map(Submission::Payment).collect();
        let results = verify_submissions(&network.configuration, &submissions, &mut network.rng);
        for (index, (submission, result)) in submissions.into_iter().zip(results).enumerate() {
            assert_eq!(result.is_err(), [0, 3, 4, 5, 10].contains(&index));
            assert_eq!(result, verify_submission(&mut network, submission));
        }
    }
}

/// Every byte of a submission is covered by a signature, the proof or a comparison.
#[test]
fn refuse_a_proven_package_with_any_byte_changed() {
    let mut network = TestNetwork::default();
    let lines = vec![
        network.create_line(BOND_ID, Side::Buy, "1000000", None),
        network.create_line(FX_ID, Side::Sell, "250000", Some("1.05")),
        network.create_line(BOND_ID, Side::Sell, "500000", None),
    ];
    let draft = network.create_order_draft("package", lines, 2);
    let package = network.create_auction(draft, &[&["99.5", "1.08", "99.4"], &["99.6", "1.09", "99.3"]]);
    let (draft, defences) = network.create_batch_draft(0, &[package], Mode::Proven);
    let evidence = create_evidence_batch(&network.configuration, &defences, &mut network.rng).unwrap();
    let submissions = [
        Submission::Instructions(network.complete_batch(draft)),
        Submission::Evidence(evidence),
        Submission::Payment(create_client_payment(&mut network, PaymentKind::Transfer, "client-1")),
    ];
    for submission in submissions {
        assert!(verify_submission(&mut network, submission.clone()).is_ok());
        let bytes = borsh::to_vec(&submission).unwrap();
        for offset in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[offset] ^= 1;
            if let Ok(changed) = borsh::from_slice(&changed) {
                assert!(verify_submission(&mut network, changed).is_err(), "offset {offset}");
            }
        }
    }
}

/// All signers collude, so only the ledger's own rules apply.
#[test]
fn conserve_each_asset_although_everyone_signs_other_assets_or_inputs() {
    let mut network = TestNetwork::default();
    let auction = network.create_bond_auction("order");
    let euro = network.get_asset_id("EUR");
    let mut chain = create_funded_chain(&mut network);
    type Case<'a> = (&'a str, &'a dyn Fn(&mut Trade));
    let cases: [Case; 6] = [
        ("leg of another asset", &|trade| trade.order.body.lines[0].assets.cash_asset = euro),
        ("input and leg of another asset", &|trade| {
            trade.order.body.lines[0].assets.cash_asset = euro;
            trade.order.body.inputs[0].asset = euro;
        }),
        ("equal traded and cash asset", &|trade| {
            let assets = &mut trade.order.body.lines[0].assets;
            assets.traded_asset = assets.cash_asset;
        }),
        ("repeated input", &|trade| trade.order.body.inputs.extend_from_within(..)),
        ("input of the counterparty", &|trade| {
            trade.quote.body.inputs[0].origin = trade.order.body.inputs[0].origin
        }),
        ("self-trade", &|trade| trade.quote.body.dealer = trade.order.body.client),
    ];
    for (name, change_trade) in cases {
        let batch = forge_claim(&mut network, &auction, true, change_trade);
        if let Ok(verified) = verify_submission(&mut network, Submission::Instructions(batch)) {
            assert_eq!(list_refusals(&chain.execute_verified(0, &[Arc::new(verified)])).len(), 1, "{name}");
        }
    }
}
