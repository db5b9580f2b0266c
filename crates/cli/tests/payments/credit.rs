//! Commands that change a member's credit controls at the same time.

use std::thread;

use serde_json::json;

use crate::{select_fields, support::TestNetwork};

const COUNTERPARTIES: [&str; 4] = ["auto-dealer-1", "auto-dealer-2", "client-2", "dealer-1"];

#[test]
fn keep_each_change_of_concurrent_credit_commands() {
    let test = TestNetwork::start();
    let run_concurrently = |command: &str| {
        thread::scope(|scope| {
            for id in COUNTERPARTIES {
                let test = &test;
                scope.spawn(move || test.run_vireo(&format!("{command} --counterparty {id}")));
            }
        })
    };

    for day_count in 1..=5 {
        run_concurrently(&format!(
            "credit set --currency USD --max-open-value 5 --max-tenor-days {day_count}"
        ));
        let limits = select_fields(&test.read_json("credit list", 0), ["counterparty", "max_tenor_days"]);
        assert!(COUNTERPARTIES.iter().all(|id| limits.contains(&json!([id, day_count]))), "{limits:?}");

        run_concurrently("obligation hold");
        let holds = select_fields(&test.read_json("obligation unhold --counterparty dealer-1", 0), ["id"]);
        assert_eq!(holds, Vec::from_iter(COUNTERPARTIES[..3].iter().map(|id| json!([id]))));
        run_concurrently("obligation unhold");
    }
}
