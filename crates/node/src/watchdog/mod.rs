//! The thread that speaks for a node while the application's code keeps the others.
//!
//! Slow code is *excused*: the followers of its shard are told to wait, since a new leader would only begin it again. A
//! process that is paused or dead says nothing, and so is replaced as soon as ever. Code that never returns, or that
//! [`aborts`], is put in the [`Quarantine`]. The peers are told, and then the process starts anew. For a death that gives no such chance, they are
//! left a [`will`].
//!
//! Each thread has a [`post`], and each visit a [`stopwatch`]. The watchdog also looks after the [`Calls`], and after the
//! clients of a thread that has stalled, for whatever reason.

#[cfg_attr(not(target_os = "linux"), path = "no_aborts.rs")]
mod aborts;
mod log;
mod note;
pub mod post;
pub mod route_post;
mod stopwatch;
mod will;

use std::{
    io,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_protocol::{
    Catalog, Input, LONGEST_VISIT, MILLISECOND, Message, Micros, NodeId, Offence, Pulse, Quarantine, SECOND, ShardId,
    ThreadId, codec, door,
    visit::{Errand, Glimpse},
};

pub use self::{aborts::catch as catch_aborts, note::Note, will::Wills};
use self::{
    log::Log,
    post::{Activity, NewPosts, Post},
    route_post::RoutePost,
    stopwatch::Stopwatch,
    will::Testator,
};
use crate::{
    Handle,
    net::{frames::Frame, links::Links},
    runtime::{
        calls::{Calls, Findings},
        clock::Clock,
        mailbox::Envelope,
    },
};

/// Two of these must be well within the silence after which a leader is replaced.
const BETWEEN_LOOKS: Micros = 20 * MILLISECOND;
/// Code that has taken this long is slow by itself, and would be no faster on another node.
const SLOW: Micros = 20 * MILLISECOND;
const WORTH_A_WARNING: Micros = SECOND;
/// What slow code has done may not leave the node until a turn or two later, and meanwhile other code may be slow.
const EXCUSED_TURNS: u64 = 3;
/// A thread whose turn has lasted for so many is given no more requests.
const STALLED_LOOKS: u64 = 25;
/// For a verdict to reach the peers ahead of the news that this process has gone.
const LOOKS_BEFORE_RESTART: u32 = 5;
const LOOKS_FOR_THE_LOG: u32 = 25;

/// Runs the program again in this process with an encoded [`Note`], and returns only if it cannot.
pub type Restart = Arc<dyn Fn(&[u8]) + Send + Sync>;

/// It lives as long as the links of one boot.
pub struct Watchdog {
    pub node: NodeId,
    pub boot_id: u64,
    pub clock: Clock,
    /// The node's, in bytes.
    pub memory: usize,
    pub handle: Handle,
    pub catalog: Arc<Catalog>,
    pub quarantine: Arc<Quarantine>,
    pub calls: Arc<Calls>,
    pub pulse: Arc<Pulse>,
    pub links: Weak<Mutex<Links<Frame>>>,
    pub new_posts: NewPosts,
    pub restart: Option<Restart>,
}

struct Watched {
    thread: ThreadId,
    post: Post,
    /// As of the last look.
    turn: u64,
    looks_in_turn: u64,
    stopwatch: Option<Stopwatch>,
    /// With the last turn in which each was slow.
    excused: Vec<(ShardId, u64)>,
}

impl Watchdog {
    /// Call it before any of the application's code can run.
    pub fn spawn(self) -> io::Result<()> {
        let log = Log::start()?;
        thread::Builder::new().name("watchdog".into()).spawn(move || self.run(log)).map(drop)
    }

    fn run(self, mut log: Log) {
        let (mut threads, mut looks_since_verdict) = (vec![], None);
        let (mut route_stopwatches, mut testator) = (vec![], Testator::new(self.memory));
        let mut next_look = self.clock.now();
        while self.links.strong_count() > 0 {
            let new =
                |(thread, post)| Watched { thread, post, turn: 0, looks_in_turn: 0, stopwatch: None, excused: vec![] };
            threads.extend(self.new_posts.lock().drain(..).map(new));
            threads.iter_mut().for_each(|watched| self.mind_turns(watched));
            let calls = self.mind_calls(&mut log);
            let mut lost: Vec<_> =
                threads.iter_mut().filter_map(|it| self.look_at(it, &mut log)).chain(calls.abort).collect();
            let mut posts = self.handle.0.route_posts.lock();
            route_stopwatches.resize_with(posts.len(), || None);
            lost.extend(
                posts
                    .iter_mut()
                    .zip(&mut route_stopwatches)
                    .filter_map(|(post, it)| look_at_routes(post, it, &mut log)),
            );
            let visits =
                threads.iter().map(|it| &it.post).chain(posts.iter().map(|it| &it.post)).filter_map(Post::look);
            let visits = visits.chain(calls.visits).collect();
            drop(posts);
            for (errand, offence) in lost {
                self.quarantine.convict(errand, offence, self.clock.now());
                let (shard, code) = self.names(errand);
                log.write(move || tracing::error!(shard, "{code} {offence}, so this node must restart"));
                looks_since_verdict.get_or_insert(0);
            }
            if calls.is_exhausted && self.restart.is_some() && looks_since_verdict.is_none() && !log.is_stuck() {
                log.write(|| {
                    tracing::error!("outside calls have blocked all their threads, so this node must restart")
                });
                looks_since_verdict = Some(0);
            }
            // One death must not count as two offences.
            self.mind_will(&mut testator, if looks_since_verdict.is_none() { visits } else { vec![] }, &mut log);
            if let Some(looks) = &mut looks_since_verdict {
                self.tell_peers(Message::Verdicts(self.quarantine.verdicts(self.clock.now())));
                *looks += 1;
            }
            let wait = if log.is_stuck() { LOOKS_FOR_THE_LOG } else { LOOKS_BEFORE_RESTART };
            if looks_since_verdict.take_if(|looks| *looks > wait).is_some() {
                let note = codec::encode(&Note::Verdicts(self.quarantine.verdicts(self.clock.now())));
                self.restart.iter().for_each(|restart| restart(&note));
            }
            // A look that is a little late does not put off the next, or sleep would be undercounted on a busy host.
            let now = self.clock.now();
            next_look = (next_look + BETWEEN_LOOKS).max(now + BETWEEN_LOOKS / 2);
            thread::sleep(Duration::from_micros(next_look - now));
        }
    }

    /// Connections that the calls share may have stayed with a blocked thread, so the node had better lead nothing.
    fn mind_calls(&self, log: &mut Log) -> Findings {
        let findings = self.calls.look();
        self.pulse.set_blocked_call(findings.is_any_blocked);
        if findings.has_just_moved {
            log.write(|| {
                tracing::error!("an outside call has blocked its thread, so the others have moved to a new one")
            });
        }
        findings
    }

    fn mind_will(&self, testator: &mut Testator, visits: Vec<(Glimpse, Activity)>, log: &mut Log) {
        let accused = testator.look(visits, || self.calls.errands(), (&self.quarantine, self.clock.now()));
        testator.news().into_iter().for_each(|will| self.send_to_peers(&Frame::Will(will)));
        for (errand, offence) in accused {
            let (shard, code) = self.names(errand);
            log.write(move || match offence {
                Offence::Greed => {
                    tracing::warn!(shard, "{code} takes much memory, and is blamed if this node is killed")
                }
                _ => tracing::error!(shard, "{code} {offence}, which ends this node"),
            });
        }
    }

    /// Even an idle thread has a turn at every tick.
    fn mind_turns(&self, watched: &mut Watched) {
        let progress = &self.handle.0.mailboxes.of(watched.thread).progress;
        let turn = progress.turns.load(Relaxed);
        let is_same = std::mem::replace(&mut watched.turn, turn) == turn;
        watched.looks_in_turn = if is_same { watched.looks_in_turn + 1 } else { 0 };
        let is_stalled = watched.looks_in_turn >= STALLED_LOOKS;
        progress.is_stalled.store(is_stalled, Relaxed);
        if is_stalled && watched.looks_in_turn.is_multiple_of(STALLED_LOOKS) {
            // The wakers may be the application's.
            _ = door::enter(|| progress.stall.notify_waiters());
        }
    }

    /// Says if the thread is lost, and to what.
    fn look_at(&self, watched: &mut Watched, log: &mut Log) -> Option<(Errand, Offence)> {
        let (thread, offence, earlier) = (watched.thread, watched.post.take_abort(), watched.stopwatch.take());
        let (turn, is_long_turn) = (watched.turn, watched.looks_in_turn > 0 && earlier.is_some());
        let seen = watched.post.look()?;
        let (errand, before) = (seen.0.errand, earlier.as_ref().map_or(0, |it| it.counted));
        let stopwatch = earlier.map_or_else(|| Stopwatch::start(seen), |it| it.after(seen, log.hangs()));
        let stopwatch = watched.stopwatch.insert(stopwatch);
        let has_just_passed = |limit| before < limit && stopwatch.counted >= limit;

        watched
            .excused
            .retain(|&(shard, last)| turn < last + EXCUSED_TURNS && !(is_long_turn && shard == errand.shard));
        if is_long_turn {
            watched.excused.push((errand.shard, turn));
            watched.post.doorway.set_overdue(Some(errand.shard));
        }
        // With no way to restart, the node is at least replaced.
        if stopwatch.is_running() && stopwatch.counted < LONGEST_VISIT + SECOND / 2 {
            watched.excused.iter().for_each(|&(shard, _)| self.tell_peers(Message::excuse(shard)));
            if stopwatch.counted >= SLOW {
                self.handle.0.mailboxes.of(thread).progress.last_calling.store(self.clock.now(), Relaxed);
            }
        }
        // The leader is excused for longer, the more of these it gets.
        if stopwatch.counted / SLOW > before / SLOW {
            self.tell_leader(thread, errand.shard);
        }
        if has_just_passed(WORTH_A_WARNING) {
            let (shard, code) = self.names(errand);
            log.write(move || tracing::warn!(shard, "{code} has kept its thread for a second, and its shard waits"));
        }
        Some((errand, offence.or(has_just_passed(LONGEST_VISIT).then_some(seen.1.overrun()))?))
    }

    fn tell_peers(&self, message: Message) {
        self.send_to_peers(&Frame::Message(message));
    }

    /// The main thread has the links only for moments, unless it has been stopped in one.
    fn send_to_peers(&self, frame: &Frame) {
        let Some(links) = self.links.upgrade() else { return };
        if let Some(mut links) = links.try_lock_for(Duration::from_micros(BETWEEN_LOOKS)) {
            links.tell_all_now(self.clock.now(), frame);
        }
    }

    fn tell_leader(&self, thread: ThreadId, shard: ShardId) {
        let excuse = Input::Message { from: self.node, message: Message::excuse(shard) };
        self.handle.0.mailboxes.of(thread).post(self.boot_id, [Envelope::Input(excuse)]);
    }

    fn names(&self, errand: Errand) -> (Option<String>, String) {
        names(errand, &self.handle, &self.catalog)
    }
}

/// Of the shard and the code.
fn names(errand: Errand, handle: &Handle, catalog: &Catalog) -> (Option<String>, String) {
    let shard = handle.shape().layout.shards.get(usize::from(errand.shard.0)).map(|shard| shard.name.clone());
    (shard, if errand.code == Errand::ROUTE { "a route".into() } else { format!("`{}`", catalog.name_of(errand.code)) })
}

/// Says if a thread that serves HTTP is lost, and to what. It has no shard to excuse.
fn look_at_routes(post: &mut RoutePost, stopwatch: &mut Option<Stopwatch>, log: &mut Log) -> Option<(Errand, Offence)> {
    let (offence, earlier) = (post.post.take_abort(), stopwatch.take());
    let (seen, before) = (post.look()?, earlier.as_ref().map_or(0, |it| it.counted));
    let counted =
        stopwatch.insert(earlier.map_or_else(|| Stopwatch::start(seen), |it| it.after(seen, log.hangs()))).counted;
    let has_just_passed = |limit| before < limit && counted >= limit;
    // Only by writing does the watchdog find out that the log is stuck, and that the route may be waiting to print.
    if has_just_passed(WORTH_A_WARNING) {
        log.write(|| tracing::warn!("a route has kept its thread for a second, and other clients wait"));
    }
    Some((seen.0.errand, offence.or(has_just_passed(LONGEST_VISIT).then_some(seen.1.overrun()))?))
}
