//! A reply that is not positively the store's answer to its request leaves the outcome unknown.

use tarn_cloud::{CloudBackend, StoreConfig};
use tarn_store::RequestError::{Refused, Unknown};
use tarn_store::{Backend, Condition};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

const DIGEST: &str = "ETag: \"0123456789abcdef0123456789abcdef\"\r\n";
const PAGE_TAG: &str = "ETag: \"5f3a1c2b-9\"\r\n";
const ERROR: &str = "<Error><Code>InternalError</Code><Message>Try again</Message></Error>";

fn reply(status: u16, headers: &str, body: &str) -> String {
    let always = "Connection: close\r\nLast-Modified: Mon, 01 Jan 2024 00:00:00 GMT\r\n";
    let length = body.len();
    format!("HTTP/1.1 {status} Hm\r\n{always}{headers}Content-Length: {length}\r\n\r\n{body}")
}

/// A client of a server that gives these replies in turn, and the last from then on.
async fn answered(replies: &[String]) -> CloudBackend {
    answered_for("s3://bucket/v", "false", replies).await
}

async fn answered_for(url: &str, is_virtual_hosted: &str, replies: &[String]) -> CloudBackend {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let replies = replies.to_vec();
    tokio::spawn(async move {
        for reply in replies.iter().chain(replies.last().into_iter().cycle()) {
            let (mut stream, _) = listener.accept().await.unwrap();
            let _ = stream.read(&mut [0; 4096]).await;
            let _ = stream.write_all(reply.as_bytes()).await;
            let _ = stream.read_to_end(&mut Vec::new()).await;
        }
    });
    let config = StoreConfig::from_variables([
        ("AWS_ENDPOINT_URL", endpoint.as_str()),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", is_virtual_hosted),
        ("AWS_ACCESS_KEY_ID", "tarn"),
        ("AWS_SECRET_ACCESS_KEY", "tarn-secret"),
    ]);
    CloudBackend::new(&url.parse().unwrap(), &config).unwrap()
}

/// The host `127.0.0.1` could be that of the bucket `127`, or of `127.0`.
#[tokio::test]
async fn a_virtual_hosted_endpoint_does_not_pass_for_a_bucket_with_a_shorter_name() {
    let put_where_listings_name = async |bucket: &str| {
        let page = format!(
            "<ListBucketResult><Name>{bucket}</Name><IsTruncated>false</IsTruncated></ListBucketResult>"
        );
        let replies = [reply(200, "", &page), reply(200, DIGEST, "")];
        let backend = answered_for("s3://127/v", "true", &replies).await;
        backend.put("key", "body".into(), Condition::Absent).await
    };
    put_where_listings_name("127").await.unwrap();
    let outcome = put_where_listings_name("127.0").await;
    assert!(matches!(&outcome, Err(Refused(why)) if why.contains("does not name the bucket 127;")));
}

#[tokio::test]
async fn only_an_acknowledgement_confirms_a_write() {
    let put = async |replies: &[String]| {
        answered(replies).await.put("key", "body".into(), Condition::Absent).await
    };
    put(&[reply(200, DIGEST, "")]).await.unwrap();
    put(&[reply(200, "ETag: \"1\"\r\nx-amz-request-id: 7\r\n", "")]).await.unwrap();
    let redirects =
        [301, 302, 303, 307, 308].map(|status| reply(status, "Location: /page\r\n", ""));
    for redirect in redirects {
        assert!(put(&[redirect.clone(), reply(200, DIGEST, "")]).await.is_err(), "{redirect}");
    }
    for other in [
        reply(200, DIGEST, "Back soon"),
        reply(200, DIGEST, ERROR),
        reply(200, PAGE_TAG, ""),
        reply(200, "", ""),
        reply(202, DIGEST, ""),
    ] {
        assert!(matches!(put(std::slice::from_ref(&other)).await, Err(Unknown(_))), "{other}");
    }
}

#[tokio::test]
async fn a_page_is_no_object_and_a_lost_body_is_no_seal() {
    let get = async |replies: &[String]| answered(replies).await.get("key", None).await;
    assert_eq!(get(&[reply(200, DIGEST, "body")]).await.unwrap().bytes, "body");
    assert_eq!(get(&[reply(200, DIGEST, ""), reply(416, "", "")]).await.unwrap().bytes, "");
    let first_byte = reply(206, &format!("{DIGEST}Content-Range: bytes 0-0/4\r\n"), "b");
    let missing = reply(404, "", "<Error><Code>NoSuchKey</Code></Error>");
    for replies in [
        &[reply(200, PAGE_TAG, "Back soon")][..],
        &[reply(200, PAGE_TAG, "")],
        &[reply(200, &format!("{DIGEST}Content-Type: text/html\r\n"), "Back soon")],
        &[reply(200, DIGEST, "")],
        &[reply(200, DIGEST, ""), first_byte],
        &[reply(302, "Location: /elsewhere\r\n", ""), missing],
        &[reply(404, "", "<html>Not Found</html>")],
    ] {
        assert!(matches!(get(replies).await, Err(Unknown(_))), "{replies:?}");
    }
}

#[tokio::test]
async fn every_page_of_a_listing_must_be_whole() {
    let page = |rest: &str| format!("<ListBucketResult>{rest}</ListBucketResult>");
    let first = page(
        "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken><Contents>\
         <Key>v/pin/a</Key><Size>1</Size><LastModified>2024-01-01T00:00:00Z</LastModified></Contents>",
    );
    let list = async |pages: &[&str]| {
        let replies: Vec<_> = pages.iter().map(|page| reply(200, "", page)).collect();
        answered(&replies).await.list("pin", None).await
    };
    let last = page("<Prefix>v/pin/</Prefix><IsTruncated>false</IsTruncated>");
    assert_eq!(list(&[&first, &last]).await.unwrap().len(), 1);
    for other in [
        "",
        ERROR,
        "<html><body>Back soon</body></html>",
        "<ListBucketResult><IsTruncated>false</IsTruncated>",
        "<ListVersionsResult><IsTruncated>false</IsTruncated></ListVersionsResult>",
        &page(""),
        &page("<IsTruncated>true</IsTruncated>"),
        &page("<IsTruncated>true</IsTruncated><NextContinuationToken/>"),
        &page("<IsTruncated>false</IsTruncated><KeyCount>1</KeyCount>"),
        &page("<IsTruncated>false</IsTruncated><Prefix>w/pin/</Prefix>"),
    ] {
        assert!(matches!(list(&[other]).await, Err(Unknown(_))), "{other}");
        assert!(matches!(list(&[&first, other]).await, Err(Unknown(_))), "{other}");
    }
}

#[tokio::test]
async fn a_stray_key_neither_spoils_a_listing_nor_passes_for_another() {
    let line = |key| {
        format!(
            "<Contents><Key>v/{key}</Key><Size>1</Size><LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"
        )
    };
    let lines =
        ["", "a//b", "a/../b", "a/./b", "bell&#7;", "head", "pack/1/", "space "].map(line).concat();
    let page =
        format!("<ListBucketResult><IsTruncated>false</IsTruncated>{lines}</ListBucketResult>");
    let listing = answered(&[reply(200, "", &page)]).await.list("", None).await.unwrap();
    assert_eq!(Vec::from_iter(listing.iter().map(|it| it.key.as_str())), ["head", "space "]);
}

#[tokio::test]
async fn a_deletion_must_report_on_its_own_keys() {
    let delete = async |report: &str| {
        let replies = [reply(200, "", &format!("<DeleteResult>{report}</DeleteResult>"))];
        answered(&replies).await.delete(&["a".to_owned(), "b".to_owned()]).await
    };
    let one = "<Deleted><Key>v/a</Key></Deleted>";
    delete(&format!("{one}<Deleted><Key>v/b</Key></Deleted>")).await.unwrap();
    let stranger = "<Error><Key>w</Key><Code>InternalError</Code><Message>No</Message></Error>";
    for report in ["", one, stranger] {
        assert!(matches!(delete(report).await, Err(Unknown(_))), "{report}");
    }
}
