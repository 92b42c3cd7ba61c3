//! What all calls have in common: their keys, their turns and their codes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_api::{Error, Kind};
use tarn_cloud::{Confinement, KEY_VARIABLE, Overreach};
use tonic::{Code, Response, Status};

pub(crate) type Variables = BTreeMap<String, String>;
pub(crate) type Answer<T> = Result<Response<T>, Status>;

pub(crate) struct Calls {
    confinement: Confinement,
    /// What the calls that are under way are about.
    subjects: Mutex<BTreeSet<String>>,
}

impl Calls {
    pub(crate) fn new(confinement: Confinement) -> Self {
        Self { confinement, subjects: Mutex::default() }
    }

    /// The environment of a command or a daemon that works with `secrets`.
    pub(crate) fn variables(&self, secrets: Variables) -> Result<Variables, Status> {
        // A secret that was made with `echo` or from a file ends in a newline.
        let secrets: Variables =
            secrets.into_iter().map(|(name, value)| (name, value.trim().to_owned())).collect();
        self.confinement.admit(secrets).map_err(|overreach| {
            Status::invalid_argument(match overreach {
                Overreach::Setting(name) if name.starts_with(KEY_VARIABLE) => {
                    format!("a secret may not set {name}; put the key itself in {KEY_VARIABLE}")
                }
                Overreach::Setting(name) => format!(
                    "a secret may not set {name}; the way to the store is set in the driver's environment"
                ),
                Overreach::NoKeys => {
                    "the call needs a secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or with AZURE_STORAGE_KEY or AZURE_STORAGE_SAS_TOKEN".into()
                }
            })
        })
    }

    /// Does `work` on a thread, unless another call about `subject` is under way. It keeps the subject until it has
    /// ended, even if its caller gives up, so that a repeat cannot overtake it.
    pub(crate) async fn alone<T: Send + 'static>(
        self: &Arc<Self>,
        call: &'static str,
        subject: String,
        work: impl FnOnce() -> Result<T, Status> + Send + 'static,
    ) -> Answer<T> {
        if !self.subjects.lock().insert(subject.clone()) {
            return Err(Status::aborted(format!("another call about {subject:?} is under way")));
        }
        let calls = self.clone();
        let working = tokio::task::spawn_blocking(move || {
            let outcome = work();
            calls.end(call, &subject, outcome.as_ref().err());
            outcome.map(Response::new)
        });
        working.await.map_err(|error| Status::internal(error.to_string()))?
    }

    fn end(&self, call: &str, subject: &str, failure: Option<&Status>) {
        self.subjects.lock().remove(subject);
        match failure {
            Some(it) => tracing::warn!(subject, code = ?it.code(), why = it.message(), "{call}"),
            None => tracing::debug!(subject, "{call}"),
        }
    }
}

/// A failure of the agent or of a command, as the specification has it.
pub(crate) fn status(Error { kind, message, hints }: Error) -> Status {
    let code = match kind {
        Kind::Absent => Code::NotFound,
        Kind::Exists => Code::AlreadyExists,
        Kind::Refused => Code::PermissionDenied,
        Kind::Busy | Kind::Conflict => Code::FailedPrecondition,
        Kind::Unreachable => Code::Unavailable,
        Kind::Other => Code::Internal,
    };
    Status::new(code, [vec![message], hints].concat().join("\nHint: "))
}

/// Gives `None` in place of a failure with this `code`, which shows that an earlier call has done the work.
pub(crate) fn unless<T>(code: Code, outcome: Result<T, Status>) -> Result<Option<T>, Status> {
    outcome.map(Some).or_else(|status| if status.code() == code { Ok(None) } else { Err(status) })
}

/// The protocol cannot tell a field that is empty from one that is missing.
pub(crate) fn required<'a>(field: &str, value: &'a str) -> Result<&'a str, Status> {
    if value.is_empty() { Err(missing(field)) } else { Ok(value) }
}

pub(crate) fn missing(field: &str) -> Status {
    Status::invalid_argument(format!("{field} is missing"))
}

/// The protocol's counts are signed.
pub(crate) fn signed(count: u64) -> i64 {
    count.try_into().unwrap_or(i64::MAX)
}
