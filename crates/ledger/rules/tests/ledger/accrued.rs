//! Negative accrued interest, which the second version of the rules allows.

use vireo_crypto::{Blinding, Digest, Opening, PRICE_SCALE, ProofBatch, ProofScheme, Relation, prove};
use vireo_ledger_rules::testing::{BOND_ASSET, CASH_ASSET};
use vireo_protocol::{Committed, LineAssets, LineValues, Rules, Side, TradeValues};
use vireo_prover::testing::TestNetwork;

/// Returns the relation of two equal lines.
fn derive_relation<T: Committed>(
    rules: Rules,
    [quantity, price, limit, accrued, cash]: [T; 5],
) -> Relation<T> {
    let assets = LineAssets { side: Side::Buy, traded_asset: BOND_ASSET, cash_asset: CASH_ASSET };
    let lines = vec![LineValues { assets, quantity, accrued, limit, price, cash }; 2];
    let mut relation = Relation::default();
    TradeValues { lines, client_change: Vec::new(), dealer_change: Vec::new() }
        .append_to(rules, &mut relation);
    relation
}

#[test]
fn prove_negative_accrued_interest_but_never_negative_or_inexact_cash() {
    let rng = &mut TestNetwork::default().rng;
    for &proof_scheme in ProofScheme::ALL {
        for (version, accrued, cash, is_provable) in [
            (1, 7, 1_007, true),
            (1, -7, 993, false),
            (2, 7, 1_007, true),
            (2, -7, 993, true),
            (2, -1_000, 0, true),
            (2, -1_001, -1, false),
            (2, -7, 994, false),
            (2, -7, 1_007, false),
        ] {
            let (rules, par) = (Rules { version, proof_scheme }, i128::from(PRICE_SCALE));
            let openings = [1_000, par, par, accrued, cash]
                .map(|value| Opening { value, blinding: Blinding::generate(rng) });
            let proof = prove(proof_scheme, &Digest::default(), &derive_relation(rules, openings), rng);
            assert_eq!(proof.is_ok(), is_provable, "{rules:?} {accrued} {cash}");
            let Ok(proof) = proof else { continue };
            for accrued_error in [0, 1, -1] {
                let mut committed = openings;
                committed[3].value += accrued_error;
                let (mut batch, points) =
                    (ProofBatch::new(proof_scheme), committed.map(|opening| opening.compute_point()));
                let result = batch.add(&Digest::default(), &derive_relation(rules, points), &proof);
                assert_eq!(result.and_then(|()| batch.verify(rng)).is_ok(), accrued_error == 0);
            }
        }
    }
}
