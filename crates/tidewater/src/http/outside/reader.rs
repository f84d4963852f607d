//! Finds where an HTTP/1.1 response ends, by RFC 9112, section 6.3. `httparse` parses its head and the sizes of its chunks.

use std::mem::MaybeUninit;

use axum::http::StatusCode;
use httparse::{Header, ParserConfig, Status};

const MOST_HEADERS: usize = 128;
/// Also for trailers, and for the line that gives a chunk's size.
const MOST_HEAD_BYTES: usize = 64 << 10;
const MALFORMED: &str = "the answer is not HTTP/1.1";
const TOO_LONG: &str = "the answer is too long";

/// An external system's answer, read in full.
#[derive(Clone, Debug)]
pub struct OutsideResponse {
    sender: &'static str,
    status: StatusCode,
    /// The head, and then the body.
    bytes: Vec<u8>,
    head_end: usize,
}

/// Works on one buffer, to which each read adds. It leaves there the final head and the decoded body.
pub struct Reader {
    answers_head_request: bool,
    most_body_bytes: usize,
    stage: Stage,
    status: StatusCode,
    head_end: usize,
    body_end: usize,
    is_reusable: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Head,
    /// The body's length is known, and `body_end` is where it will end.
    Sized,
    Chunks,
    UntilClosed,
}

impl Reader {
    pub fn new(answers_head_request: bool, most_body_bytes: usize) -> Reader {
        let (stage, status) = (Stage::Head, StatusCode::CONTINUE);
        Reader { answers_head_request, most_body_bytes, stage, status, head_end: 0, body_end: 0, is_reusable: false }
    }

    /// Says whether the response is complete.
    pub fn advance(&mut self, bytes: &mut Vec<u8>) -> Result<bool, &'static str> {
        while self.stage == Stage::Head {
            if !self.read_head(bytes)? {
                return within(bytes.len(), MOST_HEAD_BYTES).map(|()| false);
            } else if self.stage == Stage::Head {
                bytes.drain(..self.head_end);
            }
        }
        let is_complete = match self.stage {
            Stage::Sized => bytes.len() >= self.body_end,
            Stage::Chunks => self.read_chunks(bytes)?,
            Stage::Head | Stage::UntilClosed => {
                within(bytes.len() - self.head_end, self.most_body_bytes).map(|()| false)?
            }
        };
        // Whatever follows the response would be taken for the next request's.
        self.is_reusable &= !is_complete || bytes.len() == self.body_end;
        Ok(is_complete)
    }

    /// The server has closed the connection. Says whether that completes the response.
    pub fn note_end(&mut self, bytes: &[u8]) -> bool {
        (self.body_end, self.is_reusable) = (bytes.len(), false);
        self.stage == Stage::UntilClosed
    }

    /// Whether the connection can take another request, once the response is complete.
    pub fn is_reusable(&self) -> bool {
        self.is_reusable
    }

    pub fn finish(self, sender: &'static str, mut bytes: Vec<u8>) -> OutsideResponse {
        bytes.truncate(self.body_end);
        OutsideResponse { sender, status: self.status, bytes, head_end: self.head_end }
    }

    /// Says whether a head is complete. After an interim response, the stage is still `Head`.
    fn read_head(&mut self, bytes: &[u8]) -> Result<bool, &'static str> {
        let mut room = [MaybeUninit::uninit(); MOST_HEADERS];
        let Some((head, length)) = parse(bytes, &mut room)? else { return Ok(false) };
        self.status = head.code.and_then(|code| StatusCode::from_u16(code).ok()).ok_or(MALFORMED)?;
        (self.head_end, self.body_end) = (length, length);
        if self.status.is_informational() {
            return (self.status != StatusCode::SWITCHING_PROTOCOLS).then_some(true).ok_or(MALFORMED);
        }
        let coding = items(head.headers, "transfer-encoding").last();
        let mut lengths = items(head.headers, "content-length").map(number);
        let length = lengths.next().map(|first| first.filter(|_| lengths.all(|it| it == first)).ok_or(MALFORMED));
        self.is_reusable = head.version == Some(1)
            && !(coding.is_some() && length.is_some())
            && !items(head.headers, "connection").any(|option| option.eq_ignore_ascii_case(b"close"));
        self.stage = match (coding, length) {
            _ if self.answers_head_request || matches!(self.status.as_u16(), 204 | 304) => Stage::Sized,
            (Some(coding), _) if coding.eq_ignore_ascii_case(b"chunked") => Stage::Chunks,
            (None, Some(length)) => {
                within(length?, self.most_body_bytes)?;
                self.body_end += length?;
                Stage::Sized
            }
            _ => Stage::UntilClosed,
        };
        Ok(true)
    }

    /// Moves the data of each complete chunk up to the body's end, and drops its framing. Says whether the last has come.
    fn read_chunks(&mut self, bytes: &mut Vec<u8>) -> Result<bool, &'static str> {
        let mut next = self.body_end;
        let is_complete = loop {
            let rest = &bytes[next..];
            rest.first().is_none_or(u8::is_ascii_hexdigit).then_some(()).ok_or(MALFORMED)?;
            let Status::Complete((line, size)) = httparse::parse_chunk_size(rest).map_err(|_| MALFORMED)? else {
                break within(rest.len(), MOST_HEAD_BYTES).map(|()| false)?;
            };
            let size = usize::try_from(size).map_err(|_| TOO_LONG)?;
            within(size, self.most_body_bytes - (self.body_end - self.head_end))?;
            if size == 0 {
                let mut trailers = [httparse::EMPTY_HEADER; MOST_HEADERS];
                match httparse::parse_headers(&rest[line..], &mut trailers).map_err(|_| MALFORMED)? {
                    Status::Complete((length, _)) => next += line + length,
                    Status::Partial => break within(rest.len(), MOST_HEAD_BYTES).map(|()| false)?,
                }
                break true;
            }
            let Some(after) = rest[line..].get(size..).and_then(<[u8]>::first_chunk) else { break false };
            (after == b"\r\n").then_some(()).ok_or(MALFORMED)?;
            bytes.copy_within(next + line..next + line + size, self.body_end);
            (next, self.body_end) = (next + line + size + 2, self.body_end + size);
        };
        bytes.drain(self.body_end..next);
        Ok(is_complete)
    }
}

/// A complete head, and its length.
fn parse<'h, 'b>(
    bytes: &'b [u8],
    room: &'h mut [MaybeUninit<Header<'b>>],
) -> Result<Option<(httparse::Response<'h, 'b>, usize)>, &'static str> {
    let mut head = httparse::Response::new(&mut []);
    match ParserConfig::default().parse_response_with_uninit_headers(&mut head, bytes, room).map_err(|_| MALFORMED)? {
        Status::Complete(length) => Ok(Some((head, length))),
        Status::Partial => Ok(None),
    }
}

/// The comma-separated items of all headers with this name.
fn items<'a>(headers: &'a [Header], name: &'a str) -> impl Iterator<Item = &'a [u8]> {
    let lists = headers.iter().filter(move |header| header.name.eq_ignore_ascii_case(name));
    lists.flat_map(|list| list.value.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii)
}

fn number(digits: &[u8]) -> Option<usize> {
    str::from_utf8(digits).ok().filter(|_| digits.iter().all(u8::is_ascii_digit))?.parse().ok()
}

fn within(bytes: usize, most: usize) -> Result<(), &'static str> {
    (bytes <= most).then_some(()).ok_or(TOO_LONG)
}

impl OutsideResponse {
    /// The final status. Interim responses have been passed over.
    pub fn status(&self) -> StatusCode {
        self.status
    }

    /// The value of the first header with this name, if it is text.
    pub fn header(&self, name: &str) -> Option<&str> {
        let mut room = [MaybeUninit::uninit(); MOST_HEADERS];
        let (head, _) = parse(&self.bytes, &mut room).ok()??;
        str::from_utf8(head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?.value).ok()
    }

    /// The body, as it was sent but for the framing of chunks.
    pub fn body(&self) -> &[u8] {
        &self.bytes[self.head_end..]
    }

    pub(super) fn sender(&self) -> &'static str {
        self.sender
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The body and whether the connection can be used again. The server closes it after `sent`.
    fn read(sent: &str, piece: usize) -> Result<(String, bool), &'static str> {
        let (mut reader, mut bytes, mut is_complete) = (Reader::new(false, 16), vec![], false);
        let mut pieces = sent.as_bytes().chunks(piece);
        while !is_complete && let Some(piece) = pieces.next() {
            bytes.extend_from_slice(piece);
            is_complete = reader.advance(&mut bytes)?;
        }
        (is_complete || reader.note_end(&bytes)).then_some(()).ok_or("cut short")?;
        let is_reusable = reader.is_reusable();
        Ok((String::from_utf8(reader.finish("it", bytes).body().into()).unwrap(), is_reusable))
    }

    const SIZED: &str = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello";
    const CHUNKED: &str =
        "HTTP/1.1 200 OK\r\ntransfer-encoding: Chunked\r\n\r\n2;a=b\r\nhe\r\n3\r\nllo\r\n0\r\nsum: 1\r\n\r\n";

    #[test]
    fn a_response_is_read_alike_however_it_is_cut_into_pieces() {
        for (sent, body, is_reusable) in [
            (SIZED, "hello", true),
            (CHUNKED, "hello", true),
            (&format!("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early\r\nlink: a\r\n\r\n{SIZED}"), "hello", true),
            ("HTTP/1.1 204 No Content\r\n\r\n", "", true),
            ("HTTP/1.1 200 OK\r\n\r\nhello", "hello", false),
            (&SIZED.replace("1.1", "1.0"), "hello", false),
            (&SIZED.replace("OK", "OK\r\nConnection: x, Close"), "hello", false),
            (&CHUNKED.replace("OK", "OK\r\ncontent-length: 2"), "hello", false),
        ] {
            for piece in 1..=sent.len() {
                assert_eq!(read(sent, piece), Ok((body.into(), is_reusable)), "{sent:?} in pieces of {piece}");
            }
        }
    }

    #[test]
    fn a_response_that_is_cut_short_anywhere_is_no_answer() {
        for sent in [SIZED, CHUNKED] {
            (0..sent.len()).for_each(|end| assert_eq!(read(&sent[..end], 7), Err("cut short"), "{:?}", &sent[..end]));
        }
    }

    #[test]
    fn bytes_after_a_response_keep_its_connection_from_being_used_again() {
        for sent in [SIZED, CHUNKED] {
            assert_eq!(read(&format!("{sent}{SIZED}"), 1_000), Ok(("hello".into(), false)));
        }
    }

    #[test]
    fn a_response_with_unsound_framing_or_too_long_a_body_is_refused() {
        for (sent, why) in [
            ("SSH-2.0\r\n".into(), MALFORMED),
            ("HTTP/1.1 101 Switching\r\n\r\n".into(), MALFORMED),
            (SIZED.replace(": 5", ": +5"), MALFORMED),
            (SIZED.replace(": 5", ": 5\r\ncontent-length: 4"), MALFORMED),
            (CHUNKED.replace("\r\nhe", "\r\nhee"), MALFORMED),
            (CHUNKED.replace("\r\n3\r\n", "\r\n\r\n"), MALFORMED),
            (SIZED.replace(": 5", ": 17"), TOO_LONG),
            (CHUNKED.replace("\r\n3\r\n", "\r\nffffffffffffffff\r\n"), TOO_LONG),
            (format!("HTTP/1.1 200 OK\r\n\r\n{}", "z".repeat(17)), TOO_LONG),
            (format!("HTTP/1.1 200 OK\r\nlong: {}", "z".repeat(MOST_HEAD_BYTES)), TOO_LONG),
        ] {
            assert_eq!(read(&sent, 4_096), Err(why), "{sent:.80}");
        }
    }
}
