//! The client against a committee that has restarted from backups, and so has discarded certified blocks.

use std::sync::Arc;

use vireo_crypto::{Digest, Secret};
use vireo_ledger_client::{ClientOptions, LedgerClient};
use vireo_protocol::{
    CertifiedBlock, CertifiedHeader, ChangeAction, Configuration, DiscardedHistory, Event, Header, HeaderId,
    HeldHeader, Receipt, Record, RecoverCommittee, StopReason, build_record_tree,
    rpc::{LedgerRequest, LedgerResponse, ReadResult},
    wire::Outbox,
};
use vireo_prover::testing::TestNetwork;

/// The height of the backups, above which a recovery has its block.
const PARENT_HEIGHT: u64 = 10;
const PARENT_DIGEST: Digest = Digest([7; 32]);

/// Certifies `action` as the next change of `network`, in a block at `height`.
fn apply_change(network: &mut TestNetwork, action: ChangeAction, height: u64) {
    let (is_last_of_epoch, change_count) = (action.ends_epoch(), network.configuration.get_change_count());
    let event = Event::ConfigurationChanged(network.sign_change(action, Vec::new()).into());
    let records = vec![Record { event, sequences: vec![change_count.into()] }];
    let header = Header {
        height,
        epoch: network.configuration.get_current_epoch().number,
        is_last_of_epoch,
        change_count: change_count + 1,
        parent: PARENT_DIGEST,
        record_root: build_record_tree(&records).get_root(),
        ..Header::default()
    };
    let certificate = network.certify_header(header);
    network.apply_changes(&CertifiedBlock { certificate, records });
}

/// Returns a network with a market change at each of `heights`.
fn create_network(heights: &[u64]) -> TestNetwork {
    let mut network = TestNetwork::default();
    for &height in heights {
        apply_change(&mut network, ChangeAction::ChangeMarket { digest: Digest([height as u8; 32]) }, height);
    }
    network
}

/// Returns a history with a change at height 5, the recovery, and a change at each of `later_heights`.
fn create_recovered_history(later_heights: &[u64]) -> Arc<Configuration> {
    let mut network = create_network(&[5]);
    let parent = HeaderId { height: PARENT_HEIGHT, digest: PARENT_DIGEST };
    let recovery = RecoverCommittee { parent, replacements: Vec::new(), is_loss_accepted: true };
    apply_change(&mut network, ChangeAction::RecoverCommittee(recovery), PARENT_HEIGHT + 1);
    for &height in later_heights {
        apply_change(&mut network, ChangeAction::ChangeMarket { digest: Digest([0; 32]) }, height);
    }
    network.configuration
}

fn create_held_header(height: u64, change_count: u32) -> HeldHeader {
    HeldHeader { id: HeaderId { height, digest: Digest([1; 32]) }, change_count }
}

fn create_client(configuration: &Arc<Configuration>, held: Option<HeldHeader>) -> LedgerClient {
    let mut client =
        LedgerClient::new(configuration.clone(), &Secret::from_bytes([1; 32]), ClientOptions::for_venue());
    held.into_iter().for_each(|held| client.require_header(held));
    client
}

/// Runs `client` for 10 s against one surviving node of `history`, which is below the held height and so answers no read.
fn run_client(client: &mut LedgerClient, history: &Configuration) -> Option<StopReason> {
    let survivor = history.settlement_nodes[9];
    for now_ms in (0..10_000).step_by(50) {
        let mut outbox = Outbox::default();
        client.advance(now_ms, &mut outbox);
        for request in outbox.envelopes.iter().filter(|request| request.peer == survivor) {
            let response = match request.decode().unwrap() {
                LedgerRequest::GetChanges { change_count } => {
                    LedgerResponse::from_changes(history, change_count)
                }
                LedgerRequest::Read(read) => {
                    LedgerResponse::Read { request_id: read.request_id, result: ReadResult::Unavailable }
                }
                _ => continue,
            };
            client.handle_response(now_ms, &survivor, response);
        }
    }
    client.get_stop_reason()
}

fn create_stop_reason(held_height: u64) -> Option<StopReason> {
    Some(StopReason::Discarded(DiscardedHistory { number: 2, height: PARENT_HEIGHT + 1, held_height }))
}

#[test]
fn stop_at_a_recovery_exactly_if_the_held_header_is_above_its_parent() {
    let history = create_recovered_history(&[]);
    for height in [PARENT_HEIGHT - 1, PARENT_HEIGHT, PARENT_HEIGHT + 1, 1_000_000] {
        let expected = create_stop_reason(height).filter(|_| height > PARENT_HEIGHT);
        // The second has the recovery from the changes.json beside its genesis file.
        for configuration in [&create_network(&[5]).configuration, &history] {
            let mut client = create_client(configuration, Some(create_held_header(height, 1)));
            assert_eq!(run_client(&mut client, &history), expected, "height {height}");
            assert_eq!(client.get_configuration(), &history);
        }
    }
}

/// The gateway's file of an earlier release has no `change_count`, which then reads as the maximum.
#[test]
#[should_panic(expected = "the client runs on")]
fn stop_at_a_recovery_below_a_header_that_an_earlier_release_has_saved() {
    let held = create_held_header(PARENT_HEIGHT + 1_000, u32::MAX);
    let mut client = create_client(&create_network(&[5]).configuration, Some(held));

    assert!(run_client(&mut client, &create_recovered_history(&[])).is_some(), "the client runs on");
}

#[test]
fn stop_at_a_recovery_that_has_the_number_of_a_known_change() {
    for old_heights in [&[5, 20][..], &[5, 20, 21, 22]] {
        for later_heights in [&[][..], &[12], &[12, 13, 14, 15]] {
            let mut client = create_client(&create_network(old_heights).configuration, None);
            let stop_reason = run_client(&mut client, &create_recovered_history(later_heights));
            assert_eq!(stop_reason, create_stop_reason(20), "{old_heights:?}, {later_heights:?}");
        }
    }
}

#[test]
fn keep_running_with_a_header_of_the_new_history_whatever_changes_are_saved() {
    let history = create_recovered_history(&[12]);
    for configuration in [create_network(&[]).configuration, create_recovered_history(&[]), history.clone()] {
        // An earlier release has saved the last one, without its count.
        for (height, change_count) in [(PARENT_HEIGHT + 1, 2), (12, 3), (500, 3), (500, u32::MAX)] {
            let mut client = create_client(&configuration, Some(create_held_header(height, change_count)));
            assert_eq!(run_client(&mut client, &history), None, "height {height}");
            assert_eq!(client.get_configuration(), &history);
        }
    }
}

#[test]
fn keep_running_when_a_node_replays_the_discarded_history() {
    let (history, old_network) = (create_recovered_history(&[]), create_network(&[5, PARENT_HEIGHT + 1, 20]));
    let held = HeldHeader::new(history.list_changes()[1].get_header(), history.get_network_id());
    let mut client = create_client(&history, Some(held));
    let receipts = Vec::from_iter(old_network.configuration.list_receipts_after(0));
    let forks = receipts.iter().map(|receipt| ReadResult::Fork(CertifiedHeader::clone(&receipt.certificate)));
    let reads = Vec::from_iter(forks.map(|result| LedgerResponse::Read { request_id: 0, result }));

    for response in reads.into_iter().chain([LedgerResponse::Changes { receipts, change_count: 3 }]) {
        client.handle_response(0, &history.settlement_nodes[0], response);
    }

    assert_eq!((client.get_stop_reason(), client.get_configuration()), (None, &history));
}

#[test]
fn keep_running_at_an_approved_recovery_that_no_quorum_has_certified() {
    let configuration = create_network(&[5, 20]).configuration;
    let mut client = create_client(&configuration, Some(create_held_header(30, 2)));
    let recovery = create_recovered_history(&[]).list_changes()[1].get_receipt().clone();
    let signatures = configuration.list_changes()[0].get_receipt().certificate.signatures.clone();
    let certificate = CertifiedHeader::new(*recovery.get_header(), signatures).into();
    let receipts = vec![Arc::new(Receipt { certificate, proved: recovery.proved.clone() })];

    let response = LedgerResponse::Changes { receipts, change_count: 2 };
    client.handle_response(0, &configuration.settlement_nodes[0], response);

    assert_eq!(client.get_stop_reason(), None);
}
