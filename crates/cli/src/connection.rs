//! How a command finds a network, and the keys with which it acts there.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
pub use vireo_commands::backup::read_or_create_key;
use vireo_crypto::{Secret, SigningKey};
use vireo_gateway::api::{ClientConfig, GatewayClient, MembersFile, Token, derive_user_key};
use vireo_harness::network::{Endpoints, Layout, MemberEndpoint, NodeEndpoint};
use vireo_market::{Market, MemberId};
use vireo_protocol::Configuration;
use vireo_reports::Viewer;
use vireo_runtime::{NodeConfig, read_key_file, read_secret_json, write_key_file};

use crate::{
    ledger::LedgerReader,
    output::{InvalidArgument, check_absent, print_text},
};

/// How long a command that needs no quorum of settlement nodes waits for one.
const CHANGES_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct NetworkArguments {
    /// The network's directory, with its genesis.json, market.json and endpoints.json
    #[arg(long, value_name = "DIR", env = "VIREO_NETWORK")]
    network: PathBuf,
    /// Fail if the network does not answer for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout: u64,
}

impl NetworkArguments {
    pub fn load_network(&self) -> Result<NetworkFiles> {
        NetworkFiles::load(&self.network, Duration::from_secs(self.timeout))
    }
}

#[derive(clap::Args)]
pub struct MemberArguments {
    #[command(flatten)]
    network: NetworkArguments,
    /// The member to act for
    #[arg(long, value_name = "ID", env = "VIREO_MEMBER")]
    pub member: MemberId,
    /// Act as the user with this token from `vireo user create`, instead of with the member's key file. Prefer the variable,
    /// since other accounts can read a command line
    #[arg(long, value_name = "TOKEN", env = "VIREO_USER_TOKEN", hide_env_values = true)]
    user_token: Option<String>,
}

impl MemberArguments {
    pub fn load_network(&self) -> Result<NetworkFiles> {
        Ok(NetworkFiles {
            user_token: self.user_token.clone().map(Token::from),
            ..self.network.load_network()?
        })
    }
}

/// Selects the account that a command reads.
#[derive(clap::Args)]
pub struct ViewerArguments {
    #[command(flatten)]
    pub network: NetworkArguments,
    /// Take the viewing key from the files of this member's gateway
    #[arg(long, value_name = "ID", env = "VIREO_MEMBER", required_unless_present = "viewing_key")]
    member: Option<MemberId>,
    /// Read the account of this file, from `vireo wallet export-viewing-key`. It overrides --member
    #[arg(long, value_name = "FILE")]
    viewing_key: Option<PathBuf>,
    /// It is refused, since no scope limits a viewing key.
    #[arg(long, env = "VIREO_USER_TOKEN", hide = true)]
    user_token: Option<String>,
}

impl ViewerArguments {
    pub fn load_viewer(&self, network: &NetworkFiles) -> Result<Viewer> {
        match (&self.viewing_key, &self.member) {
            (Some(path), _) => Ok(Viewer::read_file(path)?),
            (None, _) if self.user_token.is_some() => Err(create_user_token_error().into()),
            (None, member) => {
                let member = member.as_ref().expect("clap requires one of the two");
                Ok(Viewer::from_seed(&network.read_member_seed(member)?))
            }
        }
    }
}

/// A command that takes a key from the gateway's files would otherwise exceed the user's scopes unnoticed.
fn create_user_token_error() -> InvalidArgument {
    let reason = "this command uses the gateway's own files, so omit the option and unset VIREO_USER_TOKEN";
    InvalidArgument::new("--user-token", reason)
}

pub struct NetworkFiles {
    pub endpoints: Endpoints,
    pub layout: Layout,
    pub configuration: Arc<Configuration>,
    pub timeout: Duration,
    user_token: Option<Token>,
}

impl NetworkFiles {
    pub fn load(directory: &Path, timeout: Duration) -> Result<Self> {
        let (endpoints, layout) = (Endpoints::load(directory)?, Layout::new(directory)?);
        let configuration = vireo_runtime::read_configuration(layout.get_genesis_file())?;
        Ok(Self { endpoints, layout, configuration, timeout, user_token: None })
    }

    fn refuse_user_token(&self) -> Result<(), InvalidArgument> {
        self.user_token.as_ref().map_or(Ok(()), |_| Err(create_user_token_error()))
    }

    pub fn load_market(&self) -> Result<Market> {
        let market = vireo_ceremony::read_latest_market(&self.layout, &self.endpoints)?;
        vireo_market_sync::check_committed_updates(&market, &self.configuration)?;
        Ok(market)
    }

    pub fn get_member(&self, id: &MemberId) -> Result<&MemberEndpoint> {
        let member = self.endpoints.members.iter().find(|member| member.id == *id);
        Ok(member.ok_or_else(|| {
            InvalidArgument::new("--member", format!("{id} is not a member of this network"))
        })?)
    }

    pub fn load_gateway_config(&self, member: &MemberId) -> Result<NodeConfig> {
        Ok(NodeConfig::load(self.layout.get_config_file(&self.get_member(member)?.gateway))?)
    }

    /// Requires access to the files of the member's gateway.
    pub fn read_member_seed(&self, id: &MemberId) -> Result<Secret> {
        self.refuse_user_token()?;
        let path = self.load_gateway_config(id)?.members_file.context("the gateway has no members_file")?;
        let file: MembersFile = read_secret_json(&path)?;
        let member = file.members.into_iter().find(|member| member.id == *id);
        Ok(member.with_context(|| format!("{} does not list member {id}", path.display()))?.seed)
    }

    pub async fn connect_to_ledger(&self) -> Result<LedgerReader> {
        LedgerReader::start(self.configuration.clone(), self.endpoints.create_address_book(), self.timeout)
            .await
    }

    /// A viewing key file without `read_signature` reads only where the account's seed is at hand.
    pub async fn connect_as_viewer(&self, viewer: &Viewer) -> Result<LedgerReader> {
        let find_local_credential = || {
            let market = self.load_market().ok()?;
            let seed = self.read_member_seed(&market.get_member_by_account(&viewer.account)?.id).ok()?;
            Viewer::from_seed(&seed).create_credential()
        };
        let credential = viewer.create_credential().or_else(find_local_credential).context(
            "the viewing key file has no read_signature, which the settlement nodes require. Ask its member for a new \
             file from `vireo wallet export-viewing-key`",
        )?;
        Ok(self.connect_to_ledger().await?.with_credential(Some(credential)))
    }

    /// Adds the changes up to the latest certified header to `configuration`, and returns the connection.
    pub async fn update_configuration(&mut self) -> Result<LedgerReader> {
        let mut ledger = self.connect_to_ledger().await?;
        ledger.read_latest_header().await?;
        self.configuration = ledger.get_configuration().clone();
        Ok(ledger)
    }

    /// Adds the changes that any settlement node reports to `configuration`. It also works without a quorum.
    ///
    /// Returns the wall time of the latest block that any of them reports, or 0.
    pub async fn read_reported_changes(&mut self) -> Result<u64> {
        let (addresses, timeout) = (self.endpoints.create_address_book(), self.timeout.min(CHANGES_TIMEOUT));
        let mut ledger = LedgerReader::start(self.configuration.clone(), addresses, timeout).await?;
        // Each change and each header is certified, so a missing quorum can only hide later ones.
        let mut latest = vireo_protocol::Header::default();
        _ = ledger.collect_headers(&mut latest).await;
        self.configuration = ledger.get_configuration().clone();
        Ok(latest.wall_time_ms)
    }

    pub async fn connect_as_member(&self, id: &MemberId) -> Result<GatewayClient> {
        let member = self.get_member(id)?;
        let key = match &self.user_token {
            Some(token) => derive_user_key(token),
            None => read_signing_key(&member.api_key_file)?,
        };
        self.connect_to_gateway(self.endpoints.get_node(&member.gateway)?, key).await
    }

    /// Connects to the gateway of `id` with the key that may use that gateway's bond account.
    pub async fn connect_as_operator(&self, id: &MemberId) -> Result<GatewayClient> {
        self.refuse_user_token()?;
        let gateway = self.endpoints.get_node(&self.get_member(id)?.gateway)?;
        self.connect_to_gateway(gateway, read_signing_key(get_operator_key_file(gateway)?)?).await
    }

    async fn connect_to_gateway(&self, gateway: &NodeEndpoint, key: SigningKey) -> Result<GatewayClient> {
        let config = ClientConfig::new(key, gateway.key, gateway.join_addresses());
        GatewayClient::start(ClientConfig { call_timeout: self.timeout, ..config }).await
    }
}

pub fn get_operator_key_file(node: &NodeEndpoint) -> Result<&Path> {
    node.operator_key_file.as_deref().with_context(|| format!("node {} has no operator_key_file", node.name))
}

pub fn read_signing_key(path: &Path) -> Result<SigningKey> {
    Ok(SigningKey::from_secret(&read_key_file(path)?))
}

/// Generates a key in the new file `output`, and prints its public key.
pub fn create_key_file(output: &Path) -> Result<()> {
    check_absent(output)?;
    let secret = Secret::generate(&mut rand::rng());
    write_key_file(output, &secret)?;
    print_text(&SigningKey::from_secret(&secret).get_public_key().to_string())
}
