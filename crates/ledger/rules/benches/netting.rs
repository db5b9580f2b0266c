//! Measures a full netting lane on one thread: `RAYON_NUM_THREADS=1 cargo bench -p vireo-ledger-rules --bench netting`.
#![allow(clippy::print_stdout, reason = "it is no part of the product")]

use std::{sync::Arc, time::Instant};

use vireo_crypto::Digest;
use vireo_ledger_rules::{BlockInput, Ledger, MemoryStorage, verify_submissions};
use vireo_mock_settlement::{NettedTrade, TestChain, TestMembers};
use vireo_protocol::{
    AssetId, LineAssets, SetKind, Side, Submission,
    limits::{MAX_INSTRUCTIONS_PER_BATCH, MAX_NETTING_BYTES, MIN_SET_LIFETIME_MS},
};
use vireo_prover::{ActionDraft, testing::TestNetwork};
use vireo_wallet::create_set_draft;

const REPEAT_COUNT: usize = 9;
const ASSETS: LineAssets = LineAssets {
    side: Side::Buy,
    traded_asset: AssetId(*b"\0bond-asset-id.."),
    cash_asset: AssetId([0; 16]),
};

/// Returns the lowest time in milliseconds of `operation`, each time on a new result of `create_input`.
fn measure_ms<T>(create_input: impl Fn() -> T, mut operation: impl FnMut(&mut T)) -> f64 {
    let durations = (0..REPEAT_COUNT).map(|_| {
        let mut input = create_input();
        let start = Instant::now();
        operation(&mut input);
        start.elapsed()
    });
    durations.min().unwrap().as_secs_f64() * 1e3
}

/// Prints the costs of `submission` as the chain's next block, scaled to a full lane.
fn report_lane(name: &str, chain: &mut TestChain, submission: &Submission) {
    let mut ledger = Ledger::new(chain.network.configuration.clone(), MemoryStorage::default());
    chain.blocks.iter().for_each(|block| _ = ledger.apply_block(block).unwrap());
    let wall_time_ms = chain.get_next_wall_time_ms();
    let TestNetwork { configuration, rng, .. } = &mut chain.network;
    let mut verify =
        || verify_submissions(configuration, std::slice::from_ref(submission), rng).remove(0).unwrap();
    let (submissions, validation_ms) = (&[Arc::new(verify())], measure_ms(|| (), |()| _ = verify()));
    let input =
        BlockInput { block_digest: Digest::default(), wall_time_ms, certified_height: 0, submissions };
    let execution_ms = measure_ms(
        || ledger.clone(),
        |ledger| assert!(ledger.execute_block(input).unwrap().records.len() > 1),
    );
    let scale = MAX_NETTING_BYTES as f64 / borsh::object_length(submission).unwrap() as f64;
    println!(
        "{name:44} x{scale:6.1}: validation {:5.1} ms, execution {:5.1} ms",
        validation_ms * scale,
        execution_ms * scale
    );
}

fn main() {
    println!("1 MiB of each action, with ledger storage in memory:");
    for (set_count, set_size) in [(1_536, 1), (64, 100)] {
        let (mut chain, mut members) = (TestChain::new(TestNetwork::default()), TestMembers::new(2));
        members.create_deposit(&mut chain.network, 0, ASSETS.cash_asset, 1 << 40);
        members.create_deposit(&mut chain.network, 1, ASSETS.traded_asset, 1 << 40);
        let trades = vec![
            NettedTrade { client: 0, dealer: 1, assets: ASSETS, quantity: 100, cash: 99 };
            set_count * set_size
        ];
        let bookings = trades
            .chunks(MAX_INSTRUCTIONS_PER_BATCH)
            .map(|trades| members.create_booking(&mut chain.network, trades));
        let bookings = bookings.collect();
        let submissions = chain.prepend_deposits(bookings);
        chain.execute_block(Digest::default(), &submissions);
        members.apply_blocks(&mut chain);

        let measure_action = |chain: &mut TestChain, members: &TestMembers, name, member, action| {
            let submission =
                Submission::Netting(members.sign_action(&mut chain.network, member, action).unwrap());
            report_lane(&format!("{name} of {set_count} sets of {set_size} obligations"), chain, &submission);
            submission
        };
        let obligations = Vec::from_iter(members.get_book(0).list_obligations());
        let sets = obligations
            .chunks(set_size)
            .filter_map(|set| create_set_draft(SetKind::Settlement, set, MIN_SET_LIFETIME_MS));
        let tender = measure_action(&mut chain, &members, "tender", 0, ActionDraft::Tender(sets.collect()));
        chain.execute_block(Digest::default(), &[tender]);
        members.apply_blocks(&mut chain);
        let sets = members.list_sets(1);
        measure_action(&mut chain, &members, "settlement", 1, members.create_settlement(1, &sets));
        measure_action(&mut chain, &members, "release", 1, ActionDraft::Release(sets));
    }
}
