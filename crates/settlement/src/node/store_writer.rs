//! The thread that executes blocks and logs certificates.

use vireo_ledger::BlockInput;
use vireo_store::Store;

use super::reads::ReadServices;
use crate::{Input, StoreCommand, history::HistoryService};

pub(super) fn create_handler(
    mut store: Store,
    reads: ReadServices,
    history: HistoryService,
) -> impl FnMut(Vec<StoreCommand>) -> anyhow::Result<Option<Input>> {
    move |commands| {
        let (mut executed, mut certified) = (Vec::new(), Vec::new());
        let previous_height = store.get_certified_height();
        for command in commands {
            match command {
                StoreCommand::Execute { block_digest, wall_time_ms, submissions } => {
                    executed.push(store.execute_block(BlockInput {
                        block_digest,
                        wall_time_ms,
                        submissions: &submissions,
                    })?);
                }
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
        if !certified.is_empty() {
            reads.notify_certified();
            history.notify_certified(previous_height, store.get_certified_height());
        }
        Ok(Some(Input::StoreSynced { executed, certified }))
    }
}
