//! One instruction member's part in its quorum's key generation.

use std::time::Duration;

use anyhow::Result;
use vireo_crypto::SigningKey;
use vireo_genesis::{CeremonyError, GroupKeyAttestation, NodeDescriptor, Signed, split_address};
use vireo_instruction::{KeyGenerationConfig, run_key_generation};
use vireo_protocol::limits::VENUE_COMMITTEE_SIZE;
use vireo_runtime::{NodeConfig, Role, get_renewal_path};

/// Generates a key share with the other members of `quorum`, which is in the plan's order, and writes it to the
/// node's `key_share_file`. Returns this member's attestation of the group key.
pub async fn generate_key_share(
    config: &NodeConfig,
    quorum: &[NodeDescriptor; VENUE_COMMITTEE_SIZE],
    timeout: Duration,
) -> Result<Signed<GroupKeyAttestation>> {
    let key_share_file = config.key_share_file.clone().ok_or_else(|| {
        CeremonyError::from_option("node", format!("{} has no key_share_file", config.name))
    })?;
    for (index, NodeDescriptor { name, role, key, .. }) in quorum.iter().enumerate() {
        if *role != Role::Instruction {
            return Err(CeremonyError::from_option("quorum", format!("{name} has role {role}")).into());
        }
        if quorum[..index].iter().any(|earlier| earlier.key == *key) {
            return Err(
                CeremonyError::from_option("quorum", format!("the key of {name} occurs twice")).into()
            );
        }
    }
    let signing_key = SigningKey::from_secret(&config.load_secret()?);
    let members = quorum.each_ref().map(|member| member.key);
    let group_key = run_key_generation(KeyGenerationConfig {
        signing_key: signing_key.clone(),
        listen_address: config.listen_address,
        members,
        addresses: quorum.iter().map(|member| (member.key, member.address.clone())).collect(),
        key_share_file,
        timeout,
    })
    .await?;
    let attestation =
        GroupKeyAttestation { node_key: signing_key.get_public_key(), quorum: members, group_key };
    Ok(Signed::new(attestation, &signing_key))
}

/// Like [`generate_key_share`], while the members' nodes run: each listens on its entry of `ports` instead, and an
/// existing share is kept. The node switches to the new share once a change names its group key.
///
/// The key is a fresh one, so no number of shares of the previous key can sign for it.
pub async fn renew_key_share(
    config: &NodeConfig,
    mut quorum: [NodeDescriptor; VENUE_COMMITTEE_SIZE],
    ports: [u16; VENUE_COMMITTEE_SIZE],
    timeout: Duration,
) -> Result<Signed<GroupKeyAttestation>> {
    let mut config = config.clone();
    for (member, port) in quorum.iter_mut().zip(ports) {
        let (host, _) = split_address("address", &member.address)
            .map_err(|reason| CeremonyError::from_option("quorum", reason))?;
        member.address = format!("{host}:{port}");
        if member.name == config.name {
            config.listen_address.set_port(port);
        }
    }
    if let Some(first_path) = config.key_share_file.clone().filter(|path| path.exists()) {
        let mut paths = (1..).map(|label| get_renewal_path(&first_path, label));
        config.key_share_file = paths.find(|path| !path.exists());
    }
    generate_key_share(&config, &quorum, timeout).await
}
