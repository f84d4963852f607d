//! A call's blocking work cannot be dropped at its time limit, so the call is not over until that work is.

use std::{pin::pin, time::Duration};

use futures_util::future::{Either, select};
use tidewater_node::BlockingWork;
use tokio::{sync::oneshot, time::sleep};

/// How long a call has to answer once its overdue work has ended.
const GRACE: Duration = Duration::from_millis(100);

/// Runs the call that `begin` makes, which must end when its timer does. If blocking work is running at the `limit`, this
/// says so, and puts the timer off, so that a late answer is kept.
pub async fn until_ended<Call: Future>(
    limit: impl Future,
    tell_of_delay: impl FnOnce(),
    begin: impl FnOnce(oneshot::Receiver<()>) -> Call,
) -> Call::Output {
    let (work, (stop, timer)) = (BlockingWork::default(), oneshot::channel());
    let mut call = pin!(work.watch(begin(timer)));
    if let Either::Left((output, _)) = select(call.as_mut(), pin!(limit)).await {
        return output;
    }
    if work.is_running() {
        tell_of_delay();
        work.ended().await;
        if let Either::Left((output, _)) = select(call.as_mut(), pin!(sleep(GRACE))).await {
            return output;
        }
    }
    drop(stop);
    let output = call.await;
    work.ended().await;
    output
}

#[cfg(test)]
mod tests {
    use std::{future::pending, sync::mpsc};

    use super::*;

    async fn within<T>(timer: impl Future, code: impl Future<Output = T>) -> Option<T> {
        tokio::select! { biased; output = code => Some(output), _ = timer => None }
    }

    #[tokio::test(start_paused = true)]
    async fn the_late_answer_of_blocking_work_is_kept() {
        let (release, released) = mpsc::channel();
        let code = async { tidewater_node::spawn_blocking(move || released.recv().unwrap()).await.unwrap() };
        let answer = until_ended(async {}, || release.send("paid").unwrap(), |timer| within(timer, code)).await;
        assert_eq!(answer, Some("paid"));
    }

    #[tokio::test]
    async fn other_code_is_dropped_at_its_limit() {
        let answer = until_ended(async {}, || unreachable!(), |timer| within(timer, pending::<()>())).await;
        assert_eq!(answer, None);
    }
}
