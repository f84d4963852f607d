//! A prefix in a bucket of S3-compatible storage.
//!
//! The library only signs URLs. The endpoint has no default and the keys come from the environment, so no other address is
//! ever asked, such as a cloud's metadata service.

use std::{collections::BTreeSet, io, thread, time::Duration};

use base64::prelude::{BASE64_STANDARD, Engine};
use md5::{Digest, Md5};
use rusty_s3::{Credentials, S3Action, UrlStyle, actions::ListObjectsV2};
use ureq::{
    Agent,
    http::{Request, StatusCode},
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
/// Between the tries of a request that fails for a reason that may pass.
const PAUSES_MS: [u64; 5] = [100, 400, 1_500, 3_000, 5_000];
/// The client errors that another try may cure: a stalled or corrupted upload, and a race with another request.
const PASSING_CODES: [&str; 5] =
    ["RequestTimeout", "BadDigest", "IncompleteBody", "ConditionalRequestConflict", "OperationAborted"];
/// Google Cloud Storage lists in the first XML namespace, and the library reads only the second.
const NAMESPACES: [&str; 2] = ["http://doc.s3.amazonaws.com/2006-03-01", "http://s3.amazonaws.com/doc/2006-03-01/"];

#[derive(Clone, Debug, clap::Args)]
#[cfg_attr(test, derive(Default))]
pub struct S3Args {
    /// The server of an s3:// backup, such as `https://s3.eu-west-1.amazonaws.com`. The keys are read from
    /// AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN
    #[arg(long, env = "AWS_ENDPOINT_URL")]
    s3_endpoint: Option<String>,
    /// The bucket's region
    #[arg(long, env = "AWS_REGION", default_value = "us-east-1")]
    s3_region: String,
}

pub struct Bucket {
    bucket: rusty_s3::Bucket,
    /// It ends in a slash.
    prefix: String,
    keys: Credentials,
    agent: Agent,
}

impl Bucket {
    /// `address` is `BUCKET/PREFIX`.
    pub fn new(address: &str, args: &S3Args) -> io::Result<Bucket> {
        let is_sound = |address: &&str| address.split('/').all(|part| !matches!(part, "" | "." | ".."));
        let parts = Some(address.trim_end_matches('/')).filter(is_sound).and_then(|it| it.split_once('/'));
        let (name, prefix) = parts.ok_or_else(|| io::Error::other("write it as s3://BUCKET/NAME"))?;
        let endpoint = args.s3_endpoint.as_deref();
        let endpoint = endpoint.ok_or_else(|| io::Error::other("give --s3-endpoint, or set AWS_ENDPOINT_URL"))?;
        let at = |url| rusty_s3::Bucket::new(url, UrlStyle::Path, name.to_owned(), args.s3_region.clone()).ok();
        let bucket = endpoint.parse().ok().and_then(at);
        let bucket = bucket.ok_or_else(|| io::Error::other("its endpoint is not an http:// or https:// URL"))?;
        let keys = Credentials::from_env();
        let keys = keys.ok_or_else(|| io::Error::other("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"))?;
        Ok(Bucket { bucket, prefix: format!("{prefix}/"), keys, agent: crate::outbound::agent(REQUEST_TIMEOUT, None) })
    }

    pub fn list(&self) -> io::Result<BTreeSet<String>> {
        let (mut names, mut action) = (BTreeSet::new(), self.bucket.list_objects_v2(Some(&self.keys)));
        action.with_prefix(&self.prefix);
        loop {
            let page =
                String::from_utf8_lossy(&self.send(action.clone(), &[])?).replacen(NAMESPACES[0], NAMESPACES[1], 1);
            let page = ListObjectsV2::parse_response(&page)
                .map_err(|error| io::Error::other(format!("the answer is not an S3 listing: {error}")))?;
            let listed = page.contents.iter().filter_map(|object| object.key.strip_prefix(&self.prefix));
            // A console stands for an empty folder by an object with the prefix as its key.
            names.extend(listed.filter(|name| !name.is_empty()).map(String::from));
            match page.next_continuation_token {
                Some(token) => action.with_continuation_token(token),
                None => return Ok(names),
            }
        }
    }

    pub fn get(&self, name: &str) -> io::Result<Vec<u8>> {
        self.send(self.bucket.get_object(Some(&self.keys), &self.key(name)), &[])
    }

    pub fn put(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        self.put_with(name, None, contents).map(drop)
    }

    /// Fails if the object exists with other contents. With these, it is from an attempt whose answer was lost.
    pub fn put_new(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        match self.put_with(name, Some(("if-none-match", "*")), contents) {
            Err(why) if why.kind() == io::ErrorKind::AlreadyExists && self.get(name)? == contents => Ok(()),
            put => put.map(drop),
        }
    }

    /// The server makes the copy.
    pub fn copy_from(&self, source: &Bucket, name: &str) -> io::Result<()> {
        let source = source.bucket.object_url(&source.key(name));
        let answer = self.put_with(name, Some(("x-amz-copy-source", source.path())), &[])?;
        // A copy that fails after it has begun still has the status 200.
        let is_done = String::from_utf8_lossy(&answer).contains("<CopyObjectResult");
        if is_done { Ok(()) } else { Err(refusal(StatusCode::OK, &answer)) }
    }

    pub fn delete(&self, name: &str) -> io::Result<()> {
        self.send(self.bucket.delete_object(Some(&self.keys), &self.key(name)), &[]).map(drop)
    }

    /// A signed URL does not cover the body, so the server is given a digest to check it by.
    fn put_with(&self, name: &str, header: Option<(&str, &str)>, contents: &[u8]) -> io::Result<Vec<u8>> {
        let key = self.key(name);
        let mut action = self.bucket.put_object(Some(&self.keys), &key);
        header.into_iter().for_each(|(header, value)| action.headers_mut().insert(header, value));
        if !contents.is_empty() {
            action.headers_mut().insert("content-md5", BASE64_STANDARD.encode(Md5::digest(contents)));
        }
        self.send(action, contents)
    }

    fn key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    fn send<'a, Action: S3Action<'a>>(&self, mut action: Action, body: &[u8]) -> io::Result<Vec<u8>> {
        let mut pauses = PAUSES_MS.into_iter();
        loop {
            let failure = match self.send_once(&mut action, body) {
                Ok((status, answer)) if status.is_success() => return Ok(answer),
                Ok((status, answer)) if may_pass(status, &answer) => refusal(status, &answer),
                Ok((status, answer)) => return Err(refusal(status, &answer)),
                Err(error) => io::Error::other(format!("{} does not answer: {error}", self.bucket.base_url())),
            };
            thread::sleep(Duration::from_millis(pauses.next().ok_or(failure)?));
        }
    }

    fn send_once<'a, Action: S3Action<'a>>(
        &self,
        action: &mut Action,
        body: &[u8],
    ) -> Result<(StatusCode, Vec<u8>), ureq::Error> {
        let request = Request::builder().method(Action::METHOD.to_str()).uri(action.sign(REQUEST_TIMEOUT).as_str());
        let request = action.headers_mut().iter().fold(request, |request, (name, value)| request.header(name, value));
        let mut response = self.agent.run(request.body(body)?)?;
        Ok((response.status(), response.body_mut().with_config().limit(u64::MAX).read_to_vec()?))
    }
}

fn may_pass(status: StatusCode, answer: &[u8]) -> bool {
    status.is_server_error()
        || matches!(status, StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS)
        || PASSING_CODES.contains(&text_after("<Code>", &String::from_utf8_lossy(answer)))
}

fn text_after<'a>(tag: &str, answer: &'a str) -> &'a str {
    answer.split_once(tag).and_then(|(_, rest)| rest.split('<').next()).unwrap_or_default()
}

/// The rest of the answer is left out, since it may repeat the signed request with its session token.
fn refusal(status: StatusCode, answer: &[u8]) -> io::Error {
    let answer = String::from_utf8_lossy(answer);
    let field = |tag| text_after(tag, &answer);
    let kind = match field("<Code>") {
        "NoSuchKey" => io::ErrorKind::NotFound,
        _ if status == StatusCode::PRECONDITION_FAILED => io::ErrorKind::AlreadyExists,
        _ => io::ErrorKind::Other,
    };
    io::Error::new(kind, format!("the server answers {status}. {} {}", field("<Code>"), field("<Message>")).trim_end())
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
    };

    use super::*;

    /// A bucket that refuses every put because the object exists, and gives `stored` for every get.
    fn bucket_that_has(stored: &'static str) -> Bucket {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        thread::spawn(move || {
            for mut stream in listener.incoming().map(Result::unwrap) {
                let mut request = String::new();
                BufReader::new(&stream).read_line(&mut request).unwrap();
                let (status, body) = if request.starts_with("PUT") { (412, "") } else { (200, stored) };
                let head = format!("HTTP/1.1 {status} -\r\nconnection: close\r\ncontent-length: {}", body.len());
                write!(stream, "{head}\r\n\r\n{body}").unwrap();
                _ = io::copy(&mut stream, &mut io::sink());
            }
        });
        let bucket = rusty_s3::Bucket::new(url, UrlStyle::Path, "bucket", "region").unwrap();
        let (keys, agent) = (Credentials::new("key", "secret"), crate::outbound::agent(REQUEST_TIMEOUT, None));
        Bucket { bucket, prefix: "backup/".into(), keys, agent }
    }

    #[test]
    fn a_new_object_that_exists_already_counts_as_put_only_if_its_contents_are_the_same() {
        bucket_that_has("ours").put_new("manifest.json", b"ours").unwrap();
        let refused = bucket_that_has("theirs").put_new("manifest.json", b"ours").unwrap_err();
        assert_eq!(refused.kind(), io::ErrorKind::AlreadyExists);
    }
}
