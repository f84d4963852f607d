//! The messages of the example conversations and of the handshake, and frames that must be refused.

use std::{fs, path::Path};

use serde::{Deserialize, Serialize};
use tidewater_worker_protocol::{Error, Frame, LARGEST_FRAME, LARGEST_HELLO, ToNode, ToWorker, Value, write_frame};

fn decode<'a, Message: Deserialize<'a>>(text: &'a str) -> Result<Message, Error> {
    Frame { id: 1, body: text.as_bytes() }.decode()
}

/// The examples have spaces between items, which a message loses and a value keeps. The comparison is of text, since
/// parsing would round long integers.
fn assert_written_as_read<'a, Message: Deserialize<'a> + Serialize>(text: &'a str) {
    let message: Message = decode(text).unwrap_or_else(|error| panic!("{text}: {error}"));
    let mut bytes = vec![];
    write_frame(&mut bytes, 9, &message).unwrap();
    let (frame, rest) = Frame::split(&bytes, LARGEST_FRAME).unwrap().unwrap();
    let unspaced = |text: &str| text.split_whitespace().collect::<String>();
    assert_eq!((frame.id, unspaced(str::from_utf8(frame.body).unwrap()), rest.len()), (9, unspaced(text), 0));
}

#[test]
fn every_message_of_the_conversations_is_written_as_it_was_read() {
    let (mut sent, mut refused, mut replies) = (0, 0, 0);
    for file in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("conversations")).unwrap() {
        let script = fs::read_to_string(file.unwrap().path()).unwrap().replace("\n ", " ");
        let mut lines = script.lines().peekable();
        while let Some(line) = lines.next() {
            match line.splitn(3, ' ').collect::<Vec<_>>()[..] {
                [">", _, text] if lines.peek() == Some(&"! closed") && text != r#"["bye"]"# => {
                    assert!(decode::<ToWorker>(text).is_err(), "{text}");
                    refused += 1;
                }
                [">", _, text] => {
                    assert_written_as_read::<ToWorker>(text);
                    sent += 1;
                }
                // A wildcard stands for a part of any form.
                ["<", _, text] if !text.contains(r#""*""#) => {
                    assert_written_as_read::<ToNode>(text);
                    replies += 1;
                }
                _ => {}
            }
        }
    }
    assert!(sent > 100 && refused > 1 && replies > 100, "{sent} sent, {refused} refused, {replies} replies");
}

const HELLO: &str = r#"["hello", {"versions": [1], "token": "secret", "sdk": "python/0.1.0", "worker": "5f0c",
    "machine": null, "endpoint": "m0/1", "window": {"requests": 256, "bytes": 16777216}}]"#;

#[test]
fn the_handshake_is_written_as_it_was_read() {
    assert_written_as_read::<ToNode>(HELLO);
    assert_written_as_read::<ToWorker>(r#"["welcome", {"version": 1}]"#);
    assert_written_as_read::<ToWorker>(r#"["refused", "wrong token", true]"#);
    assert_written_as_read::<ToWorker>(r#"["endpoints", [{"name": "m0/1", "address": "10.0.0.2:7300"}]]"#);

    let guide = include_str!("../PROTOCOL.md");
    let (_, manifest) = guide.split_once("### The manifest\n\n```json").unwrap();
    assert_written_as_read::<ToNode>(&format!(r#"["manifest", {}]"#, manifest.split_once("```").unwrap().0));
}

#[test]
fn a_hello_never_shows_its_token() {
    assert!(!format!("{:?}", decode::<ToNode>(HELLO).unwrap()).contains("secret"));
}

#[test]
fn an_answer_of_null_is_told_from_no_answer() {
    let answer_in = |text| match decode(text).unwrap() {
        ToWorker::Step { answer, .. } => answer.map(Value::as_str),
        other => panic!("{other:?}"),
    };
    assert_eq!(answer_in(r#"["step", "s/h", "k", null, {}, 1, null]"#), Some("null"));
    assert_eq!(answer_in(r#"["step", "s/h", "k", null, {}, 1]"#), None);
}

#[test]
fn a_reply_of_another_form_is_refused() {
    for text in [
        "",
        "[]",
        r#"{"done": []}"#,
        r#"["busy"] ["busy"]"#,
        r#"["busy", 1]"#,
        r#"["done", []]"#,
        r#"["done", [["get", "rows"]], 1]"#,
        r#"["done", [["give-back", "beds", null, -1]], 1]"#,
        r#"["done", [["give-back", "beds", null, 9223372036854775808]], 1]"#,
        r#"["done", [["put-back", "seats", null, [4294967296]]], 1]"#,
        r#"["read", [], ["set", "rows", null, 1]]"#,
        r#"["failed", [], {"kind": "terminal", "reason": "no", "later": 1}]"#,
        r#"["decision", [[["sticker", "a", "b"]]]]"#,
        r#"["decision", [[["sleep", 1, 8, 1000]]]]"#,
        r#"["ping", 1]"#,
    ] {
        assert!(matches!(decode::<ToNode>(text), Err(Error::Malformed(_))), "{text}");
    }
}

#[test]
fn a_value_that_some_sdk_could_not_parse_is_refused() {
    let nest = |depth| "[".repeat(depth) + &"]".repeat(depth);
    let is_taken = |value: &str| decode::<ToNode>(&format!(r#"["done", [["set", "t", null, {value}]], 1]"#)).is_ok();
    for value in [&nest(100), &"9".repeat(308), "1e308", r#"{"a": {"a": 1}, "b": "\ud83d\ude00"}"#] {
        assert!(is_taken(value), "{value}");
    }
    for value in [&nest(101), &nest(1 << 20), &"9".repeat(309), "1e309", r#"{"a": 1, "\u0061": 2}"#, r#""\ud800""#] {
        assert!(!is_taken(value), "{value:.120}");
    }
    assert!(Value::new(b"\"\xff\"").is_err());
}

#[test]
fn a_frame_is_given_only_once_it_is_whole() {
    let mut bytes = vec![];
    write_frame(&mut bytes, 1, &ToWorker::Cancel).unwrap();
    assert_eq!(bytes, b"\x0a\0\0\0\x01\0\0\0[\"cancel\"]");
    assert!((0..bytes.len()).all(|end| Frame::split(&bytes[..end], LARGEST_FRAME).unwrap().is_none()));
    write_frame(&mut bytes, u32::MAX, &ToWorker::Bye).unwrap();
    let (_, rest) = Frame::split(&bytes, LARGEST_FRAME).unwrap().unwrap();
    assert_eq!(Frame::split(rest, LARGEST_FRAME).unwrap().unwrap().0.id, u32::MAX);
}

#[test]
fn a_frame_over_the_limit_is_refused_by_its_head_and_is_never_written() {
    let head = (LARGEST_HELLO as u64 + 1).to_le_bytes();
    assert!(matches!(Frame::split(&head, LARGEST_HELLO), Err(Error::TooLong { .. })));

    let (mut bytes, why) = (vec![1, 2], "x".repeat(LARGEST_FRAME));
    assert!(write_frame(&mut bytes, 1, &ToNode::Unfit { why: why.as_str().into() }).is_err());
    assert_eq!(bytes, [1, 2]);
}
