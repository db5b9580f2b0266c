//! The setup of issuers and gateways.

use std::path::Path;

use vireo_crypto::{PublicKey, Secret};
use vireo_gateway::api::MembersFile;
use vireo_genesis::{CeremonyError, Layout, MemberDescriptor, PlaintextRoles, Signed};
use vireo_market::EncryptionKey;
use vireo_prover::AccountKeys;
use vireo_runtime::write_secret_json;

/// Lets [`vireo_genesis::create_node`] create a node of any role.
pub struct AllRoles;

impl PlaintextRoles for AllRoles {
    fn derive_encryption_key(issuer_secret: &Secret) -> Result<EncryptionKey, CeremonyError> {
        Ok(AccountKeys::from_seed(issuer_secret).address.encryption_key)
    }

    fn create_gateway_files(
        layout: &Layout,
        name: &str,
        members_file: &Path,
        command_key: PublicKey,
    ) -> Result<(), CeremonyError> {
        write_secret_json(members_file, &MembersFile::new(Vec::new(), vec![command_key]))?;
        Ok(write_secret_json(
            layout.get_member_descriptors_file(name),
            &Vec::<Signed<MemberDescriptor>>::new(),
        )?)
    }
}
