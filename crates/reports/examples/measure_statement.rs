//! Times a statement of one dealer, from verified receipts in memory to files: `measure_statement [TRADE_COUNT]`.
//!
//! Every trade is a claim in a block of its own, with a real memo and real commitments, that later settles.

use std::{sync::Arc, time::Instant};

use rand::RngExt;
use rayon::prelude::*;
use vireo_crypto::{Digest, MerkleTree, Secret, hash};
use vireo_market::Market;
use vireo_protocol::{
    CertifiedHeader, Event, Header, LineLegs, Memo, Nullifier, Output, Party, PartyEffects, PaymentEffects,
    ProvedRecord, Ranking, Receipt, Record, Side, TradeEffects, TradeReference,
};
use vireo_prover::{
    LineAmounts, TradeMemo,
    testing::{BOND_ID, TestNetwork, derive_test_key, derive_test_secret},
};
use vireo_reports::{BlockTime, OrderIds, StatementBuilder, Viewer, write_statement_files};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The most receipts that one ledger read returns.
const RECEIPTS_PER_READ: usize = 4_096;

/// Returns a sale by the dealer whose spent notes are yet to be filled in.
fn create_trade(market: &Market, viewer: &Viewer, index: usize) -> TradeEffects {
    let (mut rng, id) = (rand::rng(), BOND_ID.parse().expect("the id is valid"));
    let assets = market.get_line_assets(&id, Side::Buy).expect("the bond is listed");
    let (quantity, price) =
        (rng.random_range(1..5_000) * 100_000, rng.random_range(95_000..105_000) * 10_000_000);
    let cash = market
        .get_instrument(&id)
        .and_then(|bond| bond.compute_cash(quantity, price, market.settlement_date).ok());
    let memo = TradeMemo {
        request_secret: Secret::generate(&mut rng),
        trade_secret: Secret::generate(&mut rng),
        lines: vec![LineAmounts {
            quantity,
            price,
            cash: cash.expect("the cash is in range"),
            settlement_date: market.settlement_date,
        }],
    };
    let lines: Vec<_> = memo
        .list_openings()
        .map(|(quantity, cash)| LineLegs { assets, quantity: quantity.commit(), cash: cash.commit() })
        .collect();
    TradeEffects {
        reference: TradeReference {
            nullifier: Nullifier(hash("vireo/testing", &index).0),
            trade_digest: Digest::default(),
            client: market.members.last().expect("the market has members").address.account,
            dealer: viewer.account,
            venue: 0,
        },
        attempt: 0,
        client: PartyEffects { spent_notes: Vec::new(), change: Vec::new(), memo: Memo(Vec::new()) },
        dealer: PartyEffects {
            spent_notes: Vec::new(),
            change: vec![Output { asset: assets.traded_asset, commitment: lines[0].quantity }],
            memo: memo.seal(&viewer.viewing_key.derive_memo_key(rng.random())),
        },
        lines,
    }
}

fn create_receipts(network: &mut TestNetwork, viewer: &Viewer, trade_count: usize) -> Vec<Arc<Receipt>> {
    network.create_funding("dealer-0", vec![(network.get_asset_id(BOND_ID), 1 << 50)]);
    let body = network.deposits.remove(0).body;
    let deposit = PaymentEffects {
        kind: body.kind,
        nullifier: body.compute_nullifier(network.genesis.get_network_id()),
        digest: Digest::default(),
        sender: derive_test_key("issuer"),
        spent_notes: Vec::new(),
        payouts: body.payouts,
    };
    let mut unspent_notes: Vec<_> = deposit.list_payout_notes().flat_map(|(_, notes)| notes).collect();
    let mut events = vec![Event::PaymentApplied(deposit)];
    let trades: Vec<_> =
        (0..trade_count).into_par_iter().map(|index| create_trade(&network.market, viewer, index)).collect();
    for mut effects in trades {
        effects.dealer.spent_notes = unspent_notes.iter().map(|note| note.compute_nullifier()).collect();
        unspent_notes = effects.list_change_notes(Party::Dealer).collect();
        let (reference, ranking) =
            (effects.reference, Ranking { side: Side::Buy, winner: effects.lines[0].cash });
        events.push(Event::ClaimAccepted { effects, ranking, evidence_weight: 4, challenge_deadline_ms: 0 });
        events.push(Event::ClaimSettled { reference, was_challenged: false });
    }
    let path = MerkleTree::new(vec![Digest::default()]).create_path(0);
    let create_receipt = |(event, sequence): (Event, u64)| {
        let header = Header {
            height: sequence + 1,
            wall_time_ms: 1_801_213_200_000 + 100 * sequence,
            ..Header::default()
        };
        let proved =
            ProvedRecord { record: Record { event, sequences: vec![sequence; 2] }, path: path.clone() };
        Arc::new(Receipt {
            certificate: Arc::new(CertifiedHeader { header, signatures: Vec::new() }),
            proved,
        })
    };
    events.into_iter().zip(0..).map(create_receipt).collect()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let trade_count = std::env::args().nth(1).map_or(Ok(400_000), |text| text.parse())?;
    let (mut network, viewer) = (TestNetwork::default(), Viewer::from_seed(&derive_test_secret("dealer-0")));
    let receipts = create_receipts(&mut network, &viewer, trade_count);
    let closing = BlockTime::from(receipts[receipts.len() - 1].get_header());
    let directory = tempfile::tempdir()?;

    let started_at = Instant::now();
    let mut builder = StatementBuilder::new(&viewer, &network.market, BlockTime::default(), closing)?;
    receipts.chunks(RECEIPTS_PER_READ).try_for_each(|receipts| builder.apply_receipts(receipts))?;
    let statement = builder.finish()?;
    let build_time = started_at.elapsed();
    write_statement_files(&statement, &network.market, &OrderIds::new(), false, directory.path())?;
    let total_time = started_at.elapsed();

    let priced_count =
        statement.trades.iter().filter(|trade| trade.lines.iter().any(|line| line.pricing.is_some())).count();
    assert_eq!((priced_count, statement.unreadable_note_count), (trade_count, 0));
    println!("{trade_count} trades: {build_time:.2?} to open and reconcile, {total_time:.2?} with the files");
    Ok(())
}
