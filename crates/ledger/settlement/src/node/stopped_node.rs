//! The steps of a [`Recovery`] that use a stopped node's key and disk. Each can be repeated.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc};

use anyhow::{Context as _, Result, ensure};
use vireo_crypto::SigningKey;
use vireo_ledger_rules::{BlockInput, verify_submissions};
use vireo_protocol::{CertifiedChange, Configuration, Header};
use vireo_runtime::{
    CHANGES_FILE, DirectoryLock, NodeConfig, Role, read_bytes, read_configuration, write_changes,
    write_private_file,
};
use vireo_store::Store;

use super::{
    Marker,
    block_log::BlockLog,
    changes::{certify_epoch_end, read_changes},
    epochs::LEDGER_DIRECTORY,
    store_writer::OpenStore,
    submission_log::SubmissionLog,
    vote_proof::VoteProof,
};
use crate::{
    BlockProofs, Recovery, Seal, SealedState,
    recovery::{check_changes_end_by, find_index},
};

/// A settlement node that cannot start while this exists.
pub struct StoppedNode {
    configuration: Arc<Configuration>,
    signing_key: SigningKey,
    vote_proof: VoteProof,
    data_directory: PathBuf,
    genesis_file: PathBuf,
    changes_file: PathBuf,
    _directory_lock: DirectoryLock,
}

impl StoppedNode {
    pub fn open(config: &NodeConfig) -> Result<Self> {
        ensure!(
            config.role == Role::Settlement,
            "{} has role {}, expected settlement",
            config.name,
            config.role
        );
        let signing_key = SigningKey::from_secret(&config.load_secret()?);
        Ok(Self {
            vote_proof: VoteProof::new(config, signing_key.get_public_key()),
            signing_key,
            _directory_lock: config
                .lock_data_directory()
                .with_context(|| format!("{} must be stopped", config.name))?,
            configuration: config.load_configuration()?,
            data_directory: config.data_directory.clone(),
            genesis_file: config.genesis_file.clone(),
            changes_file: config.get_changes_file(),
        })
    }

    pub fn get_configuration(&self) -> &Configuration {
        &self.configuration
    }

    pub fn is_sealed(&self) -> bool {
        self.get_seal_marker().exists()
    }

    fn find_index(&self) -> Result<u8> {
        find_index(&self.configuration, &self.signing_key.get_public_key())
    }

    fn get_seal_marker(&self) -> Marker {
        Marker::for_seal(&self.data_directory, self.configuration.get_current_epoch().number)
    }

    fn has_lost_votes(&self) -> Result<bool> {
        Ok(!self.vote_proof.verify(self.configuration.get_current_epoch().number)?)
    }

    fn open_store(&mut self) -> Result<OpenStore> {
        let directory = self.data_directory.join(LEDGER_DIRECTORY);
        ensure!(
            Store::exists(&directory),
            "{} holds no ledger, so this node is no survivor",
            self.data_directory.display()
        );
        let mut store = OpenStore::open(&directory, self.configuration.clone())?;
        certify_epoch_end(&mut store.store, &self.configuration)?;
        self.save_changes(&store)?;
        Ok(store)
    }

    /// Learns the changes that `store` has certified.
    fn save_changes(&mut self, store: &OpenStore) -> Result<()> {
        loop {
            let receipts = read_changes(&store.reader, self.configuration.get_change_count())?;
            if !self.configuration.apply_receipts(receipts, &mut rand::rng())? {
                return Ok(());
            }
            write_changes(&self.changes_file, &self.configuration)?;
        }
    }

    /// Forgets and returns the changes above the node's ledger, since a recovery continues the configuration of its
    /// parent. The node learns one again from any peer that still has it.
    pub fn discard_later_changes(&mut self) -> Result<Vec<CertifiedChange>> {
        let height = self.open_store()?.store.get_executed_header().height;
        let changes = self.configuration.list_changes();
        let kept_count = changes.partition_point(|change| change.get_header().height <= height);
        let discarded = changes[kept_count..].to_vec();
        let mut earlier = Arc::new(Configuration::try_from(self.configuration.get_genesis_spec().clone())?);
        earlier
            .apply_receipts(self.configuration.list_receipts_after(0).take(kept_count), &mut rand::rng())?;
        // The epochs after the recovery take the numbers of the discarded ones.
        (earlier.get_current_epoch().number + 1..=self.configuration.get_current_epoch().number)
            .try_for_each(|epoch| Marker::for_seal(&self.data_directory, epoch).remove())?;
        write_changes(&self.changes_file, &earlier)?;
        self.configuration = earlier;
        check_changes_end_by(&*read_configuration(&self.genesis_file)?, height).with_context(|| {
            format!(
                "{} has a change that this node lacks; start the node if another survivor holds it, or replace that file with {} to discard it",
                self.genesis_file.with_file_name(CHANGES_FILE).display(),
                self.changes_file.display()
            )
        })?;
        Ok(discarded)
    }

    /// Ends the node's voting in its epoch, and states where its ledger ends.
    pub fn seal(mut self, is_loss_accepted: bool) -> Result<Seal> {
        let OpenStore { store, .. } = self.open_store()?;
        let (index, has_lost_votes) = (self.find_index()?, self.has_lost_votes()?);
        ensure!(
            is_loss_accepted || !has_lost_votes,
            "the disk of node {index} is restored, wiped or rolled back, so the node is no survivor; replace it, or pass --accept-loss"
        );
        self.get_seal_marker().create()?;
        let state = SealedState {
            network_id: *self.configuration.get_network_id(),
            node_key: self.signing_key.get_public_key(),
            epoch: self.configuration.get_current_epoch().number,
            certified_height: store.get_certified_height(),
            executed_header: store.get_executed_header(),
            has_lost_votes,
        };
        Ok(Seal::new(state, &self.signing_key, &self.configuration))
    }

    /// Executes the recovery's block on a survivor, which cannot be undone, and signs the headers.
    pub fn sign_as_survivor(mut self, recovery: &mut Recovery, absent_indexes: &BTreeSet<u8>) -> Result<()> {
        let mut store = self.open_store()?;
        recovery.verify_approved(&mut self.configuration)?;
        let (index, network_id) = (self.find_index()?, *self.configuration.get_network_id());
        ensure!(
            recovery.survivors.contains(&index),
            "node {index} is not among the survivors {:?}",
            recovery.survivors
        );
        ensure!(self.is_sealed(), "node {index} is not sealed");
        ensure!(
            !self.has_lost_votes()? || recovery.permits_restored_nodes(),
            "the disk of node {index} has been restored since its seal, so the node is no survivor"
        );
        let executed = store.store.get_executed_header();
        if recovery.discard_absent_signers(absent_indexes) {
            recovery.nonce = self.choose_nonce(recovery, &executed)?;
        }
        let proofs = recovery.create_block();
        let block_digest = proofs.as_ref().map(|proofs| proofs.block.compute_digest(&network_id));
        let has_executed_block = Some(executed.block_digest) == block_digest;
        ensure!(
            has_executed_block || executed == recovery.parent,
            "the recovery follows header {:.16} at height {}, but node {index} has executed header {:.16} at height {}{}",
            recovery.parent.compute_digest(&network_id),
            recovery.parent.height,
            executed.compute_digest(&network_id),
            executed.height,
            if executed.is_last_of_epoch {
                ", which is another recovery or change of the committee"
            } else {
                ""
            }
        );
        let mut headers = read_headers(&store, recovery.first_height)?;
        if let Some(proofs) = proofs {
            if !has_executed_block {
                recovery.check_signing_order(index, absent_indexes)?;
                headers.push(self.execute_block(&mut store.store, proofs)?);
            }
            // The next epoch builds on a header that this disk is the first to hold, so the node has no vote in it.
            self.vote_proof.establish(recovery.parent.epoch)?;
        }
        recovery.sign_headers(&headers, index, &self.signing_key)
    }

    /// Returns the nonce of the block that this node has already executed, or else a new one.
    fn choose_nonce(&self, recovery: &Recovery, executed: &Header) -> Result<u32> {
        if *executed == recovery.parent {
            let is_loss_accepted =
                recovery.change.as_ref().is_some_and(|signed| signed.change.accepts_loss());
            return Ok(if is_loss_accepted { rand::random() } else { 0 });
        }
        let (network_id, (_, blocks, _)) =
            (self.configuration.get_network_id(), BlockLog::open(&self.data_directory)?);
        let block = blocks.iter().find(|block| block.compute_digest(network_id) == executed.block_digest);
        Ok(block.and_then(|block| block.view.try_into().ok()).unwrap_or(recovery.nonce))
    }

    /// Logs the block's proofs first, as for any block, so that an audit can execute it again.
    fn execute_block(&self, store: &mut Store, proofs: BlockProofs) -> Result<Header> {
        let (block, encoded) = (Arc::new(proofs.block), &proofs.submissions[0]);
        let verified =
            verify_submissions(&self.configuration, &[encoded.decode()?], &mut rand::rng()).remove(0)?;
        let network_id = self.configuration.get_network_id();
        let mut submission_log = SubmissionLog::open(&self.data_directory, *network_id, |_| Ok(()))?;
        submission_log.append_submission(encoded.clone(), store.get_certified_height())?;
        BlockLog::append_block(&self.data_directory, block.clone())?;
        let header = store.execute_block(BlockInput {
            block_digest: block.compute_digest(network_id),
            wall_time_ms: block.wall_time_ms,
            certified_height: block.certified_height,
            submissions: &[Arc::new(verified)],
        })?;
        store.sync()?;
        Ok(header)
    }

    /// Signs the headers with the key of a lost node, which needs no ledger. It signs one recovery in each epoch.
    pub fn sign_offline(
        mut self,
        recovery: &mut Recovery,
        absent_indexes: &BTreeSet<u8>,
        is_loss_accepted: bool,
    ) -> Result<()> {
        recovery.verify_approved(&mut self.configuration)?;
        let index = self.find_index()?;
        ensure!(
            !recovery.survivors.contains(&index) || absent_indexes.contains(&index),
            "node {index} is a survivor, so it signs with `recovery sign`"
        );
        recovery.check_survivor_signatures(absent_indexes, is_loss_accepted)?;
        let headers = recovery.list_headers();
        if let Some(header) = headers.last().filter(|header| header.is_last_of_epoch) {
            let path = self.data_directory.join(format!("last-header-of-epoch-{}", header.epoch));
            let digest = header.compute_digest(self.configuration.get_network_id()).to_string();
            ensure!(
                !path.exists() || read_bytes(&path)? == digest.as_bytes(),
                "the key of node {index} has signed another recovery of epoch {}",
                header.epoch
            );
            write_private_file(&path, digest.as_bytes())?;
        }
        recovery.sign_headers(&headers, index, &self.signing_key)
    }

    /// Stores the certificates on a survivor that has signed, and returns its configuration afterwards.
    pub fn finish_recovery(mut self, recovery: &Recovery) -> Result<Arc<Configuration>> {
        let mut store = self.open_store()?;
        let certificates = recovery.create_certificates(&mut self.configuration)?;
        for certificate in &certificates {
            let height = certificate.header.height;
            ensure!(
                read_header(&store, height)? == Some(certificate.header),
                "this node has not executed the recovery's header at height {height}; finish on a survivor that has signed"
            );
        }
        certificates.into_iter().try_for_each(|certificate| store.store.add_certificate(certificate))?;
        store.store.sync()?;
        self.save_changes(&store)?;
        Ok(self.configuration)
    }
}

/// Returns the executed header at `height`, whether or not it is certified.
fn read_header(store: &OpenStore, height: u64) -> Result<Option<Header>> {
    let uncertified =
        store.store.list_uncertified_headers().into_iter().find(|header| header.height == height);
    Ok(uncertified.or(store.reader.read_header(height)?))
}

fn read_headers(store: &OpenStore, first_height: u64) -> Result<Vec<Header>> {
    let certified_height = store.store.get_certified_height();
    ensure!(
        first_height <= certified_height + 1,
        "the recovery begins at height {first_height}, but this node's certificates end at {certified_height}"
    );
    let read_height =
        |height| read_header(store, height)?.with_context(|| format!("the ledger lacks height {height}"));
    (first_height..=store.store.get_executed_header().height).map(read_height).collect()
}
