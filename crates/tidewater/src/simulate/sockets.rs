//! The sockets of the test's worker, each with a thread that does its handshake and then reads its frames.

use std::{
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    sync::mpsc::Sender,
    thread,
};

use tidewater_protocol::frames::{
    Frame, HEAD, Hello, LARGEST_FRAME, LARGEST_HELLO, LARGEST_MANIFEST, Manifest, ToNode, ToWorker, Welcome,
    write_frame,
};

use super::world::Event;

/// A connection whose handshake is done.
pub struct Greeted {
    pub socket: TcpStream,
    pub hello: Box<Hello>,
    pub manifest: Manifest,
}

pub fn accept_all(listener: TcpListener, token: String, events: Sender<Event>) {
    thread::spawn(move || {
        for (number, socket) in listener.incoming().flatten().enumerate() {
            let (token, events) = (token.clone(), events.clone());
            thread::spawn(move || {
                _ = serve(number, socket, &token, &events);
                events.send(Event::Closed(number))
            });
        }
    });
}

/// A write that fails has its socket's reader fail too.
pub fn say(mut socket: &TcpStream, message: &ToWorker) {
    let mut frame = vec![];
    _ = write_frame(&mut frame, 0, message).map(|()| socket.write_all(&frame));
}

fn serve(number: usize, socket: TcpStream, token: &str, events: &Sender<Event>) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let mut reader = io::BufReader::new(&socket);
    let ToNode::Hello { hello } = message_in(&read_frame(&mut reader, LARGEST_HELLO)?)? else { return Ok(()) };
    let Some(version) = hello.common_version().filter(|_| hello.token == token) else {
        let why = "the token is not this simulation's, or the SDK and `tidewater-server` are of different releases";
        say(&socket, &ToWorker::Refused { why: why.into(), is_final: true });
        return Ok(());
    };
    say(&socket, &ToWorker::Welcome { welcome: Welcome { version } });
    let ToNode::Manifest { manifest } = message_in(&read_frame(&mut reader, LARGEST_MANIFEST)?)? else { return Ok(()) };
    _ = events.send(Event::Greeted(number, Box::new(Greeted { socket: socket.try_clone()?, hello, manifest })));
    loop {
        _ = events.send(Event::Frame(number, read_frame(&mut reader, LARGEST_FRAME)?));
    }
}

fn read_frame(reader: &mut impl Read, limit: usize) -> io::Result<Vec<u8>> {
    let mut head = [0; HEAD];
    reader.read_exact(&mut head)?;
    Frame::split(&head, limit).map_err(io::Error::other)?;
    let mut frame = head.to_vec();
    frame.resize(HEAD + u64::from_le_bytes(head) as u32 as usize, 0);
    reader.read_exact(&mut frame[HEAD..]).map(|()| frame)
}

/// Of a whole frame.
pub fn message_in(frame: &[u8]) -> io::Result<ToNode<'_>> {
    Frame { id: 0, body: &frame[HEAD..] }.decode().map_err(io::Error::other)
}
