//! What a failed request means. When in doubt the answer is "unknown", which only costs a retry.

use std::error::Error;

use http::StatusCode;
use tarn_store::RequestError;

/// No source has ever given us keys.
#[derive(Clone, Debug, thiserror::Error)]
#[error("no AWS credentials: {0}")]
pub(crate) struct NoCredentials(pub(crate) String);

/// One of Azure's sources of tokens has given none.
#[derive(Clone, Debug, thiserror::Error)]
#[error("no Azure credentials: {why}")]
pub(crate) struct NoToken {
    pub(crate) is_refusal: bool,
    pub(crate) why: String,
}

impl NoToken {
    /// What is behind an `error` of the library's source.
    pub(crate) fn behind(error: &object_store::Error) -> Self {
        let found = causes(error).find_map(|cause| cause.downcast_ref::<Self>()).cloned();
        found.unwrap_or_else(|| Self { is_refusal: false, why: root_cause(error) })
    }
}

/// What Amazon's services call throttling, with whatever status. S3 passes on those of its key service.
const THROTTLING: &[&str] = &[
    "BandwidthLimitExceeded",
    "LimitExceeded",
    "PriorRequestNotComplete",
    "ProvisionedThroughputExceeded",
    "RequestLimitExceeded",
    "RequestThrottled",
    "SlowDown",
    "Throttled",
    "Throttling",
    "TooManyRequests",
];

const CURABLE: &[&str] = &[
    "DependencyTimeout",
    "InternalError",
    "KMSInternal",
    "KeyUnavailable",
    "ServiceUnavailable",
    "RequestExpired",
    "RequestTimeTooSkewed",
    "RequestTimeout",
    "IncompleteBody",
    "BadDigest",
    "XAmzContentSHA256Mismatch",
];

/// A reply from the store that is not a success.
#[derive(Debug, thiserror::Error)]
#[error("{} {code}: {message}", status.as_u16())]
pub(crate) struct Rejection {
    pub(crate) status: StatusCode,
    code: String,
    message: String,
}

impl Rejection {
    pub(crate) fn parse(status: StatusCode, body: &str) -> Self {
        let element = |name: &str| {
            let (_, rest) = body.split_once(&format!("<{name}>"))?;
            Some(rest.split_once('<')?.0.chars().take(200).collect::<String>())
        };
        let reason = || status.canonical_reason().unwrap_or_default().to_owned();
        let is_late = |detail: &String| detail.starts_with("Request date header");
        let message = element("AuthenticationErrorDetail")
            .filter(is_late)
            .or(element("Message"))
            .unwrap_or_else(reason);
        Self {
            status,
            code: element("Code").unwrap_or_default(),
            // Azure's go on, over several lines, to the request's id and what was signed.
            message: message.lines().next().unwrap_or_default().to_owned(),
        }
    }

    /// The rejection behind `error`, if the store answered at all.
    pub(crate) fn behind(error: &object_store::Error) -> Option<&Self> {
        causes(error).find_map(|cause| cause.downcast_ref())
    }

    pub(crate) fn blames_expiry(&self) -> bool {
        matches!(self.code.as_str(), "ExpiredToken" | "TokenRefreshRequired")
    }

    /// Whether other keys might do better.
    pub(crate) fn blames_keys(&self) -> bool {
        self.blames_expiry() || self.disowns_keys() || self.status == StatusCode::FORBIDDEN
    }

    /// Whether it is the keys themselves that are wrong, and not what they were used for.
    fn disowns_keys(&self) -> bool {
        self.status == StatusCode::UNAUTHORIZED
            || matches!(
                self.kind(),
                "InvalidAccessKeyId" | "SignatureDoesNotMatch" | "InvalidToken"
            )
    }

    /// The code, as S3 itself would spell one that it has passed on.
    fn kind(&self) -> &str {
        self.code.trim_start_matches("KMS.").trim_end_matches("Exception")
    }

    fn meaning(&self, bucket: &str) -> RequestError {
        let refused = |why: &str| RequestError::Refused(format!("{why} ({self})"));
        match (self.status.as_u16(), self.code.as_str()) {
            (412, _) | (409, "BlobAlreadyExists") => RequestError::ConditionFailed,
            (409, "ConditionalRequestConflict") => RequestError::Conflict,
            (404, "NoSuchKey" | "BlobNotFound") => RequestError::NotFound,
            (429, _) | (503, "ServerBusy") => RequestError::Throttled,
            _ if THROTTLING.contains(&self.kind()) => RequestError::Throttled,
            (_, "NoSuchBucket") => refused(&format!("the bucket {bucket} does not exist")),
            (_, "ContainerNotFound") => refused(&format!("the container {bucket} does not exist")),
            (403, _) if self.message.starts_with("Request date header") => {
                RequestError::Unknown(self.to_string())
            }
            (_, "InvalidAccessKeyId" | "NotSignedUp") => refused("the access key is not known"),
            (_, "SignatureDoesNotMatch") => refused("the secret key is wrong"),
            (301, _) | (_, "AuthorizationHeaderMalformed") => {
                refused(&format!("the bucket {bucket} is in another region than AWS_REGION"))
            }
            // A token is renewed, a clock is set, and a damaged upload is sent again.
            _ if self.blames_expiry() || CURABLE.contains(&self.kind()) => {
                RequestError::Unknown(self.to_string())
            }
            (401 | 403, _) => refused("these keys are not allowed to do that"),
            (501, _) => refused("the store lacks a feature that is needed"),
            // A 400 or 404 with no code may come from a proxy.
            (400 | 405 | 411 | 413, code) if !code.is_empty() => refused("the request is invalid"),
            _ => RequestError::Unknown(self.to_string()),
        }
    }
}

/// What `error` says about a request to `bucket`.
pub(crate) fn classify(error: &object_store::Error, bucket: &str) -> RequestError {
    if let Some(rejection) = Rejection::behind(error) {
        return rejection.meaning(bucket);
    }
    if let Some(missing) = causes(error).find(|cause| cause.is::<NoCredentials>()) {
        return RequestError::Refused(missing.to_string());
    }
    if let Some(missing) = causes(error).find_map(|cause| cause.downcast_ref::<NoToken>()) {
        let verdict =
            if missing.is_refusal { RequestError::Refused } else { RequestError::Unknown };
        return verdict(missing.to_string());
    }
    let root = root_cause(error);
    // A bulk delete answers 200, and reports each key's failure in its body.
    if root.contains("(code: AccessDenied)") {
        return RequestError::Refused(root);
    }
    // Of Azure's it gives the status, and sees only those that were throttled.
    if THROTTLING.iter().chain(&["503"]).any(|code| root.ends_with(&format!("(code: {code})"))) {
        return RequestError::Throttled;
    }
    if root.contains("UnknownIssuer") {
        return RequestError::Unknown(format!("{root} (to trust a private CA, set AWS_CA_BUNDLE)"));
    }
    RequestError::Unknown(root)
}

/// What went wrong, without the layers of the library that it passed through.
pub(crate) fn root_cause(error: &object_store::Error) -> String {
    causes(error).last().map(ToString::to_string).unwrap_or_default()
}

fn causes<'a>(error: &'a (dyn Error + 'static)) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn meaning(status: u16, code: &str) -> RequestError {
        let body = format!("<Error><Code>{code}</Code><Message>Sorry</Message></Error>");
        Rejection::parse(StatusCode::from_u16(status).unwrap(), &body).meaning("tools")
    }

    #[test]
    fn passing_troubles_are_not_verdicts() {
        for (status, code) in [
            (409, "OperationAborted"),
            (400, "ExpiredToken"),
            (400, "RequestTimeout"),
            (400, "KMS.KMSInternalException"),
            (403, "RequestTimeTooSkewed"),
            (404, ""),
            (500, "InternalError"),
            (503, ""),
        ] {
            assert!(matches!(meaning(status, code), RequestError::Unknown(_)), "{status} {code}");
        }
    }

    #[test]
    fn throttling_is_known_by_its_code_whatever_its_status() {
        for code in ["ThrottlingException", "KMS.ThrottlingException", "TooManyRequestsException"] {
            assert!(matches!(meaning(400, code), RequestError::Throttled), "{code}");
        }
        assert!(matches!(meaning(400, "KMS.DisabledException"), RequestError::Refused(_)));
    }

    #[test]
    fn azures_codes_mean_what_those_of_s3_do() {
        assert!(matches!(meaning(409, "BlobAlreadyExists"), RequestError::ConditionFailed));
        assert!(matches!(meaning(404, "BlobNotFound"), RequestError::NotFound));
        assert!(matches!(meaning(503, "ServerBusy"), RequestError::Throttled));
        assert!(matches!(meaning(500, "OperationTimedOut"), RequestError::Unknown(_)));
        assert!(matches!(meaning(404, "ContainerNotFound"), RequestError::Refused(_)));
    }

    #[test]
    fn a_missing_bucket_is_not_a_missing_object() {
        assert!(matches!(meaning(404, "NoSuchKey"), RequestError::NotFound));
        let RequestError::Refused(why) = meaning(404, "NoSuchBucket") else { panic!() };
        assert_eq!(why, "the bucket tools does not exist (404 NoSuchBucket: Sorry)");
    }
}
