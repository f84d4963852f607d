//! The table that `limits` prints.

use std::time::Duration;

use super::tables::table;
use crate::http::reports::LimitsReport;

pub fn describe(report: &LimitsReport) -> String {
    if report.limits.is_empty() {
        return "The application declares no limit.".into();
    }
    let rows = report.limits.iter().flat_map(|limit| {
        let rate = limit
            .rate
            .zip(limit.period_ms)
            .map(|(count, period)| format!("{count} in {:?}", Duration::from_millis(period)));
        let [at_once, rate] = [limit.concurrency.map(|most| most.to_string()), rate].map(|it| it.unwrap_or("-".into()));
        let whole = [limit.name.clone(), at_once, rate, limit.holding.to_string(), limit.waiting.to_string()];
        let keys = limit.busiest_keys.iter().map(|it| {
            [format!("  {:?}", it.key), String::new(), String::new(), it.holding.to_string(), it.waiting.to_string()]
        });
        std::iter::once(whole).chain(keys)
    });
    table(["limit", "at once", "rate", "holding", "waiting"], rows)
}
