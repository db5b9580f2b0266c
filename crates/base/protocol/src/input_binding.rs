//! Lets a dealer verify an order without seeing its input notes, whose origins name the client's earlier trades, or
//! its tag, whose nullifier shows in the public feed whether the order has traded.

use borsh::{
    BorshDeserialize, BorshSerialize,
    io::{Error, ErrorKind, Read, Result, Write},
};
use vireo_crypto::{Digest, hash_all};

use crate::{OrderAuthorization, trade::ORDER_TAG_DOMAIN};

const DATE_BOUND_FLAG: u8 = 0x80;
const NETTED_FLAG: u8 = 0x40;

/// How the digest of an [`OrderAuthorization`] covers its inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputBinding {
    /// It hashes the inputs themselves. Rules 1 allow nothing else.
    Direct,
    /// It hashes their digest. The salt keeps a dealer from testing notes that it knows from its own trades.
    Salted([u8; 16]),
    /// A dealer's copy of a salted order, which has that digest, no inputs, and the tag's digest as its `order_tag`.
    /// The ledger refuses it.
    Withheld(Digest),
}

impl OrderAuthorization {
    /// Removes the inputs and the tag of a salted order. Its digest and signature stay the same.
    pub fn withhold_inputs(&mut self) {
        if let Some(HiddenDigests { tag, inputs }) = compute_hidden_digests(&[self])[0] {
            (self.order_tag, self.inputs, self.input_binding) =
                (tag, Vec::new(), InputBinding::Withheld(inputs));
        }
    }

    /// Returns a digest that is equal for all attempts at the order, and does not determine its nullifier.
    pub fn compute_tag_digest(&self) -> Digest {
        match self.input_binding {
            InputBinding::Withheld(_) => self.order_tag,
            InputBinding::Direct | InputBinding::Salted(_) => crate::hash_order_tag(&self.order_tag),
        }
    }
}

/// What replaces the tag and the inputs in the digest of an order.
#[derive(Clone, Copy)]
pub(crate) struct HiddenDigests {
    pub tag: Digest,
    pub inputs: Digest,
}

/// Returns `None` for each order whose digest must hash the inputs themselves, so that no input is ever unsigned.
pub(crate) fn compute_hidden_digests(orders: &[&OrderAuthorization]) -> Vec<Option<HiddenDigests>> {
    let salted_orders = orders.iter().filter_map(|order| match &order.input_binding {
        InputBinding::Salted(salt) => Some((salt, order)),
        InputBinding::Direct | InputBinding::Withheld(_) => None,
    });
    let tag_digests = hash_all(ORDER_TAG_DOMAIN, salted_orders.clone().map(|(_, order)| &order.order_tag));
    let input_digests =
        hash_all("vireo/order-inputs", salted_orders.map(|(salt, order)| (salt, &order.inputs)));
    let mut salted_digests = tag_digests.into_iter().zip(input_digests);
    let select_digests = |order: &&OrderAuthorization| match order.input_binding {
        InputBinding::Salted(_) => salted_digests.next().map(|(tag, inputs)| HiddenDigests { tag, inputs }),
        InputBinding::Withheld(inputs) if order.inputs.is_empty() => {
            Some(HiddenDigests { tag: order.order_tag, inputs })
        }
        InputBinding::Direct | InputBinding::Withheld(_) => None,
    };
    orders.iter().map(select_digests).collect()
}

/// The byte of `is_claim_allowed` also holds `is_netted` and the variants of `input_binding` and `date_bound`, whose
/// contents come last. A direct order without a bound thus has the encoding of rules 1.
impl BorshSerialize for OrderAuthorization {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        let Self {
            client,
            order_tag,
            attempt,
            inputs,
            lines,
            venues,
            is_claim_allowed,
            expiry_ms,
            terms_digest,
            input_binding,
            date_bound,
            is_netted,
        } = self;
        let (variant, content): (u8, &[u8]) = match input_binding {
            InputBinding::Direct => (0, &[]),
            InputBinding::Salted(salt) => (1, salt),
            InputBinding::Withheld(digest) => (2, &digest.0),
        };
        let flags = date_bound.map_or(0, |_| DATE_BOUND_FLAG)
            | if *is_netted { NETTED_FLAG } else { 0 }
            | variant << 1
            | u8::from(*is_claim_allowed);
        (client, order_tag, attempt, inputs, lines, venues, flags, expiry_ms, terms_digest)
            .serialize(writer)?;
        writer.write_all(content)?;
        date_bound.iter().try_for_each(|bound| bound.serialize(writer))
    }
}

impl BorshDeserialize for OrderAuthorization {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let (client, order_tag, attempt, inputs, lines, venues) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (flags, expiry_ms, terms_digest): (u8, _, _) = BorshDeserialize::deserialize_reader(reader)?;
        let input_binding = match (flags & !(DATE_BOUND_FLAG | NETTED_FLAG)) >> 1 {
            0 => InputBinding::Direct,
            1 => InputBinding::Salted(BorshDeserialize::deserialize_reader(reader)?),
            2 => InputBinding::Withheld(BorshDeserialize::deserialize_reader(reader)?),
            _ => {
                return Err(Error::new(
                    ErrorKind::InvalidData,
                    format!("an order has the unknown flags {flags}"),
                ));
            }
        };
        let date_bound = (flags & DATE_BOUND_FLAG != 0)
            .then(|| BorshDeserialize::deserialize_reader(reader))
            .transpose()?;
        let is_claim_allowed = flags & 1 == 1;
        Ok(Self {
            client,
            order_tag,
            attempt,
            inputs,
            lines,
            venues,
            is_claim_allowed,
            expiry_ms,
            terms_digest,
            input_binding,
            date_bound,
            is_netted: flags & NETTED_FLAG != 0,
        })
    }
}
