//! Whether a successful reply is positively Azure's answer to the request that was sent. [`crate::answer`] says why.

use http::header::ETAG;
use http::{HeaderMap, Method, StatusCode};
use object_store::client::HttpRequest;
use serde::Deserialize;

use crate::answer::{Directory, Line, Page, document, parameter};

/// What a request asks of the store.
pub(crate) enum Question {
    Get,
    Put,
    /// One page of the keys that begin with this.
    List(String),
    /// A batch of this many deletions.
    Delete(usize),
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Enumeration {
    prefix: Option<String>,
    blobs: Blobs,
    next_marker: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Blobs {
    #[serde(default)]
    blob: Vec<Blob>,
    #[serde(default)]
    blob_prefix: Vec<Named>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Named {
    name: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Blob {
    name: String,
    properties: Properties,
}

#[derive(Deserialize)]
struct Properties {
    #[serde(rename = "Content-Length")]
    size: u64,
}

impl Question {
    /// `None` for a request that is not for the store, and so is for a token.
    pub(crate) fn of(request: &HttpRequest) -> Option<Self> {
        request.headers().get("x-ms-version")?;
        Some(match (request.method(), parameter(request, "comp").is_some()) {
            (&Method::PUT, _) => Self::Put,
            (&Method::POST, _) => {
                Self::Delete(lines_after("DELETE ", request.body().as_bytes()?).len())
            }
            (_, true) => Self::List(parameter(request, "prefix").unwrap_or_default()),
            (_, false) => Self::Get,
        })
    }

    /// Gives the page, if that is what was asked for, or else what is wrong with the reply.
    pub(crate) fn check(
        &self,
        status: StatusCode,
        headers: &HeaderMap,
        body: &[u8],
    ) -> Result<Option<Page>, &'static str> {
        let require = |holds: bool, flaw| if holds { Ok(None) } else { Err(flaw) };
        require(headers.contains_key("x-ms-request-id"), "it has no request id")?;
        match self {
            Self::Get => require(headers.contains_key(ETAG), "it has no ETag"),
            Self::Put => require(
                status == StatusCode::CREATED && body.is_empty(),
                "it does not say that the blob was made",
            ),
            Self::List(prefix) => {
                let listed: Enumeration =
                    document("EnumerationResults", body).ok_or("it is not a whole listing")?;
                require(
                    listed.prefix.as_deref().unwrap_or_default().trim() == prefix.trim(),
                    "it lists another prefix",
                )?;
                let Enumeration { blobs: Blobs { blob, blob_prefix }, next_marker, .. } = listed;
                let lines =
                    blob.into_iter().map(|it| Line { key: it.name, size: it.properties.size });
                let directories = blob_prefix.into_iter().map(|it| Directory { prefix: it.name });
                Ok(Some(Page::new(
                    lines.collect(),
                    directories.collect(),
                    next_marker.filter(|it| !it.is_empty()),
                )))
            }
            // The library takes a blob of which nothing is said for deleted.
            Self::Delete(count) => {
                let mut ids = Vec::from_iter(
                    lines_after("Content-ID: ", body).iter().map(|it| it.parse().ok()),
                );
                ids.sort();
                require(
                    ids.into_iter().eq((0..*count).map(Some)),
                    "it does not report on the blobs that were to be deleted",
                )
            }
        }
    }
}

/// The first deletion in the reply to a batch that has left its blob, as a status and the rest of the reply.
/// Those that were only throttled are left for the library to report one by one, so that no other is sent again.
pub(crate) fn failure_in_batch(body: &[u8]) -> Option<(StatusCode, &str)> {
    str::from_utf8(body).ok()?.split("\nHTTP/1.1 ").skip(1).find_map(|part| {
        let status: StatusCode = part.get(..3)?.parse().ok()?;
        let is_gone =
            status.is_success() || status == StatusCode::NOT_FOUND && part.contains("BlobNotFound");
        let is_throttled = status == StatusCode::SERVICE_UNAVAILABLE && part.contains("ServerBusy");
        (!is_gone && !is_throttled).then_some((status, part))
    })
}

/// The rest of each line that begins with `start`.
fn lines_after<'a>(start: &str, body: &'a [u8]) -> Vec<&'a str> {
    let rest = |line: &'a str| {
        line.split_at_checked(start.len()).filter(|it| it.0.eq_ignore_ascii_case(start))
    };
    str::from_utf8(body)
        .unwrap_or_default()
        .lines()
        .filter_map(rest)
        .map(|it| it.1.trim())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn from_azure() -> HeaderMap {
        HeaderMap::from_iter([("x-ms-request-id".parse().unwrap(), "1".parse().unwrap())])
    }

    #[test]
    fn a_gateways_page_and_a_partial_reply_are_no_answers() {
        let check = |question: Question, status, body: &str| {
            question.check(StatusCode::from_u16(status).unwrap(), &from_azure(), body.as_bytes())
        };
        assert!(check(Question::Put, 201, "").is_ok() && check(Question::Put, 200, "").is_err());
        assert!(Question::Put.check(StatusCode::CREATED, &HeaderMap::new(), b"").is_err());
        let listing = "<EnumerationResults><Prefix>v/</Prefix><Blobs><Blob><Name>v/a</Name><Properties><Content-Length>3\
            </Content-Length></Properties></Blob><BlobPrefix><Name>v/b/</Name></BlobPrefix><Blob><Name Encoded=\"true\">v/%01</Name>\
            <Properties><Content-Length>0</Content-Length></Properties></Blob></Blobs><NextMarker>2</NextMarker></EnumerationResults>";
        let page = check(Question::List("v/".into()), 200, listing).unwrap().unwrap();
        assert_eq!(
            (page.contents.len(), page.common_prefixes.len(), page.is_truncated),
            (2, 1, true)
        );
        assert!(check(Question::List("w/".into()), 200, listing).is_err());
        assert!(check(Question::List("v/".into()), 200, &listing[..listing.len() - 30]).is_err());

        let batch = "Content-ID: 1\r\n\r\nHTTP/1.1 404 No\r\n<Code>BlobNotFound</Code>\r\nContent-ID: 0\r\n\r\nHTTP/1.1 202 Accepted\r\n";
        assert!(
            check(Question::Delete(2), 202, batch).is_ok()
                && check(Question::Delete(3), 202, batch).is_err()
        );
        assert!(failure_in_batch(batch.as_bytes()).is_none());
        assert_eq!(failure_in_batch(batch.replace("202", "503").as_bytes()).unwrap().0, 503);
        assert!(
            failure_in_batch(batch.replace("202 Accepted", "503 ServerBusy").as_bytes()).is_none()
        );
    }
}
