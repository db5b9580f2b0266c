//! The build keeps plaintext out of the settlement node, the web console and their executable.

use std::{collections::BTreeSet, process::Command};

use serde_json::Value;

/// Every other crate of the workspace, including any new one, counts as able to see plaintext.
const CONFIDENTIAL_CRATES: &[&str] = &[
    "vireo-ledger-access",
    "vireo-ledger-client",
    "vireo-backup",
    "vireo-commands",
    "vireo-console",
    "vireo-deployment",
    "vireo-genesis",
    "vireo-identity",
    "vireo-settlement-cli",
    "vireo-crypto",
    "vireo-kernel",
    "vireo-ledger-rules",
    "vireo-lsm",
    "vireo-metrics",
    "vireo-protocol",
    "vireo-runtime",
    "vireo-settlement",
    "vireo-store",
    "vireo-transport",
];

fn load_packages() -> Vec<Value> {
    let output =
        Command::new(env!("CARGO")).args(["metadata", "--format-version=1", "--no-deps"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice::<Value>(&output.stdout).unwrap()["packages"].as_array().unwrap().clone()
}

/// Lists the local crates outside [`CONFIDENTIAL_CRATES`] that `name` links under any feature or target.
fn list_plaintext_dependencies<'a>(packages: &'a [Value], name: &str) -> BTreeSet<&'a str> {
    let package =
        packages.iter().find(|package| package["name"] == name).expect("the crate is in the workspace");
    let dependencies = package["dependencies"].as_array().unwrap().iter();
    dependencies
        .filter(|dependency| dependency["path"].is_string() && dependency["kind"] != "dev")
        .map(|dependency| dependency["name"].as_str().unwrap())
        .filter(|name| !CONFIDENTIAL_CRATES.contains(name))
        .collect()
}

/// The set is closed under direct dependencies, and therefore under transitive ones.
#[test]
fn keep_crates_that_see_plaintext_out_of_the_settlement_node_and_the_console() {
    let packages = load_packages();
    for name in CONFIDENTIAL_CRATES {
        let dependencies = list_plaintext_dependencies(&packages, name);
        assert!(dependencies.is_empty(), "{name} depends on {dependencies:?}, which may see plaintext");
    }
    assert!(list_plaintext_dependencies(&packages, "vireo-decision").contains("vireo-market"));
}

/// Returns the workspace's crates that a build of `package` alone links, each with its enabled features.
fn resolve_crates(package: &str) -> BTreeSet<(String, String)> {
    let arguments = "tree --locked --offline --edges normal,build --prefix none --format {p}|{f}| --package";
    let output = Command::new(env!("CARGO")).args(arguments.split(' ')).arg(package).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let parse_line =
        |line: &str| Some((line.split(' ').next()?.to_owned(), line.split('|').nth(1)?.to_owned()));
    let text = String::from_utf8(output.stdout).unwrap();
    text.lines().filter(|line| line.starts_with("vireo-")).map(|line| parse_line(line).unwrap()).collect()
}

#[test]
fn link_no_plaintext_crate_and_no_test_tooling_into_the_settlement_executable() {
    let crates = resolve_crates(env!("CARGO_PKG_NAME"));
    assert!(crates.iter().any(|(name, _)| name == "vireo-store"), "{crates:?}");
    for (name, features) in crates {
        assert!(CONFIDENTIAL_CRATES.contains(&name.as_str()), "the executable links {name}");
        assert!(["", "default"].contains(&features.as_str()), "the executable enables {features} of {name}");
    }
    let simulator_crates = resolve_crates("vireo-simulator");
    assert!(simulator_crates.iter().any(|(name, features)| name == "vireo-prover" && features == "testing"));
}
