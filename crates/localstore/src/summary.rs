//! A first look at a request.

use http::header::{AUTHORIZATION, IF_MATCH, IF_NONE_MATCH};
use http::{Method, request};
use percent_encoding::percent_decode_str;

/// The access key that may only read.
pub(crate) const READER: &str = "reader";
const KEY: &str = "<Key>";

/// The kinds of request that are counted apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verb {
    Get,
    Head,
    Put,
    List,
    Delete,
    Other,
}

impl Verb {
    pub(crate) fn is_write(self) -> bool {
        matches!(self, Self::Put | Self::Delete)
    }
}

/// What limits, faults and counters need to know of a request, before it is properly parsed.
#[derive(Debug)]
pub(crate) struct Summary {
    pub(crate) verb: Verb,
    /// The bucket and the first directories of the key.
    pub(crate) prefix: String,
    /// How many requests it counts as against a limit: one for each key of a bulk delete.
    pub(crate) weight: u32,
    pub(crate) is_conditional: bool,
    pub(crate) is_from_reader: bool,
}

impl Summary {
    pub(crate) fn of(request: &request::Parts, body: &[u8], prefix_depth: usize) -> Self {
        let path = percent_decode_str(request.uri.path()).decode_utf8_lossy();
        let path = path.trim_start_matches('/');
        let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
        let parameter = |name: &str| {
            form_urlencoded::parse(request.uri.query()?.as_bytes())
                .find_map(|(found, value)| (found == name).then(|| value.into_owned()))
        };
        let (verb, key) = match (&request.method, key) {
            (&Method::GET, "") if !bucket.is_empty() && parameter("location").is_none() => {
                (Verb::List, parameter("prefix").unwrap_or_default())
            }
            (&Method::POST, "") => (Verb::Delete, first_key(body).unwrap_or_default().to_owned()),
            (_, "") => (Verb::Other, String::new()),
            (&Method::GET, _) => (Verb::Get, key.to_owned()),
            (&Method::HEAD, _) => (Verb::Head, key.to_owned()),
            (&Method::DELETE, _) => (Verb::Delete, key.to_owned()),
            _ => (Verb::Put, key.to_owned()),
        };
        let prefix = match key.match_indices('/').take(prefix_depth).last() {
            Some((end, _)) => format!("{bucket}/{}", &key[..end]),
            None => bucket.to_owned(),
        };
        let is_conditional = verb.is_write()
            && [IF_MATCH, IF_NONE_MATCH].iter().any(|name| request.headers.contains_key(name));
        let keys = || body.windows(KEY.len()).filter(|it| *it == KEY.as_bytes()).count() as u32;
        let weight = if verb == Verb::Delete { keys().max(1) } else { 1 };
        let is_from_reader = access_key(request) == Some(READER);
        Self { verb, prefix, weight, is_conditional, is_from_reader }
    }
}

fn access_key(request: &request::Parts) -> Option<&str> {
    let signature = request.headers.get(AUTHORIZATION)?.to_str().ok()?;
    Some(signature.split_once("Credential=")?.1.split_once('/')?.0)
}

/// The first key that a bulk delete names.
fn first_key(body: &[u8]) -> Option<&str> {
    Some(str::from_utf8(body).ok()?.split_once(KEY)?.1.split_once('<')?.0)
}
