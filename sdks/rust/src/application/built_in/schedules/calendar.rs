//! The times of a cron expression in a time zone.
//!
//! The zones' rules are compiled in. So all nodes of a build agree, and no file is read.

use croner::{
    Cron,
    parser::{CronParser, FixedTimeRule},
};
use jiff::{
    Timestamp, ZonedDateTime,
    tz::{TimeZone, TimeZoneDatabase},
};

use crate::{SECOND, WallTime};

const LONGEST_EXPRESSION: usize = 1_000;

pub(super) struct Calendar {
    cron: Cron,
    zone: TimeZone,
}

impl Calendar {
    pub fn new(expression: &str, time_zone: &str) -> Result<Calendar, String> {
        if expression.len() > LONGEST_EXPRESSION || !expression.is_ascii() {
            return Err(format!("a cron expression has at most {LONGEST_EXPRESSION} characters, all of them ASCII"));
        }
        let cron = CronParser::builder().fixed_time_rule(fixed_time_rule(expression)).build().parse(expression);
        let cron =
            cron.map_err(|why| format!("`{expression}` is not a cron expression such as `30 2 * * MON-FRI`: {why}"))?;
        let zone = TimeZoneDatabase::bundled().get(time_zone).ok().filter(|zone| !zone.is_unknown());
        let unknown =
            || format!("`{time_zone:.100}` is not a time zone; give an IANA name such as `Europe/Paris`, or `UTC`");
        Ok(Calendar { cron, zone: zone.ok_or_else(unknown)? })
    }

    pub fn next_after(&self, time: WallTime) -> Option<WallTime> {
        wall_time(&self.cron.find_next_occurrence(&self.zoned(time)?, false).ok()?)
    }

    pub fn last_up_to(&self, time: WallTime) -> Option<WallTime> {
        wall_time(&self.cron.find_previous_occurrence(&self.zoned(time)?, true).ok()?)
    }

    fn zoned(&self, time: WallTime) -> Option<ZonedDateTime> {
        Some(timestamp(time)?.to_zoned_datetime(self.zone.clone()))
    }
}

/// As in Vixie cron, only an hour or a minute that begins with `*` makes an interval, which goes on evenly when the clocks change.
fn fixed_time_rule(expression: &str) -> FixedTimeRule {
    let fields = Vec::from_iter(expression.split_whitespace());
    match fields[usize::from(fields.len() > 5)..] {
        [minute, hour, ..] if !minute.starts_with('*') && !hour.starts_with('*') => FixedTimeRule::All,
        _ => FixedTimeRule::NoWildcard,
    }
}

fn timestamp(time: WallTime) -> Option<Timestamp> {
    Timestamp::from_second((time / SECOND) as i64).ok()
}

fn wall_time(time: &ZonedDateTime) -> Option<WallTime> {
    u64::try_from(time.timestamp().as_microsecond()).ok()
}

/// As RFC 3339, in UTC and whole seconds.
pub(super) fn to_text(time: WallTime) -> String {
    timestamp(time).expect("the calendar has given this time").to_string()
}
