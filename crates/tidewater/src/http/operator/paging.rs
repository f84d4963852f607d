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
}

impl Cursor {
    pub fn parse(text: &str) -> Result<Cursor, ClientError> {
        let bytes = hex::decode(text).unwrap_or_default();
        let mut rest = &bytes[..];
        let after = codec::take(&mut rest).map_err(|_| refusal("`from` must be the `next` of an earlier page"))?;
        Ok(Cursor { after, front: codec::take(&mut rest).unwrap_or_default() })
    }

    fn to_text(&self) -> String {
        hex::encode(codec::encode(&(&self.after, &self.front)))
    }
}

/// The runs that have ended before a listing reached them.
#[derive(Default)]
struct Overtakers {
    runs: Vec<RunReport>,
    front: Option<Position>,
    is_incomplete: bool,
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
        let (after, front) = from.map_or((None, None), |it| (Some(it.after), it.front));
        let onward = Search { after: after.clone().max(search.after.clone()), ..search.clone() };
        let Page { mut runs, mut next, silent } = self.merged_page(onward, roots).await?;
        let may_be_overtaken = search.wants_any(false) && search.wants_any(true);
        if let Some(last) = next.as_ref().filter(|_| may_be_overtaken && after.is_none()) {
            // The shards have answered at different moments, so this page only fixes the front, and is read again from there.
            let front = just_before(runs.first().map_or(last, |run| &run.position));
            let from = Cursor { after: front.clone(), front: Some(front) };
            return Box::pin(self.page_from(Some(from), search, roots)).await;
        }
        let mut late = match after.as_ref().zip(front.as_ref()) {
            Some(read) if may_be_overtaken => self.overtakers(read, &search, roots).await?,
            _ => Overtakers::default(),
        };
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
            next: next.map(|after| Cursor { after, front }.to_text()),
            silent,
            incomplete: late.is_incomplete,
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
        let Page { runs, next, .. } = self.merged_page(ends(search.after.clone(), 1), roots).await?;
        let Some(newest) = runs.first().map(|run| &run.position).or(next.as_ref()) else {
            return Ok(Overtakers::default());
        };
        let (mut found, mut after) = (Overtakers::default(), Some(just_before(newest)));
        for _ in 0..MOST_PAGES_OF_ENDS {
            let Page { mut runs, next, .. } = self.merged_page(ends(after, Search::MOST), roots).await?;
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
