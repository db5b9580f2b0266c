//! The directory of files that makes up a statement.

use std::{
    fs::{self, File, Permissions},
    io::{self, BufWriter, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
};

use rayon::prelude::*;
use tempfile::TempDir;
use vireo_market::{Asset, Market};
use vireo_runtime::sync_directory;

use crate::{
    Movement, OrderIds, Statement, create_balance_table, create_blotter_table, create_movement_table,
    create_obligation_table, format::format_reference, iso20022,
};

const WRITE_BUFFER_BYTES: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
#[error("cannot write {path}")]
pub struct WriteError {
    pub path: PathBuf,
    pub source: io::Error,
}

pub type WriteContent<'a> = Box<dyn Fn(&mut dyn Write) -> io::Result<()> + Send + Sync + 'a>;

/// Creates `output_directory` with mode 0700 and all its files, synced, or nothing. An existing directory must be empty. It
/// keeps its own mode, and gets files with mode 0600.
///
/// `with_confirmations` adds a sese.025 for each settled bond line, and a camt.054 for each trade or payment that
/// moved cash. Returns the number of files.
pub fn write_statement_files(
    statement: &Statement,
    market: &Market,
    order_ids: &OrderIds,
    with_confirmations: bool,
    output_directory: &Path,
) -> Result<usize, WriteError> {
    let files = list_statement_files(statement, market, order_ids, with_confirmations);
    let write_files = if output_directory.is_dir() { fill_directory } else { create_directory };
    write_files(output_directory, &files).map(|()| files.len())
}

/// Returns the name of each file, with the function that writes it.
pub fn list_statement_files<'a>(
    statement: &'a Statement,
    market: &'a Market,
    order_ids: &'a OrderIds,
    with_confirmations: bool,
) -> Vec<(String, WriteContent<'a>)> {
    let mut files: Vec<(String, WriteContent)> = vec![
        // A spreadsheet would read a price such as 9-16 as a date.
        (
            "blotter.csv".into(),
            Box::new(|file| {
                create_blotter_table(&statement.account, &statement.trades, market, order_ids)?
                    .remove_columns(&["price_32nds"])
                    .write_csv(file)
            }),
        ),
        ("balances.csv".into(), Box::new(|file| create_balance_table(statement, market)?.write_csv(file))),
        ("movements.csv".into(), Box::new(|file| create_movement_table(statement, market)?.write_csv(file))),
        (
            "obligations.csv".into(),
            Box::new(|file| create_obligation_table(statement, market, order_ids)?.write_csv(file)),
        ),
        ("semt.002.xml".into(), Box::new(|file| iso20022::write_holdings_report(statement, market, file))),
    ];
    if iso20022::has_cash_holdings(statement, market) {
        files.push((
            "camt.053.xml".into(),
            Box::new(|file| iso20022::write_cash_statement(statement, market, order_ids, file)),
        ));
    }
    if with_confirmations {
        for settlement in iso20022::list_bond_settlements(statement, market) {
            files.push((
                format!("sese.025-{}.xml", settlement.get_reference()),
                Box::new(move |file| {
                    iso20022::write_settlement_confirmation(&settlement, market, order_ids, file)
                }),
            ));
        }
        let is_cash =
            |movement: &Movement| matches!(market.get_asset(&movement.asset), Some(Asset::Currency(_)));
        let operations = statement.movements.chunk_by(|left, right| left.nullifier == right.nullifier);
        for movements in operations.filter(|movements| movements.iter().any(is_cash)) {
            files.push((
                format!("camt.054-{}.xml", format_reference(&movements[0].nullifier, None)),
                Box::new(|file| {
                    iso20022::write_cash_notification(statement, movements, market, order_ids, file)
                }),
            ));
        }
    }
    files
}

/// Returns a new directory in `parent` with all `files`, synced. Errors name their paths in `output_directory`.
fn stage_files(
    parent: &Path,
    files: &[(String, WriteContent)],
    file_mode: u32,
    output_directory: &Path,
) -> Result<TempDir, WriteError> {
    let create_error = |source| WriteError { path: output_directory.to_owned(), source };
    let staging = (tempfile::Builder::new().prefix("incomplete-").permissions(Permissions::from_mode(0o700)))
        .tempdir_in(parent)
        .map_err(create_error)?;
    files.par_iter().try_for_each(|(name, write_content)| {
        let write_file = || {
            let file = File::options()
                .write(true)
                .create_new(true)
                .mode(file_mode)
                .open(staging.path().join(name))?;
            let mut file = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
            write_content(&mut file)?;
            file.into_inner()?.sync_all()
        };
        write_file().map_err(|source| WriteError { path: output_directory.join(name), source })
    })?;
    sync_directory(staging.path()).map_err(create_error)?;
    Ok(staging)
}

/// A rename cannot replace a mount point, a symbolic link's target or the working directory. The staging directory is removed
/// last, so it remains after a crash.
fn fill_directory(output_directory: &Path, files: &[(String, WriteContent)]) -> Result<(), WriteError> {
    let staging = stage_files(output_directory, files, 0o600, output_directory)?;
    let move_files = || {
        if fs::read_dir(output_directory)?.count() > 1 {
            return Err(io::ErrorKind::DirectoryNotEmpty.into());
        }
        for (name, _) in files {
            fs::rename(staging.path().join(name), output_directory.join(name))?;
        }
        sync_directory(output_directory)?;
        staging.close()?;
        sync_directory(output_directory)
    };
    move_files().map_err(|source| WriteError { path: output_directory.to_owned(), source })
}

fn create_directory(output_directory: &Path, files: &[(String, WriteContent)]) -> Result<(), WriteError> {
    let create_error = |source| WriteError { path: output_directory.to_owned(), source };
    let absolute_path = std::path::absolute(output_directory).map_err(create_error)?;
    let parent = absolute_path.parent().unwrap_or(&absolute_path);
    let created_count = parent.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(parent).map_err(create_error)?;
    let mut staging = stage_files(parent, files, 0o666, output_directory)?;
    fs::rename(staging.path(), output_directory).map_err(create_error)?;
    staging.disable_cleanup(true);
    parent.ancestors().take(created_count + 1).try_for_each(sync_directory).map_err(create_error)
}
