//! Why an operation on the store was given up.

/// Why an operation was given up.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// There is no such object.
    #[error("object {0} is missing")]
    NotFound(String),
    /// Wrong keys, no permission or no such bucket.
    #[error("the store refused: {0}")]
    Refused(String),
    /// Patience ran out. A write may have landed, or may still land.
    #[error("the store is not answering: {0}")]
    Unavailable(String),
    /// The volume's fast log could not be reached, to begin it or to find out whether it is whole.
    #[error("the fast log at {url} cannot be used: {why}")]
    Log {
        /// Where it is.
        url: String,
        /// What went wrong.
        why: String,
        /// Whether its store answered, and refused.
        is_refusal: bool,
    },
    /// The volume has been copied to a store that fails the probe, or its endpoint leads to one.
    #[error("{0}, so writing there could lose files")]
    Unsafe(String),
    /// The bucket at this URL answers, but does not have the volume's fast log.
    #[error("the fast log is missing from {0}")]
    LogLost(String),
}
