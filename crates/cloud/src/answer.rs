//! Whether a successful reply is positively the store's answer to the request that was sent.
//!
//! A status of 200 does not show that. S3 sends some errors with it, and a gateway its own pages.
//! The library would take either for an acknowledgement, an object or an empty listing.

use std::collections::BTreeSet;

use http::header::{CONTENT_TYPE, ETAG};
use http::{HeaderMap, Method, StatusCode};
use object_store::client::HttpRequest;
use serde::Deserialize;
use serde::de::DeserializeOwned;

/// The hexadecimal digits of an MD5 digest, which stores imitate even where they compute none.
const E_TAG_DIGITS_MIN: usize = 32;

/// What a request asks of the store.
pub(crate) enum Question {
    Get,
    Put,
    /// One page of the keys that begin with `prefix`.
    List {
        prefix: String,
    },
    /// The keys of a bulk delete.
    Delete(BTreeSet<String>),
    DeleteOne,
    /// The keys for a session with a directory bucket, which the library checks for itself.
    Session,
}

/// A reply that does not answer its request, and so leaves the outcome unknown.
#[derive(Debug, thiserror::Error)]
#[error("a reply with status {} is not the store's answer: {why}", status.as_u16())]
pub(crate) struct NoAnswer {
    pub(crate) status: StatusCode,
    pub(crate) why: &'static str,
}

/// One page of a listing, with its keys as the store gave them.
#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct Page {
    /// The bucket's.
    pub(crate) name: Option<String>,
    prefix: Option<String>,
    pub(crate) is_truncated: bool,
    pub(crate) next_continuation_token: Option<String>,
    key_count: Option<usize>,
    #[serde(default)]
    pub(crate) contents: Vec<Line>,
    #[serde(default)]
    pub(crate) common_prefixes: Vec<Directory>,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct Directory {
    #[serde(default)]
    pub(crate) prefix: String,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct Line {
    pub(crate) key: String,
    pub(crate) size: u64,
}

/// The body of a bulk delete, or of its reply.
#[derive(Deserialize)]
struct Deletion {
    #[serde(rename = "$value", default)]
    objects: Vec<Named>,
}

#[derive(Deserialize)]
enum Named {
    Object(Key),
    Deleted(Key),
    Error(Key),
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Key {
    key: String,
}

impl Page {
    pub(crate) fn new(
        contents: Vec<Line>,
        common_prefixes: Vec<Directory>,
        next: Option<String>,
    ) -> Self {
        let (name, prefix, key_count, is_truncated) = (None, None, None, next.is_some());
        Self {
            name,
            prefix,
            is_truncated,
            next_continuation_token: next,
            key_count,
            contents,
            common_prefixes,
        }
    }
}

/// The value of a parameter in the request's query.
pub(crate) fn parameter(request: &HttpRequest, name: &str) -> Option<String> {
    let mut pairs = form_urlencoded::parse(request.uri().query()?.as_bytes());
    pairs.find(|(key, _)| key == name).map(|(_, value)| value.into_owned())
}

impl Question {
    pub(crate) fn of(request: &HttpRequest) -> Self {
        let query = request.uri().query();
        let parameter = |name| parameter(request, name);
        match *request.method() {
            Method::GET if query.is_none() => Self::Get,
            Method::GET if parameter("list-type").is_some() => {
                Self::List { prefix: parameter("prefix").unwrap_or_default() }
            }
            Method::PUT => Self::Put,
            Method::POST if parameter("delete").is_some() => {
                let keys = request.body().as_bytes().and_then(|body| keys_in("Delete", body));
                Self::Delete(keys.unwrap_or_default())
            }
            Method::DELETE => Self::DeleteOne,
            _ => Self::Session,
        }
    }

    /// Whether [`Self::check`] needs the reply's body. An object's is passed on as it arrives.
    pub(crate) fn needs_body(&self) -> bool {
        !matches!(self, Self::Get)
    }

    /// Gives the page, if that is what was asked for.
    pub(crate) fn check(
        &self,
        status: StatusCode,
        headers: &HeaderMap,
        body: &[u8],
    ) -> Result<Option<Page>, NoAnswer> {
        let mut page = None;
        let flaw = match self {
            _ if status == StatusCode::ACCEPTED => Some("it only promises to act later"),
            Self::Put | Self::DeleteOne if !body.trim_ascii().is_empty() => Some("it has a body"),
            Self::Get | Self::Put => flaw_of_object(headers),
            Self::List { prefix } => {
                page = document("ListBucketResult", body);
                page.as_ref()
                    .map_or(Some("it is not a whole listing"), |it| flaw_of_page(prefix, it))
            }
            Self::Delete(keys) => (keys_in("DeleteResult", body).as_ref() != Some(keys))
                .then_some("it does not report on the keys that were to be deleted"),
            Self::DeleteOne | Self::Session => None,
        };
        flaw.map_or(Ok(page), |why| Err(NoAnswer { status, why }))
    }
}

/// A web server's pages have ETags too. A store's look like digests, or else it is known by the id
/// that it gives to each request.
fn flaw_of_object(headers: &HeaderMap) -> Option<&'static str> {
    let text = |name| headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let digits = text(ETAG).trim_matches('"').bytes().take_while(u8::is_ascii_hexdigit).count();
    if digits < E_TAG_DIGITS_MIN && !headers.contains_key("x-amz-request-id") {
        return Some("it has neither an object's ETag nor a request id");
    }
    // Some stores label even an empty reply as a web page.
    let is_empty = text(http::header::CONTENT_LENGTH) == "0";
    (text(CONTENT_TYPE).starts_with("text/html") && !is_empty).then_some("it is a web page")
}

fn flaw_of_page(prefix: &str, page: &Page) -> Option<&'static str> {
    if page.prefix.as_ref().is_some_and(|listed| listed.trim() != prefix.trim()) {
        Some("it lists another prefix")
    } else if page.is_truncated
        && page.next_continuation_token.as_ref().is_none_or(|it| it.is_empty())
    {
        Some("it is truncated, and does not say where to go on")
    } else if page
        .key_count
        .is_some_and(|count| count > page.contents.len() + page.common_prefixes.len())
    {
        Some("it has fewer keys than it says")
    } else {
        None
    }
}

fn keys_in(root: &str, body: &[u8]) -> Option<BTreeSet<String>> {
    let key = |(Named::Object(named) | Named::Deleted(named) | Named::Error(named))| named.key;
    Some(document::<Deletion>(root, body)?.objects.into_iter().map(key).collect())
}

/// The parser takes no notice of the root element's name.
pub(crate) fn document<T: DeserializeOwned>(root: &str, body: &[u8]) -> Option<T> {
    let text = str::from_utf8(body).ok()?;
    text.trim_end().strip_suffix('>')?.strip_suffix(root)?;
    quick_xml::de::from_str(text).ok()
}
