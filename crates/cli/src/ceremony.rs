//! `vireo ceremony`: one firm's steps in the creation of a network.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use vireo_ceremony::{
    AllRoles, GroupKeyAttestation, Layout, MarketPlan, NewMember, NodeDescriptor, NodeDescriptors, Plan,
    Signed, add_members, compute_file_digest, generate_key_share, read_descriptor, renew_key_share,
};
use vireo_commands::{
    ceremony::{CeremonyArguments, NodeStep, parse_keyword},
    node::NodeArguments,
};
use vireo_deployment::{Endpoints, Profile, Topology};
use vireo_market::{Currency, Date, MemberId, MemberRole, ReferenceData};
use vireo_protocol::{Parameters, limits::VENUE_COMMITTEE_SIZE};
use vireo_runtime::{write_json, write_toml};
use vireo_tables::{TableOptions, instruments::InstrumentFile, reference_data::load_currency_values};

use crate::output::{InvalidArgument, check_absent, print_text};

#[derive(clap::Subcommand)]
pub enum CeremonyCommand {
    /// Write a plan.toml and a market.toml, for the firms to edit and agree on
    CreatePlan {
        /// The numbers of venues and gateways: small, full, or VENUESxDEALER_GATEWAYSxCLIENT_GATEWAYS
        #[arg(long, default_value_t, value_parser = Profile::parse_argument)]
        profile: Profile,
        /// The first business date
        #[arg(long, value_name = "DATE")]
        settlement_date: Date,
        /// The longest duration of an auction
        #[arg(long, default_value_t = 1_000)]
        quote_timeout_ms: u64,
        /// The currencies that members may hold besides those of the instruments
        #[arg(long, value_delimiter = ',')]
        currencies: Vec<Currency>,
        #[command(flatten)]
        topology: Topology,
    },
    #[command(flatten)]
    Node(NodeStep),
    /// Generate a member's seed and credentials on a gateway of this firm, and print its token
    AddMember {
        /// The name of the gateway
        #[arg(long, value_name = "NAME")]
        gateway: String,
        #[arg(long)]
        id: MemberId,
        #[arg(long, value_parser = parse_keyword::<MemberRole>(&["client", "dealer"]))]
        role: MemberRole,
        /// Let the member's token challenge claims, which risks the gateway's bond
        #[arg(long)]
        may_challenge: bool,
    },
    /// Generate an instruction node's key share with the rest of its quorum, and attest the group key
    GenerateKeyShare {
        #[command(flatten)]
        node: NodeArguments,
        /// The names of the quorum's seven nodes, in the plan's order
        #[arg(long, value_name = "NAMES", value_delimiter = ',', required = true)]
        quorum: Vec<String>,
        /// Fail if the other members have not finished after this long
        #[arg(long, value_name = "SECONDS", default_value_t = 3_600, value_parser = clap::value_parser!(u64).range(1..=86_400))]
        timeout: u64,
    },
    /// Generate a share of a running venue's next group key, which a change must then name. The node keeps running
    RenewKeyShare {
        #[command(flatten)]
        node: NodeArguments,
        /// The names of the next quorum's seven nodes, in the venue's order
        #[arg(long, value_name = "NAMES", value_delimiter = ',', required = true)]
        quorum: Vec<String>,
        /// For each of those nodes, a free port on its host, on which this command listens there
        #[arg(long, value_name = "PORTS", value_delimiter = ',', required = true)]
        ports: Vec<u16>,
        /// The file to create for this member's attestation of the group key
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Fail if the other members have not finished after this long
        #[arg(long, value_name = "SECONDS", default_value_t = 3_600, value_parser = clap::value_parser!(u64).range(1..=86_400))]
        timeout: u64,
    },
    /// Build market.json from market.toml, the members' descriptors and the instruments, and print its digest
    BuildMarket {
        /// In the format of a workload's instruments.csv
        #[arg(long, value_name = "FILE")]
        instruments: PathBuf,
        /// The first currency values, in a file with the columns currency and reference_value
        #[arg(long, value_name = "FILE")]
        currencies: Option<PathBuf>,
        #[command(flatten)]
        table_options: TableOptions,
    },
}

pub fn run_command(
    CeremonyArguments { directory, command }: CeremonyArguments<CeremonyCommand>,
) -> Result<()> {
    let layout = Layout::create(&directory)?;
    let text = match command {
        CeremonyCommand::CreatePlan { profile, settlement_date, quote_timeout_ms, currencies, topology } => {
            let (path, market_path) = (layout.get_plan_file(), layout.get_market_plan_file());
            ensure!(!path.exists(), "{} already exists", path.display());
            MarketPlan::generate(settlement_date, quote_timeout_ms, currencies).create_files(&layout)?;
            write_toml(
                &path,
                &Plan {
                    sites: topology.assign_sites(&profile.list_nodes()),
                    ..profile.create_plan(Parameters::default())
                },
            )?;
            format!("Publish {}\nWithhold {} from settlement firms", path.display(), market_path.display())
        }
        CeremonyCommand::Node(step) => step.run::<AllRoles>(&layout)?,
        CeremonyCommand::AddMember { gateway, id, role, may_challenge } => {
            let member = NewMember { id, role, may_challenge, api_keys: Vec::new() };
            let member = add_members(&layout, &gateway, &[member])?.remove(0);
            Endpoints::refresh_file(&layout)?;
            format!(
                "Account: {}\nToken (not stored): {}\nFIX token: {}\nSend {} to the firms that hold the market file",
                member.descriptor.address.account,
                member.token.expose_text(),
                member.fix_token.expose_text(),
                layout.get_member_descriptors_file(&gateway).display()
            )
        }
        CeremonyCommand::GenerateKeyShare { node, quorum, timeout } => {
            let (config, quorum) = (node.initialize_process()?, read_quorum(&layout, &quorum)?);
            let generation = generate_key_share(&config, &quorum, Duration::from_secs(timeout));
            run_key_generation(generation, &layout.get_attestation_file(&config.name))?
        }
        CeremonyCommand::RenewKeyShare { node, quorum, ports, output, timeout } => {
            check_absent(&output)?;
            let (config, quorum) = (node.initialize_process()?, read_quorum(&layout, &quorum)?);
            let ports = check_quorum_size("--ports", ports)?;
            run_key_generation(
                renew_key_share(&config, quorum, ports, Duration::from_secs(timeout)),
                &output,
            )?
        }
        CeremonyCommand::BuildMarket { instruments, currencies, table_options } => {
            let descriptors = NodeDescriptors::load(&layout)?;
            let file = InstrumentFile::load_listings(&instruments, &table_options)?;
            let currency_values = currencies
                .map(|path| load_currency_values(&path, &table_options))
                .transpose()?
                .unwrap_or_default();
            let reference_data = ReferenceData { prices: file.list_reference_prices(), currency_values };
            vireo_ceremony::write_market(
                &descriptors,
                file.instruments,
                file.settlement_days,
                reference_data,
            )?;
            Endpoints::update_directory(&layout, &descriptors)?;
            format!("Market digest: {}", compute_file_digest(&layout.get_market_file())?)
        }
    };
    print_text(&text)
}

fn check_quorum_size<T>(
    option: &'static str,
    items: Vec<T>,
) -> Result<[T; VENUE_COMMITTEE_SIZE], InvalidArgument> {
    let reason = format!("expected {VENUE_COMMITTEE_SIZE} values, got {}", items.len());
    items.try_into().map_err(|_| InvalidArgument::new(option, reason))
}

fn read_quorum(layout: &Layout, names: &[String]) -> Result<[NodeDescriptor; VENUE_COMMITTEE_SIZE]> {
    let descriptors = names.iter().map(|name| read_descriptor(&layout.get_descriptor_file(name)));
    Ok(check_quorum_size("--quorum", descriptors.collect::<Result<_, _>>()?)?)
}

#[tokio::main(flavor = "current_thread")]
async fn run_key_generation(
    generation: impl Future<Output = Result<Signed<GroupKeyAttestation>>>,
    attestation_file: &Path,
) -> Result<String> {
    write_json(attestation_file, &generation.await?)?;
    Ok(format!("Publish {}", attestation_file.display()))
}
