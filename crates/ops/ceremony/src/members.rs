//! Creates the members that a firm's gateway hosts.

use std::collections::HashSet;

use anyhow::Result;
use rayon::prelude::*;
use vireo_crypto::{PublicKey, SigningKey};
use vireo_gateway::api::{HostedMember, MembersFile, Token, hash_token};
use vireo_genesis::{
    CeremonyError, Layout, MemberDescriptor, Signed, check_name, create_key_file, generate_secret,
};
use vireo_market::{MAX_MEMBERS_PER_GATEWAY, MemberId, MemberRole};
use vireo_prover::AccountKeys;
use vireo_runtime::{NodeConfig, lock_directory, read_json, read_secret_json, write_secret_json};

#[derive(Clone, Debug)]
pub struct NewMember {
    pub id: MemberId,
    pub role: MemberRole,
    /// Whether the member's token may challenge claims, which risks the gateway's bond.
    pub may_challenge: bool,
    /// The keys that may act for the member, besides its own API key and the gateway's command key.
    pub api_keys: Vec<PublicKey>,
}

#[derive(Debug)]
pub struct AddedMember {
    pub descriptor: MemberDescriptor,
    /// The only copy: the gateway stores its hash.
    pub token: Token,
    /// It may only read, and trade or quote.
    pub fix_token: Token,
}

/// Generates a seed, an API key and two tokens for each of `members`, adds them to the members file of each replica of
/// `gateway` that is here, and adds their descriptors to `members/<gateway>.json`.
pub fn add_members(layout: &Layout, gateway: &str, members: &[NewMember]) -> Result<Vec<AddedMember>> {
    check_name(gateway).map_err(|reason| CeremonyError::from_option("gateway", reason))?;
    let config = NodeConfig::load(layout.get_config_file(gateway))?;
    let members_path = config.members_file.as_ref().ok_or_else(|| {
        CeremonyError::from_option("gateway", format!("node {gateway} has role {}", config.role))
    })?;
    let _lock = lock_directory(layout.get_node_directory(gateway))?;
    let gateway_key = SigningKey::from_secret(&config.load_secret()?).get_public_key();
    let mut members_file: MembersFile = read_secret_json(members_path)?;
    let descriptors_path = layout.get_member_descriptors_file(gateway);
    let mut descriptors: Vec<Signed<MemberDescriptor>> = read_json(&descriptors_path)?;

    let mut ids: HashSet<_> = members_file.members.iter().map(|member| &member.id).collect();
    if let Some(NewMember { id, .. }) = members.iter().find(|member| !ids.insert(&member.id)) {
        return Err(CeremonyError::from_option("member", format!("{gateway} already hosts {id}")).into());
    }
    if ids.len() > MAX_MEMBERS_PER_GATEWAY {
        let reason = format!(
            "{gateway} would have {} members, but a gateway hosts at most {MAX_MEMBERS_PER_GATEWAY}; use another gateway",
            ids.len()
        );
        return Err(CeremonyError::from_option("gateway", reason).into());
    }
    let create_member = |member: &NewMember| {
        let (seed, token) = (generate_secret(), Token::generate());
        let address = AccountKeys::from_seed(&seed).address;
        let descriptor =
            MemberDescriptor { id: member.id.clone(), role: member.role, address, gateway: gateway_key };
        let signed = Signed::new(descriptor.clone(), &SigningKey::from_secret(&seed));
        let api_secret = create_key_file(&layout.get_api_key_file(&address.account))?;
        let api_key = SigningKey::from_secret(&api_secret).get_public_key();
        let api_keys = [&[api_key][..], &members_file.operator_keys, &member.api_keys].concat();
        let fix_token = Token::for_fix_user(&api_secret);
        let hosted_member = HostedMember {
            token_hashes: [&token, &Token::from_api_key(&api_secret)]
                .map(|token| hash_token(token.expose_text()))
                .into(),
            fix_token_hashes: vec![hash_token(fix_token.expose_text())],
            may_challenge: member.may_challenge,
            ..HostedMember::new(member.id.clone(), seed, api_keys)
        };
        Ok((hosted_member, (signed, AddedMember { descriptor, token, fix_token })))
    };
    let (hosted_members, (signed_descriptors, added_members)): (Vec<_>, (Vec<_>, Vec<_>)) =
        members.par_iter().map(create_member).collect::<Result<_>>()?;

    // The seeds are durable before any descriptor invites a payment to them.
    members_file.members.extend(hosted_members);
    // The file that was read is written last, so that a repeat after an interruption makes all of them equal.
    for name in layout.list_processes(gateway).iter().rev() {
        let path = NodeConfig::load(layout.get_config_file(name))?.members_file;
        path.iter()
            .filter(|path| *path == members_path || !path.is_symlink())
            .try_for_each(|path| write_secret_json(path, &members_file))?;
    }
    descriptors.extend(signed_descriptors);
    write_secret_json(descriptors_path, &descriptors)?;
    Ok(added_members)
}
