//! Keeps each message and record of a release readable, so that nodes can be upgraded one at a time.

use std::{fs, path::Path};

use expect_test::expect_file;

use crate::declarations::{describe_all_formats, describe_binary_formats};

/// Every node had to stop for the upgrade from these.
const INCOMPATIBLE_RELEASES: [&str; 4] =
    ["0.1.0", "Commit `47127f6`", "Commit `fabc5773`", "Commit `b0d8e7dc`"];

/// Returns each declaration's lines. The variants of an enum are indented.
fn split_declarations(snapshot: &str) -> Vec<Vec<&str>> {
    let lines: Vec<_> = snapshot.lines().collect();
    lines.chunk_by(|_, next| next.starts_with(' ')).map(<[_]>::to_vec).collect()
}

/// Returns the first line of each declaration of `released` that `current` has neither unchanged nor with further variants.
fn list_broken_declarations<'a>(released: &'a str, current: &str) -> Vec<&'a str> {
    let current = split_declarations(current);
    let is_broken = |old: &Vec<&str>| !current.iter().any(|new| new.starts_with(old));
    split_declarations(released).into_iter().filter(is_broken).map(|lines| lines[0]).collect()
}

fn list_compatible_releases(changelog: &str) -> Vec<&str> {
    let headings = changelog.lines().filter_map(|line| line.strip_prefix("## "));
    headings.filter(|heading| *heading != "Unreleased" && !INCOMPATIBLE_RELEASES.contains(heading)).collect()
}

/// A release's heading in the changelog makes this test require its snapshot, which `UPDATE_EXPECT=1` writes once.
#[test]
fn keep_the_declaration_of_every_released_message_and_record() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let (changelog, current) =
        (fs::read_to_string(root.join("../../CHANGELOG.md")).unwrap(), describe_binary_formats());
    assert!(current.contains("protocol: enum Channel") && !current.contains("struct NodeConfig"));
    for release in list_compatible_releases(&changelog) {
        let path =
            root.join(format!("tests/formats/released-{}.txt", release.replace('`', "").replace(' ', "-")));
        if !path.exists() {
            expect_file![&path].assert_eq(&current);
        }
        let released = fs::read_to_string(&path).unwrap();
        let broken = list_broken_declarations(&released, &current);
        assert!(
            broken.is_empty(),
            "release {release} could not read these; append a variant instead: {broken:#?}"
        );
    }
}

/// The snapshot has the declarations of that commit on which its stored data depends.
#[test]
fn keep_or_migrate_each_record_that_b0d8e7dc_has_stored() {
    const RENAMINGS: [(&str, &str); 7] = [
        ("DisputeCursor(u64)", "DisputeSequence(u64)"),
        ("FailureReplicated", "FailureCopied"),
        ("Replicated(", "Copied("),
        ("ReplicaProgress", "CopyProgress"),
        ("unreplicated_settings", "uncopied_settings"),
        (
            "wallet: Arc<Wallet>, pending_trades: Arc<PendingTrades>, controls: Controls }",
            "_wallet: Wallet, pending_trades: Arc<PendingTrades>, controls: Controls }",
        ),
        // Its first variants are those of `Mode`.
        ("mode: Mode, path_count", "mode: OrderMode, path_count"),
    ];
    const CHANGED_DECLARATIONS: [&str; 21] = [
        // `storage/version6.rs` of the gateway converts these.
        "gateway: struct Checkpoint",
        "gateway: struct PaymentIndex",
        "gateway: type Entry",
        "gateway: type FinishedEntries",
        "gateway: type OldTrades",
        " for FailureLog ",
        " for SharedQueue<T> ",
        // Its appended field reads as zero.
        "gateway: struct ControlsCopy ",
        // Version 1 has no nonce, which reads as zero.
        "settlement: struct Recovery ",
        // An unused flag or tag marks what these have gained.
        " for OrderAuthorization ",
        " for Submission ",
        " for InstrumentKind ",
        "market: struct BondInstrument ",
        "protocol: struct CertifiedHeader ",
        "wallet: struct Wallet ",
        // Two `u16` fields have replaced a `u32` whose upper half was 0.
        "market: struct RequestTerms ",
        // These have gained a field that they do not encode.
        "protocol: struct BondOperation ",
        "protocol: struct InstructionBatch ",
        "protocol: struct Payment ",
        "reports: struct Checkpoint ",
        "reports: struct Trade ",
    ];
    let rename = |text: String, (old, new): (&str, &str)| text.replace(old, new);
    let remove_serde_attributes = |text: &str| {
        let mut parts = text.split("#[serde(");
        String::from_iter(
            parts
                .next()
                .into_iter()
                .chain(parts.map(|part| part.split_once(")]").unwrap().1.trim_start_matches(' '))),
        )
    };
    let released =
        RENAMINGS.into_iter().fold(remove_serde_attributes(include_str!("stored-b0d8e7dc.txt")), rename);

    let mut broken = list_broken_declarations(&released, &remove_serde_attributes(&describe_all_formats()));

    broken.retain(|line| !CHANGED_DECLARATIONS.iter().any(|declaration| line.contains(declaration)));
    assert!(broken.is_empty(), "append a variant, or migrate these and list them above: {broken:#?}");
}

#[test]
fn accept_only_appended_variants_and_new_declarations() {
    let released = "a: enum E\n    X(u8)\n    Y\na: struct S { x: u8 }\n";
    for (old, new, expected) in [
        ("    Y\n", "    Y\n    Z\n", &[][..]),
        ("a: struct", "a: struct R(u8)\na: struct", &[]),
        ("    Y\n", "    Z\n    Y\n", &["a: enum E"]),
        ("    Y\n", "", &["a: enum E"]),
        ("    Y\n", "    Y(u8)\n", &["a: enum E"]),
        ("x: u8", "x: u8, y: Option<u8>", &["a: struct S { x: u8 }"]),
        ("a: struct S { x: u8 }\n", "", &["a: struct S { x: u8 }"]),
    ] {
        assert_eq!(list_broken_declarations(released, &released.replace(old, new)), expected, "for {new:?}");
    }
}

#[test]
fn check_every_release_after_the_last_joint_stop() {
    assert_eq!(list_compatible_releases("## Unreleased\n## 0.2.0\n### Changed\n## 0.1.0\n"), ["0.2.0"]);
}
