//! Requests for quote to hosted dealers: their responses, their awards and their outcomes.
//!
//! [`quote_state`] decides what follows each event, and [`funding`] which notes an award gets. The other modules carry
//! that out. See `journal/dealer-funding.md`.

mod absent_programs;
mod awards;
mod client_limits;
mod controls;
mod credit;
mod digest_index;
mod funding;
mod job_queue;
mod latest_block;
mod lost_fundings;
mod open_quotes;
mod outcomes;
mod presence;
mod prices;
mod quote_state;
mod quotes;
mod records;
mod requests;
mod signing;
mod timeouts;
mod win_reports;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use client_limits::ClientLimits;
pub(crate) use controls::{get_controls, set_limits};
use digest_index::DigestIndex;
use funding::{Holding, Reservations};
use job_queue::JobQueue;
use latest_block::LatestBlock;
use open_quotes::OpenQuotes;
use outcomes::TradedRequests;
pub(crate) use presence::Presence;
pub(crate) use quotes::QuoteCall;
use signing::SigningRounds;
use timeouts::AnswerTimers;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    QuoteFunding, Response,
    messages::{Award, ToVenue},
};
use vireo_protocol::AssetId;
use vireo_rounds::RoundQueues;
use vireo_runtime::Budgets;

use crate::{
    accounts::{AccountIndex, Holder},
    context::Context,
    quote_records::InboundQuoteRequest,
};

#[derive(Default)]
pub(crate) struct Dealers {
    unverified_requests: JobQueue<InboundQuoteRequest>,
    /// The number of requests in jobs that have not completed.
    verifying_request_count: usize,
    /// The requests that may be valid only under a market update that this gateway lacks, or once it can answer.
    deferred_requests: VecDeque<InboundQuoteRequest>,
    /// The awards that wait for the gateway's catch-up, its lease or an earlier attempt's outcome, with their senders.
    deferred_awards: VecDeque<(PublicKey, Award)>,
    quotes: OpenQuotes,
    /// The funded quotes of each reported trade digest, by which a refusal on the ledger finds its quote.
    matched_digests: DigestIndex<Digest>,
    reservations: Reservations,
    /// The number of funding records that this process has logged or restored.
    funding_record_count: u64,
    /// The holdings whose notes the dealers' own orders must yield, each with its waiting awards.
    starved_assets: Vec<(Holding, Vec<Holder>)>,
    yield_timers: credit::YieldTimers,
    signing_rounds: SigningRounds,
    /// With their order digests.
    responses: RoundQueues<(Digest, Response)>,
    /// With their order digests and dealers.
    fundings: RoundQueues<(Digest, PublicKey, QuoteFunding)>,
    /// The forged requests that each decision node may still send in the name of each client.
    forgery_budgets: Budgets<(PublicKey, PublicKey)>,
    answer_timers: AnswerTimers,
    absence_timers: absent_programs::AbsenceTimers,
    prices: prices::Prices,
    client_limits: ClientLimits,
    traded_requests: TradedRequests,
    /// Until when programs may still be reconnecting, and an earlier process's fundings can trade. It is `None` until the
    /// gateway has caught up, and 0 if no account had events by then.
    recovery_end_ms: Option<u64>,
    /// The dealers whose notes such fundings may spend.
    suspect_dealers: BTreeSet<AccountIndex>,
    latest_block: LatestBlock,
    /// A ledger time that had passed before this process started.
    start_time_ms: u64,
    /// Whether no answer can leave, because another process may hold the gateway's lease. No request is shown then.
    pub is_fenced: bool,
    /// The latest time at which `is_fenced` was seen. Another process may have funded the quotes from before it.
    fenced_ms: u64,
    /// Whether a request or an award was deferred while `is_fenced`.
    has_fenced_messages: bool,
    /// Without it, every dealer counts as connected.
    pub presence: Option<Presence>,
}

impl Dealers {
    /// `request_id_salt` must be random, and new for each process.
    pub fn new(request_id_salt: [u8; 16], start_time_ms: u64) -> Self {
        Self { quotes: OpenQuotes::new(request_id_salt), start_time_ms, ..Self::default() }
    }

    pub fn get_next_deadline_ms(&self, context: &Context) -> Option<u64> {
        let deadlines_ms = [
            self.answer_timers.get_next_deadline_ms(),
            self.absence_timers.get_next_deadline_ms(),
            self.unverified_requests.get_next_deadline_ms(),
            self.reservations.get_next_deadline_ms(),
            self.yield_timers.first().map(|(yield_ms, _)| *yield_ms),
            self.signing_rounds.get_due_time_ms(context.log.get_next_entry_ms()),
        ];
        deadlines_ms.into_iter().flatten().min()
    }

    /// Handles what must precede the allocators' turn: deferred messages, and the holds that are due to end.
    pub fn prepare_round(&mut self, context: &mut Context) {
        if self.is_fenced {
            self.fenced_ms = context.now_ms;
        } else if std::mem::take(&mut self.has_fenced_messages) {
            let ledger_time_ms = self.latest_block.compute_max_ledger_time_ms(context);
            self.deferred_requests
                .retain(|inbound| ledger_time_ms < inbound.request.authorization.body.expiry_ms);
            self.handle_market_change(context);
        }
        self.client_limits.count_ended_requests(context);
        self.spawn_verification_jobs(context);
        let ledger_time_ms = context.complete.map_or(0, |complete| complete.ledger_time_ms);
        self.reservations.check_holds(&mut context.accounts, context.now_ms, ledger_time_ms);
        self.apply_funding_actions(context);
    }

    /// Signs what is due, and sends what is synced.
    pub fn finish_round(&mut self, context: &mut Context) {
        self.sign_timeouts(context);
        self.time_out_absent_programs(context);
        self.send_heartbeats(context);
        self.spawn_signing_jobs(context);
        self.responses.send_due_rounds(context.now_ms, &mut context.effects.outbox, ToVenue::Responses);
        self.fundings.send_due_rounds(context.now_ms, &mut context.effects.outbox, ToVenue::Fundings);
    }

    /// Returns each holding for which an award has waited so long that its dealer's own orders must yield their notes.
    pub fn take_starved_assets(&mut self) -> Vec<(Holding, Vec<Holder>)> {
        std::mem::take(&mut self.starved_assets)
    }

    /// Returns what each quote of `dealer` that can still trade delivers of each asset, with its request's arrival time.
    pub fn list_open_legs(&self, dealer: AccountIndex) -> BTreeMap<AssetId, Vec<(u64, u64)>> {
        let mut legs = BTreeMap::<_, Vec<_>>::new();
        for key in self.quotes.list_keys(|key, open| key.1 == dealer && open.can_spend_notes()) {
            let open = &self.quotes[&key];
            let open_legs = open.get_answer().and_then(|answer| open.compute_legs(&answer.prices));
            for (asset, amount) in open_legs.into_iter().flatten() {
                legs.entry(asset).or_default().push((open.times.received_ms.unwrap_or(0), amount));
            }
        }
        legs
    }
}
