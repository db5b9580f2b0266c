use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    os::unix::fs::PermissionsExt,
    path::Path,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{PublicKey, SigningKey};
use vireo_instruction::{
    KeyGeneration, KeyGenerationConfig, KeyGenerationError, KeyGenerationMessage, KeyShare,
    run_key_generation,
};
use vireo_protocol::wire::{Envelope, Outbox};
use vireo_prover::testing::{derive_test_key, derive_test_secret};

fn list_members() -> [PublicKey; 7] {
    std::array::from_fn(|index| derive_test_key(&format!("instruction-0-{index}")))
}

fn create_ceremony(index: usize, seed: &str) -> KeyGeneration {
    let members = list_members();
    KeyGeneration::new(members, members[index], &derive_test_secret(&format!("{seed}-{index}"))).unwrap()
}

/// Runs retransmission rounds. `filter(sender, recipient, message)` may change a message, or drop it.
fn run_ceremonies(
    mut filter: impl FnMut(usize, usize, &mut KeyGenerationMessage) -> bool,
) -> (Vec<KeyGeneration>, Vec<Option<KeyGenerationError>>) {
    let members = list_members();
    let mut ceremonies: Vec<_> = (0..7).map(|index| create_ceremony(index, "seed")).collect();
    let mut errors: Vec<_> = (0..7).map(|_| None).collect();
    for sender in (0..7).cycle().take(7 * 40) {
        let mut outbox = Outbox::default();
        ceremonies[sender].send_messages(&mut outbox);
        for envelope in outbox.envelopes {
            let recipient = members.iter().position(|member| *member == envelope.peer).unwrap();
            let mut message = envelope.decode().unwrap();
            if errors[recipient].is_none() && filter(sender, recipient, &mut message) {
                let envelope = Envelope::new(members[sender], &message);
                errors[recipient] =
                    ceremonies[recipient].handle_message(&envelope, &mut Outbox::default()).err();
            }
        }
    }
    (ceremonies, errors)
}

#[test]
fn agree_on_a_key_when_half_of_the_messages_are_lost() {
    let mut rng = ChaCha12Rng::seed_from_u64(1);
    let (ceremonies, _) = run_ceremonies(|_, _, _| rng.random());
    let group_key = ceremonies[0].get_key_share().unwrap().get_group_key();
    for (index, ceremony) in ceremonies.iter().enumerate() {
        let share = ceremony.get_key_share().unwrap();
        assert_eq!((share.get_member_index(), share.get_group_key()), (index, group_key));
    }
}

#[test]
fn deal_no_secret_share_after_an_equivocation() {
    let mut outbox = Outbox::default();
    create_ceremony(6, "other seed").send_messages(&mut outbox);
    let other: KeyGenerationMessage = outbox.envelopes[0].decode().unwrap();
    let (_, errors) = run_ceremonies(|sender, recipient, message| {
        assert!(message.secret_share.is_none());
        if (sender, recipient) == (6, 0) {
            message.commitment = other.commitment.clone();
        }
        true
    });
    assert!(errors.iter().all(|error| matches!(error, Some(KeyGenerationError::EchoMismatch { .. }))));
}

#[test]
fn name_the_dealer_of_an_invalid_secret_share_and_finish_nowhere() {
    let (ceremonies, errors) = run_ceremonies(|sender, recipient, message| {
        if let (4, 2, Some(secret_share)) = (sender, recipient, &mut message.secret_share) {
            secret_share[10] ^= 1;
        }
        true
    });
    assert!(matches!(errors[2], Some(KeyGenerationError::InvalidPackage { member_index: 4 })));
    assert!(ceremonies.iter().all(|ceremony| ceremony.get_key_share().is_none()));
}

/// Starts the first `member_count` members, on a loopback address where no other test takes the released ports.
async fn run_members(
    directory: &Path,
    member_count: usize,
    timeout: Duration,
) -> Vec<Result<PublicKey, KeyGenerationError>> {
    let mut listeners: Vec<_> = (0..7)
        .map(|_| TcpListener::bind((Ipv4Addr::new(127, 0, 7, member_count as u8), 0)).unwrap())
        .collect();
    let addresses: Vec<SocketAddr> =
        listeners.iter().map(|listener| listener.local_addr().unwrap()).collect();
    listeners.drain(..member_count);
    let mut tasks = tokio::task::JoinSet::new();
    for index in 0..member_count {
        tasks.spawn(run_key_generation(KeyGenerationConfig {
            signing_key: SigningKey::from_secret(&derive_test_secret(&format!("instruction-0-{index}"))),
            listen_address: addresses[index],
            members: list_members(),
            addresses: list_members().into_iter().zip(addresses.iter().map(SocketAddr::to_string)).collect(),
            key_share_file: directory.join(format!("{index}.json")),
            timeout,
        }));
    }
    tasks.join_all().await
}

#[tokio::test]
async fn write_private_key_share_files_over_sockets_and_never_replace_them() {
    let directory = tempfile::tempdir().unwrap();
    let results = run_members(directory.path(), 7, Duration::from_secs(60)).await;
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    let repeated = run_members(directory.path(), 1, Duration::from_secs(60)).await;
    assert!(matches!(repeated[0], Err(KeyGenerationError::FileExists(_))));
    for (index, result) in results.into_iter().enumerate() {
        let path = directory.path().join(format!("{index}.json"));
        assert_eq!(KeyShare::load(&path).unwrap().get_group_key(), result.unwrap());
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[tokio::test]
async fn name_the_missing_members_on_timeout() {
    let directory = tempfile::tempdir().unwrap();
    let error = run_members(directory.path(), 1, Duration::from_millis(50)).await.remove(0).unwrap_err();
    assert!(error.to_string().ends_with("waiting for members [1, 2, 3, 4, 5, 6]"), "{error}");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
