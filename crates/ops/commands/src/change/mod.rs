//! The file of a proposed change, and how an operator signs it.

mod description;

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vireo_crypto::SigningKey;
use vireo_genesis::{Layout, NodeDescriptor, read_descriptor};
use vireo_protocol::{Change, Configuration, NodeAddress, OperatorSignature, SignedChange};
use vireo_runtime::{
    CHANGES_FILE, FormatVersion, Role, read_configuration, read_key_file, write_json, write_secret_json,
};

pub use self::description::{describe_change, summarize_action};
use crate::output::{InvalidArgument, print_text};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeFile<Update> {
    pub version: FormatVersion<1>,
    pub change: Change,
    pub signatures: Vec<OperatorSignature>,
    /// The plaintext behind a change of the market, which must be withheld from settlement firms.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub market_update: Option<Update>,
}

pub fn write_change_file(
    path: &Path,
    signed: SignedChange,
    market_update: Option<impl Serialize>,
) -> Result<()> {
    let SignedChange { change, signatures } = signed;
    let write_file = if market_update.is_some() { write_secret_json } else { write_json };
    Ok(write_file(path, &ChangeFile { version: FormatVersion, change, signatures, market_update })?)
}

/// Reads the descriptor of the node `name`, which must have `role`.
pub fn read_node(layout: &Layout, name: &str, role: Role) -> Result<NodeAddress> {
    let node: NodeDescriptor = read_descriptor(&layout.get_descriptor_file(name))?;
    if node.role != role {
        return Err(
            InvalidArgument::new("node", format!("{name} has role {}, expected {role}", node.role)).into()
        );
    }
    Ok(NodeAddress { key: node.key, address: node.address, consensus_address: node.consensus_address })
}

#[derive(clap::Args)]
pub struct SignArguments {
    pub file: PathBuf,
    /// The operator's key file
    #[arg(long, value_name = "FILE")]
    pub(crate) key: PathBuf,
    /// The network's genesis.json, from a source that you trust. A changes.json beside it is verified and applied
    #[arg(long, value_name = "FILE")]
    pub genesis: PathBuf,
    /// Sign without asking for confirmation
    #[arg(long)]
    yes: bool,
}

impl SignArguments {
    /// Checks that `signed` is a valid next change, and that the key is an operator's.
    pub fn check_change(&self, signed: &SignedChange) -> Result<(Arc<Configuration>, SigningKey)> {
        let configuration = read_configuration(&self.genesis)?;
        let (number, change_count) = (signed.change.number, configuration.get_change_count());
        ensure!(
            signed.change.network_id != *configuration.get_network_id() || number <= change_count + 1,
            "change {number} follows changes that the {CHANGES_FILE} beside the genesis file lacks, as it has \
         {change_count}; `vireo change list` writes that file"
        );
        (configuration.check_next_change(&signed.change))
            .with_context(|| format!("{} is not a valid next change", self.file.display()))?;
        let signing_key = SigningKey::from_secret(&read_key_file(&self.key)?);
        let operator = signing_key.get_public_key();
        if !configuration.operators.keys.contains(&operator) {
            return Err(InvalidArgument::new("--key", format!("{operator} is not an operator's key")).into());
        }
        Ok((configuration, signing_key))
    }

    pub(crate) fn request_confirmation(&self, description: &str) -> Result<()> {
        print_text(description)?;
        if !self.yes {
            crate::output::write_diagnostic("Type yes to sign: ");
            let mut answer = String::new();
            io::stdin().read_line(&mut answer)?;
            ensure!(answer.trim().eq_ignore_ascii_case("yes"), "the change was not signed");
        }
        Ok(())
    }

    /// Shows `description`, asks for confirmation, and rewrites the file with one more signature.
    pub fn confirm_and_sign(
        &self,
        description: &str,
        signing_key: &SigningKey,
        mut signed: SignedChange,
        market_update: Option<impl Serialize>,
    ) -> Result<()> {
        self.request_confirmation(description)?;
        signed.add_signature(signing_key);
        let (signature_count, threshold) =
            (signed.signatures.len(), read_configuration(&self.genesis)?.operators.threshold);
        write_change_file(&self.file, signed, market_update)?;
        print_text(&format!(
            "Signed. {} has {signature_count} of {threshold} signatures",
            self.file.display()
        ))
    }
}
