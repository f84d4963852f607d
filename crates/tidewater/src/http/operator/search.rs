//! `GET /v1/runs`: asks each shard for its page of a search, and merges the pages.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::Json;
use futures_util::future::join_all;
use jiff::{Span, SpanRelativeTo, Timestamp, ZonedDateTime, civil, tz::TimeZone};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, de::value::StrDeserializer};
use tidewater_protocol::{
    BUILT_IN_SERVICE, HandlerId, Request, Response, RunReport, ServiceLayout, ShardId, ShardRequest, UNMATCHED_LABEL,
    WallTime,
    history::{Labels, Position, Search, Standing},
};
use tokio::time::timeout;

use super::{OperatorWith, paging::Cursor, run_reports::WorkflowsReport};
use crate::{Client, ClientError, Failure, http::Problem};

const USUAL_LIMIT: u16 = 100;
/// For a shard whose service has no workflow in this build. It seldom has runs, so a search goes on without it.
const SHORT_WAIT: Duration = Duration::from_millis(500);

/// Which runs to find. A run must pass every filter that is given.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunFilter {
    /// The id that it was started under, in any workflow.
    pub id: Option<String>,
    /// Its service and name, such as `orders/place`.
    pub workflow: Option<String>,
    /// Its state.
    pub state: Option<Standing>,
    /// Whether it has ended.
    pub ended: Option<bool>,
    /// Names and values. The search is quickest if the first is the rarest.
    pub labels: Vec<(String, String)>,
    /// The earliest time of its end or, if it has none, of its start.
    pub since: Option<SystemTime>,
    /// That time must be before this one.
    pub until: Option<SystemTime>,
    /// The most runs on a page: 100 by default, and at most 1,000.
    pub limit: Option<u16>,
    /// The `next` of the page before.
    pub from: Option<String>,
    /// Whether a search for paused runs also replays every sleeping run, to see if it still fits the code.
    pub check_sleepers: bool,
}

pub(super) fn refusal(why: impl Into<String>) -> ClientError {
    ClientError::Refused(Failure::new(why))
}

fn no_such_workflow(name: &str) -> ClientError {
    refusal(format!("no workflow is named `{name}`; write it as SERVICE/NAME, as `services` lists them"))
}

fn unix_micros(time: SystemTime) -> WallTime {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros().try_into().unwrap_or(WallTime::MAX)
}

impl RunFilter {
    pub(crate) fn to_query(&self) -> String {
        let time = |time: SystemTime| Timestamp::try_from(time.max(UNIX_EPOCH)).unwrap_or(Timestamp::MAX).to_string();
        let parameters = [
            ("state", Some(self.state.map_or("any".into(), |state| state.to_string()))),
            ("id", self.id.clone()),
            ("workflow", self.workflow.clone()),
            ("ended", self.ended.map(|ended| ended.to_string())),
            ("since", self.since.map(time)),
            ("until", self.until.map(time)),
            ("limit", self.limit.map(|limit| limit.to_string())),
            ("from", self.from.clone()),
            ("check_sleepers", self.check_sleepers.then(|| "true".into())),
        ];
        let labels = self.labels.iter().map(|(name, value)| ("label", Some(format!("{name}:{value}"))));
        let pairs = parameters.into_iter().chain(labels);
        let pairs = pairs
            .filter_map(|(name, value)| Some(format!("{name}={}", utf8_percent_encode(&value?, NON_ALPHANUMERIC))));
        pairs.collect::<Vec<_>>().join("&")
    }

    fn check_times(&self) -> Result<(), &'static str> {
        let seeks_unmatched = self.labels.iter().any(|(name, value)| (&name[..], &value[..]) == UNMATCHED_LABEL);
        match seeks_unmatched && self.since.or(self.until).is_some() {
            true => Err("the ids of `restore:unmatched` have no time; leave out `since` and `until`"),
            false => Ok(()),
        }
    }

    fn to_search(&self) -> Search {
        let workflow = self.workflow.as_ref().and_then(|name| name.split_once('/'));
        Search {
            workflow: workflow.map(|(service, name)| HandlerId::of(service, name)),
            id: self.id.clone(),
            has_ended: self.ended,
            standing: self.state,
            labels: self.labels.clone(),
            // A run whose time is not known has the time zero, and passes no filter by time.
            since: self.since.map_or(0, unix_micros).max(self.since.or(self.until).is_some().into()),
            after: self.until.map(|until| Position::end_of(unix_micros(until))),
            limit: self.limit.unwrap_or(USUAL_LIMIT).clamp(1, Search::MOST),
            checks_sleepers: self.check_sleepers,
        }
    }

    /// The shards to ask first. Each names those that have been split from it.
    fn roots(&self, client: &Client) -> Result<Vec<ShardId>, ClientError> {
        let layout = client.layout();
        // A built-in workflow, such as a schedule's, runs in the shards of any service.
        let is_built_in = |name: &str| name.split_once('/').is_some_and(|(service, _)| service == BUILT_IN_SERVICE);
        let services = match self.workflow.as_ref().filter(|name| !is_built_in(name)) {
            None => &layout.services[1..],
            Some(name) => {
                let service = name.split_once('/').and_then(|(service, _)| layout.service(service));
                let service = service.filter(|it| it.shards[0] != ShardId::COORDINATOR);
                std::slice::from_ref(service.ok_or_else(|| no_such_workflow(name))?)
            }
        };
        let roots = |service: &ServiceLayout| match &self.id {
            Some(id) => Vec::from_iter(layout.address_of(&service.name, id).map(|(root, _)| root)),
            None => service.shards[..service.roots].to_vec(),
        };
        Ok(Vec::from_iter(BTreeSet::from_iter(services.iter().flat_map(roots))))
    }
}

pub(super) struct Page {
    pub runs: Vec<RunReport>,
    pub next: Option<Position>,
    pub silent: Vec<String>,
    /// Some home may date the ends of its runs behind the search's fence.
    pub has_slow_home: bool,
}

impl Client {
    /// One page of the runs that pass the filter, newest first. Each comes once, even while shards split. A run that ends
    /// before the pages have reached it comes first on the next page.
    pub async fn runs(&self, filter: &RunFilter) -> Result<WorkflowsReport, ClientError> {
        filter.check_times().map_err(refusal)?;
        match filter.workflow.as_ref().and_then(|name| name.split_once('/')) {
            Some((service, _)) => self.learn_of(service).await?,
            None => self.node().catch_up().await?,
        }
        let from = filter.from.as_deref().map(Cursor::parse).transpose()?;
        let report = self.page_from(from, filter.to_search(), &filter.roots(self)?).await?;
        // A workflow that this build lacks may still have runs.
        let found_nothing = report.workflows.is_empty() && report.next.is_none() && filter.from.is_none();
        let unknown =
            filter.workflow.as_ref().filter(|name| found_nothing && self.node().catalog().id_of(name).is_none());
        unknown.map_or(Ok(report), |name| Err(no_such_workflow(name)))
    }

    pub(super) async fn merged_page(&self, search: Search, roots: &[ShardId]) -> Result<Page, ClientError> {
        let (catalog, mut shards) = (self.node().catalog(), roots.to_vec());
        let (mut runs, mut ends, mut silent, mut has_slow_home) = (vec![], vec![], vec![], false);
        // A child is asked only after its parent has named it. Asked at once, both could answer without the runs that move.
        while !shards.is_empty() {
            let (search, catalog) = (&search, &catalog);
            let ask = |shard| async move {
                let page = self.ask(Request::Shard(shard, ShardRequest::List(search.clone().into())));
                let is_home =
                    !self.layout().has_shard(shard) || self.layout().holds_any(shard, |it| catalog.has_homes_in(it));
                (
                    shard,
                    if is_home { Some(page.await) } else { timeout(SHORT_WAIT, page).await.ok().filter(Result::is_ok) },
                )
            };
            for (shard, page) in join_all(std::mem::take(&mut shards).into_iter().map(ask)).await {
                has_slow_home |= matches!(page, Some(Ok(Response::RunsOfSlowHome { .. })));
                match page.transpose()? {
                    Some(
                        Response::Runs { runs: found, next, children }
                        | Response::RunsOfSlowHome { runs: found, next, children },
                    ) => {
                        runs.extend(found);
                        ends.extend(next.map(|next| *next));
                        shards.extend(children);
                    }
                    Some(Response::Answer(Err(failure))) => return Err(ClientError::Refused(failure)),
                    Some(_) => return Err(ClientError::Mismatch),
                    None => silent.push(self.layout().shard(shard).name.clone()),
                }
            }
        }
        runs.sort_unstable_by(|one, other| one.position.cmp(&other.position));
        let limit = usize::from(search.limit);
        let next = ends.into_iter().chain((runs.len() > limit).then(|| runs[limit - 1].position.clone())).min();
        runs.retain(|run| next.as_ref().is_none_or(|last| run.position <= *last));
        Ok(Page { runs, next, silent, has_slow_home })
    }
}

pub(super) async fn list(
    OperatorWith(client, parameters): OperatorWith<Vec<(String, String)>>,
) -> Result<Json<WorkflowsReport>, Problem> {
    match client.runs(&read_filter(&parameters).map_err(Problem::bad_request)?).await {
        Err(ClientError::Refused(why)) => Err(Problem::bad_request(why.to_string())),
        page => Ok(Json(page?)),
    }
}

pub(super) fn read_filter(parameters: &[(String, String)]) -> Result<RunFilter, String> {
    let is_unfiltered = parameters.iter().all(|(name, _)| name == "limit" || name == "from");
    let mut filter = RunFilter { ended: is_unfiltered.then_some(false), ..RunFilter::default() };
    for (place, (name, value)) in parameters.iter().enumerate() {
        if name != "label" && parameters[..place].iter().any(|(earlier, _)| earlier == name) {
            return Err(format!("the query parameter `{name}` is given twice"));
        }
        read_parameter(&mut filter, name, value).map_err(|why| format!("the query parameter `{name}` {why}"))?;
    }
    filter.check_times()?;
    match (filter.state, filter.ended) {
        (Some(state), Some(ended)) if state.has_ended() != ended => {
            Err(format!("no run is `{state}` with `ended={ended}`"))
        }
        _ => Ok(filter),
    }
}

fn read_parameter(filter: &mut RunFilter, name: &str, value: &str) -> Result<(), String> {
    let flag = || value.parse().map_err(|_| "must be `true` or `false`");
    match name {
        "id" => filter.id = Some(value.into()),
        "workflow" => filter.workflow = Some(value.into()),
        "state" if value == "any" => {}
        "state" => {
            let state = Standing::deserialize(StrDeserializer::<serde::de::value::Error>::new(value));
            filter.state = Some(state.map_err(|why| format!("has an {why}, or `any`"))?);
        }
        "ended" => filter.ended = Some(flag()?),
        "label" => {
            let (name, value) = value.split_once([':', '=']).ok_or("must be written as NAME:VALUE")?;
            Labels::check_name(name).map_err(|why| format!("is wrong: {why}"))?;
            filter.labels.push((name.into(), value.into()));
        }
        "since" => filter.since = Some(read_time(value)?),
        "until" => filter.until = Some(read_time(value)?),
        "limit" => {
            let limit = value.parse().ok().filter(|limit| (1..=Search::MOST).contains(limit));
            filter.limit = Some(limit.ok_or_else(|| format!("must be from 1 to {}", Search::MOST))?);
        }
        "from" => filter.from = Some(value.into()),
        "check_sleepers" => filter.check_sleepers = flag()?,
        _ => {
            return Err(
                "is unknown; there are id, workflow, state, ended, label, since, until, limit, from and check_sleepers"
                    .into(),
            );
        }
    }
    Ok(())
}

fn read_time(text: &str) -> Result<SystemTime, &'static str> {
    // A smaller number is a time before 1974, and so was meant as seconds or milliseconds.
    const LEAST_MICROS: i64 = 100_000_000_000_000;
    let time = if let Ok(micros) = text.parse() {
        Timestamp::from_microsecond(micros).ok().filter(|_| micros >= LEAST_MICROS)
    } else if text.contains(':') && text.chars().all(|it| it.is_ascii_digit() || ":.,".contains(it)) {
        // As an age, `19:00:00` would be 19 hours.
        return Err("is a time of day; add its date, as in `2027-01-08T19:00:00Z`, or write an age such as `90m`");
    } else if let Ok(age) = text.parse::<Span>() {
        age.abs()
            .to_duration(SpanRelativeTo::days_are_24_hours())
            .and_then(|age| Timestamp::now().checked_sub(age))
            .ok()
    } else if text.contains('[') {
        text.parse().or_else(|_| text.parse().map(|time: ZonedDateTime| time.timestamp())).ok()
    } else {
        text.parse().or_else(|_| TimeZone::UTC.to_timestamp(text.parse::<civil::DateTime>()?)).ok()
    };
    time.and_then(|time| time.try_into().ok()).ok_or(
        "must be a time such as `2027-01-08T19:00:00Z`, a date in UTC, an age such as `90m`, or Unix microseconds",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(query: &str) -> Result<RunFilter, String> {
        let pairs = query.split('&').filter_map(|pair| pair.split_once('='));
        read_filter(&pairs.map(|(name, value)| (name.into(), value.into())).collect::<Vec<_>>())
    }

    #[test]
    fn a_list_has_unfinished_runs_and_a_search_has_all() {
        let ended = ["", "limit=5", "id=k1", "state=any", "ended=true"].map(|query| read(query).unwrap().ended);
        assert_eq!(ended, [Some(false), Some(false), None, None, Some(true)]);
    }

    #[test]
    fn a_time_may_be_written_in_any_usual_way() {
        for text in ["2027-01-08", "2027-01-08T00:00:00Z", "2027-01-08 01:00+01:00", "1799366400000000"] {
            assert_eq!(read_time(text).map(unix_micros), Ok(1_799_366_400_000_000), "{text}");
        }
        let age = read_time("2d").unwrap().elapsed().unwrap();
        assert_eq!((age.as_secs() + 1_800) / 3_600, 48);
    }

    #[test]
    fn a_time_in_a_named_zone_is_not_taken_as_utc() {
        for text in ["2027-01-08T01:00[Europe/Paris]", "2027-01-08T01:00+01:00[Europe/Paris]", "2027-01-08[UTC]"] {
            assert_eq!(read_time(text).map(unix_micros), Ok(1_799_366_400_000_000), "{text}");
        }
        assert!(read_time("2027-01-08T01:00[Europe/Pariss]").is_err());
    }

    #[test]
    fn a_time_of_day_is_not_taken_as_an_age() {
        for text in ["19:00:00", "00:00:01", "19:00", "9:00:00", "19:00:00.5"] {
            assert!(read_time(text).is_err_and(|why| why.contains("time of day")), "{text}");
        }
    }

    #[test]
    fn unmatched_ids_cannot_be_sought_by_time() {
        for query in ["label=restore:unmatched&since=2d", "until=2027-01-08&label=restore:unmatched"] {
            assert!(read(query).is_err_and(|why| why.contains("have no time")), "{query}");
        }
    }

    #[test]
    fn a_filter_that_would_mislead_is_refused_by_name() {
        for (query, words) in [
            ("status=failed", "`status` is unknown"),
            ("state=done", "expected one of `running`"),
            ("state=failed&state=paused", "given twice"),
            ("state=failed&ended=false", "no run is `failed`"),
            ("label=t81", "NAME:VALUE"),
            ("since=1799366400", "Unix microseconds"),
            ("until=yesterday", "`until` must be a time"),
            ("limit=0", "from 1 to 1000"),
        ] {
            assert!(read(query).is_err_and(|why| why.contains(words)), "{query}: {:?}", read(query));
        }
    }
}
