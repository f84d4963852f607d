//! Going from one page of a search to the next.
//!
//! A run is ordered by its start until it ends, and then by its end. So one that ends moves to the front, past a listing that
//! has not reached it yet. Each page therefore also looks through the runs that have ended since the page before.

use tidewater_protocol::{
    RunReport, ShardId, codec,
    history::{Position, Search},
};

use super::{
    run_reports::WorkflowsReport,
    search::{Page, refusal},
};
use crate::{Client, ClientError};

/// Of the runs that have ended between two pages, only so many full pages are looked through.
const MOST_PAGES_OF_ENDS: usize = 10;

pub(super) struct Cursor {
    after: Position,
    /// The newest position that has been looked at.
    front: Option<Position>,
    /// Some home has not kept to the front, so the runs that end there from now on may be missed.
    has_slow_home: bool,
}

impl Cursor {
    pub fn parse(text: &str) -> Result<Cursor, ClientError> {
        let bytes = hex::decode(text).unwrap_or_default();
        let mut rest = &bytes[..];
        let after = codec::take(&mut rest).map_err(|_| refusal("`from` must be the `next` of an earlier page"))?;
        let front = codec::take(&mut rest).unwrap_or_default();
        Ok(Cursor { after, front, has_slow_home: codec::take(&mut rest).unwrap_or_default() })
    }

    fn to_text(&self) -> String {
        hex::encode(codec::encode(&(&self.after, &self.front, self.has_slow_home)))
    }
}

/// The runs that have ended before a listing reached them.
#[derive(Default)]
struct Overtakers {
    runs: Vec<RunReport>,
    front: Option<Position>,
    is_incomplete: bool,
    has_slow_home: bool,
}

/// Ahead of every position with this one's time.
fn just_before(position: &Position) -> Position {
    Position::fence(position.time.0)
}

impl Client {
    pub(super) async fn page_from(
        &self,
        from: Option<Cursor>,
        search: Search,
        roots: &[ShardId],
    ) -> Result<WorkflowsReport, ClientError> {
        let had_slow_home = from.as_ref().is_some_and(|it| it.has_slow_home);
        let (after, front) = from.map_or((None, None), |it| (Some(it.after), it.front));
        let onward = Search { after: after.clone().max(search.after.clone()), ..search.clone() };
        let Page { mut runs, mut next, silent, has_slow_home } = self.merged_page(onward, roots).await?;
        let may_be_overtaken = search.wants_any(false) && search.wants_any(true);
        if let Some(last) = next.as_ref().filter(|_| may_be_overtaken && after.is_none()) {
            // The shards have answered at different moments, so this page only fixes the front, and is read again from there.
            let front = just_before(runs.first().map_or(last, |run| &run.position));
            let from = Cursor { after: front.clone(), front: Some(front), has_slow_home: false };
            return Box::pin(self.page_from(Some(from), search, roots)).await;
        }
        let mut late = match after.as_ref().zip(front.as_ref()) {
            Some(read) if may_be_overtaken => self.overtakers(read, &search, roots).await?,
            _ => Overtakers::default(),
        };
        let has_slow_home = may_be_overtaken && (had_slow_home || has_slow_home || late.has_slow_home);
        let mut front = late.front.or(front);
        runs.retain(|run| late.runs.iter().all(|ended| ended.position.key != run.position.key));

        let limit = usize::from(search.limit);
        if late.runs.len() + runs.len() > limit {
            runs.truncate(limit.saturating_sub(late.runs.len()));
            next = runs.last().map(|run| run.position.clone()).or(after);
        }
        if late.runs.len() > limit {
            late.runs.drain(..late.runs.len() - limit);
            front = Some(late.runs[0].position.clone());
        }
        Ok(WorkflowsReport {
            workflows: late.runs.into_iter().chain(runs).map(Into::into).collect(),
            next: next.map(|after| Cursor { after, front, has_slow_home }.to_text()),
            silent,
            incomplete: late.is_incomplete || has_slow_home,
        })
    }

    /// The listing has read from `front` through `last`.
    async fn overtakers(
        &self,
        (last, front): (&Position, &Position),
        search: &Search,
        roots: &[ShardId],
    ) -> Result<Overtakers, ClientError> {
        let since = search.since.max(front.time.0).max(1);
        let ends = |after, limit| Search { has_ended: Some(true), since, after, limit, ..search.clone() };
        // Every shard that is asked after the newest end is known has all its ends up to that one.
        let Page { runs, next, has_slow_home, .. } = self.merged_page(ends(search.after.clone(), 1), roots).await?;
        let mut found = Overtakers { has_slow_home, ..Overtakers::default() };
        let Some(newest) = runs.first().map(|run| &run.position).or(next.as_ref()) else {
            return Ok(found);
        };
        let mut after = Some(just_before(newest));
        for _ in 0..MOST_PAGES_OF_ENDS {
            let Page { mut runs, next, has_slow_home, .. } = self.merged_page(ends(after, Search::MOST), roots).await?;
            found.has_slow_home |= has_slow_home;
            runs.retain(|run| run.position < *front);
            found.front = found.front.or_else(|| runs.first().map(|run| run.position.clone()));
            runs.retain(|run| Position::new(run.started.unwrap_or(0), run.position.key.clone()) > *last);
            found.runs.extend(runs);
            after = next;
            if after.is_none() {
                break;
            }
        }
        Ok(Overtakers { is_incomplete: after.is_some(), ..found })
    }
}
