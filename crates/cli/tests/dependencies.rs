//! The build keeps plaintext out of the settlement node and the web console.

use std::{collections::BTreeSet, process::Command};

use serde_json::Value;

/// Every other crate of the workspace, including any new one, counts as able to see plaintext.
const CONFIDENTIAL_CRATES: &[&str] = &[
    "vireo-ledger-access",
    "vireo-ledger-client",
    "vireo-console",
    "vireo-crypto",
    "vireo-ledger-rules",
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
