//! Sockets, and the options that they are opened with. All are non-blocking.

use std::{
    io,
    net::{IpAddr, SocketAddr, TcpListener, TcpStream},
    os::fd::{AsRawFd, BorrowedFd, FromRawFd, RawFd},
    time::Duration,
};

use nix::{
    errno::Errno,
    fcntl::{FcntlArg, fcntl},
    sys::resource::{Resource, getrlimit, setrlimit},
};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

/// The kernel lowers this to its own limit.
pub const BACKLOG: i32 = 16_384;
/// A node opens its ports before it has this many files.
const MOST_EARLY_FILES: RawFd = 1_024;
/// What is already on its way does not count, so a distant client or peer is no slower for it.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 64 << 10;

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = open(address)?;
    // A restarted node must get its port back while its last boot's connections linger.
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// A socket that listens on this address, and that the process's last program has [bequeathed](bequeath) to it.
pub fn inherited(address: SocketAddr) -> Option<TcpListener> {
    let is_it = |&descriptor: &RawFd| {
        // SAFETY: it only asks for the flags, and fails if the descriptor is not open.
        let has_survived_exec = unsafe { nix::libc::fcntl(descriptor, nix::libc::F_GETFD) } == 0;
        // SAFETY: it is open, and nothing in this process owns it, so nothing closes it.
        let bound_to = || SockRef::from(&unsafe { BorrowedFd::borrow_raw(descriptor) }).local_addr().ok()?.as_socket();
        has_survived_exec && bound_to() == Some(address)
    };
    // SAFETY: the descriptors that this process has opened or taken over all close on exec, so this one has no owner.
    let socket = unsafe { Socket::from_raw_fd((3..MOST_EARLY_FILES).find(is_it)?) };
    socket.set_cloexec(true).ok().map(|()| socket.into())
}

/// Keeps the socket open through the process's next `exec`.
pub fn bequeath(listener: &TcpListener) -> io::Result<()> {
    SockRef::from(listener).set_cloexec(false)
}

/// Begins to connect. The source is this machine's own address, so that a packet filter can tell machines apart.
pub fn dial(source: IpAddr, peer: SocketAddr) -> io::Result<TcpStream> {
    let socket = open(peer)?;
    // Choosing the port only on connecting lets links to different peers share it.
    #[cfg(target_os = "linux")]
    nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::IpBindAddressNoPort, &true)?;
    socket.bind(&SocketAddr::new(source, 0).into())?;
    match socket.connect(&peer.into()) {
        Err(error) if error.raw_os_error() != Some(nix::libc::EINPROGRESS) => Err(error),
        _ => Ok(socket.into()),
    }
}

pub fn tune_link(socket: SockRef) -> io::Result<()> {
    // Left alone, TCP doubles its wait all through a partition, and stays silent long after it has healed.
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(Duration::from_secs(2)))?;
    // A ping cannot pass what the kernel has queued.
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    #[cfg(target_os = "linux")]
    resend_sooner(&socket);
    socket.set_tcp_nodelay(true)
}

/// When the last packet of a few is lost, TCP waits 200 ms beyond the round trip. Kernels before 6.15 insist on that.
#[cfg(target_os = "linux")]
fn resend_sooner(socket: &Socket) {
    use nix::libc::{IPPROTO_TCP, c_int, setsockopt};
    const TCP_RTO_MIN_US: c_int = 45;
    let micros: c_int = 20_000;
    // SAFETY: the option is an `int`, which outlives the call.
    unsafe {
        setsockopt(socket.as_raw_fd(), IPPROTO_TCP, TCP_RTO_MIN_US, (&raw const micros).cast(), size_of::<c_int>() as _)
    };
}

/// It has no timeout of TCP's, since a worker whose code is slow reads nothing for a while. Pings find a dead one.
pub fn tune_worker(socket: SockRef) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    resend_sooner(&socket);
    socket.set_tcp_nodelay(true)
}

pub fn tune_client(socket: SockRef) -> io::Result<()> {
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(60)))?;
    // Otherwise the kernel queues megabytes for each client that reads nothing, strangers too, at the node's expense.
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    socket.set_tcp_nodelay(true)
}

/// The bytes that have arrived, and wait to be read.
pub fn unread(socket: &impl AsRawFd) -> io::Result<u64> {
    queued(socket, nix::libc::FIONREAD as _)
}

/// The bytes that were written, and that the peer's machine has not acknowledged. Only Linux answers.
pub fn unacknowledged(socket: &impl AsRawFd) -> io::Result<u64> {
    queued(socket, nix::libc::TIOCOUTQ as _)
}

/// How long ago this machine last got data for the socket, whenever the process read it.
#[cfg(target_os = "linux")]
pub fn since_last_data(socket: &impl AsRawFd) -> io::Result<Duration> {
    use nix::libc::{IPPROTO_TCP, TCP_INFO, getsockopt, tcp_info};
    // SAFETY: it consists of integers.
    let mut info: tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of::<tcp_info>() as _;
    // SAFETY: both outlive the call, which writes no more than `length` bytes.
    Errno::result(unsafe {
        getsockopt(socket.as_raw_fd(), IPPROTO_TCP, TCP_INFO, (&raw mut info).cast(), &raw mut length)
    })?;
    Ok(Duration::from_millis(info.tcpi_last_data_recv.into()))
}

#[cfg(not(target_os = "linux"))]
pub fn since_last_data(_: &impl AsRawFd) -> io::Result<Duration> {
    Err(io::ErrorKind::Unsupported.into())
}

fn queued(socket: &impl AsRawFd, question: u64) -> io::Result<u64> {
    let mut bytes: nix::libc::c_int = 0;
    // SAFETY: both questions are answered with an `int`, which outlives the call.
    Errno::result(unsafe { nix::libc::ioctl(socket.as_raw_fd(), question as _, &raw mut bytes) })?;
    Ok(bytes as u64)
}

/// Raises the limit on open files as far as it goes, and returns it. Call it before any other thread starts.
pub fn make_room_for_files() -> io::Result<usize> {
    let (soft, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    // macOS reports no hard limit, yet refuses more than 10,240.
    let mut wanted = [hard.min(1 << 20), 10_240].into_iter().filter(|&limit| limit > soft);
    let granted = wanted.find(|&limit| setrlimit(Resource::RLIMIT_NOFILE, limit, hard).is_ok());
    let limit = granted.unwrap_or(soft).min(1 << 20);
    // Linux doubles its table of files on demand. Once a process has threads, each doubling stalls it for tens of
    // milliseconds, and it comes just when a burst of connections does.
    if let Ok(far) = fcntl(io::stderr(), FcntlArg::F_DUPFD_CLOEXEC(limit.min(8_192) as i32 - 1)) {
        nix::unistd::close(far)?;
    }
    Ok(limit as usize)
}

fn open(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    // Where BBR is the default, it paces bursts and now and then shrinks its window to four packets for 200 ms.
    #[cfg(target_os = "linux")]
    let _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
    Ok(socket)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{io::Write, net::TcpStream};

    use super::*;

    #[test]
    fn a_client_that_reads_nothing_gets_little_of_the_kernels_memory() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        tune_client((&server).into()).unwrap();
        server.set_write_timeout(Some(Duration::from_millis(100))).unwrap();
        let taken: usize = std::iter::from_fn(|| server.write(&[0; 4_096]).ok()).sum();
        assert!(taken < 512 << 10, "the two sockets took {taken} bytes");
    }
}
