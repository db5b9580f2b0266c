//! The thread that executes blocks and logs certificates.

use std::{path::Path, sync::Arc};

use vireo_protocol::Configuration;
use vireo_store::{Backfill, Store, StoreOptions, StoreReader};

use super::reads::ReadServices;
use crate::{Input, StoreCommand, history::HistoryService};

/// A store that the threads of one epoch borrow.
pub(super) struct OpenStore {
    pub store: Store,
    pub reader: StoreReader,
    /// False once a write has failed or the backfill is given away. The next epoch then opens the store again.
    pub is_reusable: bool,
}

impl OpenStore {
    pub fn open(directory: &Path, configuration: Arc<Configuration>) -> anyhow::Result<Self> {
        // All nodes execute the same blocks, so with equal limits they would all be busy with a checkpoint at once.
        let mut options = StoreOptions::default();
        options.checkpoint_rows += rand::random_range(0..options.checkpoint_rows);
        let (store, reader) = Store::open_with(directory, configuration, options)?;
        Ok(Self { store, reader, is_reusable: true })
    }

    pub fn take_backfill(&mut self) -> Option<Backfill> {
        self.store.take_backfill().inspect(|_| self.is_reusable = false)
    }
}

pub(super) fn create_handler(
    OpenStore { store, is_reusable, .. }: &mut OpenStore,
    reads: ReadServices,
    history: HistoryService,
) -> impl FnMut(Vec<StoreCommand>) -> anyhow::Result<Option<Input>> {
    move |commands| {
        let was_reusable = std::mem::replace(is_reusable, false);
        let (mut executed, mut certified) = (Vec::new(), Vec::new());
        let previous_height = store.get_certified_height();
        for command in commands {
            match command {
                StoreCommand::Prepare(block) => store.prepare_block(block.as_input()),
                StoreCommand::Execute(block) => executed.push(store.execute_block(block.as_input())?),
                StoreCommand::AddCertificate(certificate) => {
                    certified.push(certificate.header);
                    store.add_certificate(certificate)?;
                }
                StoreCommand::Apply(block) => {
                    certified.push(block.certificate.header);
                    store.apply_block(&block)?;
                }
            }
        }
        store.sync()?;
        *is_reusable = was_reusable;
        if !certified.is_empty() {
            reads.notify_certified();
            history.notify_certified(previous_height, store.get_certified_height());
        }
        let has_result = !executed.is_empty() || !certified.is_empty();
        Ok(has_result.then_some(Input::StoreSynced { executed, certified }))
    }
}
