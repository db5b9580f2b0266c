//! Announces coupons and redemptions, and checks what holders claim of them.
//!
//! An announcement is a deposit of zero to the issuer itself, so the ledger remembers it for holders that claim late.

use std::{collections::BTreeSet, sync::Arc};

use rand::CryptoRng;
use vireo_crypto::{Digest, Opening, Point, PublicKey, SignatureBatch};
use vireo_market::{
    Asset, BondInstrument, Coupon, CouponRecord, CouponVersions, Distribution, InstrumentId, MAX_AMOUNT,
};
use vireo_protocol::{
    AssetId, PaymentAuthorization, Rules,
    rpc::{HOLDING_SIGNATURE_COUNT, HoldingStatement},
};
use vireo_prover::{PayoutDraft, Remittance};

use crate::{
    api::{AttestedPart, CouponClaim, DistributionStatus, IssuerError, RefundClaim},
    book::PaidTotals,
    operation::Operation,
    requests::Admission,
    signer::Signer,
};

/// A bond whose currency this issuer issues.
struct PayableBond<'a> {
    terms: &'a BondInstrument,
    asset: AssetId,
    cash_asset: AssetId,
}

/// What determines each holder's amount of a coupon.
struct Basis<'a> {
    record_time_ms: u64,
    coupon: Coupon<'a>,
    rules: Rules,
}

impl Admission<'_> {
    /// Returns the recorded basis, unless a stored ledger has a payment under corrected terms, which the other holders then get too.
    fn select_basis<'a>(&self, recorded: &CouponVersions<'a>, paid: &PaidTotals) -> Basis<'a> {
        let record_time_ms =
            paid.first_coupon.map_or(recorded.record.record_time_ms, |first| first.record_time_ms);
        let rules = self.signer.configuration.find_rules_at(record_time_ms);
        let paid_version = paid.first_coupon.and_then(|first| {
            recorded
                .versions
                .iter()
                .find(|coupon| coupon.compute_amount(first.face, rules) == Some(first.amount))
        });
        Basis { record_time_ms, coupon: paid_version.copied().unwrap_or(recorded.record.coupon), rules }
    }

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

    fn find_recorded_coupon(&self, distribution: &Distribution) -> Option<CouponVersions<'_>> {
        self.signer.market.find_recorded_coupon(&self.signer.configuration, distribution)
    }

    /// Returns `None` if the coupon is not announced.
    fn find_paid_totals(&self, recorded: &CouponVersions) -> Option<PaidTotals> {
        (self.signer.market.is_coupon_announced(recorded, self.book.get_announcements()))
            .then(|| self.book.find_distribution(&recorded.names).unwrap_or_default())
    }

    fn are_refunds_announced(&self, recorded: &CouponVersions) -> bool {
        self.signer.market.is_coupon_announced(recorded, self.book.get_refund_announcements())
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
        let create_name = |coupon_date| Distribution { instrument: id.clone(), coupon_date };
        let check_coupon = |date| match bond.terms.find_coupon(date) {
            _ if self.find_recorded_coupon(&create_name(Some(date))).is_some() => Ok(date),
            None => Err(IssuerError::Invalid(format!("{date} is not a coupon date of {id}"))),
            Some(coupon) if coupon.is_detached(signer.market.settlement_date) => Err(IssuerError::Invalid(
                format!("no date roll of this network has recorded the holders of {id} for {date}"),
            )),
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
            let distribution = create_name(coupon_date);
            let tag = signer.keys.viewing_key.0.derive_digest("vireo/announcement-tag", &distribution);
            let payout = PayoutDraft { payee: signer.keys.address, amounts: vec![(bond.cash_asset, 0)] };
            Arc::new(Operation::from_payout(
                signer,
                tag,
                payout,
                Remittance::AnnouncementWithRefunds(distribution),
            ))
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
        let (signer, CouponClaim { distribution, account, face, blinding, parts }) = (self.signer, claim);
        let payee =
            signer.market.get_member_by_account(&account).filter(|member| member.gateway == *caller)?.address;
        let (bond, recorded) =
            (self.find_bond(&distribution.instrument).ok()?, self.find_recorded_coupon(&distribution)?);
        let derive_tag = |name: &Distribution| {
            signer.keys.viewing_key.0.derive_digest("vireo/coupon-tag", &(name, account))
        };
        if recorded.names.iter().any(|name| self.is_deposit_known(&derive_tag(name))) {
            return None;
        }
        let Basis { record_time_ms, coupon, rules } =
            self.select_basis(&recorded, &self.find_paid_totals(&recorded)?);
        // In an ex-dividend period the holders are recorded before the coupon is due.
        if coupon.date > signer.market.settlement_date {
            return None;
        }
        let tag = derive_tag(&distribution);
        let (mut batch, mut sum) = (SignatureBatch::new(), Point::default());
        for &AttestedPart { origins, total, ref signatures } in &parts {
            let digest =
                HoldingStatement { account, ledger_time_ms: record_time_ms, asset: bond.asset, total }
                    .compute_digest(signer.configuration.get_network_id(), origins);
            let nodes = signer.configuration.settlement_nodes.iter();
            let signatures =
                Vec::from_iter(nodes.filter_map(|node| signatures.iter().find(|(key, _)| key == node)));
            (signatures.len() >= HOLDING_SIGNATURE_COUNT && origins.first <= origins.last).then_some(())?;
            signatures.into_iter().for_each(|(node, signature)| batch.add(node, &digest, signature));
            sum += total.decompress().ok()?;
        }
        let is_valid = !parts.is_empty()
            && parts.is_sorted_by(|earlier, later| earlier.origins.last < later.origins.first)
            && sum.compress() == Opening::new(face, blinding).commit()
            && batch.verify(rng).is_ok();
        is_valid.then_some(())?;
        let payout =
            PayoutDraft { payee, amounts: vec![(bond.cash_asset, coupon.compute_amount(face, rules)?)] };
        let remittance =
            Remittance::Coupon { id: distribution.to_string(), distribution, record_time_ms, face };
        Some(Operation::from_payout(signer, tag, payout, remittance))
    }

    /// Returns a claim for each coupon at whose record time a rejected withdrawal was pending, with the issuer that pays it.
    ///
    /// No wallet held those bonds at that time, so no gateway can claim them.
    pub fn list_refund_claims(&self) -> Vec<(PublicKey, RefundClaim)> {
        let (Signer { market, configuration, .. }, mut claims) = (self.signer, Vec::new());
        for (withdrawal, pending_times_ms) in self.book.list_refunded_withdrawals() {
            let Some(Asset::Bond(id)) = market.get_asset(&withdrawal.asset) else { continue };
            let create_claim = |CouponRecord { coupon, record_time_ms }| {
                let cash_asset = market.get_asset_id(&market.get_instrument(id)?.get_cash_asset())?;
                let claim = RefundClaim {
                    distribution: Distribution { instrument: id.clone(), coupon_date: Some(coupon.date) },
                    record_time_ms,
                    withdrawal: withdrawal.nullifier,
                    account: withdrawal.account,
                    face: withdrawal.amount?,
                };
                Some((configuration.issuers[cash_asset.get_issuer_index()], claim))
            };
            let records = market.list_recorded_coupons(configuration, id).into_iter();
            claims.extend(
                records
                    .filter(|record| pending_times_ms.contains(&record.record_time_ms))
                    .filter_map(create_claim),
            );
        }
        claims
    }

    fn derive_refund_tag(&self, claim: &RefundClaim) -> Digest {
        (self.signer.keys.viewing_key.0)
            .derive_digest("vireo/refund-coupon-tag", &(&claim.distribution, claim.withdrawal))
    }

    /// Returns the payment of a `claim` that the bond's issuer has made, if it is due, and neither paid nor pending.
    pub fn create_refund_coupon(&self, caller: &PublicKey, claim: RefundClaim) -> Option<Operation> {
        let (signer, tag) = (self.signer, self.derive_refund_tag(&claim));
        let RefundClaim { distribution, account, face, .. } = claim;
        let (bond, recorded) =
            (self.find_bond(&distribution.instrument).ok()?, self.find_recorded_coupon(&distribution)?);
        let Basis { record_time_ms, coupon, rules } =
            self.select_basis(&recorded, &self.find_paid_totals(&recorded)?);
        let is_due = signer.configuration.issuers[bond.asset.get_issuer_index()] == *caller
            && distribution.coupon_date == Some(recorded.record.coupon.date)
            && claim.record_time_ms == record_time_ms
            && self.are_refunds_announced(&recorded)
            && coupon.date <= signer.market.settlement_date;
        (is_due && !self.is_deposit_known(&tag)).then_some(())?;
        let payout = PayoutDraft {
            payee: signer.market.get_member_by_account(&account)?.address,
            amounts: vec![(bond.cash_asset, coupon.compute_amount(face, rules)?)],
        };
        let remittance =
            Remittance::RefundCoupon { id: distribution.to_string(), distribution, record_time_ms, face };
        Some(Operation::from_payout(signer, tag, payout, remittance))
    }

    /// Returns whether the ledger has paid `claim`, or has an announcement of its coupon that covers no refund.
    pub fn is_refund_claim_closed(&self, claim: &RefundClaim) -> bool {
        let key = self.signer.compute_deposit_nullifier(&self.derive_refund_tag(claim));
        self.book.find_operation(&key).is_some()
            || self.find_recorded_coupon(&claim.distribution).is_some_and(|recorded| {
                self.find_paid_totals(&recorded).is_some() && !self.are_refunds_announced(&recorded)
            })
    }

    fn is_deposit_known(&self, tag: &Digest) -> bool {
        let key = self.signer.compute_deposit_nullifier(tag);
        self.book.find_operation(&key).is_some() || self.pending.find_operation(&key).is_some()
    }

    /// Returns the face of `asset` that earns a coupon with `record_time_ms`.
    fn compute_recorded_face(&self, asset: &AssetId, record_time_ms: u64) -> Option<u128> {
        let refunded_faces = (self.book.list_refunded_withdrawals())
            .filter(|(withdrawal, times_ms)| withdrawal.asset == *asset && times_ms.contains(&record_time_ms))
            .map(|(withdrawal, _)| withdrawal.amount.map(u128::from));
        refunded_faces.chain([self.book.compute_outstanding(asset, record_time_ms)]).sum()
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
                .find_distribution([&distribution])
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

    /// Returns the number of due coupons that [`Self::list_distributions`] shows as unannounced.
    pub fn count_unannounced_coupons(&self) -> usize {
        let Signer { market, configuration, .. } = self.signer;
        let ids = BTreeSet::from_iter(self.book.list_announcements().iter().map(|name| &name.instrument));
        let corrected_ids = ids.into_iter().filter(|id| market.history.superseded_terms.contains_key(*id));
        let due_coupons = corrected_ids.flat_map(|id| {
            let dates =
                market.list_recorded_coupons(configuration, id).into_iter().map(|record| record.coupon.date);
            (dates.filter(|date| *date <= market.settlement_date))
                .map(|date| Distribution { instrument: id.clone(), coupon_date: Some(date) })
        });
        let announcements = self.book.get_announcements();
        (due_coupons.filter(|name| !announcements.contains_key(name)))
            .filter_map(|name| self.find_recorded_coupon(&name))
            .filter(|recorded| !market.is_coupon_announced(recorded, announcements))
            .count()
    }

    /// Returns each announced distribution of bond `id`. If the bond has one and was corrected, the result also has each
    /// recorded coupon that no announcement covers, since the issuer may have meant it by an earlier date.
    pub fn list_distributions(&self, id: &InstrumentId) -> Result<Vec<DistributionStatus>, IssuerError> {
        let bond = self.find_bond(id)?;
        let is_own_bond = bond.asset.get_issuer_index() == bond.cash_asset.get_issuer_index();
        let announcements =
            self.book.list_announcements().iter().filter(|distribution| distribution.instrument == *id);
        let lists_unannounced = announcements.clone().next().is_some()
            && self.signer.market.history.superseded_terms.contains_key(id);
        let mut listed_dates = BTreeSet::new();
        let create_status = |name: &Distribution| {
            let (coupon_date, paid, unpaid_face, is_announced);
            if let Some(recorded) = self.find_recorded_coupon(name)
                && let totals = self.find_paid_totals(&recorded)
                && (totals.is_some() || lists_unannounced)
            {
                is_announced = totals.is_some();
                paid = self.book.find_distribution(&recorded.names).unwrap_or_default();
                let Basis { record_time_ms, coupon, .. } = self.select_basis(&recorded, &paid);
                let face = self.compute_recorded_face(&bond.asset, record_time_ms);
                (coupon_date, unpaid_face) =
                    (Some(coupon.date), face.and_then(|face| face.checked_sub(paid.face)));
            } else {
                (coupon_date, paid, is_announced) =
                    (name.coupon_date, self.book.find_distribution([name])?, true);
                unpaid_face =
                    self.book.compute_outstanding(&bond.asset, u64::MAX).filter(|_| coupon_date.is_none());
            }
            listed_dates.insert(coupon_date).then(|| DistributionStatus {
                distribution: Distribution { instrument: id.clone(), coupon_date },
                payment_count: paid.payment_count,
                paid_face: paid.face,
                paid_amount: paid.amount,
                unpaid_face: unpaid_face.filter(|_| is_own_bond),
                is_announced,
            })
        };
        // An announcement also covers a coupon that a correction has split from its period.
        let records = self.signer.market.list_recorded_coupons(&self.signer.configuration, id);
        let recorded_names =
            Vec::from_iter(records.iter().map(|record| Distribution {
                instrument: id.clone(),
                coupon_date: Some(record.coupon.date),
            }));
        let mut statuses = Vec::from_iter(announcements.chain(&recorded_names).filter_map(create_status));
        statuses.sort_by_key(|status| {
            (status.distribution.coupon_date.is_none(), status.distribution.coupon_date)
        });
        Ok(statuses)
    }
}
