//! Announces coupons and redemptions, and checks what holders claim of them.
//!
//! An announcement is a deposit of zero to the issuer itself, so the ledger remembers it for holders that claim late.

use std::sync::Arc;

use rand::CryptoRng;
use vireo_crypto::{Opening, PublicKey, SignatureBatch};
use vireo_market::{BondInstrument, Date, Distribution, InstrumentId, MAX_AMOUNT};
use vireo_protocol::{
    AssetId, PaymentAuthorization,
    rpc::{HOLDING_SIGNATURE_COUNT, HoldingStatement},
};
use vireo_prover::{PayoutDraft, Remittance};

use crate::{
    api::{CouponClaim, DistributionStatus, IssuerError},
    operation::Operation,
    requests::Admission,
};

/// A bond whose currency this issuer issues.
struct PayableBond<'a> {
    terms: &'a BondInstrument,
    asset: AssetId,
    cash_asset: AssetId,
}

impl Admission<'_> {
    fn find_bond(&self, id: &InstrumentId) -> Result<PayableBond<'_>, IssuerError> {
        let market = &self.signer.market;
        let bond = market.get_instrument(id).and_then(|instrument| {
            Some((
                instrument,
                instrument.get_bond_terms()?,
                market.get_asset_id(&instrument.get_traded_asset())?,
            ))
        });
        let (instrument, terms, asset) =
            bond.ok_or_else(|| IssuerError::Invalid(format!("{id} is not a listed bond")))?;
        Ok(PayableBond {
            terms,
            asset,
            cash_asset: self.signer.get_own_asset_id(&instrument.get_cash_asset())?,
        })
    }

    fn find_record_time_ms(&self, bond: &PayableBond, coupon_date: Date) -> Option<u64> {
        let coupons = self.signer.market.list_recorded_coupons(&self.signer.configuration, bond.terms, ..);
        coupons.into_iter().find(|(_, date)| *date == coupon_date).unzip().0
    }

    /// Returns the announcement of `distribution`. A redemption also announces the last coupon, if it has holders.
    pub fn create_announcements(
        &self,
        distribution: Distribution,
    ) -> Result<Vec<Arc<Operation>>, IssuerError> {
        let (signer, id) = (self.signer, &distribution.instrument);
        if !signer.configuration.get_rules().allows_redemptions() {
            return Err(IssuerError::Invalid("the network has not adopted rules 2".to_owned()));
        }
        let bond = self.find_bond(id)?;
        let check_coupon = |date| match bond.terms.compute_coupon(0, date) {
            None => Err(IssuerError::Invalid(format!("{date} is not a coupon date of {id}"))),
            Some(_)
                if bond.terms.is_coupon_detached(signer.market.settlement_date, date)
                    && self.find_record_time_ms(&bond, date).is_none() =>
            {
                Err(IssuerError::Invalid(format!(
                    "no date roll of this network has recorded the holders of {id} for {date}"
                )))
            }
            Some(_) => Ok(date),
        };
        let coupon_dates = match distribution.coupon_date {
            Some(date) => vec![Some(check_coupon(date)?)],
            None if bond.asset.get_issuer_index() != bond.cash_asset.get_issuer_index() => {
                return Err(IssuerError::Invalid(format!(
                    "a redemption requires that one issuer issues both {id} and its currency"
                )));
            }
            None => check_coupon(bond.terms.maturity_date).into_iter().map(Some).chain([None]).collect(),
        };
        let create_operation = |coupon_date| {
            let distribution = Distribution { instrument: id.clone(), coupon_date };
            let tag = signer.keys.viewing_key.0.derive_digest("vireo/announcement-tag", &distribution);
            let payout = PayoutDraft { payee: signer.keys.address, amounts: vec![(bond.cash_asset, 0)] };
            Arc::new(Operation::from_payout(signer, tag, payout, Remittance::Announcement(distribution)))
        };
        Ok(coupon_dates.into_iter().map(create_operation).collect())
    }

    /// Returns the payment of a valid `claim` that is due, and neither paid nor pending. Its nullifier names the holder.
    pub fn create_coupon(
        &self,
        caller: &PublicKey,
        claim: CouponClaim,
        rng: &mut impl CryptoRng,
    ) -> Option<Operation> {
        let (signer, CouponClaim { distribution, account, face, blinding, signatures }) =
            (self.signer, claim);
        let payee =
            signer.market.get_member_by_account(&account).filter(|member| member.gateway == *caller)?.address;
        let tag = signer.keys.viewing_key.0.derive_digest("vireo/coupon-tag", &(&distribution, account));
        let key = signer.compute_deposit_nullifier(&tag);
        if self.book.find_operation(&key).is_some() || self.pending.find_operation(&key).is_some() {
            return None;
        }
        let (bond, coupon_date) = (self.find_bond(&distribution.instrument).ok()?, distribution.coupon_date?);
        // In an ex-dividend period the holders are recorded before the coupon is due.
        if coupon_date > signer.market.settlement_date {
            return None;
        }
        // A correction of the terms must not give one coupon a second set of holders.
        let record_time_ms = (self.book.find_distribution(&distribution)?.record_time_ms)
            .or_else(|| self.find_record_time_ms(&bond, coupon_date))?;
        let total = Opening::new(face, blinding).commit();
        let digest = HoldingStatement { account, ledger_time_ms: record_time_ms, asset: bond.asset, total }
            .compute_digest(signer.configuration.get_network_id());
        let (mut batch, mut signature_count) = (SignatureBatch::new(), 0);
        for (node, signature) in signer
            .configuration
            .settlement_nodes
            .iter()
            .filter_map(|node| signatures.iter().find(|(key, _)| key == node))
        {
            batch.add(node, &digest, signature);
            signature_count += 1;
        }
        (signature_count >= HOLDING_SIGNATURE_COUNT && batch.verify(rng).is_ok()).then_some(())?;
        let payout = PayoutDraft {
            payee,
            amounts: vec![(bond.cash_asset, bond.terms.compute_coupon(face, coupon_date)?)],
        };
        let remittance =
            Remittance::Coupon { id: distribution.to_string(), distribution, record_time_ms, face };
        Some(Operation::from_payout(signer, tag, payout, remittance))
    }

    /// Fails unless `redemption`, which returns `face`, is at par and of an announced bond that has matured.
    pub fn check_redemption(&self, redemption: &PaymentAuthorization, face: u64) -> Result<(), IssuerError> {
        let is_valid = || {
            let [returned, proceeds] = &redemption.payouts[..] else { return None };
            let ([returned], [proceeds]) = (&returned.outputs[..], &proceeds.outputs[..]) else {
                return None;
            };
            let distribution = self.signer.find_redemption(&returned.asset)?;
            let bond = self
                .book
                .find_distribution(&distribution)
                .and(self.find_bond(&distribution.instrument).ok())?;
            Some(
                (proceeds.asset, proceeds.commitment) == (bond.cash_asset, returned.commitment)
                    && bond.terms.maturity_date <= self.signer.market.settlement_date
                    && self.get_supply(&bond.cash_asset) + u128::from(face) <= MAX_AMOUNT.into(),
            )
        };
        (is_valid() == Some(true))
            .then_some(())
            .ok_or_else(|| IssuerError::Invalid("the payment is not a due redemption at par".to_owned()))
    }

    pub fn list_distributions(&self, id: &InstrumentId) -> Result<Vec<DistributionStatus>, IssuerError> {
        let bond = self.find_bond(id)?;
        let is_own_bond = bond.asset.get_issuer_index() == bond.cash_asset.get_issuer_index();
        let create_status = |distribution: &Distribution| {
            let paid = self.book.find_distribution(distribution)?;
            let unpaid_face = match distribution.coupon_date {
                None => self.book.compute_outstanding(&bond.asset, u64::MAX),
                Some(date) => (paid.record_time_ms.or_else(|| self.find_record_time_ms(&bond, date)))
                    .and_then(|time_ms| {
                        self.book.compute_outstanding(&bond.asset, time_ms)?.checked_sub(paid.face)
                    }),
            };
            Some(DistributionStatus {
                distribution: distribution.clone(),
                payment_count: paid.payment_count,
                paid_face: paid.face,
                paid_amount: paid.amount,
                unpaid_face: unpaid_face.filter(|_| is_own_bond),
            })
        };
        let announcements =
            self.book.list_announcements().iter().filter(|distribution| distribution.instrument == *id);
        Ok(announcements.filter_map(create_status).collect())
    }
}
