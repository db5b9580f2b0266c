//! Users with scopes on the native API, their revocation on any disk, and the audit log.

use vireo_crypto::{Digest, PublicKey};
use vireo_gateway::api::{
    self,
    Scope::{Admin, Controls, KillSwitchOn, Pay, Quote, Read, Trade},
    *,
};
use vireo_protocol::{
    Event, Mode, Nullifier,
    wire::{Channel, Envelope},
};
use vireo_prover::testing::derive_test_key;
use vireo_runtime::simulation::DiskCopy;

use crate::{faults::write_checkpoint, fixture::*, payments::create_transfer};

fn create_token(user_id: &str) -> Token {
    Token::from(format!("{user_id:->40}"))
}

fn get_key(user_id: &str) -> PublicKey {
    match user_id {
        OWNER_USER_ID => derive_test_key(OWNER_USER_ID),
        _ => derive_user_key(&create_token(user_id)).get_public_key(),
    }
}

fn create_change(user_id: &str, change: UserChange) -> Call {
    Call::ChangeUser { member: parse_member(CLIENT), user_id: user_id.to_owned(), change }
}

fn create_creation(user_id: &str, scopes: &[Scope]) -> Call {
    create_change(
        user_id,
        UserChange::Create { scopes: Scopes::from_list(scopes), token: create_token(user_id) },
    )
}

fn create_switch(is_on: bool) -> Call {
    Call::SetKillSwitch { member: parse_member(CLIENT), is_on }
}

fn create_poll(cursor: Option<EventCursor>) -> Call {
    Call::PollEvents(EventPoll { cursor, with_receipts: false, cached_heights: Vec::new() })
}

impl Fixture {
    /// Returns the call's id.
    fn start_user_call(&mut self, user_id: &str, call: Call) -> u64 {
        self.run_for(5);
        let call_id = self.simulation.get_time_ms();
        let request = GatewayRequest(vec![(call_id, call)]);
        self.simulation.send_message(get_key(user_id), Envelope::new(get_gateway(CLIENT), &request));
        call_id
    }

    fn wait_for_user_reply(
        &mut self,
        user_id: &str,
        call_id: u64,
        timeout_ms: u64,
    ) -> Option<Result<Reply, ApiError>> {
        (0..timeout_ms / 5).find_map(|_| {
            self.run_for(5);
            let envelopes = self.simulation.take_messages(get_key(user_id)).into_iter();
            let mut replies = envelopes.flat_map(|envelope| envelope.decode::<GatewayResponse>().unwrap().0);
            replies.find(|(id, _)| *id == call_id).map(|(_, reply)| reply)
        })
    }

    /// Sends `call` once with the user's own key.
    fn call_as(&mut self, user_id: &str, call: Call) -> Result<Reply, ErrorCode> {
        let call_id = self.start_user_call(user_id, call);
        self.wait_for_user_reply(user_id, call_id, 30_000).unwrap().map_err(|error| error.code)
    }

    fn read_users(&mut self) -> Vec<String> {
        let reply = self.send_call(CLIENT, Call::ListUsers { member: parse_member(CLIENT) });
        let Ok(Reply::Users(users)) = reply else { panic!("unexpected reply {reply:?}") };
        users.iter().map(|user| format!("{} {}", user.user_id, user.scopes.join_names(","))).collect()
    }

    pub fn read_audit_log(&mut self) -> Vec<(String, AuditAction, Option<u64>)> {
        let call = Call::ListAuditEntries { member: parse_member(CLIENT), first_index: 0, max_count: 1_000 };
        let Ok(Reply::AuditEntries(page)) = self.send_call(CLIENT, call) else { panic!("expected entries") };
        assert!(page.entries.iter().map(|(entry, _)| entry.index).eq(0..page.entry_count));
        page.entries.into_iter().map(|(entry, sequence)| (entry.user_id, entry.action, sequence)).collect()
    }

    fn read_controls(&mut self) -> api::Controls {
        let reply = self.send_call(CLIENT, Call::GetControls { member: parse_member(CLIENT) });
        let Ok(Reply::Controls(controls)) = reply else { panic!("unexpected reply {reply:?}") };
        controls
    }

    /// While it is disconnected, only the replies of the client's gateway arrive.
    fn disconnect_gateway(&mut self, is_disconnected: bool) {
        self.simulation.set_message_filter(move |sender, envelope| {
            !is_disconnected || *sender != get_gateway(CLIENT) || envelope.channel == Channel::GatewayResponse
        });
    }

    /// Starts the client's gateway on `disk`, from which it cannot read the copies.
    fn start_disconnected(&mut self, disk: DiskCopy) {
        self.disconnect_gateway(true);
        self.simulation.restore_disk(get_gateway(CLIENT), disk);
        self.simulation.restart_node(get_gateway(CLIENT));
    }
}

/// Returns the calls that name a member, each with the scopes of which it needs one.
fn list_member_calls() -> Vec<(&'static [Scope], Call)> {
    let (member, order_id) = (|| parse_member(CLIENT), || "a".to_owned());
    let (order, nullifier, request_id) =
        (|| create_order("a", MILLION, Mode::Proven), Nullifier([1; 32]), Digest([1; 32]));
    let action = CancellationAction::Accept;
    vec![
        (&[Read], Call::GetPrices { member: member(), order_id: order_id() }),
        (&[Read], Call::GetOrder { member: member(), order_id: order_id() }),
        (&[Read], Call::GetBalances { member: member(), min_height: 0 }),
        (&[Read], Call::GetStreamHead { member: member(), min_height: 0 }),
        (&[Read], Call::ListFailures { member: member(), after_tag: None }),
        (&[Read], Call::ListOpenOrders { member: member(), after_nullifier: None }),
        (&[Read], Call::ListOrderIds { member: member(), nullifiers: Vec::new() }),
        (&[Read], Call::GetVenues { member: member() }),
        (&[Read], Call::GetControls { member: member() }),
        (&[Read], Call::GetCredit { member: member() }),
        (&[Read], Call::ListExposures { member: member(), after_counterparty: None }),
        (&[Read], Call::ListObligations { member: member(), cursor: None }),
        (&[Read], Call::GetObligation { member: member(), nullifier }),
        (&[Read], Call::GetFunding { member: member(), date: None }),
        (&[Read], Call::GetSnapshotChunk { member: member(), max_height: 1, index: 0 }),
        (&[Read], Call::CheckNotice { member: member(), trade_digest: request_id, height: 1 }),
        (&[Read], Call::ListTradeUpdates { member: member(), first_sequence: 0 }),
        (&[Read], Call::ListReceipts { member: member(), first_sequence: 0, max_count: 1 }),
        (&[Trade], Call::SubmitOrder { member: member(), order: order() }),
        (&[Trade], Call::SubmitCancelledOrder { member: member(), order: order() }),
        (&[Trade], Call::ResumeOrder { member: member(), order: order() }),
        (&[Trade], Call::CheckOrder { member: member(), order: order() }),
        (&[Trade], Call::HoldOrder { member: member(), order: order() }),
        (&[Trade], Call::RequestPrices { member: member(), order: order() }),
        (
            &[Trade],
            Call::AcceptPrice {
                member: member(),
                order_id: order_id(),
                dealer: member(),
                quote_id: request_id,
            },
        ),
        (&[Trade], Call::CancelOrder { member: member(), order_id: order_id() }),
        (&[Trade], Call::UpdateCancellation { member: member(), nullifier, action }),
        (&[Quote], Call::Quote { member: member(), request_id, prices: vec![1], lifetime_ms: None }),
        (&[Quote], Call::Decline { member: member(), request_id }),
        (&[Quote], Call::ListRequestInstruments { member: member(), request_id }),
        (&[Pay], create_transfer("a", 1)),
        (&[KillSwitchOn, Controls], create_switch(true)),
        (&[Controls], create_switch(false)),
        (&[Controls], Call::SetVenues { member: member(), venues: vec![0] }),
        (&[Controls], Call::SetCreditLimits { member: member(), limits: Default::default() }),
        (&[Controls], Call::SetHolds { member: member(), holds: Holds::default() }),
        (&[Controls], Call::SetDealerLimits { member: member(), limits: DealerLimits::default() }),
        (&[Controls], Call::UpdateCreditLimits { member: member(), limits: Default::default() }),
        (&[Controls], Call::UpdateHolds { member: member(), holds: Holds::default(), is_held: true }),
        (&[Admin], Call::ListUsers { member: member() }),
        (&[Admin], create_creation("new", &[Read])),
        (&[Admin], Call::ListAuditEntries { member: member(), first_index: 0, max_count: 1 }),
    ]
}

#[test]
fn refuse_each_call_without_its_scope_and_change_nothing() {
    let mut fixture = Fixture::new_funded(1);
    for scope in Scopes::ALL.iter() {
        fixture.call_as(OWNER_USER_ID, create_creation(&scope.to_string(), &[scope])).unwrap();
    }
    let read_state = |fixture: &mut Fixture| {
        let state = (fixture.read_users(), fixture.read_controls(), fixture.read_audit_log());
        (state, fixture.get_balance(CLIENT, "USD"), fixture.events.len())
    };
    let initial_state = read_state(&mut fixture);

    for is_allowed in [false, true] {
        for (index, (accepted_scopes, call)) in list_member_calls().into_iter().enumerate() {
            for scope in Scopes::ALL.iter().filter(|scope| accepted_scopes.contains(scope) == is_allowed) {
                let (user_id, call) = (scope.to_string(), call.clone());
                let actor =
                    Actor { token_hash: Some(hash_token(create_token(&user_id).expose_text())), user_id };
                let errors = [
                    fixture.call_as(&actor.user_id, call.clone()).err(),
                    (fixture.send_call(CLIENT, Call::ForUser(Box::new(UserCall { actor, call }))).err())
                        .map(|error| error.code),
                ];
                let refusals = errors.map(|code| code == Some(ErrorCode::Unauthorized));
                assert_eq!(refusals, [!is_allowed; 2], "call {index} with scope {scope}");
            }
        }
        assert_eq!(read_state(&mut fixture) == initial_state, !is_allowed);
    }
    assert!(fixture.call_as("read", create_poll(None)).is_ok());
    assert_eq!(fixture.call_as("trade", create_poll(None)), Err(ErrorCode::Unauthorized));
}

#[test]
fn refuse_a_user_the_calls_of_the_operator_and_those_of_another_member() {
    let mut fixture = Fixture::new_funded(2);
    fixture.call_as(OWNER_USER_ID, create_creation("all", &Vec::from_iter(Scopes::ALL.iter()))).unwrap();
    let actor = Actor::from_members_file(OPERATOR_USER_ID);

    for call in [
        Call::ForUser(Box::new(UserCall { actor, call: create_switch(true) })),
        Call::Challenge { claims: vec![Nullifier([1; 32])] },
        Call::ChallengeForMember { member: parse_member(CLIENT), claims: vec![Nullifier([1; 32])] },
        Call::WithdrawBond { operation_id: "a".to_owned(), amount: 1 },
        Call::ListUsers { member: parse_member(NEW_CLIENT) },
    ] {
        assert_eq!(fixture.call_as("all", call), Err(ErrorCode::Unauthorized));
    }
}

#[test]
fn keep_the_last_admin_and_refuse_invalid_users() {
    let mut fixture = Fixture::new_funded(3);
    let narrowing = UserChange::SetScopes(Read.into());
    let stolen_token = UserChange::Create { scopes: Read.into(), token: create_token("first") };
    fixture.call_as(OWNER_USER_ID, create_creation("first", &[Read])).unwrap();

    for (call, expected) in [
        (create_change(OWNER_USER_ID, UserChange::Delete), ErrorCode::Conflict),
        (create_change(OWNER_USER_ID, narrowing.clone()), ErrorCode::Conflict),
        (create_creation(OPERATOR_USER_ID, &[Read]), ErrorCode::Conflict),
        (
            create_change("first", UserChange::Create { scopes: Read.into(), token: create_token("x") }),
            ErrorCode::Conflict,
        ),
        (create_change(OPERATOR_USER_ID, UserChange::Delete), ErrorCode::NotFound),
        (create_change("missing", narrowing.clone()), ErrorCode::NotFound),
        (create_change("second", stolen_token), ErrorCode::InvalidArgument),
        (create_creation("second", &[]), ErrorCode::InvalidArgument),
        (create_creation("a b", &[Read]), ErrorCode::InvalidArgument),
        (create_creation(&"a".repeat(MAX_USER_ID_BYTES + 1), &[Read]), ErrorCode::InvalidArgument),
    ] {
        assert_eq!(fixture.call_as(OWNER_USER_ID, call), Err(expected));
    }

    // A repeat with the same token succeeds.
    for _ in 0..2 {
        fixture.call_as(OWNER_USER_ID, create_creation("second", &[Admin])).unwrap();
    }
    fixture.call_as(OWNER_USER_ID, create_change(OWNER_USER_ID, narrowing)).unwrap();
    assert_eq!(
        fixture.call_as("second", create_change("second", UserChange::Delete)),
        Err(ErrorCode::Conflict)
    );
    assert_eq!(fixture.read_users(), ["first read", "owner read", "second admin"]);
    assert_eq!(fixture.read_audit_log().len(), 3);
}

#[test]
fn create_no_user_past_the_limit_and_still_delete_one() {
    let mut fixture = Fixture::new_funded(4);
    let creations =
        (0..=MAX_USERS_PER_MEMBER).map(|index| create_creation(&format!("user-{index}"), &[Admin]));
    let call_ids = Vec::from_iter(creations.map(|call| fixture.start_call(CLIENT, call)));

    let errors = call_ids.into_iter().filter_map(|call_id| fixture.wait_for_reply(call_id).err());

    assert_eq!(Vec::from_iter(errors.map(|error| error.code)), [ErrorCode::Refused]);
    fixture.send_call(CLIENT, create_change(OWNER_USER_ID, UserChange::Delete)).unwrap();
}

#[test]
fn end_the_event_stream_of_a_revoked_key_at_once() {
    let mut fixture = Fixture::new_funded(5);
    fixture.send_call(CLIENT, create_creation("reader", &[Read, Admin])).unwrap();
    fixture.send_call(CLIENT, create_creation("admin", &[Admin])).unwrap();
    for (user_id, change) in
        [(OWNER_USER_ID, UserChange::Delete), ("reader", UserChange::SetScopes(Admin.into()))]
    {
        let Ok(Reply::Events(batch)) = fixture.call_as(user_id, create_poll(Some(EventCursor::END))) else {
            panic!()
        };
        fixture.deposit_notes(CLIENT, "USD", &[1]);
        let Ok(Reply::Events(batch)) = fixture.call_as(user_id, create_poll(Some(batch.next_cursor))) else {
            panic!()
        };
        assert!(!batch.is_empty());
        let poll_id = fixture.start_user_call(user_id, create_poll(Some(batch.next_cursor)));
        assert_eq!(fixture.wait_for_user_reply(user_id, poll_id, 200), None);

        fixture.start_call(CLIENT, create_change(user_id, change));

        let Some(Ok(Reply::Events(batch))) = fixture.wait_for_user_reply(user_id, poll_id, 100) else {
            panic!()
        };
        assert!(batch.is_empty());
        assert_eq!(
            fixture.call_as(user_id, create_poll(Some(batch.next_cursor))),
            Err(ErrorCode::Unauthorized)
        );
    }
}

#[test]
fn refuse_a_revoked_key_after_a_takeover_a_checkpoint_and_an_older_or_empty_disk() {
    let (mut fixture, gateway) = (Fixture::new_funded(6), get_gateway(CLIENT));
    fixture.call_as(OWNER_USER_ID, create_creation("revoked", &[Pay])).unwrap();
    fixture.call_as(OWNER_USER_ID, create_creation("narrowed", &[Read, Pay])).unwrap();
    let old_disk = fixture.simulation.copy_disk(gateway);
    for call in [
        create_creation("admin", &[Admin]),
        create_change("revoked", UserChange::Delete),
        create_change("narrowed", UserChange::SetScopes(Read.into())),
        create_change(OWNER_USER_ID, UserChange::Delete),
    ] {
        fixture.call_as(OWNER_USER_ID, call).unwrap();
    }
    let check_users = |fixture: &mut Fixture| {
        assert_eq!(fixture.read_users(), ["admin admin", "narrowed read"]);
        for user_id in [OWNER_USER_ID, "revoked", "narrowed"] {
            assert_eq!(fixture.call_as(user_id, create_transfer("a", 1)), Err(ErrorCode::Unauthorized));
        }
        fixture.call_as("admin", Call::ListUsers { member: parse_member(CLIENT) }).unwrap();
    };

    // The successor has only its log.
    write_checkpoint(&mut fixture);
    fixture.disconnect_gateway(true);
    fixture.take_over(CLIENT);
    check_users(&mut fixture);
    for disk in [old_disk, DiskCopy::from_entries([])] {
        fixture.start_disconnected(disk);
        let list = Call::ListUsers { member: parse_member(CLIENT) };
        assert_eq!(fixture.call_as("admin", list), Err(ErrorCode::Unavailable));
        for call in [create_transfer("a", 1), create_creation("intruder", &[Admin])] {
            assert_eq!(fixture.call_as(OWNER_USER_ID, call), Err(ErrorCode::Unavailable));
        }
        fixture.disconnect_gateway(false);
        check_users(&mut fixture);
    }
}

#[test]
fn keep_a_revocation_that_no_settlement_node_had_beside_a_later_disks_users() {
    let (mut fixture, gateway) = (Fixture::new_funded(7), get_gateway(CLIENT));
    fixture.call_as(OWNER_USER_ID, create_creation("revoked", &[Pay])).unwrap();
    fixture.run_for(100);
    let other_disk = fixture.simulation.copy_disk(gateway);
    fixture.disconnect_gateway(true);
    fixture.call_as(OWNER_USER_ID, create_change("revoked", UserChange::Delete)).unwrap();
    let first_disk = fixture.simulation.copy_disk(gateway);
    fixture.start_disconnected(other_disk);
    fixture.disconnect_gateway(false);
    fixture.send_call(CLIENT, create_creation("later", &[Read])).unwrap();

    fixture.start_disconnected(first_disk);
    fixture.disconnect_gateway(false);

    assert_eq!(fixture.read_users()[..1], ["later read"]);
    assert_eq!(fixture.read_users().len(), 2);
}

#[test]
fn revert_what_a_revoked_user_has_changed_on_an_older_disk() {
    // The revocation is the only change that the older disk lacks.
    for has_second_start in [false, true] {
        let (mut fixture, gateway) = (Fixture::new_funded(8), get_gateway(CLIENT));
        let set_limits = |is_restricted_to_instruments| Call::SetDealerLimits {
            member: parse_member(CLIENT),
            limits: DealerLimits { is_restricted_to_instruments, ..Default::default() },
        };
        for call in [create_creation("revoked", &[Controls]), set_limits(true), create_switch(true)] {
            fixture.call_as(OWNER_USER_ID, call).unwrap();
        }
        let (expected, old_disk) = (fixture.read_controls(), fixture.simulation.copy_disk(gateway));
        fixture.call_as(OWNER_USER_ID, create_change("revoked", UserChange::Delete)).unwrap();
        fixture.start_disconnected(old_disk);

        for call in [create_switch(false), set_limits(false)] {
            fixture.call_as("revoked", call).unwrap();
        }
        if has_second_start {
            fixture.simulation.restart_node(gateway);
        }
        fixture.disconnect_gateway(false);

        assert_eq!(fixture.read_controls(), expected, "has_second_start is {has_second_start}");
        assert_eq!(fixture.read_audit_log().pop().unwrap().1, AuditAction::Restore);
    }
}

#[test]
fn keep_a_kill_switch_that_a_revoked_user_has_turned_off_before_its_copy() {
    let (mut fixture, gateway) = (Fixture::new_funded(9), get_gateway(CLIENT));
    fixture.call_as(OWNER_USER_ID, create_creation("revoked", &[Controls])).unwrap();
    let old_disk = fixture.simulation.copy_disk(gateway);
    fixture.call_as(OWNER_USER_ID, create_change("revoked", UserChange::Delete)).unwrap();
    fixture.start_disconnected(old_disk);

    fixture.call_as(OWNER_USER_ID, create_switch(true)).unwrap();
    fixture.call_as("revoked", create_switch(false)).unwrap();
    fixture.disconnect_gateway(false);

    assert!(fixture.read_controls().is_kill_switch_on);
}

#[test]
fn keep_a_valid_users_controls_that_a_revoked_user_has_replaced_on_an_older_disk() {
    let limits = DealerLimits { is_restricted_to_instruments: true, ..Default::default() };
    let set_limits = |limits| Call::SetDealerLimits { member: parse_member(CLIENT), limits };
    // After a restart, a change may precede the copy, so the copy's limits apply and trading stops.
    for (is_kill_switch, restart_count, expected_limits, is_kill_switch_on) in [
        (false, 0, &limits, false),
        (false, 1, &DealerLimits::default(), true),
        (true, 1, &DealerLimits::default(), true),
        (true, 2, &DealerLimits::default(), true),
    ] {
        let (mut fixture, gateway) = (Fixture::new_funded(13), get_gateway(CLIENT));
        fixture.call_as(OWNER_USER_ID, create_creation("revoked", &[Controls])).unwrap();
        let old_disk = fixture.simulation.copy_disk(gateway);
        fixture.call_as(OWNER_USER_ID, create_change("revoked", UserChange::Delete)).unwrap();
        fixture.start_disconnected(old_disk);
        let [valid_call, revoked_call] = match is_kill_switch {
            true => [true, false].map(create_switch),
            false => [limits.clone(), DealerLimits::default()].map(set_limits),
        };

        fixture.call_as(OWNER_USER_ID, valid_call).unwrap();
        fixture.call_as("revoked", revoked_call).unwrap();
        for _ in 0..restart_count {
            fixture.simulation.restart_node(gateway);
            fixture.run_for(100);
        }
        fixture.disconnect_gateway(false);

        let expected = api::Controls { is_kill_switch_on, limits: expected_limits.clone() };
        assert_eq!(fixture.read_controls(), expected, "restart_count is {restart_count}");
    }
}

#[test]
fn refuse_a_venue_list_until_the_users_are_verified() {
    let mut fixture = Fixture::new_funded(14);
    fixture.call_as(OWNER_USER_ID, create_creation("revoked", &[Controls])).unwrap();
    let old_disk = fixture.simulation.copy_disk(get_gateway(CLIENT));
    fixture.call_as(OWNER_USER_ID, create_change("revoked", UserChange::Delete)).unwrap();
    fixture.start_disconnected(old_disk);

    let result =
        fixture.call_as("revoked", Call::SetVenues { member: parse_member(CLIENT), venues: vec![0] });

    assert_eq!(result, Err(ErrorCode::Unavailable));
}

#[test]
fn mark_lost_audit_entries_once_and_give_a_refused_payment_no_receipt() {
    for lost_call in [create_transfer("a", 1), create_transfer("b", 1), create_switch(true)] {
        let (mut fixture, gateway) = (Fixture::new_funded(15), get_gateway(CLIENT));
        fixture.call_as(OWNER_USER_ID, create_transfer("a", 100 * MILLION)).unwrap_err();
        let (mut expected, old_disk) = (fixture.read_audit_log(), fixture.simulation.copy_disk(gateway));
        fixture.call_as(OWNER_USER_ID, lost_call).unwrap();

        fixture.start_disconnected(old_disk);
        fixture.disconnect_gateway(false);
        fixture.get_balances(CLIENT);
        fixture.call_as(OWNER_USER_ID, create_switch(false)).unwrap();
        fixture.take_over(CLIENT);
        fixture.get_balances(CLIENT);

        expected.push((OPERATOR_USER_ID.to_owned(), AuditAction::Restore, None));
        expected.push((OWNER_USER_ID.to_owned(), AuditAction::SetKillSwitch { is_on: false }, None));
        assert_eq!(fixture.read_audit_log(), expected);
    }
}

#[test]
fn cancel_an_order_that_a_front_end_holds_on_a_disk_that_has_missed_a_revocation() {
    let (mut fixture, gateway) = (Fixture::new_funded(10), get_gateway(CLIENT));
    fixture.call_as(OWNER_USER_ID, create_creation("revoked", &[Trade])).unwrap();
    let old_disk = fixture.simulation.copy_disk(gateway);
    fixture.call_as(OWNER_USER_ID, create_change("revoked", UserChange::Delete)).unwrap();
    fixture.start_disconnected(old_disk);
    let order = create_order("held", MILLION, Mode::Proven);
    fixture
        .send_call(CLIENT, Call::HoldOrder { member: parse_member(CLIENT), order: order.clone() })
        .unwrap();

    fixture.disconnect_gateway(false);
    fixture.submit_order(&order).unwrap();

    assert_eq!(fixture.wait_for_failure("held"), Failure::Cancelled);
    fixture.submit_order(&create_order("later", MILLION, Mode::Proven)).unwrap();
    fixture.wait_for_settlement("later", DEALERS[1]);
}

#[test]
fn list_each_payment_and_change_once_with_its_user_also_after_a_checkpoint() {
    let mut fixture = Fixture::new_funded(11);
    fixture.call_as(OWNER_USER_ID, create_creation("desk", &[Pay, Controls])).unwrap();
    assert_eq!(
        fixture.call_as("desk", create_transfer("a", 100 * MILLION)),
        Err(ErrorCode::InsufficientFunds)
    );
    let Ok(Reply::Receipt(receipt)) = fixture.call_as("desk", create_transfer("a", 1)) else { panic!() };
    fixture.call_as(OWNER_USER_ID, create_transfer("a", 1)).unwrap();
    fixture.call_as("desk", Call::SetVenues { member: parse_member(CLIENT), venues: vec![99] }).unwrap_err();
    write_checkpoint(&mut fixture);
    fixture.call_as("desk", create_switch(true)).unwrap();
    fixture.send_call(CLIENT, create_change("desk", UserChange::Delete)).unwrap();

    fixture.take_over(CLIENT);

    let describe_payment = |amount| match create_transfer("a", amount) {
        Call::SubmitPayment { payment, .. } => AuditAction::Pay(payment),
        _ => unreachable!(),
    };
    let (user_id, scopes) = ("desk".to_owned(), Scopes::from_list(&[Pay, Controls]));
    let expected = [
        (OWNER_USER_ID, AuditAction::CreateUser(User { user_id: user_id.clone(), scopes }), None),
        ("desk", describe_payment(100 * MILLION), None),
        ("desk", describe_payment(1), find_sequence(derive_test_key(CLIENT), &receipt)),
        ("desk", AuditAction::SetKillSwitch { is_on: true }, None),
        (OPERATOR_USER_ID, AuditAction::DeleteUser { user_id }, None),
    ];
    assert!(expected[2].2.is_some());
    assert_eq!(
        fixture.read_audit_log(),
        expected.map(|(id, action, sequence)| (id.to_owned(), action, sequence))
    );
}

#[test]
fn apply_no_payment_that_the_audit_log_lacks_after_a_crash_at_any_time() {
    let mut fixture = Fixture::new_funded(12);
    let count_payments =
        |fixture: &Fixture| fixture.count_events(|event| matches!(event, Event::PaymentApplied(_)));
    let initial_count = count_payments(&fixture);
    for delay_ms in 0..30 {
        fixture.start_user_call(OWNER_USER_ID, create_transfer(&format!("payment-{delay_ms}"), 1));
        fixture.simulation.run_for(delay_ms);
        fixture.take_over(CLIENT);
        fixture.run_for(1_000);
        fixture.get_balances(CLIENT);
    }

    let audited_count = fixture.read_audit_log().iter().filter(|(.., sequence)| sequence.is_some()).count();
    assert!((1..30).contains(&audited_count));
    assert_eq!(count_payments(&fixture) - initial_count, audited_count);
}

#[test]
#[should_panic(expected = "the audit log has lost an entry without a restore entry")]
fn mark_the_audit_log_after_a_rollback_that_has_lost_only_a_refused_payment() {
    let (mut fixture, gateway) = (Fixture::new_funded(15), get_gateway(CLIENT));
    fixture.call_as(OWNER_USER_ID, create_transfer("a", 100 * MILLION)).unwrap_err();
    let (old_entries, old_disk) = (fixture.read_audit_log(), fixture.simulation.copy_disk(gateway));
    fixture.call_as(OWNER_USER_ID, create_transfer("b", 100 * MILLION)).unwrap_err();
    assert_eq!(fixture.read_audit_log().len(), old_entries.len() + 1);

    fixture.start_disconnected(old_disk);
    fixture.disconnect_gateway(false);
    fixture.get_balances(CLIENT);
    fixture.run_for(5_000);

    assert_ne!(
        fixture.read_audit_log(),
        old_entries,
        "the audit log has lost an entry without a restore entry"
    );
}
