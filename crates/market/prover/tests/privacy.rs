//! What the public part of an authorization or a payment must not depend on.

use std::collections::BTreeSet;

use vireo_crypto::{Blinding, Opening};
use vireo_market::{EncryptionKey, Market, MarketError, MarketSpec};
use vireo_protocol::{AssetId, InputNote, NoteOrigin, Nullifier};
use vireo_prover::{
    Funding, open_payout_memo,
    testing::{TestNetwork, derive_test_keys},
};

#[test]
fn list_inputs_in_one_order_however_they_were_selected() {
    let rng = &mut TestNetwork::default().rng;
    let notes = [(2, 5, 900), (1, 9, 800), (2, 3, 70), (1, 1, 6)].map(|(asset, origin, amount)| {
        let opening = Opening::new(amount, Blinding::generate(rng));
        let origin = NoteOrigin { nullifier: Nullifier([origin; 32]), output_index: 0 };
        (InputNote { asset: AssetId([asset; 16]), commitment: opening.commit(), origin }, opening)
    });
    for selection in [[0, 1, 2, 3], [3, 2, 1, 0], [1, 3, 0, 2]] {
        let mut funding = Funding::default();
        selection.into_iter().for_each(|index| funding.add_notes(&[notes[index].0], notes[index].1));
        assert_eq!(funding.get_inputs(), [3, 1, 2, 0].map(|index| notes[index].0));
        let totals: Vec<_> = funding.get_totals().iter().map(Opening::compute_point).collect();
        let sum_inputs = |inputs: &[InputNote]| {
            inputs.iter().map(|input| input.commitment.decompress().unwrap()).sum::<vireo_crypto::Point>()
        };
        assert_eq!(Vec::from_iter(funding.get_inputs().chunks(2).map(sum_inputs)), totals);
    }
}

#[test]
fn list_the_outputs_of_a_payout_in_every_order() {
    let mut network = TestNetwork::default();
    let (asset, keys) = (network.get_asset_id("USD"), derive_test_keys("client-0"));
    let mut orders = BTreeSet::new();
    for _ in 0..60 {
        network.create_funding("client-0", vec![(asset, 1), (asset, 20), (asset, 300)]);
        let payout = &network.deposits.last().unwrap().body.payouts[0];
        let openings = open_payout_memo(&payout.memo, &keys.viewing_key).unwrap();
        assert!(
            payout.outputs.iter().map(|output| output.commitment).eq(openings.iter().map(Opening::commit))
        );
        orders.insert(openings.iter().map(|opening| opening.value).collect::<Vec<_>>());
    }
    assert_eq!(orders.len(), 6);
}

#[test]
fn refuse_a_market_with_an_encryption_key_that_hides_nothing() {
    let spec = MarketSpec::clone(&TestNetwork::default().market);
    let (mut with_member, mut with_issuer) = (spec.clone(), spec.clone());
    with_member.members[1].address.encryption_key = EncryptionKey([0; 32]);
    with_issuer.issuers[0].encryption_key = EncryptionKey([0; 32]);
    for (spec, address) in [(with_member, spec.members[1].address), (with_issuer, spec.issuers[0])] {
        assert_eq!(Market::try_from(spec).err(), Some(MarketError::InvalidEncryptionKey(address.account)));
    }
}
