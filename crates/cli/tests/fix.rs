//! QuickFIX trades as a client and as a dealer, with dictionary validation, through restarts of both gateways.

mod http;
#[path = "fix/netting.rs"]
mod netting;
mod support;
#[path = "fix/takeover.rs"]
mod takeover;

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use netting::{NETTING_PRICES, list_unheld_bonds, settle_netted_trades};
use rustix::process::{Pid, Signal, kill_process};
use vireo_harness::{
    network::{Network, NetworkSpec, Profile, create_network},
    sandbox::{create_sandbox_spec, fund_sandbox},
};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_vireo");
const EXAMPLE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/fix");
const TIMEOUT: Duration = Duration::from_secs(180);
const CLIENT: &str = "client-1";
const DEALER: &str = "dealer-1";
const DEALER_PRICES: [&str; 3] = ["ZZ0000000016=99.515625", "EURUSD=1.0875", "GBPUSD=9"];
const ONE_DEALER: &str = "453=1|448=dealer-1|447=D|452=35";
const BOND_ORDER: &str = "35=D|11=bond|55=[N/A]|48=ZZ0000000016|22=4|54=1|38=1000000|40=2|44=100|20001=O";
const FX_ORDER: &str = "35=D|11=fx|55=EUR/USD|54=2|38=250000|15=EUR|40=1|20001=O";
/// The bond has accrued 15 of 181 days at 4.25%.
const BOND_TERMS: &str = "48=ZZ0000000016|6=99.515625|381=995156.25|157=15|159=1761.05|118=996917.30";
const FX_TERMS: &str = "55=EUR/USD|6=1.0875|119=271875.00|120=USD";

/// A QuickFIX process, with every message that it and its earlier runs have printed.
struct Engine {
    command: Command,
    process: Child,
    lines: mpsc::Receiver<String>,
    messages: Vec<String>,
}

impl Engine {
    fn start(program: &Path, settings_file: &Path, prices: &[&str]) -> Self {
        let mut command = Command::new(program);
        command.arg(settings_file).args(prices).stdin(Stdio::piped()).stdout(Stdio::piped());
        let (process, lines) = spawn_process(&mut command);
        Self { command, process, lines, messages: Vec::new() }
    }

    fn kill_process(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
        self.messages.extend(&self.lines);
    }

    fn restart_process(&mut self) {
        (self.process, self.lines) = spawn_process(&mut self.command);
    }

    fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }

    fn send_message(&mut self, fields: &str) {
        writeln!(self.process.stdin.as_ref().unwrap(), "{fields}").unwrap();
    }

    fn count_messages(&self, pattern: &str) -> usize {
        let has_fields = |message: &&String| {
            pattern.split('|').all(|field| message.split('|').any(|other| other == field))
        };
        self.messages.iter().filter(has_fields).count()
    }

    #[track_caller]
    fn wait_for_messages(&mut self, pattern: &str, expected_count: usize) {
        let deadline = Instant::now() + TIMEOUT;
        while self.count_messages(pattern) < expected_count {
            match self.lines.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(line) => self.messages.push(line),
                Err(error) => {
                    panic!("expected {expected_count} of {pattern}: {error}, after {:#?}", self.messages)
                }
            }
            assert_eq!(self.count_messages("35=3") + self.count_messages("35=j"), 0, "{:#?}", self.messages);
        }
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.kill_process();
    }
}

fn spawn_process(command: &mut Command) -> (Child, mpsc::Receiver<String>) {
    let mut process = command.spawn().unwrap();
    let (stdout, (sender, lines)) = (BufReader::new(process.stdout.take().unwrap()), mpsc::channel());
    thread::spawn(move || stdout.lines().map_while(Result::ok).try_for_each(|line| sender.send(line)));
    (process, lines)
}

/// Runs a command whose arguments hold no spaces.
fn run_command(directory: &Path, command_line: &str) {
    let (program, arguments) = command_line.split_once(' ').unwrap();
    let output = Command::new(program).args(arguments.split(' ')).current_dir(directory).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success(),
        "{command_line} failed; scripts/test.sh installs what it needs\n{stderr}"
    );
}

fn compile_engine(directory: &Path) -> PathBuf {
    fs::copy(format!("{EXAMPLE_DIRECTORY}/member.cpp"), directory.join("member.cpp")).unwrap();
    run_command(
        directory,
        "g++ -std=c++14 -Wno-deprecated member.cpp -o member -lquickfix -lssl -lcrypto -pthread",
    );
    directory.join("member")
}

fn apply_change(directory: &Path, change: &str) {
    let run_change = |arguments: &str| {
        run_command(directory, &format!("env VIREO_NETWORK=network ./vireo change {arguments}"))
    };
    let file = format!("{}.json", change.replace(' ', "-"));
    run_change(&format!("propose --output {file} {change}"));
    for index in 0..3 {
        run_change(&format!(
            "sign {file} --key network/keys/operator-{index}.key --genesis network/genesis.json --yes"
        ));
    }
    run_change(&format!("submit {file}"));
}

fn get_gateway(network: &Network, member: &str) -> String {
    network
        .get_endpoints()
        .members
        .iter()
        .find(|endpoint| endpoint.id.as_str() == member)
        .unwrap()
        .gateway
        .clone()
}

fn enable_tls(network: &Network, member: &str, directory: &Path) -> anyhow::Result<()> {
    Ok(vireo_ceremony::configure_node(network.get_layout(), &get_gateway(network, member), |config| {
        config.tls_certificate_file = Some(directory.join("certificate.pem"));
        config.tls_key_file = Some(directory.join("key.pem"));
    })?)
}

fn write_settings(network: &Network, member: &str, directory: &Path, extra_settings: &str) -> PathBuf {
    let endpoint = network
        .get_endpoints()
        .gateways
        .iter()
        .find(|endpoint| endpoint.member_id.as_str() == member)
        .unwrap();
    let ((host, port), token) =
        (endpoint.fix_address.split_once(':').unwrap(), endpoint.fix_token.as_ref().unwrap().expose_text());
    let settings = fs::read_to_string(format!("{EXAMPLE_DIRECTORY}/session.cfg")).unwrap();
    let path = directory.join(format!("{member}.cfg"));
    // A later setting replaces an earlier one.
    let overrides = format!(
        "SenderCompID={member}\nPassword={token}\nSocketConnectHost={host}\nSocketConnectPort={port}\n\
         DataDictionary={EXAMPLE_DIRECTORY}/dictionary.xml\nFileStorePath={}\n{extra_settings}\n",
        directory.display()
    );
    fs::write(&path, settings + &overrides).unwrap();
    path
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn trade_with_quickfix_through_gateway_restarts() {
    let temporary_directory = support::RunDirectory::new();
    let (directory, network_directory) =
        (temporary_directory.path(), temporary_directory.path().join("network"));
    let program = compile_engine(directory);
    std::os::unix::fs::symlink(EXECUTABLE, directory.join("vireo")).unwrap();
    run_command(
        directory,
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem -out certificate.pem",
    );
    // An auction closes as soon as its dealers have answered, so the long timeout only covers a slow machine.
    let mut spec = NetworkSpec { quote_timeout_ms: 10_000, ..create_sandbox_spec(Profile::Small) };
    list_unheld_bonds(&mut spec);
    create_network(&network_directory, &spec, Path::new(EXECUTABLE)).await.unwrap();
    let prepare = |network: &mut Network| enable_tls(network, CLIENT, directory);
    let (network, ()) =
        Network::start_with(&network_directory, Path::new(EXECUTABLE), prepare).await.unwrap();
    fund_sandbox(&network).await.unwrap();
    let (client_gateway, dealer_gateway) = (get_gateway(&network, CLIENT), get_gateway(&network, DEALER));
    // The client validates with the standard dictionary, and the dealer with the example's.
    let dictionary =
        Command::new(format!("{EXAMPLE_DIRECTORY}/../../scripts/fetch-fix-dictionary.sh")).output().unwrap();
    assert!(dictionary.status.success(), "{dictionary:?}");
    let client_settings = format!(
        "CertificationAuthoritiesFile={}/certificate.pem\nDataDictionary={}",
        directory.display(),
        String::from_utf8(dictionary.stdout).unwrap()
    );
    let mut client =
        Engine::start(&program, &write_settings(&network, CLIENT, directory, &client_settings), &[]);
    let mut dealer = Engine::start(
        &program,
        &write_settings(&network, DEALER, directory, ""),
        &[DEALER_PRICES, NETTING_PRICES].concat(),
    );
    client.wait_for_messages("35=A", 1);
    dealer.wait_for_messages("35=A", 1);

    client.send_message(&format!("{BOND_ORDER}|{ONE_DEALER}"));
    client.send_message(&format!("35=D|11=declined|55=USD/JPY|54=1|38=1000|40=1|{ONE_DEALER}"));
    client.send_message(
        "35=D|11=lost|55=GBP/USD|54=1|38=1000|40=1|453=2|448=dealer-1|452=35|448=auto-dealer-1|452=35",
    );
    client.send_message("35=D|11=invalid|55=EUR/USD|54=1|38=1000|40=1|453=1|448=nobody|452=35");
    client.wait_for_messages(&format!("150=F|11=bond|54=1|{BOND_TERMS}"), 1);
    client.wait_for_messages("150=F|11=lost|448=auto-dealer-1", 1);
    client.wait_for_messages("150=6|11=declined", 1);
    client.wait_for_messages("150=8|11=invalid", 1);
    dealer.wait_for_messages(&format!("150=F|54=2|{BOND_TERMS}"), 1);
    dealer.wait_for_messages("35=AJ|55=GBP/USD", 1);

    // The client's engine and gateway die after the FX trade, and before the engine has read its fill.
    dealer.send_signal(Signal::STOP);
    client.send_message(&format!("{FX_ORDER}|{ONE_DEALER}"));
    client.wait_for_messages("150=0|11=fx", 1);
    client.send_signal(Signal::STOP);
    dealer.send_signal(Signal::CONT);
    dealer.wait_for_messages(&format!("150=F|54=1|{FX_TERMS}"), 1);
    network.kill_node(&dealer_gateway).unwrap();
    network.kill_node(&client_gateway).unwrap();
    client.kill_process();
    client.restart_process();
    // These retries wait in the engine's store, until the gateway asks for the gap.
    client.send_message(&format!("{BOND_ORDER}|{ONE_DEALER}"));
    client.send_message(&format!("{FX_ORDER}|{ONE_DEALER}").replace("38=250000", "38=1"));
    network.restart_node(&client_gateway).unwrap();
    client.wait_for_messages(&format!("150=F|11=fx|54=2|{FX_TERMS}"), 1);
    client.wait_for_messages("150=I|39=2|11=bond|14=1000000.00", 1);
    client.wait_for_messages("150=8|103=6|11=fx", 1);
    client.wait_for_messages("35=AK", 3);

    // The FX trade has settled while the dealer was away.
    network.restart_node(&dealer_gateway).unwrap();
    dealer.wait_for_messages(&format!("35=AK|{FX_TERMS}"), 1);
    network.wait_until_ready().await.unwrap();
    let first_booking_time = Instant::now() + Duration::from_millis(spec.quote_timeout_ms + 9_000);
    let legs = "555=2|600=[N/A]|602=ZZ0000000016|624=2|687=5000|600=EUR/USD|624=1|687=4000";
    client.send_message(&format!("35=AB|11=package|55=[N/A]|54=B|{legs}|40=1|20001=P|{ONE_DEALER}"));
    client.wait_for_messages("35=AK|11=package", 2);
    dealer.wait_for_messages("35=AK", 4);
    client.wait_for_messages("150=4|11=declined|58=no_trade", 1);

    // The paused dealer keeps the auction open until the cancellation has arrived.
    let format_time = |offset_s| {
        (jiff::Timestamp::now() + jiff::SignedDuration::from_secs(offset_s)).strftime("%Y%m%d-%H:%M:%S")
    };
    let declined_order = format!("35=D|55=USD/JPY|54=1|38=1000|40=1|{ONE_DEALER}");
    dealer.send_signal(Signal::STOP);
    client.send_message(&format!("{declined_order}|11=cancelled|59=6|126={}", format_time(600)));
    client.wait_for_messages("150=0|11=cancelled", 1);
    client.send_message("35=F|11=cancel|41=cancelled|55=USD/JPY|54=1");
    client.wait_for_messages("150=6|11=cancel|41=cancelled", 1);
    dealer.send_signal(Signal::CONT);
    client.send_message("35=F|11=late|41=bond|55=[N/A]|54=1");
    client.send_message(&format!(
        "35=D|11=stale|55=EUR/USD|54=1|38=1000|40=1|60={}|{ONE_DEALER}",
        format_time(-21_600)
    ));
    client.wait_for_messages("35=9|11=late|39=2|102=0", 1);
    client.wait_for_messages("150=8|11=stale|103=8", 1);
    client.wait_for_messages("150=4|11=cancel|41=cancelled|58=cancelled", 1);
    client.send_message("35=AU|664=any|75=20270115|60=20270115-12:00:00|940=3");

    // A full resend must be valid, and must reach neither application.
    for (engine, fill_count) in [(&mut client, 5), (&mut dealer, 4)] {
        engine.send_message("35=2|7=1|16=0");
        engine.send_message("35=H|11=unknown|790=last|55=[N/A]|54=1");
        engine.wait_for_messages("790=last|103=5", 1);
        assert_eq!(
            [engine.count_messages("150=F"), engine.count_messages("35=AK")],
            [fill_count; 2],
            "{:#?}",
            engine.messages
        );
        for pattern in [BOND_TERMS, FX_TERMS] {
            assert_eq!(engine.count_messages(&format!("35=AK|{pattern}")), 1, "{:#?}", engine.messages);
        }
    }

    accept_one_price(&mut client);

    client.send_message(&format!(
        "35=D|11=terms|55=EUR/USD|54=2|38=1000000|15=USD|40=2|44=1.0875|{ONE_DEALER}"
    ));
    client.wait_for_messages("35=AK|11=terms|54=2|15=USD|80=1000000.00|6=1.0875|119=919540.23|120=EUR", 1);
    dealer.wait_for_messages("35=AK|54=2|15=EUR|80=919540.23|6=1.0875|119=1000000.00|120=USD", 1);

    assert_eq!(dealer.count_messages("694=4"), 0);
    apply_change(directory, "show-cover-prices");
    let both_dealers = "453=2|448=dealer-1|452=35|448=auto-dealer-1|452=35";
    client.send_message(&format!("35=D|11=cover|55=GBP/USD|54=2|38=1000|40=1|{both_dealers}"));
    let legs = "555=2|600=GBP/USD|624=2|687=1000|600=EUR/USD|624=1|687=1000";
    client.send_message(&format!("35=AB|11=covers|55=[N/A]|54=B|{legs}|40=1|{both_dealers}"));
    for (pattern, price_tags) in [("55=GBP/USD", &["|44=1."][..]), ("555=2", &["|681=1.", "|684=1."])] {
        dealer.wait_for_messages(&format!("694=4|{pattern}"), 1);
        let has_prices = |message: &String| {
            message.contains("|694=4|") && price_tags.iter().all(|tag| message.contains(tag))
        };
        assert!(dealer.messages.iter().any(has_prices), "{:#?}", dealer.messages);
    }

    // A restarted gateway books nothing for the quote timeout plus 9 s.
    tokio::time::sleep_until(first_booking_time.into()).await;
    settle_netted_trades(&network, directory, &mut client, &mut dealer).await;

    // A dealer that stayed silent would make the reason `quote_timeout`.
    dealer.kill_process();
    client.send_message(&format!("35=D|11=away|55=EUR/USD|54=1|38=1000|40=1|{ONE_DEALER}"));
    client.wait_for_messages("11=away|58=no_trade", 1);
}

fn accept_one_price(client: &mut Engine) {
    let terms = "55=EUR/USD|54=1|38=7000";
    client.send_message(&format!("35=R|131=pass|146=1|55=USD/JPY|54=1|38=1000|{ONE_DEALER}"));
    client.send_message("35=R|131=unlisted|146=1|55=ABC|54=1|38=1000");
    client.send_message(&format!(
        "35=R|131=ask|11=chosen|146=1|{terms}|453=2|448=dealer-1|452=35|448=auto-dealer-1|452=35"
    ));
    client.wait_for_messages("35=S|131=ask", 2);
    let [chosen, other] = [DEALER, "auto-dealer-1"].map(|dealer| {
        let is_quote =
            |message: &&String| message.contains("|35=S|") && message.contains(&format!("|448={dealer}|"));
        let quote = client.messages.iter().find(is_quote).unwrap();
        let get_value = |prefix: &str| quote.split('|').find_map(|field| field.strip_prefix(prefix)).unwrap();
        format!("35=D|11=chosen|{terms}|40=D|44={}|117={}", get_value("133="), get_value("117="))
    });
    client.send_message(&chosen.replace("38=7000", "38=7001"));
    client.wait_for_messages("150=8|11=chosen|103=99", 1);
    client.send_message(&chosen);
    client.send_message(&other);
    client.wait_for_messages("150=8|11=chosen|103=6", 1);
    client.wait_for_messages("35=AK|11=chosen|6=1.0875", 1);
    client.send_message(&chosen);
    client.wait_for_messages("150=I|11=chosen|39=2", 1);
    client.wait_for_messages("35=AG|131=pass|658=10|448=dealer-1|58=declined", 1);
    client.wait_for_messages("35=AG|131=unlisted|658=99", 1);
    assert_eq!(client.count_messages("150=F|11=chosen"), 1);
}
