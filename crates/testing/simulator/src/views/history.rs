//! What the members do in one run.

use std::collections::BTreeMap;

use vireo_gateway::api::{Call, NewOrder, NewOrderLine, NewPayment, PaymentAction};
use vireo_protocol::{Mode, Side, VenueId};

use crate::directory::{get_member, parse_literal};

pub const NOTE_AMOUNT: u64 = 1_000_000_000_000;
pub const QUANTITY: u64 = 100_000_000;
/// The encoded price of 100% of a bond's face, and of an exchange rate of 1.
pub const PAR: u64 = 1_000_000_000_000;
pub const PERCENT: u64 = PAR / 100;

/// An order of one line, with its dealers' answers.
#[derive(Clone)]
pub struct Auction {
    pub client: &'static str,
    pub instrument: &'static str,
    pub side: Side,
    pub quantity: u64,
    pub limit_price: u64,
    pub mode: Mode,
    /// Each named dealer's price, or `None` if it declines.
    pub quotes: BTreeMap<&'static str, Option<u64>>,
}

impl Auction {
    /// Returns a proven purchase of the bond, with a limit of 105.
    pub fn new<const N: usize>(client: &'static str, quotes: [(&'static str, Option<u64>); N]) -> Self {
        let (instrument, limit_price) = (vireo_prover::testing::BOND_ID, 105 * PERCENT);
        Self {
            client,
            instrument,
            side: Side::Buy,
            quantity: QUANTITY,
            limit_price,
            mode: Mode::Proven,
            quotes: quotes.into(),
        }
    }

    pub fn create_order(&self, order_id: String) -> NewOrder {
        let &Self { side, quantity, limit_price, mode, .. } = self;
        NewOrder {
            reference: order_id.clone(),
            order_id,
            lines: vec![NewOrderLine {
                instrument: parse_literal(self.instrument),
                side,
                quantity,
                limit_price: Some(limit_price),
            }],
            dealers: self.quotes.keys().map(|dealer| parse_literal(dealer)).collect(),
            mode: mode.into(),
            path_count: 1,
            settlement_date: None,
            lifetime_ms: None,
            received_unix_ms: None,
            currency_values: Vec::new(),
        }
    }
}

#[derive(Clone)]
pub enum Action {
    Order(Auction),
    /// A modified gateway sends the order straight to a venue, with one note of `cash_amount` that does not exist.
    OrderWithoutNotes {
        auction: Auction,
        cash_amount: u64,
    },
    Call(&'static str, Call),
    Wait,
}

impl Action {
    pub fn create_payment(member: &'static str, asset: &str, action: PaymentAction) -> Self {
        let payment = NewPayment {
            payment_id: format!("payment-{asset}"),
            asset: parse_literal(asset),
            action,
            reference: String::new(),
        };
        Self::Call(member, Call::SubmitPayment { member: get_member(member).id.clone(), payment })
    }

    pub fn find_auction(&self) -> Option<&Auction> {
        match self {
            Self::Order(auction) | Self::OrderWithoutNotes { auction, .. } => Some(auction),
            Self::Call(..) | Self::Wait => None,
        }
    }
}

#[derive(Clone, Default)]
pub struct History {
    /// They happen at a fixed interval. An order's id is its index.
    pub actions: Vec<Action>,
    /// Whether that interval is zero, so that the public feed does not show which order has traded.
    pub is_simultaneous: bool,
    /// How long each dealer takes to answer a request.
    pub answer_delay_ms: u64,
    /// The amount of each deposited note of a member, unless it is [`NOTE_AMOUNT`].
    pub note_amounts: BTreeMap<&'static str, u64>,
    /// The number of a member's deposited notes of each asset, unless it is the default.
    pub note_counts: BTreeMap<&'static str, usize>,
    /// The only venue that a member trusts.
    pub venues: BTreeMap<&'static str, VenueId>,
    /// Whether the view leaves out the messages about gateways' registers.
    pub omits_registers: bool,
}

impl History {
    pub fn new(actions: impl IntoIterator<Item = Action>) -> Self {
        Self { actions: actions.into_iter().collect(), ..Self::default() }
    }

    pub fn with_note_amount(mut self, members: &[&'static str], amount: u64) -> Self {
        self.note_amounts.extend(members.iter().map(|member| (*member, amount)));
        self
    }

    pub fn with_notes(mut self, member: &'static str, note_count: usize, amount: u64) -> Self {
        self.note_counts.insert(member, note_count);
        self.with_note_amount(&[member], amount)
    }

    pub fn with_venue(mut self, members: &[&'static str], venue: VenueId) -> Self {
        self.venues.extend(members.iter().map(|member| (*member, venue)));
        self
    }
}
