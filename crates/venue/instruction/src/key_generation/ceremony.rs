//! FROST distributed key generation as a synchronous state machine. It needs all seven members.
//!
//! 1. Each member sends its polynomial commitment to all.
//! 2. Each echoes a digest of the seven commitments that it holds. Equal echoes show that nobody equivocated.
//! 3. Each sends every other member its secret share, which the recipient checks against the commitment.
//! 4. Each confirms that it holds a valid key share, and finishes when all have.
//!
//! A message carries everything that its sender has produced for the recipient, so any later message replaces
//! a lost one.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use frost_ed25519::{
    Identifier,
    keys::dkg::{self, round1, round2},
};
use vireo_crypto::{Digest, PublicKey, Secret, hash, impl_redacted_debug};
use vireo_protocol::{
    limits::{INSTRUCTION_THRESHOLD, VENUE_COMMITTEE_SIZE},
    wire::{Channel, Envelope, Message, Outbox},
};

use super::KeyGenerationError;
use crate::key_share::{KeyShare, create_frost_rng, find_member_index, get_identifier};

/// Only the transport's encryption protects `secret_share`.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct KeyGenerationMessage {
    pub commitment: Vec<u8>,
    pub echo: Option<Digest>,
    pub secret_share: Option<Vec<u8>>,
    pub has_key_share: bool,
    /// The sender has every member's confirmation, and needs no further message.
    pub is_finished: bool,
}

impl_redacted_debug!(KeyGenerationMessage);

impl Message for KeyGenerationMessage {
    const CHANNEL: Channel = Channel::KeyGeneration;
}

impl KeyGenerationMessage {
    fn get_round(&self) -> usize {
        let steps = [self.echo.is_some(), self.secret_share.is_some(), self.has_key_share, self.is_finished];
        1 + steps.into_iter().take_while(|is_done| *is_done).count()
    }
}

pub struct KeyGeneration {
    members: [PublicKey; VENUE_COMMITTEE_SIZE],
    member_index: usize,
    polynomial: round1::SecretPackage,
    /// This member's progress, without the recipient's secret share.
    own_message: KeyGenerationMessage,
    /// The most advanced message of each other member.
    received: BTreeMap<usize, KeyGenerationMessage>,
    dealt: Option<(round2::SecretPackage, BTreeMap<Identifier, round2::Package>)>,
    key_share: Option<KeyShare>,
}

fn convert_error(error: frost_ed25519::Error) -> KeyGenerationError {
    match error.culprits().first().and_then(find_member_index) {
        Some(member_index) => KeyGenerationError::InvalidPackage { member_index },
        None => KeyGenerationError::Frost(error),
    }
}

impl KeyGeneration {
    /// `members` is in genesis order, and `seed` must be fresh.
    pub fn new(
        members: [PublicKey; VENUE_COMMITTEE_SIZE],
        node_key: PublicKey,
        seed: &Secret,
    ) -> Result<Self, KeyGenerationError> {
        let member_index = members
            .iter()
            .position(|member| *member == node_key)
            .ok_or(KeyGenerationError::NotMember(node_key))?;
        let rng = create_frost_rng(seed, "vireo/key-generation");
        let (polynomial, package) = dkg::part1(
            get_identifier(member_index),
            VENUE_COMMITTEE_SIZE as u16,
            INSTRUCTION_THRESHOLD as u16,
            rng,
        )
        .map_err(convert_error)?;
        let commitment = package.serialize().map_err(convert_error)?;
        Ok(Self {
            members,
            member_index,
            polynomial,
            own_message: KeyGenerationMessage { commitment, ..Default::default() },
            received: BTreeMap::new(),
            dealt: None,
            key_share: None,
        })
    }

    /// Sends this member's state to every other. Call it at the start, and periodically in case of loss.
    pub fn send_messages(&self, outbox: &mut Outbox) {
        for index in self.list_peers() {
            let package = self.dealt.as_ref().map(|(_, packages)| &packages[&get_identifier(index)]);
            let secret_share = package.map(|package| package.serialize().expect("a scalar serializes"));
            outbox.send(
                self.members[index],
                &KeyGenerationMessage { secret_share, ..self.own_message.clone() },
            );
        }
    }

    /// Ignores a message from outside the quorum. An error means that the ceremony has failed.
    pub fn handle_message(
        &mut self,
        envelope: &Envelope,
        outbox: &mut Outbox,
    ) -> Result<(), KeyGenerationError> {
        let sender = self.list_peers().find(|&index| self.members[index] == envelope.peer);
        let Some((member_index, message)) = sender.zip(envelope.decode::<KeyGenerationMessage>().ok()) else {
            return Ok(());
        };
        if let Some(previous) = self.received.get(&member_index) {
            if previous.commitment != message.commitment {
                return Err(KeyGenerationError::ChangedCommitment { member_index });
            }
            if previous.get_round() >= message.get_round() {
                return Ok(());
            }
        }
        self.received.insert(member_index, message);
        let previous_round = self.get_round();
        while !self.own_message.is_finished && self.list_missing_members().is_empty() {
            self.complete_round()?;
        }
        if self.get_round() > previous_round {
            self.send_messages(outbox);
        }
        Ok(())
    }

    /// Returns the key share, once every member has confirmed its own.
    pub fn get_key_share(&self) -> Option<&KeyShare> {
        self.key_share.as_ref().filter(|_| self.own_message.is_finished)
    }

    /// Returns the members that have not reached this member's round.
    pub fn list_missing_members(&self) -> Vec<usize> {
        let is_missing = |index: &usize| {
            self.received.get(index).is_none_or(|message| message.get_round() < self.get_round())
        };
        self.list_peers().filter(is_missing).collect()
    }

    fn list_peers(&self) -> impl Iterator<Item = usize> {
        (0..VENUE_COMMITTEE_SIZE).filter(|index| *index != self.member_index)
    }

    fn get_round(&self) -> usize {
        let own = &self.own_message;
        1 + [own.echo.is_some(), self.dealt.is_some(), own.has_key_share, own.is_finished]
            .map(usize::from)
            .iter()
            .sum::<usize>()
    }

    fn complete_round(&mut self) -> Result<(), KeyGenerationError> {
        let decode_commitment =
            |message: &KeyGenerationMessage| round1::Package::deserialize(&message.commitment).ok();
        if self.own_message.echo.is_none() {
            let get_commitment = |index| &self.received.get(&index).unwrap_or(&self.own_message).commitment;
            let commitments: Vec<_> = (0..VENUE_COMMITTEE_SIZE).map(get_commitment).collect();
            self.own_message.echo = Some(hash("vireo/key-generation-echo", &(self.members, commitments)));
        } else if self.dealt.is_none() {
            let mismatched_index =
                self.received.iter().find(|(_, message)| message.echo != self.own_message.echo);
            if let Some((&member_index, _)) = mismatched_index {
                return Err(KeyGenerationError::EchoMismatch { member_index });
            }
            let commitments = self.decode_packages(decode_commitment)?;
            self.dealt = Some(dkg::part2(self.polynomial.clone(), &commitments).map_err(convert_error)?);
        } else if let (Some((own_share, _)), None) = (&self.dealt, &self.key_share) {
            let shares = self.decode_packages(|message| {
                round2::Package::deserialize(message.secret_share.as_ref()?).ok()
            })?;
            let (key_package, public_keys) =
                dkg::part3(own_share, &self.decode_packages(decode_commitment)?, &shares)
                    .map_err(convert_error)?;
            self.key_share = Some(KeyShare::new(key_package, public_keys));
            self.own_message.has_key_share = true;
        } else {
            self.own_message.is_finished = true;
        }
        Ok(())
    }

    fn decode_packages<T>(
        &self,
        decode: impl Fn(&KeyGenerationMessage) -> Option<T>,
    ) -> Result<BTreeMap<Identifier, T>, KeyGenerationError> {
        let decode_entry = |(&member_index, message)| {
            let package = decode(message).ok_or(KeyGenerationError::InvalidPackage { member_index })?;
            Ok((get_identifier(member_index), package))
        };
        self.received.iter().map(decode_entry).collect()
    }
}

/// Runs the whole ceremony in this process, for a simulated quorum. Returns the shares in the order of `members`.
pub fn simulate_key_generation(
    members: [PublicKey; VENUE_COMMITTEE_SIZE],
    seed: &Secret,
) -> Result<Vec<KeyShare>, KeyGenerationError> {
    let (mut ceremonies, mut outboxes) = (BTreeMap::new(), Vec::new());
    for member in members {
        let ceremony =
            KeyGeneration::new(members, member, &seed.derive_secret("vireo/simulated-member", &member))?;
        let mut outbox = Outbox::default();
        ceremony.send_messages(&mut outbox);
        ceremonies.insert(member, ceremony);
        outboxes.push((member, outbox));
    }
    while let Some((sender, outbox)) = outboxes.pop() {
        for envelope in outbox.envelopes {
            let (recipient, mut replies) = (envelope.peer, Outbox::default());
            let ceremony = ceremonies.get_mut(&recipient).expect("a ceremony sends only to members");
            ceremony.handle_message(&Envelope { peer: sender, ..envelope }, &mut replies)?;
            outboxes.push((recipient, replies));
        }
    }
    let get_share = |member| ceremonies[member].get_key_share().expect("no message was lost").clone();
    Ok(members.iter().map(get_share).collect())
}
