//! Orders that a change or a wall time ends.

use vireo_crypto::Digest;
use vireo_protocol::{ChangeAction, DateBound, Mode, Refusal, Submission};
use vireo_prover::testing::TestNetwork;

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
