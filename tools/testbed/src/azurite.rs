//! Azurite in place of `tarn store`, for tests that are built with `TARN_TEST_AZURITE` set, as by `scripts/test-stores.sh`.

use std::process::Command;

pub(crate) const IS_USED: bool = option_env!("TARN_TEST_AZURITE").is_some();

pub(crate) fn command() -> Command {
    let mut command =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/azurite.sh"));
    command.args(["127.0.0.1", "0", "bucket"]);
    command
}

pub(crate) fn variables(endpoint: &str) -> [(&str, &str); 4] {
    [
        ("AZURE_STORAGE_ENDPOINT", endpoint),
        ("AZURE_STORAGE_ACCOUNT", "tarn"),
        ("AZURE_STORAGE_KEY", "dGFybi1zZWNyZXQ="),
        ("AZURE_ALLOW_HTTP", "true"),
    ]
}
