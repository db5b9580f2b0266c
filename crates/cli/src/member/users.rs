//! `vireo user`: a member's users with their scopes, and the log of what they have changed.

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use vireo_gateway::api::{
    AuditAction, AuditEntry, GatewayClient, MAX_AUDIT_ENTRIES_PER_CALL, PaymentAction, Scope, Scopes, Token,
    User, UserChange,
};
use vireo_market::Market;
use vireo_reports::{
    AssetFormat, format_time,
    table::{
        Column::{Decimal, Integer, Text},
        Table,
    },
};

use crate::{connection::MemberArguments, output::OutputFormat};

#[derive(clap::Subcommand)]
pub enum UserCommand {
    /// Show each user with its scopes
    List(AdminArguments),
    /// Create a user, and print its token, which nothing stores
    Create(ScopeArguments),
    /// Replace a user's scopes. It keeps its token
    SetScopes(ScopeArguments),
    /// Revoke a user's token and keys, and close its sessions. For `owner` and `fix` this is permanent
    Delete {
        user_id: String,
        #[command(flatten)]
        admin: AdminArguments,
    },
    /// List each payment, and each change of the controls or the users, with who made it
    AuditLog {
        /// Start at the entry with this index
        #[arg(long, value_name = "INDEX", default_value_t = 0)]
        first_index: u64,
        #[command(flatten)]
        admin: AdminArguments,
    },
}

#[derive(clap::Args)]
pub struct AdminArguments {
    /// Use the gateway's command key, which needs no scope, as after the loss of every admin's token
    #[arg(long)]
    as_operator: bool,
    #[command(flatten)]
    caller: MemberArguments,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(clap::Args)]
pub struct ScopeArguments {
    user_id: String,
    /// Separated by commas. No scope implies another
    #[arg(long, value_name = "SCOPES", required = true, value_delimiter = ',', value_parser = create_scope_parser())]
    scopes: Vec<Scope>,
    #[command(flatten)]
    admin: AdminArguments,
}

fn create_scope_parser() -> impl TypedValueParser<Value = Scope> {
    PossibleValuesParser::new(Scopes::ALL.iter().map(<&str>::from)).try_map(|name| name.parse::<Scope>())
}

impl AdminArguments {
    async fn connect_to_gateway(&self) -> Result<GatewayClient> {
        let (network, member) = (self.caller.load_network()?, &self.caller.member);
        if self.as_operator {
            network.connect_as_operator(member).await
        } else {
            network.connect_as_member(member).await
        }
    }

    async fn change_user(&self, user_id: String, change: UserChange) -> Result<Vec<User>> {
        Ok(self.connect_to_gateway().await?.change_user(self.caller.member.clone(), user_id, change).await?)
    }

    fn print_users(&self, users: Vec<User>) -> Result<()> {
        let rows = users.into_iter().map(|User { user_id, scopes }| [user_id, scopes.join_names(",")]);
        self.format.print_table(Table::new([Text("user_id"), Text("scopes")], rows), &[])
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_command(command: UserCommand) -> Result<()> {
    match command {
        UserCommand::List(admin) => admin
            .print_users(admin.connect_to_gateway().await?.list_users(admin.caller.member.clone()).await?),
        UserCommand::Create(ScopeArguments { user_id, scopes, admin }) => {
            let (scopes, token) = (Scopes::from_iter(scopes), Token::generate());
            admin.change_user(user_id.clone(), UserChange::Create { scopes, token: token.clone() }).await?;
            let json = json!({ "user_id": user_id, "scopes": scopes.join_names(","), "token": token });
            admin.format.print_result(&json, token.expose_text())
        }
        UserCommand::SetScopes(ScopeArguments { user_id, scopes, admin }) => admin
            .print_users(admin.change_user(user_id, UserChange::SetScopes(Scopes::from_iter(scopes))).await?),
        UserCommand::Delete { user_id, admin } => {
            admin.print_users(admin.change_user(user_id, UserChange::Delete).await?)
        }
        UserCommand::AuditLog { first_index, admin } => print_audit_log(first_index, &admin).await,
    }
}

async fn print_audit_log(first_index: u64, admin: &AdminArguments) -> Result<()> {
    let (client, mut entries) = (admin.connect_to_gateway().await?, Vec::new());
    loop {
        let index = first_index.saturating_add(entries.len() as u64);
        let page =
            client.list_audit_entries(admin.caller.member.clone(), index, MAX_AUDIT_ENTRIES_PER_CALL).await?;
        if page.entries.is_empty() {
            break;
        }
        entries.extend(page.entries);
    }
    let market = client.update_market(admin.caller.load_network()?.load_market()?).await?;
    let rows = entries.into_iter().map(|(entry, sequence)| format_audit_row(&market, entry, sequence));
    let columns = [
        Integer("index"),
        Text("time"),
        Text("user_id"),
        Text("action"),
        Text("subject"),
        Text("value"),
        Text("asset"),
        Decimal("amount"),
        Integer("receipt_sequence"),
        Text("reference"),
    ];
    admin.format.print_table(Table::new(columns, rows.collect::<Result<Vec<_>>>()?), &[])
}

/// The subject is a payment's id or a changed user. The value is the payee, or the new setting.
fn format_audit_row(
    market: &Market,
    entry: AuditEntry,
    receipt_sequence: Option<u64>,
) -> Result<[String; 10]> {
    let [mut subject, mut value, mut asset, mut amount, mut reference] = Default::default();
    let action = match entry.action {
        AuditAction::Pay(payment) => {
            let (action, minor_units) = match payment.action {
                PaymentAction::Transfer { payee, amount } => {
                    value = payee.to_string();
                    ("transfer", amount)
                }
                PaymentAction::Withdraw { amount } => ("withdrawal", amount),
                PaymentAction::Split { amounts } => ("split", amounts.iter().sum()),
            };
            amount = AssetFormat::from_asset(market, &payment.asset)?.format_amount(minor_units.into());
            (subject, asset, reference) = (payment.payment_id, payment.asset.to_string(), payment.reference);
            action
        }
        AuditAction::SetLimits => "set_limits",
        AuditAction::SetKillSwitch { is_on } => {
            value = if is_on { "on" } else { "off" }.to_owned();
            "set_kill_switch"
        }
        AuditAction::SetVenues(venues) => {
            value = Vec::from_iter(venues.iter().map(ToString::to_string)).join(",");
            "set_venues"
        }
        AuditAction::SetCreditLimits => "set_credit",
        AuditAction::Restore => "restore",
        AuditAction::SetHolds => "set_holds",
        AuditAction::CreateUser(user) => {
            (subject, value) = (user.user_id, user.scopes.join_names(","));
            "create_user"
        }
        AuditAction::SetScopes(user) => {
            (subject, value) = (user.user_id, user.scopes.join_names(","));
            "set_scopes"
        }
        AuditAction::DeleteUser { user_id } => {
            subject = user_id;
            "delete_user"
        }
    };
    let sequence = receipt_sequence.map(|sequence| sequence.to_string()).unwrap_or_default();
    let (index, time) = (entry.index.to_string(), format_time(entry.unix_ms));
    Ok([index, time, entry.user_id, action.to_owned(), subject, value, asset, amount, sequence, reference])
}
