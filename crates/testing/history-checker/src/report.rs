//! Collects what was examined and what was violated, and prints a verdict for each promise.
//!
//! No message holds a price or an amount of a note.

use std::{collections::BTreeMap, fmt};

use parking_lot::Mutex;

/// Later violations of a promise are only counted.
const MAX_LISTED_VIOLATIONS: usize = 10;

/// The promises and situations of `docs/concepts/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    P7,
    P8,
    P9,
    P10,
    P11,
    P12,
    P13,
    P15,
    P18,
    P19,
    S1,
    S2,
    S3,
}

const TITLES: [(Promise, &str); 19] = [
    (Promise::P1, "Receipts are certified and durable"),
    (Promise::P2, "All legs of a trade apply, or none"),
    (Promise::P3, "Each nullifier is consumed once"),
    (Promise::P4, "No claim finalizes before its deadline"),
    (Promise::P5, "Challenges follow the rules, and bonds are conserved"),
    (Promise::P6, "One shared order, and no stale read"),
    (Promise::P7, "A minority partition settles nothing"),
    (Promise::P8, "Settlement nodes store no plaintext"),
    (Promise::P9, "Amounts balance, and proofs and threshold signatures verify"),
    (Promise::P10, "Nothing moves outside its owner's authorization"),
    (Promise::P11, "A seed restores every balance"),
    (Promise::P12, "A trade has its order's terms, at the best timely quote"),
    (Promise::P13, "A final answer is true and never changes"),
    (Promise::P15, "A lost quote never trades, and nobody loses a bond unfairly"),
    (Promise::P18, "A netted trade settles once, with all its legs, and not before its date"),
    (Promise::P19, "A frozen account spends nothing"),
    (Promise::S1, "50,000 claims are pending"),
    (Promise::S2, "Challenges cost no honest bond"),
    (Promise::S3, "An order with two instructions settles once"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Holds,
    Violated,
    /// The run contains nothing to which the promise applies.
    NotExercised,
    /// The files that would decide it are missing.
    NotCheckable,
}

#[derive(Clone, Debug, Default)]
pub struct PromiseReport {
    /// How many items of each kind were examined.
    pub counts: BTreeMap<&'static str, u64>,
    /// Figures and caveats, which do not affect the verdict.
    pub remarks: Vec<String>,
    pub violation_count: u64,
    /// The first [`MAX_LISTED_VIOLATIONS`] violations.
    pub violations: Vec<String>,
    is_not_checkable: bool,
}

impl PromiseReport {
    pub fn get_verdict(&self) -> Verdict {
        if self.violation_count > 0 {
            Verdict::Violated
        } else if self.is_not_checkable {
            Verdict::NotCheckable
        } else if self.counts.is_empty() {
            Verdict::NotExercised
        } else {
            Verdict::Holds
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    promises: [PromiseReport; TITLES.len()],
}

impl Report {
    pub fn get_promise(&self, promise: Promise) -> &PromiseReport {
        &self.promises[promise as usize]
    }

    pub fn has_violation(&self) -> bool {
        self.promises.iter().any(|promise| promise.violation_count > 0)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut violated_names = Vec::new();
        for (promise, title) in TITLES {
            let (name, report) = (format!("{promise:?}"), self.get_promise(promise));
            let verdict = match report.get_verdict() {
                Verdict::Holds => "holds",
                Verdict::Violated => "VIOLATED",
                Verdict::NotExercised => "not exercised",
                Verdict::NotCheckable => "not checkable",
            };
            writeln!(formatter, "{name:<4}{verdict:<15}{title}")?;
            let counts: Vec<_> =
                report.counts.iter().map(|(label, count)| format!("{count} {label}")).collect();
            let unlisted_count = report.violation_count - report.violations.len() as u64;
            let lines = (!counts.is_empty())
                .then(|| counts.join(", "))
                .into_iter()
                .chain(report.remarks.iter().cloned())
                .chain(report.violations.iter().map(|message| format!("violation: {message}")))
                .chain((unlisted_count > 0).then(|| format!("and {unlisted_count} more violations")));
            for line in lines {
                writeln!(formatter, "{:21}{line}", "")?;
            }
            violated_names.extend((report.violation_count > 0).then_some(name));
        }
        match violated_names[..] {
            [] => writeln!(formatter, "\nNo violation found."),
            _ => writeln!(formatter, "\nVIOLATED: {}", violated_names.join(", ")),
        }
    }
}

/// A report in progress, which any thread may add to.
#[derive(Default)]
pub(crate) struct Findings(Mutex<Report>);

impl Findings {
    /// Counts examined items. A promise without any is not exercised.
    pub fn add_count(&self, promise: Promise, label: &'static str, count: impl TryInto<u64>) {
        if let Ok(count @ 1..) = count.try_into() {
            *self.0.lock().promises[promise as usize].counts.entry(label).or_default() += count;
        }
    }

    pub fn add_remark(&self, promise: Promise, remark: String) {
        self.0.lock().promises[promise as usize].remarks.push(remark);
    }

    pub fn set_not_checkable(&self, promise: Promise, reason: &str) {
        self.0.lock().promises[promise as usize].is_not_checkable = true;
        self.add_remark(promise, reason.to_owned());
    }

    pub fn add_violation(&self, promise: Promise, message: fmt::Arguments<'_>) {
        let report = &mut self.0.lock().promises[promise as usize];
        report.violation_count += 1;
        if report.violations.len() < MAX_LISTED_VIOLATIONS {
            report.violations.push(message.to_string());
        }
    }

    pub fn into_report(self) -> Report {
        self.0.into_inner()
    }
}

/// Records a violation of `$promise` unless `$condition` holds, and evaluates to the condition.
macro_rules! require {
    ($context:expr, $promise:ident, $condition:expr, $($message:tt)+) => {{
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            $crate::report::violate!($context, $promise, $($message)+);
        }
        is_satisfied
    }};
}

/// Records a violation of `$promise`.
macro_rules! violate {
    ($context:expr, $promise:ident, $($message:tt)+) => {
        $context.findings.add_violation($crate::Promise::$promise, format_args!($($message)+))
    };
}

pub(crate) use {require, violate};
