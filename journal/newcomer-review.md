# Newcomer review

The reviewer is a model that wrote none of the code. It worked in a fresh clone with no reference data beside it, and followed
the README and each page of `docs/`.

## What ran

| source | commands | result |
| --- | --- | --- |
| README | `cargo run --release -- demo`, `cargo install --path` | All 23 checks passed in 26 s. The install reused that build. |
| README | `scripts/test.sh`: its installation step, `cargo deny`, and one crate's tests | It installed `cargo-deny` in 2 s. The machine had the other tools already. |
| members, reports, workloads | Every block, extracted from the page and run in order, with the release build | Passed after the fixes below |
| fix | The QuickFIX client, on the same sandbox | A fill and a confirmation |
| changes | A date roll as written. With a development build: a member, a settlement, a decision and an instruction node, a new and a retired venue. | Passed |
| storage, monitoring | Archive, audit, export, backup, restore, the console and the target list, with a development build | Passed |
| operators | The ceremony for 34 nodes in one directory, `scripts/package.sh`, and a network on 19 "hosts" | Passed |
| promises, architecture | `scenarios/run.sh scenarios/wipe-five.toml`, `vireo check`, `vireo simulate` | Passed |

Example hosts became loopback addresses, `/srv` became a local directory, and the run on several hosts had a smaller profile and
workload. Not run: `dpkg -i`, `systemctl`, `cargo install --git`, a Prometheus server, the FIX dealer example and the benchmarks. A script also checked that
every link, anchor, test name, metric and source path in the docs exists.

## Findings

| finding | fix |
| --- | --- |
| The ceremony needs `instruments.csv`, and no page gave its columns. Nor did any describe a workload or `scenario.toml`. | `docs/contributing/workloads.md` |
| The README installed from a placeholder URL, with a long compiler flag, although its reader has a clone. | `cargo install --locked --path crates/cli`, which applies the repository's flag. |
| Tests that skipped a check for lack of reference data printed a message, but nextest hides a passing test's output. | It shows theirs at the end. |
| The FIX example used order id `A1`, which the member guide had used on the same sandbox, so it was rejected. | `F1` |
| The first example of a change needed a node that a later section creates, mixed two working directories, and signed once where three must. Every later example then failed, since `change.json` existed. | One example that runs on a sandbox, and a file name for each change. |
| A firm's first `network up` after a ceremony printed "Resumed the 1x0x2 network". | "Started this directory's nodes" |
| `vireo workload generate DIR` writes 2,500 orders a second, which the next command in the table cannot replay on a small machine. | The example is small, and the page states the default. |
| The README's sandbox, with all its keys, showed up as untracked files. | Ignored, with the guide's `venv`. |
| `call_api` left the prompt on the line of the response. | It ends the line. |
| No page said what stays compatible between releases. | `docs/reference/formats.md` |
| There was no licence file, in the repository or in the package. | Added to both. |
