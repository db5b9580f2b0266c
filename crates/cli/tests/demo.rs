//! `vireo demo`, run as a newcomer runs it.

use std::{fs, process::Command};

#[test]
fn pass_every_check_and_leave_nothing_behind() {
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_vireo"))
        .arg("demo")
        .env("TMPDIR", directory.path())
        .output()
        .unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{}\n{stdout}\n{stderr}", output.status);
    for expected in [
        "paid USD 5,157,350.22",
        "ClaimDefended",
        "ClaimRejected",
        "InstructionRefused",
        "SetSettled",
        "All 27 checks passed",
    ] {
        assert!(stdout.contains(expected), "{expected:?} is missing from:\n{stdout}");
    }

    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    let command_lines =
        fs::read_dir("/proc").unwrap().flatten().flat_map(|entry| fs::read(entry.path().join("cmdline")));
    for command_line in command_lines {
        let command_line = String::from_utf8_lossy(&command_line);
        assert!(
            !command_line.contains(directory.path().to_str().unwrap()),
            "{command_line} is still running"
        );
    }
}
