//! Accrued interest against QuantLib, which the test installs from PyPI.

use std::{collections::BTreeMap, path::Path, process::Command, sync::Arc};

use serde::Deserialize;
use vireo_market::{BondInstrument, Calendar, Date, Instrument, InstrumentKind};

const QUANTLIB_REQUIREMENT: &str = "QuantLib==1.44.1";
/// A face of 100,000,000.00.
const QUANTITY: u64 = 10_000_000_000;
/// In minor units: our rounding, plus QuantLib's floating-point error.
const TOLERANCE: f64 = 0.501;

#[derive(Deserialize)]
struct GeneratedBond {
    terms: BondInstrument,
    /// Per 100 of face, by settlement date.
    accrued: BTreeMap<Date, f64>,
}

fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn run_generator() -> String {
    let environment = Path::new(env!("CARGO_TARGET_TMPDIR")).join("quantlib");
    if !environment.join("bin/pip").exists() {
        run_command(Command::new("python3").args(["-m", "venv"]).arg(&environment));
    }
    let python = environment.join("bin/python");
    run_command(Command::new(&python).args(["-m", "pip", "install", QUANTLIB_REQUIREMENT]));
    run_command(Command::new(python).arg("tests/quantlib/generate_bonds.py"))
}

#[test]
fn match_quantlib_on_irregular_and_ex_dividend_bonds() {
    let output = run_generator();
    let mut lines = output.lines();
    let calendar: Arc<Calendar> = Arc::new(serde_json::from_str(lines.next().unwrap()).unwrap());
    let (mut mismatches, mut date_count, mut irregular_ex_dividend_count) = (Vec::new(), 0, 0);
    for line in lines {
        let GeneratedBond { terms, accrued } = serde_json::from_str(line).unwrap();
        let has_negative_accrued = accrued.values().any(|&value| value < 0.0);
        irregular_ex_dividend_count += usize::from(terms.first_coupon_date.is_some() && has_negative_accrued);
        date_count += accrued.len();
        let kind = InstrumentKind::Bond(BondInstrument { calendar: Some(calendar.clone()), ..terms.clone() });
        let bond = Instrument { id: "BOND".parse().unwrap(), currency: "GBP".parse().unwrap(), kind };
        assert_eq!(bond.check_listing(), Ok(()), "{terms:?}");
        for (date, accrued_per_100) in accrued {
            let (actual, expected) =
                (bond.compute_accrued(QUANTITY, date).unwrap(), accrued_per_100 * QUANTITY as f64 / 100.0);
            if (actual as f64 - expected).abs() > TOLERANCE {
                mismatches.push(format!("{terms:?} on {date}: {actual}, expected {expected}"));
            }
        }
    }
    eprintln!("date_count={date_count} irregular_ex_dividend_count={irregular_ex_dividend_count}");
    assert!(mismatches.is_empty(), "{} mismatches: {:#?}", mismatches.len(), mismatches.chunks(10).next());
    assert!(irregular_ex_dividend_count >= 1_000);
}
