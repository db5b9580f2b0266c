//! Orders and quotes that a change or a wall time ends.

use std::{collections::BTreeSet, sync::Arc};

use vireo_crypto::Digest;
use vireo_protocol::{
    ChangeAction, Configuration, DateBound, GenesisSpec, Mode, Parameters, QuoteAuthorization, Refusal,
    ShapeError, Submission, wire::encode,
};
use vireo_prover::testing::{TestNetwork, create_genesis_spec};

use crate::chain::{Chain, list_refusals};

#[test]
fn honour_an_order_only_within_its_date_bound() {
    for (max_change_count, step_ms, expected_count) in [(1, 100, 0), (0, 100, 1), (1, 101, 2)] {
        let network = TestNetwork::default();
        let mut chain = Chain::from_genesis(network.configuration.clone());
        let mut trades = chain.create_trades(2);
        let max_wall_time_ms = chain.ledger.get_header().wall_time_ms + 100;
        for trade in &mut trades {
            trade.order.body.date_bound = Some(DateBound { max_change_count, max_wall_time_ms });
        }
        let submissions = [
            chain.create_batch(&trades[0], Mode::Proven),
            Submission::Change(Box::new(
                network.sign_change(ChangeAction::ChangeMarket { digest: Digest([1; 32]) }, Vec::new()),
            )),
            chain.create_batch(&trades[1], Mode::Proven),
        ];
        let verified = submissions.map(|submission| chain.builder.derive_submission(&submission));
        let refusals = list_refusals(&chain.execute_verified(step_ms, &verified));
        assert_eq!(refusals, vec![Refusal::Expired; expected_count]);
    }
}

#[test]
fn honour_a_quote_only_until_its_wall_time() {
    for (step_ms, expected_refusals) in [(100, vec![]), (101, vec![Refusal::QuoteExpired])] {
        let mut chain = Chain::from_genesis(TestNetwork::default().configuration);
        let mut trade = chain.create_trades(1).remove(0);
        trade.quote.body.max_wall_time_ms = Some(chain.ledger.get_header().wall_time_ms + 100);
        let batch = chain.create_batch(&trade, Mode::Proven);
        let verified = [chain.builder.derive_submission(&batch)];

        assert_eq!(list_refusals(&chain.execute_verified(step_ms, &verified)), expected_refusals);
    }
}

#[test]
fn refuse_a_quote_with_a_wall_time_under_rules_2() {
    let spec = GenesisSpec { version: 2, ..create_genesis_spec(Parameters::default()) };
    let configuration = Arc::new(Configuration::try_from(spec).unwrap());
    let mut chain = Chain::from_genesis(configuration.clone());
    let mut trade = chain.create_trades(1).remove(0);
    for max_wall_time_ms in [None, Some(u64::MAX)] {
        trade.quote.body.max_wall_time_ms = max_wall_time_ms;
        let batch = chain.create_batch(&trade, Mode::Proven);

        let result =
            vireo_ledger_rules::verify_submissions(&configuration, &[batch], &mut TestNetwork::default().rng)
                .remove(0);

        assert_eq!(
            result.err() == Some(ShapeError::WallTimeBoundNotAllowed.into()),
            max_wall_time_ms.is_some()
        );
    }
}

#[test]
fn sign_the_wall_time_of_a_quote_and_keep_the_encoding_of_one_without() {
    let mut chain = Chain::from_genesis(TestNetwork::default().configuration);
    let quote = chain.create_trades(1).remove(0).quote.body;
    let QuoteAuthorization { dealer, prices, inputs, expiry_ms, terms_digest, .. } = &quote;
    assert_eq!(encode(&quote), encode(&(dealer, prices, inputs, expiry_ms, terms_digest)));

    let digests = [None, Some(0), Some(1)].map(|max_wall_time_ms| {
        let quote = QuoteAuthorization { max_wall_time_ms, ..quote.clone() };
        assert_eq!(borsh::from_slice::<QuoteAuthorization>(&encode(&quote)).unwrap(), quote);
        quote.compute_digest(&Digest([1; 32]))
    });

    assert_eq!(BTreeSet::from(digests).len(), 3);
}
