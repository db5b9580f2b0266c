//! The stages of one dealer's answer to one request, and the transitions between them. It reads no clock and no wallet.
//!
//! ```text
//! Shown ─▶ Responding ─▶ Quoted ─▶ Reserving ─▶ Funding ─▶ Funded ─▶ Matched
//!              │            │          │           │          ├─▶ Refused ─▶ Expired
//!              ▼            ▼          ▼           ▼          └─▶ Expired
//!          Unquoted        Lost ◀──────┴────── Shortfall
//!                           └─▶ Expired
//! ```
//!
//! A message leaves only in a stage that follows its sync, and `Lost` is reachable only without a funded quote.

use crate::api::QuoteState;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// The dealer's program has yet to answer.
    Shown,
    /// The response is being signed and synced.
    Responding,
    /// The response is a decline or a timeout.
    Unquoted,
    Quoted,
    /// The award waits for notes.
    Reserving,
    /// The funded quote or the shortfall is being signed and synced.
    Funding,
    Funded,
    Shortfall,
    /// The gateway takes no further award, and has funded none.
    Lost,
    /// The ledger has refused the trade. Its decision stays certified, so the quote is not lost.
    Refused,
    Matched,
    /// The quote has traded on a funding that this log lacks.
    MatchedWithoutRecord,
    Expired,
    /// The order has traded with this dealer on another quote, so the ledger can no longer honour this one.
    Superseded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum QuoteEvent {
    /// The program, a control or the quote timeout has decided the response.
    Answer,
    ResponseSynced {
        is_quote: bool,
    },
    /// A decision node asks for the response.
    Request,
    Award,
    /// The allocator has granted notes, or has found that the holding cannot cover the award.
    Allocation,
    FundingSynced {
        is_shortfall: bool,
    },
    /// The gateway has read the ledger up to the quote's `award_deadline_ms`.
    AwardDeadline,
    Refusal,
    /// The ledger has accepted a trade of the dealer for this attempt, at the quote's prices.
    Trade,
    /// The same for another attempt at the order, or at other prices.
    OtherTrade,
    /// The gateway has read the ledger up to the quote's `expiry_ms`.
    Expiry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum QuoteAction {
    None,
    SignResponse,
    SendResponse,
    SendVenueDecline,
    ReserveNotes,
    SignFunding,
    SendFunding,
    /// Holds the funded notes again if they have been released, and then sends the funding.
    RenewFunding,
    ReleaseNotes,
    /// Releases the notes, and tells the dealer's program.
    Report(QuoteState),
}

impl Stage {
    /// Returns the next stage, and what the gateway must do. An event that does not apply changes nothing.
    pub fn apply_event(self, event: QuoteEvent) -> (Self, QuoteAction) {
        use QuoteAction as Action;
        use QuoteEvent as Event;
        use Stage::*;
        match (self, event) {
            (Shown, Event::Answer) => (Responding, Action::SignResponse),
            (Responding, Event::ResponseSynced { is_quote }) => {
                (if is_quote { Quoted } else { Unquoted }, Action::SendResponse)
            }
            (Shown | Responding, Event::Request) => (self, Action::None),
            (Refused | MatchedWithoutRecord | Superseded, Event::Request) => (self, Action::SendVenueDecline),
            (_, Event::Request) => (self, Action::SendResponse),
            (Quoted, Event::Award) => (Reserving, Action::ReserveNotes),
            (Funded, Event::Award) => (self, Action::RenewFunding),
            (Shortfall | Matched, Event::Award) => (self, Action::SendFunding),
            (Reserving, Event::Allocation) => (Funding, Action::SignFunding),
            (Funding, Event::FundingSynced { is_shortfall }) => {
                (if is_shortfall { Shortfall } else { Funded }, Action::SendFunding)
            }
            (Quoted | Reserving, Event::AwardDeadline) => (Lost, Action::Report(QuoteState::Lost)),
            // Until then a gateway that has lost its log could fund the quote.
            (Shortfall, Event::AwardDeadline) => (Lost, Action::Report(QuoteState::Shortfall)),
            (Funded, Event::Refusal) => (Refused, Action::ReleaseNotes),
            (Funded | Refused, Event::Trade) => (Matched, Action::Report(QuoteState::Matched)),
            (Quoted | Reserving | Funding | Shortfall | Lost, Event::Trade) => {
                (MatchedWithoutRecord, Action::Report(QuoteState::Matched))
            }
            (Shown | Responding, Event::Trade | Event::OtherTrade) => (Superseded, Action::ReleaseNotes),
            (Quoted | Reserving | Funding | Funded, Event::OtherTrade) => {
                (Superseded, Action::Report(QuoteState::Expired))
            }
            (Quoted | Reserving | Funding | Funded | Shortfall | Lost | Refused, Event::Expiry) => {
                (Expired, Action::Report(QuoteState::Expired))
            }
            _ => (self, Action::None),
        }
    }

    /// Returns the reply to a call that repeats the first answer, whose state was `first_state`.
    ///
    /// It is `None` until the response is synced, and once no state would be true.
    pub fn get_reply(self, first_state: QuoteState) -> Option<QuoteState> {
        match self {
            Self::Shown | Self::Responding | Self::Superseded => None,
            Self::Matched | Self::MatchedWithoutRecord => Some(QuoteState::Matched),
            Self::Lost => Some(QuoteState::Lost),
            Self::Expired => Some(QuoteState::Expired),
            _ => Some(first_state),
        }
    }

    /// Returns whether a ledger event has ended the quote.
    pub fn is_closed(self) -> bool {
        matches!(self, Self::Refused | Self::Matched | Self::MatchedWithoutRecord | Self::Superseded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EVENTS: [QuoteEvent; 13] = [
        QuoteEvent::Answer,
        QuoteEvent::ResponseSynced { is_quote: true },
        QuoteEvent::ResponseSynced { is_quote: false },
        QuoteEvent::Request,
        QuoteEvent::Award,
        QuoteEvent::Allocation,
        QuoteEvent::FundingSynced { is_shortfall: true },
        QuoteEvent::FundingSynced { is_shortfall: false },
        QuoteEvent::AwardDeadline,
        QuoteEvent::Refusal,
        QuoteEvent::Trade,
        QuoteEvent::OtherTrade,
        QuoteEvent::Expiry,
    ];

    type Step = (QuoteEvent, QuoteAction);

    /// Visits each step that can follow `path`, and every path on which the stage changes at each step.
    fn visit_steps(stage: Stage, path: &mut Vec<Step>, visit: &mut impl FnMut(&[Step], QuoteAction)) {
        for event in EVENTS {
            let (next_stage, action) = stage.apply_event(event);
            if (next_stage, action) != (stage, QuoteAction::None) {
                path.push((event, action));
                visit(path, action);
                if next_stage != stage {
                    visit_steps(next_stage, path, visit);
                }
                path.pop();
            }
        }
    }

    #[test]
    fn sign_each_message_once_and_send_it_only_after_its_sync() {
        let mut sent_funding_count = 0;
        visit_steps(Stage::Shown, &mut Vec::new(), &mut |path, action| {
            let has_event =
                |is_expected: fn(&QuoteEvent) -> bool| path.iter().any(|step| is_expected(&step.0));
            match action {
                QuoteAction::SignResponse | QuoteAction::SignFunding => {
                    assert_eq!(path.iter().filter(|step| step.1 == action).count(), 1, "{path:?}")
                }
                QuoteAction::SendResponse => {
                    assert!(has_event(|event| matches!(event, QuoteEvent::ResponseSynced { .. })), "{path:?}")
                }
                QuoteAction::SendFunding | QuoteAction::RenewFunding => {
                    sent_funding_count += 1;
                    assert!(has_event(|event| matches!(event, QuoteEvent::FundingSynced { .. })), "{path:?}")
                }
                _ => {}
            }
        });
        assert!(sent_funding_count > 0);
    }

    #[test]
    fn report_no_funded_quote_as_lost_and_fund_no_lost_quote() {
        let mut loss_count = 0;
        visit_steps(Stage::Shown, &mut Vec::new(), &mut |path, _| {
            let is_lost = (path.iter())
                .any(|step| matches!(step.1, QuoteAction::Report(QuoteState::Lost | QuoteState::Shortfall)));
            let is_funded =
                path.iter().any(|step| step.0 == QuoteEvent::FundingSynced { is_shortfall: false });
            loss_count += usize::from(is_lost);
            assert!(!(is_lost && is_funded), "{path:?}");
        });
        assert!(loss_count > 0);
    }
}
