//! Code that is slow, never returns, or ends its process.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    hint::black_box,
    io,
    net::{Shutdown, TcpStream},
    os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use nix::{
    libc,
    sys::signal::{SigHandler, Signal, raise},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater::{Application, ClusterInfo, Effect, Failure, Flow, Handler, Idempotent, Unavailable, Unclear, Workflow};

use crate::harness::*;

pub static STUNT: Workflow<String, ()> = Workflow::new("orders", "stunt");
static PERFORM: Handler<String, ()> = Handler::new("stock", "perform", |_, stunt| {
    perform(&stunt);
    Ok(())
});
static PHONE: Effect<String, (), ()> = Effect::new("stock", "phone", |_, _, ()| Ok(()));

pub static WELCOME: Workflow<Touchy, ()> = Workflow::new("orders", "welcome");
static WRITE: Effect<Touchy, (), ()> = Effect::new("stock", "write", |_, _, ()| Ok(()));
/// The workflow's name for it. A workflow reads back what it writes, so a `Touchy` would not get as far as the effect.
static WRITE_TEXT: Effect<String, (), ()> = Effect::new("stock", "write", |_, _, ()| Ok(()));

/// Reading it performs its stunt. One that ends in `when compared` gets past the ingress, and waits for another value.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(from = "String")]
pub struct Touchy(String);

const WHEN_COMPARED: &str = " when compared";

impl From<String> for Touchy {
    fn from(text: String) -> Touchy {
        if text != "calm" && !text.ends_with(WHEN_COMPARED) {
            perform(&text);
        }
        Touchy(text)
    }
}

impl PartialEq for Touchy {
    fn eq(&self, other: &Touchy) -> bool {
        if self.0 != other.0 {
            [self, other].into_iter().filter_map(|it| it.0.strip_suffix(WHEN_COMPARED)).for_each(perform);
        }
        self.0 == other.0
    }
}

/// While this file is in the cluster's folder, the code is as if it had been mended.
const MENDED: &str = "mended";
/// A stunt may wait for this one.
const CUE: &str = "cue";
/// With this one beside the folder, the application has a logger of its own.
const LOGS_TO_STDOUT: &str = "logs-to-stdout";

/// It stands for an allocator that has been left locked, by a stack that overflowed inside it.
struct Lockable(AtomicBool);

#[global_allocator]
static ALLOCATOR: Lockable = Lockable(AtomicBool::new(false));

// SAFETY: the system's does all the work.
unsafe impl GlobalAlloc for Lockable {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        while self.0.load(Relaxed) {
            thread::sleep(Duration::MAX);
        }
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        // SAFETY: likewise.
        unsafe { System.dealloc(memory, layout) }
    }
}

/// It stands for a library that makes use of faults, as an engine for WebAssembly does.
extern "C" fn recover(_: libc::c_int) {}

pub fn add_to(application: Application) -> Application {
    // SAFETY: the handler does nothing.
    unsafe { nix::sys::signal::signal(Signal::SIGILL, SigHandler::Handler(recover)) }.unwrap();
    if folder().is_some_and(|folder| folder.with_file_name(LOGS_TO_STDOUT).exists()) {
        tracing_subscriber::fmt().init();
    }
    let application = application.workflow(&STUNT, stunt).handler(&PERFORM).idempotent_effect(&PHONE, Phone);
    application.workflow(&WELCOME, |_, _| async { Ok(()) }).idempotent_effect(&WRITE, Phone)
}

async fn stunt(flow: Flow, order: String) -> Result<(), Failure> {
    match order.split_once(' ').expect("it says who does what") {
        ("handler", stunt) => flow.call(&PERFORM, "key", &stunt.into()).await?,
        ("outside", stunt) => flow.call(&PHONE, "key", &stunt.into()).await?,
        ("input", stunt) => flow.call(&WRITE_TEXT, "key", &stunt.into()).await?,
        (_, stunt) => perform(stunt),
    }
    Ok(())
}

struct Phone;

impl Idempotent<String, ()> for Phone {
    async fn call(&self, _: String, stunt: String) -> Result<(), Unclear> {
        match stunt.strip_prefix("awaits a task that ").map(String::from) {
            Some(stunt) => tokio::spawn(async move { perform(&stunt) }).await.unwrap(),
            None if stunt == "awaits a thread that scribbles" => {
                thread::spawn(|| perform("scribbles"));
                std::future::pending().await
            }
            None if stunt == "awaits a pool that scribbles" => {
                thread::Builder::new().name("pool".into()).spawn(|| perform("scribbles")).unwrap();
                std::future::pending().await
            }
            None if stunt == "is slow as another thread crashes" => be_slow_as_another_thread_crashes().await,
            None => perform(&stunt),
        }
        Ok(())
    }
}

/// That happens at its first attempt. The thread stands for one of the node's, or one that a step has left running.
async fn be_slow_as_another_thread_crashes() {
    if is_first_time("crash") {
        thread::Builder::new().name("another".into()).spawn(|| perform("scribbles")).unwrap();
        std::future::pending().await
    }
}

impl Idempotent<Touchy, ()> for Phone {
    async fn call(&self, _: String, _: Touchy) -> Result<(), Unclear> {
        Ok(())
    }
}

struct Grudge;

impl Drop for Grudge {
    fn drop(&mut self) {
        panic!("it was dropped");
    }
}

fn descend(depth: u64) -> u64 {
    if black_box(depth) == u64::MAX { 0 } else { black_box(descend(depth + 1)) + 1 }
}

fn folder() -> Option<std::path::PathBuf> {
    std::env::args().skip_while(|word| word != "--dir").nth(1).map(Into::into)
}

/// On any node.
fn is_first_time(what: &str) -> bool {
    std::fs::File::create_new(folder().expect("a node has a folder").join(what)).is_ok()
}

fn perform(stunt: &str) {
    let folder = folder().expect("a node has a folder");
    if folder.join(MENDED).exists() {
        return;
    }
    let only_once = || std::fs::write(folder.join(MENDED), "").unwrap();
    if let Some(stunt) = stunt.strip_prefix("joins a thread that ") {
        return thread::scope(|scope| drop(scope.spawn(|| perform(stunt))));
    }
    eprintln!("the stunt begins");
    match stunt {
        "dawdles" => thread::sleep(Duration::from_secs(4)),
        "lingers" => thread::sleep(Duration::from_secs(7)),
        "hangs" => thread::sleep(Duration::MAX),
        "leaves a task that hangs" => drop(tokio::spawn(async { perform("hangs") })),
        "recurses" => _ = descend(0),
        "recurses on cue" => {
            eventually("the cue", || folder.join(CUE).exists().then_some(()));
            descend(0);
        }
        "recurses into the allocator" => {
            ALLOCATOR.0.store(true, Relaxed);
            descend(0);
        }
        // SAFETY: it touches no memory.
        "vanishes" => unsafe { libc::_exit(7) },
        // SAFETY: likewise.
        "vanishes by a system call" => _ = unsafe { libc::syscall(libc::SYS_exit_group, 7) },
        "exits" => std::process::exit(7),
        // SAFETY: it is not, but nothing is mapped there, so the write never happens.
        "scribbles" => unsafe { black_box(std::ptr::dangling_mut::<u64>()).write_volatile(1) },
        "divides" => raise(Signal::SIGFPE).unwrap(),
        "quotes a client" => panic!("no such thing as \u{1b}[2J\u{202e}"),
        "traps" => raise(Signal::SIGILL).unwrap(),
        "has a child that aborts" => assert_eq!(fork_and_abort(), libc::SIGABRT),
        "stands by" => {
            only_once();
            thread::spawn(|| signal(std::process::id(), Signal::SIGABRT));
            thread::sleep(Duration::MAX);
        }
        "prints to a log that hangs" => {
            only_once();
            print_to_a_full_pipe();
        }
        "hangs as it prints" => {
            let _lock = io::stderr().lock();
            thread::sleep(Duration::MAX);
        }
        "hangs as it prints to stdout" => {
            let _lock = io::stdout().lock();
            thread::sleep(Duration::MAX);
        }
        "devours" => {
            let _eaten = feast();
            // As the system would.
            raise(Signal::SIGKILL).unwrap();
        }
        "feasts and is unlucky" => {
            let _eaten = feast();
            only_once();
            raise(Signal::SIGKILL).unwrap();
        }
        "feasts and loses its links twice" => {
            let _eaten = feast();
            if !is_first_time("cut") {
                only_once();
            }
            end_all_connections();
        }
        "hangs while nobody reads stderr" => {
            let (reader, mut writer) = io::pipe().unwrap();
            // SAFETY: both are open.
            let room = unsafe {
                libc::dup2(writer.as_raw_fd(), libc::STDERR_FILENO);
                libc::fcntl(reader.as_raw_fd(), libc::F_GETPIPE_SZ)
            };
            io::Write::write_all(&mut writer, &vec![0; room as usize]).unwrap();
            thread::sleep(Duration::MAX);
        }
        "hoards" => _ = black_box(Vec::<u8>::with_capacity(black_box(1 << 62))),
        _ => {
            let _grudge = Grudge;
            panic!("it went wrong");
        }
    }
}

/// Takes more and more memory, until the node's log tells of that.
fn feast() -> Vec<Vec<u8>> {
    let mut eaten = vec![];
    let warnings = || std::fs::read_to_string("/proc/self/fd/2").unwrap().matches("takes much memory").count();
    let before = warnings();
    while warnings() == before && eaten.len() < 100 {
        eaten.push(black_box(vec![1; 8 << 20]));
        thread::sleep(Duration::from_millis(10));
    }
    eaten
}

/// As a firewall might.
fn end_all_connections() {
    for file in 3..1024 {
        // SAFETY: it is never closed here, and one that is no connection of TCP's is left alone.
        let connection = std::mem::ManuallyDrop::new(unsafe { TcpStream::from_raw_fd(file) });
        _ = connection.peer_addr().and_then(|_| connection.shutdown(Shutdown::Both));
    }
}

/// Gives the signal that ended the child.
fn fork_and_abort() -> libc::c_int {
    let mut status = 0;
    // SAFETY: the child takes no lock, and `status` is only written to.
    unsafe {
        match libc::fork() {
            0 => libc::abort(),
            child => libc::waitpid(child, &raw mut status, 0),
        }
    };
    libc::WTERMSIG(status)
}

/// For longer than code may take, the log is a pipe that nobody reads.
fn print_to_a_full_pipe() {
    let (log, (mut reader, writer)) = (io::stderr().as_fd().try_clone_to_owned().unwrap(), io::pipe().unwrap());
    // SAFETY: both are open.
    let log_to = |file: BorrowedFd| unsafe { libc::dup2(file.as_raw_fd(), libc::STDERR_FILENO) };
    log_to(writer.as_fd());
    thread::spawn(move || {
        thread::sleep(Duration::from_secs(17));
        io::copy(&mut reader, &mut io::sink())
    });
    eprintln!("{}", "-".repeat(2 << 20));
    log_to(log.as_fd());
    eprintln!("the log is back");
}

const RUN: &str = "/v1/workflows/orders/stunt/one";

/// Sends it until it is taken, as a client would whose first try was lost with a node.
fn begin(info: &ClusterInfo, order: &str) {
    let mut urls = info.ingress.iter().cycle().map(|ingress| format!("{ingress}{RUN}?wait=false"));
    let mut send = || Some(http_with_body("PUT", &urls.next()?, &info.token, &format!("{order:?}")).0);
    eventually("the run is taken", || send().filter(|status| [200, 202].contains(status)));
}

fn ending(info: &ClusterInfo) -> String {
    let mut urls = info.ingress.iter().cycle().map(|ingress| format!("{ingress}{RUN}"));
    eventually("the run ends", || Some(http("GET", &urls.next()?, &info.token)).filter(|it| it.0 == 200)).1
}

fn wait_until_paused(site: &Site, why: &str) {
    eventually("the run is paused", || {
        let mut show = site.run("workflows show orders/stunt one");
        (show.wait().success() && show.output().contains(why)).then_some(())
    });
}

fn logged(site: &Site, info: &ClusterInfo, words: &str) -> usize {
    info.nodes.iter().map(|node| site.log(&node.name).matches(words).count()).sum()
}

/// Nobody restarts a node that dies, so this also shows that none has.
fn start() -> (Site, Process, ClusterInfo) {
    let site = Site::new();
    let (up, info) = site.up("--threads 1 --no-restart");
    (site, up, info)
}

fn the_rest_goes_on(site: &Site, info: &ClusterInfo) {
    (0..4).for_each(|number| drop(ask(info, "PUT", &format!("/orders/later-{number}"))));
    site.wait_for_status(0);
}

pub fn slow_code_ends_on_a_node_with_one_thread() {
    for order in ["handler dawdles", "workflow dawdles"] {
        let (site, _up, info) = start();
        begin(&info, order);
        assert!(ending(&info).contains("succeeded"));
        // With no excuses it ends too, by luck, after a dozen leaders have been deposed in it. With them it is done again
        // only if the run's home was led from the same thread. A third time is left for a crowded host.
        let times = logged(&site, &info, "the stunt begins");
        assert!(times <= 3, "`{order}` was begun {times} times");
        assert!(logged(&site, &info, "has kept its thread for a second") > 0);
        assert_eq!(logged(&site, &info, "must restart"), 0);
    }
}

pub fn a_leader_that_is_paused_or_killed_in_slow_code_is_replaced_and_the_code_is_not_blamed() {
    for fault in [Signal::SIGSTOP, Signal::SIGKILL, Signal::SIGABRT] {
        let (site, _up, mut info) = start();
        begin(&info, "handler dawdles");
        let is_at_work = |node: &tidewater::NodeInfo| site.log(&node.name).contains("the stunt begins");
        let victim = eventually("the step runs", || info.nodes.iter().position(is_at_work));
        signal(info.nodes[victim].pid, fault);
        info.ingress.retain(|url| Some(url) != info.nodes[victim].ingress.as_ref());
        assert!(ending(&info).contains("succeeded"));
        assert_eq!(logged(&site, &info, "must restart"), 0);
    }
}

pub fn a_step_that_takes_its_node_down_fails_by_name_and_the_rest_goes_on() {
    for (stunt, why) in [
        ("recurses", "overflowed its stack"),
        ("recurses into the allocator", "overflowed its stack"),
        ("panics twice", "panicked during a panic"),
        ("hoards", "aborted the process, or ran out of memory"),
    ] {
        let (site, _up, info) = start();
        begin(&info, &format!("handler {stunt}"));
        let ending = ending(&info);
        assert!(ending.contains(&format!("`stock/perform` {why}")), "{ending}");
        the_rest_goes_on(&site, &info);
        assert!(logged(&site, &info, &format!("`stock/perform` {why}, so this node")) > 0);
    }
}

pub fn a_verdict_outlasts_the_restart_that_it_costs_though_no_peer_has_heard_it() {
    let site = Site::new();
    let (_up, info) = site.up("--threads 1");
    thread::scope(|scope| {
        // It may not be taken until its step has let go of the node.
        scope.spawn(|| begin(&info, "handler recurses on cue"));
        let is_at_work = |node: &&tidewater::NodeInfo| site.log(&node.name).contains("the stunt begins");
        let victim = eventually("the step runs", || info.nodes.iter().find(is_at_work));
        let peers = || info.nodes.iter().filter(|node| node.name != victim.name);
        peers().for_each(|peer| signal(peer.pid, Signal::SIGSTOP));
        std::fs::write(site.dir().join(CUE), "").unwrap();
        eventually("the node restarts", || (site.log(&victim.name).matches("booting").count() > 1).then_some(()));
        peers().for_each(|peer| signal(peer.pid, Signal::SIGKILL));
    });
    assert!(ending(&info).contains("overflowed its stack"));
    assert_eq!(logged(&site, &info, "has overflowed its stack"), 1);
}

pub fn a_step_that_calls_exit_ends_one_node_at_most() {
    end_the_process_in_a_step(r#""handler exits""#);
}

pub fn a_step_that_ends_its_process_without_a_trace_ends_one_node_at_most() {
    end_the_process_in_a_step(r#""handler vanishes""#);
}

pub fn a_step_that_ends_its_process_by_a_bare_system_call_ends_one_node_at_most() {
    // Known issue: journal/bugs/poisonous-run.md
    should_panic("a second node has ended", || end_the_process_in_a_step(r#""handler vanishes by a system call""#));
}

fn end_the_process_in_a_step(order: &str) {
    let (_site, up, info) = start();
    let mut urls = info.ingress.iter().cycle().map(|ingress| format!("{ingress}{RUN}"));
    let has_spread = eventually("the run ends, or two nodes do", || {
        let has_ended = http_with_body("PUT", &urls.next()?, &info.token, order).0 == 200;
        (has_ended || up.output().matches("exit status: 7").count() > 1).then_some(!has_ended)
    });
    assert!(!has_spread, "a second node has ended");
}

/// Nothing runs after such a death, so `up` must start each node again.
fn ends_after_a_death(order: &str, how: &str) {
    let site = Site::new();
    let (_up, info) = site.up("--threads 1");
    begin(&info, order);
    let ending = ending(&info);
    assert!(ending.contains(how), "{ending}");
    the_rest_goes_on(&site, &info);
}

pub fn a_step_that_has_its_process_killed_for_its_memory_pauses_by_name_and_goes_on_by_itself() {
    let site = Site::new();
    let (_up, info) = site.up("--threads 1");
    begin(&info, "handler devours");
    wait_until_paused(&site, "`stock/perform` was taking ever more memory");
    the_rest_goes_on(&site, &info);
    std::fs::write(site.dir().join(MENDED), "").unwrap();
    assert!(ending(&info).contains("succeeded"));
}

pub fn a_step_that_was_taking_much_memory_at_one_kill_is_tried_again() {
    ends_after_a_death("handler feasts and is unlucky", "succeeded");
}

pub fn a_step_whose_own_thread_crashes_fails_by_name() {
    ends_after_a_death("handler joins a thread that recurses", "`stock/perform` was waiting for a thread or task");
}

pub fn an_outside_whose_own_task_crashes_pauses_its_run_alone() {
    pauses_its_run_alone("outside awaits a task that scribbles");
}

pub fn an_outside_whose_own_thread_crashes_pauses_its_run_alone() {
    pauses_its_run_alone("outside awaits a thread that scribbles");
}

pub fn an_outside_whose_named_thread_crashes_ends_two_nodes_at_most() {
    // Known issue: journal/bugs/poisonous-run.md
    should_panic("a third node has ended", || {
        let site = Site::new();
        let (up, info) = site.up("--threads 1");
        begin(&info, "outside awaits a pool that scribbles");
        let has_spread = eventually("the call is blamed twice, or three nodes end", || {
            // Once spares no node, and a starved machine can bring that about by chance.
            let is_blamed = logged(&site, &info, "was waiting for a thread or task") > 1;
            (is_blamed || up.output().matches("SIGSEGV").count() > 2).then_some(!is_blamed)
        });
        assert!(!has_spread, "a third node has ended");
    });
}

fn pauses_its_run_alone(order: &str) {
    let (site, why) = (Site::new(), "its outside was waiting for a thread or task that crashed");
    let (_up, info) = site.up("--threads 1");
    begin(&info, order);
    wait_until_paused(&site, why);
    the_rest_goes_on(&site, &info);
}

pub fn a_slow_outside_call_is_not_blamed_for_crashes_on_a_thread_that_is_not_for_calls() {
    let site = Site::new();
    let (_up, info) = site.up("--threads 1");
    begin(&info, "outside is slow as another thread crashes");
    let is_blamed = || logged(&site, &info, "was waiting for a thread or task") > 0;
    let has_ended = || info.ingress.iter().any(|url| http("GET", &format!("{url}{RUN}"), &info.token).0 == 200);
    eventually("the run ends", || (is_blamed() || has_ended()).then_some(()));
    assert!(!is_blamed(), "the call was blamed");
}

pub fn a_step_that_takes_much_memory_is_not_blamed_for_links_that_are_lost() {
    let (_site, _up, info) = start();
    // The step has the same input in each.
    for run in 0..3 {
        let mut urls = info.ingress.iter().cycle().map(|ingress| format!("{ingress}{RUN}-{run}"));
        let order = r#""handler feasts and loses its links twice""#;
        let mut send = || Some(http_with_body("PUT", &urls.next()?, &info.token, order));
        let (_, ending) = eventually("the run ends", || send().filter(|(status, _)| *status == 200));
        assert!(ending.contains("succeeded"), "{ending}");
    }
}

pub fn a_request_whose_answer_crashes_as_it_is_streamed_is_refused_and_ends_no_node() {
    let (site, _up, info) = start();
    let send = || http_with_body("PUT", &format!("{}/stream", info.ingress[0]), &info.token, r#""recurses""#);
    // The head may have come before the crash, and then reading the body panics.
    let is_refused = || std::panic::catch_unwind(send).is_ok_and(|it| it.1.contains("its route overflowed its stack"));
    eventually("it is refused", || is_refused().then_some(()));
    the_rest_goes_on(&site, &info);
}

pub fn a_workflow_that_never_returns_is_paused_and_can_be_killed() {
    let (site, _up, info) = start();
    begin(&info, "workflow hangs");
    wait_until_paused(&site, "its code kept its thread for 15 s, so a node had to restart; kill it");
    the_rest_goes_on(&site, &info);
    site.run("workflows kill orders/stunt one").ends_with(0, "");
    assert!(ending(&info).contains("killed by an operator"));
}

pub fn a_run_that_overflows_its_stack_stays_paused_through_restarts_until_it_is_resumed() {
    let (site, _up, info) = start();
    begin(&info, "workflow recurses");
    wait_until_paused(&site, "its code overflowed its stack");
    the_rest_goes_on(&site, &info);
    let restarts = logged(&site, &info, "must restart");
    site.run("restart --rolling").ends_with(0, "");
    wait_until_paused(&site, "its code overflowed its stack");
    assert_eq!(logged(&site, &info, "must restart"), restarts);

    std::fs::write(site.dir().join(MENDED), "").unwrap();
    eventually("it is resumed", || site.run("workflows resume orders/stunt one").wait().success().then_some(()));
    assert!(ending(&info).contains("succeeded"));
}

pub fn an_outside_that_overflows_its_stack_at_every_attempt_pauses_its_run_alone() {
    let (site, _up, info) = start();
    begin(&info, "outside recurses");
    wait_until_paused(&site, "its outside overflowed its stack");
    the_rest_goes_on(&site, &info);
}

fn fails_by_name(order: &str, why: &str) {
    let (site, _up, info) = start();
    begin(&info, order);
    let ending = ending(&info);
    assert!(ending.contains(why), "{ending}");
    the_rest_goes_on(&site, &info);
}

pub fn a_step_that_writes_to_no_memory_fails_by_name() {
    fails_by_name("handler scribbles", "`stock/perform` caused a fault");
}

pub fn a_step_with_another_kind_of_fault_fails_by_name() {
    fails_by_name("handler divides", "`stock/perform` caused a fault");
}

pub fn a_panic_that_quotes_a_client_puts_no_control_character_in_the_log() {
    let site = Site::new();
    let (_up, info) = site.up("--threads 1 --no-restart --fail-on-defect");
    begin(&info, "handler quotes a client");
    assert!(ending(&info).contains("no such thing as"));
    assert_eq!(["\u{1b}[2J", "\u{202e}"].map(|raw| logged(&site, &info, raw)), [0, 0]);
    assert!(logged(&site, &info, r"no such thing as \u001b[2J\u202e") > 0);
}

pub fn an_effect_whose_input_overflows_the_stack_as_it_is_checked_fails_by_name() {
    fails_by_name("input recurses", "`stock/write` overflowed its stack");
}

/// Tries one ingress after another, as a client would, until one gives this reason for a 503.
fn welcome_until_refused(info: &ClusterInfo, input: &str, why: &str) {
    let mut urls = info.ingress.iter().cycle().map(|ingress| format!("{ingress}/v1/workflows/orders/welcome/one"));
    let mut send = || Some(http_with_body("PUT", &urls.next()?, &info.token, &format!("{input:?}")));
    eventually("it is refused", || send().filter(|(status, body)| *status == 503 && body.contains(why)));
}

pub fn a_retry_whose_input_overflows_the_stack_as_it_is_compared_is_refused() {
    let (site, _up, info) = start();
    let url = format!("{}/v1/workflows/orders/welcome/one", info.ingress[0]);
    eventually("the run ends", || (http_with_body("PUT", &url, &info.token, r#""calm""#).0 == 200).then_some(()));
    welcome_until_refused(&info, "recurses when compared", &Unavailable::UnreadableInput.to_string());
    the_rest_goes_on(&site, &info);
}

pub fn a_request_that_overflows_its_routes_stack_is_refused_and_ends_no_node() {
    for stunt in ["recurses", "recurses into the allocator"] {
        let (site, _up, info) = start();
        welcome_until_refused(&info, stunt, "its route overflowed its stack");
        the_rest_goes_on(&site, &info);
    }
}

pub fn a_route_that_never_returns_keeps_no_ingress_for_good() {
    let (site, _up, info) = start();
    let url = format!("{}/v1/workflows/orders/welcome/one", info.ingress[0]);
    assert_eq!(http_with_body("PUT", &url, &info.token, r#""hangs""#).0, 0);
    let order = format!("{}/orders/later", info.ingress[0]);
    eventually("that ingress serves again", || (http("PUT", &order, &info.token).0 == 200).then_some(()));
    assert_eq!(logged(&site, &info, "kept its thread for 15 s, so this node must restart"), 1);
}

pub fn a_task_that_a_route_has_left_and_that_never_returns_is_noticed() {
    let (site, _up, info) = start();
    let (url, token) = (format!("{}/open", info.ingress[0]), info.token.clone());
    thread::spawn(move || http_with_body("PUT", &url, &token, r#""leaves a task that hangs""#));
    eventually("the task runs", || (logged(&site, &info, "the stunt begins") > 1).then_some(()));
    eventually("the watchdog notices", || (logged(&site, &info, "has kept its thread") > 0).then_some(()));
    eventually("the node restarts", || (logged(&site, &info, "so this node must restart") > 0).then_some(()));
    let order = format!("{}/orders/later", info.ingress[0]);
    eventually("that ingress serves again", || (http("PUT", &order, &info.token).0 == 200).then_some(()));
}

pub fn a_node_that_is_told_to_stop_during_slow_code_still_hands_over() {
    let (site, up, info) = start();
    thread::scope(|scope| {
        scope.spawn(|| begin(&info, "handler lingers"));
        let is_at_work = |node: &&tidewater::NodeInfo| site.log(&node.name).contains("the stunt begins");
        let node = eventually("the step runs", || info.nodes.iter().find(is_at_work));
        std::fs::write(site.dir().join(MENDED), "").unwrap();
        signal(node.pid, Signal::SIGTERM);
        eventually("the node ends", || up.output().contains("SIGTERM").then_some(()));
        let log = site.log(&node.name);
        assert!(log.contains("handing over") && !log.contains("without a handover"), "{log}");
    });
}

pub fn a_route_that_waits_for_a_log_that_hangs_is_not_blamed() {
    let (site, _up, info) = start();
    let url = format!("{}/v1/workflows/orders/welcome/one", info.ingress[0]);
    http_with_body("PUT", &url, &info.token, r#""prints to a log that hangs""#);
    eventually("the route goes on, with no restart", || (logged(&site, &info, "the log is back") > 0).then_some(()));
}

pub fn a_step_that_hangs_with_the_lock_of_the_log_is_blamed() {
    let (site, _up, info) = start();
    let boots = logged(&site, &info, "booting");
    // It may not be taken until its step has let go of the node.
    let url = format!("{}{RUN}?wait=false", info.ingress[0]);
    eventually("the step runs", || {
        http_with_body("PUT", &url, &info.token, r#""handler hangs as it prints""#);
        (logged(&site, &info, "the stunt begins") > 0).then_some(())
    });
    eventually("the node restarts", || (logged(&site, &info, "booting") > boots).then_some(()));
}

pub fn a_step_that_hangs_is_blamed_though_nobody_reads_stderr_if_the_log_is_elsewhere() {
    let site = Site::new();
    std::fs::write(site.beside(LOGS_TO_STDOUT), "").unwrap();
    let (_up, info) = site.up("--threads 1 --no-restart");
    let url = format!("{}{RUN}?wait=false", info.ingress[0]);
    eventually("the step runs", || {
        http_with_body("PUT", &url, &info.token, r#""handler hangs while nobody reads stderr""#);
        (logged(&site, &info, "the stunt begins") > 0).then_some(())
    });
    eventually("it is blamed", || (logged(&site, &info, "15 s, so this node must restart") > 0).then_some(()));
}

pub fn a_step_that_hangs_with_the_lock_of_the_applications_own_log_is_blamed_before_it_takes_a_second_node() {
    let site = Site::new();
    std::fs::write(site.beside(LOGS_TO_STDOUT), "").unwrap();
    let (_up, info) = site.up("--threads 1 --no-restart");
    let boots = logged(&site, &info, "booting");
    let mut urls = info.ingress.iter().cycle().map(|ingress| format!("{ingress}{RUN}?wait=false"));
    let has_spread = eventually("a node restarts, or a second one runs the step", || {
        http_with_body("PUT", &urls.next()?, &info.token, r#""handler hangs as it prints to stdout""#);
        let has_restarted = logged(&site, &info, "booting") > boots;
        (has_restarted || logged(&site, &info, "the stunt begins") > 1).then_some(!has_restarted)
    });
    assert!(!has_spread, "it has taken a second node");
}

pub fn a_strangers_poisonous_request_shuts_out_no_client_that_has_a_token() {
    let (_site, _up, info) = start();
    let send = |token: &str, body: &str| http_with_body("PUT", &format!("{}/open", info.ingress[0]), token, body);
    eventually("it is refused", || (send("none", r#""recurses""#).0 == 503).then_some(()));
    assert_eq!(send(&info.token, r#""calm"    "#).0, 200);
}

fn succeeds_unblamed(order: &str) {
    let (site, _up, info) = start();
    begin(&info, order);
    let ending = ending(&info);
    assert!(ending.contains("succeeded"), "{ending}");
    assert_eq!(logged(&site, &info, "must restart"), 0);
}

pub fn a_fault_that_the_applications_own_handler_deals_with_is_no_offence() {
    succeeds_unblamed("handler traps");
}

pub fn a_forked_child_that_aborts_does_not_become_a_node() {
    succeeds_unblamed("handler has a child that aborts");
}

pub fn an_abort_that_another_thread_sends_to_the_whole_process_blames_no_step() {
    succeeds_unblamed("handler stands by");
}

pub fn a_node_that_must_restart_and_has_lost_its_program_ends() {
    let (site, folder) = (Site::new(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let program = folder.path().join("shop");
    std::fs::hard_link(std::env::current_exe().unwrap(), &program).unwrap();
    let (program, dir) = (program.display().to_string(), site.dir().display().to_string());
    let mut up = Process::start(&[&program, "up", "--threads", "1", "--no-restart", "--dir", &dir].map(String::from));
    let info = site.ready(&mut up);
    std::fs::remove_file(program).unwrap();
    let url = format!("{}/v1/workflows/orders/welcome/one", info.ingress[0]);
    http_with_body("PUT", &url, &info.token, r#""recurses into the allocator""#);
    eventually("the node ends", || up.output().contains("SIGABRT").then_some(()));
}

pub fn a_step_that_panics_during_a_panic_costs_no_restart() {
    // Known issue: journal/bugs/uncatchable-panics.md
    should_panic("a node had to restart", || {
        let (_site, _up, info) = start();
        begin(&info, "handler panics twice");
        assert!(!ending(&info).contains("had to restart"), "a node had to restart");
    });
}

pub fn an_overflow_inside_the_allocator_takes_one_node_at_most() {
    // Known issue: journal/bugs/verdict-dies-with-node.md
    should_panic("a second node has met the code", || {
        let (site, folder) = (Site::new(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        let program = folder.path().join("shop");
        std::fs::hard_link(std::env::current_exe().unwrap(), &program).unwrap();
        let (program, dir) = (program.display().to_string(), site.dir().display().to_string());
        let mut up =
            Process::start(&[&program, "up", "--threads", "1", "--no-restart", "--dir", &dir].map(String::from));
        let info = site.ready(&mut up);
        // Without its program the first cannot return and tell the others, so the test needs no race.
        std::fs::remove_file(program).unwrap();
        let mut urls = info.ingress.iter().cycle().map(|ingress| format!("{ingress}{RUN}?wait=false"));
        let has_spread = eventually("the run ends, or a second node meets its code", || {
            let (status, _) =
                http_with_body("PUT", &urls.next()?, &info.token, r#""handler recurses into the allocator""#);
            let has_met = |node: &&tidewater::NodeInfo| site.log(&node.name).contains("has overflowed its stack");
            let has_spread = info.nodes.iter().filter(has_met).count() > 1;
            (status == 200 || has_spread).then_some(has_spread)
        });
        assert!(!has_spread, "a second node has met the code");
    });
}
