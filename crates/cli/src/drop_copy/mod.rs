//! `vireo drop-copy`: a venue's final trades. The ledger supplies their order and outcomes, and the venue their terms.

mod outcomes;
mod rows;
mod terms;

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde_json::json;
use vireo_decision::drop_copy::{CAPABILITY_LIFETIME_MS, MAX_TRADES_PER_REQUEST, PERIOD_MS};
use vireo_ledger_client::ReadError;
use vireo_market::{Date, Market};
use vireo_protocol::{
    Header, Lineage, VenueId,
    rpc::{PublicPage, PublicQuery, Selection},
};
use vireo_runtime::write_private_file;

use self::{
    outcomes::{FeedCursor, FinalTrade, OutcomeScanner, StoredCursor},
    rows::{ReportedTrade, check_terms, create_trade_table},
    terms::TermsReader,
};
use crate::{
    connection::{NetworkArguments, NetworkFiles, create_key_file, read_signing_key},
    ledger::LedgerReader,
    output::{InvalidArgument, OutputFormat, check_absent},
};

const DAY_MS: u64 = 86_400_000;
/// How far beyond a day its blocks are searched. After a correction of the clocks or a change of the time zone, they are
/// not contiguous.
const SCAN_MARGIN_MS: u64 = 2 * DAY_MS;
const CAPABILITY_RENEWAL_INTERVAL: Duration = Duration::from_millis(CAPABILITY_LIFETIME_MS / 4);
const FETCH_ADVICE: &str = "run `vireo change submit` on that change's file, or `vireo market fetch`";

#[derive(clap::Subcommand)]
pub enum DropCopyCommand {
    /// Generate a reader's key, and print the public key that the decision nodes must list in drop_copy_keys
    CreateKey {
        /// The file to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Print each final trade as one line of JSON, in ledger order
    Feed(FeedArguments),
    /// Write the trades of one day as CSV. It waits for that day's pending claims
    Export(ExportArguments),
}

#[derive(clap::Args)]
pub struct SourceArguments {
    /// The id of the venue
    #[arg(long, value_name = "ID")]
    venue: VenueId,
    /// A key that the venue's decision nodes list in drop_copy_keys. One command at a time can use it at a venue
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Report a trade with empty terms if fewer than three nodes have them, instead of failing
    #[arg(long)]
    allow_missing_terms: bool,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Args)]
pub struct FeedArguments {
    #[command(flatten)]
    source: SourceArguments,
    /// Continue after the trade that has this cursor
    #[arg(long, value_name = "CURSOR")]
    after: Option<StoredCursor>,
    /// Start with the trades of this date [default: the start of the ledger]
    #[arg(long, value_name = "DATE", conflicts_with = "after")]
    from_date: Option<Date>,
    /// Keep printing trades as they become final
    #[arg(long)]
    follow: bool,
}

#[derive(clap::Args)]
pub struct ExportArguments {
    #[command(flatten)]
    source: SourceArguments,
    /// The day on which the ledger accepted the trades, in the market's time zone
    #[arg(long)]
    date: Date,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    format: OutputFormat,
}

struct TradeSource {
    arguments: SourceArguments,
    network: NetworkFiles,
    market: Market,
    ledger: LedgerReader,
    /// The latest header at the start of the command.
    start_header: Header,
    terms_reader: TermsReader,
    next_renewal_at: Instant,
}

impl TradeSource {
    async fn connect(arguments: SourceArguments) -> Result<Self> {
        let (network, signing_key) =
            (arguments.network.load_network()?, read_signing_key(&arguments.key_file)?);
        let (market, mut ledger) = (network.load_market()?, network.connect_to_ledger().await?);
        let start_header = ledger.read_latest_header().await?;
        // The cursor is checked against this header's history, so no later read may come from another.
        ledger.require_header(&start_header);
        if ledger.get_configuration().get_venue(arguments.venue).is_none() {
            return Err(InvalidArgument::new(
                "--venue",
                format!("the network has no venue {}", arguments.venue),
            )
            .into());
        }
        let terms_reader = TermsReader::start(&network, arguments.venue, signing_key).await?;
        Ok(Self {
            arguments,
            network,
            market,
            ledger,
            start_header,
            terms_reader,
            next_renewal_at: Instant::now(),
        })
    }

    /// Returns a height whose header satisfies `is_reached` while its parent does not, or the one after `start_header`.
    async fn search_headers(&mut self, is_reached: impl Fn(&Self, &Header) -> bool) -> Result<u64> {
        let mut heights = 1..self.start_header.height + 1;
        while !heights.is_empty() {
            let height = heights.start.midpoint(heights.end);
            let header = self.ledger.read_header(height).await?;
            heights = if is_reached(self, &header) { heights.start..height } else { height + 1..heights.end };
        }
        Ok(heights.start)
    }

    /// Returns the height at which the clock of `anchor` would show `unix_ms` if it ran on ledger time.
    ///
    /// Unlike wall time, ledger time never steps back. It stops in a halt, which only moves the result away from `anchor`.
    async fn estimate_height(&mut self, anchor: Header, unix_ms: u64) -> Result<u64> {
        let ledger_time_ms = (anchor.ledger_time_ms + unix_ms).saturating_sub(anchor.wall_time_ms);
        self.search_headers(|_, header| header.ledger_time_ms >= ledger_time_ms).await
    }

    fn get_header_date(&self, header: &Header) -> Date {
        self.market.get_report_date(
            self.ledger.get_configuration(),
            header.wall_time_ms,
            header.ledger_time_ms,
        )
    }

    fn compute_midnight_ms(&self, date: Date) -> u64 {
        self.market.calendar.compute_unix_ms(date, 0, 0).unwrap_or(0)
    }

    /// Returns a cursor that precedes every block of `date`.
    async fn find_start_of_day(&mut self, argument_name: &'static str, date: Date) -> Result<FeedCursor> {
        ensure!(
            !self.market.is_behind(self.ledger.get_configuration()),
            "{argument_name} requires the market's time zone, and this directory lacks a market update; {FETCH_ADVICE}"
        );
        let current_date = self.get_header_date(&self.start_header);
        if date > current_date {
            return Err(InvalidArgument::new(
                argument_name,
                format!("{date} is after the ledger's current date {current_date}"),
            )
            .into());
        }
        let unix_ms = self.compute_midnight_ms(date).saturating_sub(SCAN_MARGIN_MS);
        Ok(FeedCursor::from_height(self.estimate_height(self.start_header, unix_ms).await?))
    }

    /// Obtains a capability with which `ledger` can list the venue's trades for at least two renewal intervals.
    async fn renew_capability(&mut self) -> Result<()> {
        self.next_renewal_at = Instant::now() + CAPABILITY_RENEWAL_INTERVAL;
        let latest_header = self.ledger.read_latest_header().await?;
        let (configuration, reader) = (self.ledger.get_configuration(), self.ledger.get_transport_key());
        let min_expiry_ms = latest_header.ledger_time_ms + CAPABILITY_LIFETIME_MS / 2;
        let capability = self.terms_reader.request_capability(configuration, reader, min_expiry_ms).await?;
        self.ledger.add_capability(capability);
        Ok(())
    }

    async fn read_page(&mut self, first_height: u64) -> Result<PublicPage> {
        if Instant::now() >= self.next_renewal_at {
            self.renew_capability().await?;
        }
        let selection = Selection::Trades { venue: self.arguments.venue, first_height };
        let query = PublicQuery { selection, max_height: u64::MAX };
        match self.ledger.read_public_page(query).await {
            // The capability has expired during the read, or its grantor has left the venue.
            Err(error) if matches!(error.downcast_ref(), Some(ReadError::Unauthorized)) => {
                self.renew_capability().await?;
                self.ledger.read_public_page(query).await
            }
            result => result,
        }
    }

    /// Returns the trades that become final in the next page of the ledger, if their trade date `is_selected`.
    async fn read_trades(
        &mut self,
        scanner: &mut OutcomeScanner,
        mut is_selected: impl FnMut(Date) -> bool,
    ) -> Result<Vec<ReportedTrade>> {
        let page = self.read_page(scanner.next_height).await?;
        let trades = scanner.scan_page(&page, |header| is_selected(self.get_header_date(header)));
        let get_period = |trade: &FinalTrade| trade.accepted_header.ledger_time_ms / PERIOD_MS;
        let (mut sorted_trades, mut terms) = (Vec::from_iter(&trades), std::collections::BTreeMap::new());
        sorted_trades.sort_by_key(|trade| get_period(trade));
        let groups = sorted_trades.chunk_by(|left, right| get_period(left) == get_period(right));
        for chunk in groups.flat_map(|group| group.chunks(MAX_TRADES_PER_REQUEST)) {
            let tags = chunk.iter().map(|trade| trade.trade_tag);
            terms.extend(
                self.terms_reader
                    .read_terms(self.ledger.get_configuration(), get_period(chunk[0]), tags)
                    .await?,
            );
        }
        for trade in &trades {
            match terms.get(&trade.trade_tag) {
                Some(terms) if check_terms(&self.market, trade, terms).is_ok() => {}
                Some(terms) => {
                    self.market = self.network.load_market()?;
                    check_terms(&self.market, trade, terms)?;
                }
                None => ensure!(
                    self.arguments.allow_missing_terms,
                    "fewer than three decision nodes have supplied the terms of trade {}. --allow-missing-terms reports it \
                     without them",
                    trade.nullifier
                ),
            }
        }
        Ok(trades.into_iter().map(|trade| (trade, terms.remove(&trade.trade_tag))).collect())
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_command(command: DropCopyCommand) -> Result<()> {
    match command {
        DropCopyCommand::CreateKey { output } => create_key_file(&output),
        DropCopyCommand::Feed(arguments) => print_feed(arguments).await,
        DropCopyCommand::Export(arguments) => export_day(arguments).await,
    }
}

async fn print_feed(FeedArguments { source, after, from_date, follow }: FeedArguments) -> Result<()> {
    let mut source = TradeSource::connect(source).await?;
    let start = match (from_date, after) {
        (Some(date), _) => source.find_start_of_day("--from-date", date).await?,
        (None, Some(cursor)) => (cursor.resolve_position(&Lineage::new(source.ledger.get_configuration())))
            .map_err(|error| InvalidArgument::new("--after", error.to_string()))?,
        (None, None) => FeedCursor::from_height(1),
    };
    let mut scanner = OutcomeScanner::new(start, u64::MAX);
    // The feed has no gap after its first trade, even if the clocks step back.
    let mut has_started = false;
    let mut is_selected = |date| {
        has_started |= from_date.is_none_or(|from_date| date >= from_date);
        has_started
    };
    while follow || scanner.next_height <= source.start_header.height {
        let trades = source.read_trades(&mut scanner, &mut is_selected).await?;
        let history = Lineage::new(source.ledger.get_configuration()).current;
        for trade in trades {
            let table =
                create_trade_table(&source.market, source.arguments.venue, std::slice::from_ref(&trade));
            let line =
                json!({ "cursor": history.format_cursor(trade.0.cursor), "lines": table.into_json_rows() });
            if crate::output::write_stream(|output| writeln!(output, "{line}"))?.is_break() {
                return Ok(());
            }
        }
    }
    Ok(())
}

async fn export_day(ExportArguments { source, date, output, format }: ExportArguments) -> Result<()> {
    check_absent(&output)?;
    let mut source = TradeSource::connect(source).await?;
    let start = source.find_start_of_day("--date", date).await?;
    let boundary_height =
        source.search_headers(|source, header| source.get_header_date(header) > date).await? - 1;
    let anchor = source.ledger.read_header(boundary_height.max(1)).await?;
    let end_height =
        source.estimate_height(anchor, source.compute_midnight_ms(date) + DAY_MS + SCAN_MARGIN_MS).await?;
    let (mut scanner, mut trades, mut content) =
        (OutcomeScanner::new(start, end_height - 1), Vec::new(), Vec::new());
    while !scanner.is_complete() {
        trades.extend(source.read_trades(&mut scanner, |trade_date| trade_date == date).await?);
    }
    let last_height =
        trades.iter().map(|(trade, _)| trade.accepted_header.height).fold(boundary_height, u64::max);
    create_trade_table(&source.market, source.arguments.venue, &trades).write_csv(&mut content)?;
    write_private_file(&output, &content)?;
    let has_day_ended = source.get_header_date(&source.start_header) > date;
    let remark = if has_day_ended { "" } else { ". That day has not ended, so more trades may follow" };
    format.print_result(
        &json!({ "trade_count": trades.len(), "last_height": last_height, "has_day_ended": has_day_ended }),
        &format!("Wrote {} trades of {date} to {}{remark}", trades.len(), output.display()),
    )
}
