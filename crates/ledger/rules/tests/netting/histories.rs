//! Seeded random histories with late and conflicting submissions, against a model in plaintext.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IndexedRandom};
use vireo_crypto::Digest;
use vireo_ledger_rules::{Ledger, MemoryStorage};
use vireo_mock_settlement::NettedTrade;
use vireo_protocol::{AssetId, Event, LineAssets, Nullifier, Party, SetKind, Side, Submission};
use vireo_prover::ActionDraft;

use crate::fixture::*;

const MEMBER_COUNT: usize = 4;
const ASSETS: [AssetId; 3] = [CASH, BOND, AssetId(*b"\0other-bond-id..")];

/// Moves each settled trade gross, and knows nothing of escrows.
#[derive(Default)]
struct Model {
    balances: BTreeMap<(usize, AssetId), i128>,
    open_trades: BTreeMap<Digest, NettedTrade>,
    open_sets: BTreeMap<Nullifier, Vec<Digest>>,
    event_counts: BTreeMap<&'static str, usize>,
}

impl Model {
    /// `trades` are those that `events` book, in order.
    fn apply_events(&mut self, events: &[Event], trades: Vec<NettedTrade>) {
        let mut trades = trades.into_iter();
        for event in events {
            let has_refused_set =
                matches!(event, Event::NettingApplied(effects) if !effects.refused_sets.is_empty());
            *self
                .event_counts
                .entry(if has_refused_set { "set_refused" } else { event.into() })
                .or_default() += 1;
            match event {
                Event::TradeBooked(effects) => {
                    self.open_trades
                        .insert(effects.compute_obligation_reference().digest, trades.next().unwrap());
                }
                Event::SetTendered(tendered) => {
                    let digests =
                        Vec::from_iter(tendered.references.iter().map(|reference| reference.digest));
                    assert!(self.open_sets.values().flatten().all(|digest| !digests.contains(digest)));
                    assert!(digests.iter().all(|digest| self.open_trades.contains_key(digest)));
                    self.open_sets.insert(tendered.set.compute_id(), digests);
                }
                Event::SetSettled(set) | Event::SetCancelled(set) => {
                    for digest in self.open_sets.remove(&set.compute_id()).unwrap() {
                        let trade = self.open_trades.remove(&digest).unwrap();
                        if matches!(event, Event::SetSettled(_)) {
                            self.move_legs(trade);
                        }
                    }
                }
                Event::SetReleased { released, .. } => {
                    _ = self.open_sets.remove(&released.set.compute_id()).unwrap()
                }
                _ => {}
            }
        }
    }

    fn move_legs(&mut self, NettedTrade { client, dealer, assets, quantity, cash }: NettedTrade) {
        for (party, payer, payee) in [(Party::Client, client, dealer), (Party::Dealer, dealer, client)] {
            let (asset, amount) = assets.select_leg(party, quantity, cash);
            *self.balances.entry((payer, asset)).or_default() -= i128::from(amount);
            *self.balances.entry((payee, asset)).or_default() += i128::from(amount);
        }
    }

    fn check_wallets(&self, fixture: &Fixture) {
        for member in 0..MEMBER_COUNT {
            let wallet = fixture.members.get_wallet(member);
            let (notes, escrows) = (wallet.sum_notes(), wallet.sum_escrows());
            for asset in ASSETS {
                let total =
                    notes.get(&asset).unwrap_or(&0) + escrows.get(&asset).map_or(0, |escrow| escrow.outgoing);
                assert_eq!(total as i128, *self.balances.get(&(member, asset)).unwrap_or(&0));
            }
            let own_trades =
                self.open_trades.iter().filter(|(_, trade)| [trade.client, trade.dealer].contains(&member));
            let digests = wallet.get_book().list_obligations().map(|booked| booked.reference.digest);
            assert_eq!(BTreeSet::from_iter(digests), own_trades.map(|(digest, _)| *digest).collect());
            assert_eq!(wallet.get_unreadable_note_count(), 0);
        }
    }
}

fn generate_trade(rng: &mut ChaCha8Rng) -> NettedTrade {
    let client = rng.random_range(0..MEMBER_COUNT);
    let (side, traded_asset) =
        (*[Side::Buy, Side::Sell].choose(rng).unwrap(), *ASSETS[1..].choose(rng).unwrap());
    NettedTrade {
        client,
        dealer: (client + rng.random_range(1..MEMBER_COUNT)) % MEMBER_COUNT,
        assets: LineAssets { side, traded_asset, cash_asset: CASH },
        quantity: rng.random_range(1..100),
        cash: rng.random_range(0..100),
    }
}

fn generate_action(fixture: &Fixture, member: usize, rng: &mut ChaCha8Rng) -> Option<ActionDraft> {
    let (members, account) = (&fixture.members, fixture.members.keys[member].get_account());
    let mut sets = members.list_sets(member);
    sets.retain(|_| rng.random_bool(0.6));
    let list_received = |kind| {
        let received =
            sets.iter().filter(|itemized| (itemized.set.counterparty, itemized.set.kind) == (account, kind));
        Some(Vec::from_iter(received.cloned())).filter(|sets| !sets.is_empty())
    };
    Some(match rng.random_range(0..10) {
        0..4 => {
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            for booked in members.get_book(member).list_obligations().filter(|booked| booked.set_id.is_none())
            {
                let key = (booked.counterparty, rng.random_range(0..8u8));
                groups.entry(key).or_default().extend((key.1 < 6).then_some(booked.obligation.nullifier));
            }
            groups.retain(|_, nullifiers| !nullifiers.is_empty() && rng.random_bool(0.4));
            let create_set = |((_, index), nullifiers): ((_, u8), Vec<_>)| {
                members.create_set(
                    member,
                    if index == 0 { SetKind::Cancellation } else { SetKind::Settlement },
                    &nullifiers,
                )
            };
            ActionDraft::Tender((!groups.is_empty()).then(|| groups.into_iter().map(create_set).collect())?)
        }
        4..8 => members.create_settlement(member, &list_received(SetKind::Settlement)?),
        8 => ActionDraft::Cancel(
            list_received(SetKind::Cancellation)?.into_iter().map(|itemized| itemized.set).collect(),
        ),
        _ => ActionDraft::Release((!sets.is_empty()).then_some(sets)?),
    })
}

fn run_history(seed: u64) -> BTreeMap<&'static str, usize> {
    let (mut fixture, mut model, mut rng) =
        (Fixture::new(), Model::default(), ChaCha8Rng::seed_from_u64(seed));
    let mut delayed_submissions = Vec::new();
    for _ in 0..80 {
        let (member, asset) = (rng.random_range(0..MEMBER_COUNT), *ASSETS.choose(&mut rng).unwrap());
        let amount = rng.random_range(0..600);
        fixture.members.create_deposit(&mut fixture.chain.network, member, asset, amount);
        *model.balances.entry((member, asset)).or_default() += i128::from(amount);
        let trades = Vec::from_iter((0..rng.random_range(1..3)).map(|_| generate_trade(&mut rng)));
        for member in (0..2 * MEMBER_COUNT).map(|index| index % MEMBER_COUNT) {
            let action = generate_action(&fixture, member, &mut rng);
            let netting = action.and_then(|action| {
                fixture.members.sign_action(&mut fixture.chain.network, member, action).ok()
            });
            delayed_submissions.extend(netting.map(Submission::Netting));
        }
        let mut submissions = Vec::from_iter(delayed_submissions.extract_if(.., |_| rng.random_bool(0.7)));
        delayed_submissions.extend(submissions.first().filter(|_| rng.random_bool(0.2)).cloned());
        submissions.push(fixture.members.create_booking(&mut fixture.chain.network, &trades));
        model.apply_events(&fixture.execute_block(submissions), trades);
        model.check_wallets(&fixture);
    }
    let mut follower = Ledger::new(fixture.chain.network.configuration.clone(), MemoryStorage::default());
    fixture.chain.blocks.iter().for_each(|block| _ = follower.apply_block(block).unwrap());
    let note_count: usize =
        (0..MEMBER_COUNT).map(|member| fixture.members.get_wallet(member).list_notes().count()).sum();
    let untendered_count = model.open_trades.len() - model.open_sets.values().flatten().count();
    assert_eq!(follower.get_storage().notes.len(), note_count + untendered_count + model.open_sets.len());
    model.event_counts
}

#[test]
fn match_the_plaintext_model_in_random_histories() {
    for seed in 0..12 {
        let counts = run_history(seed);
        for name in ["set_settled", "set_cancelled", "set_released", "set_refused", "operation_refused"] {
            assert!(counts.contains_key(name), "seed {seed} has no {name}: {counts:?}");
        }
    }
}
