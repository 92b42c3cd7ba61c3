#!/usr/bin/env bash
# The everyday check, of about three minutes: lints, the tests that need no mount but for the model's, and POSIX on real mounts.
#
#     scripts/check.sh [SUBJECT...]    # also the reproducers of those subjects
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/require.sh
source scripts/isolate.sh

require_for_tests
scripts/lint.sh
cargo build --locked --workspace --all-targets
isolate 20m cargo nextest run --locked --workspace -E 'not (package(=tarn) or package(=tarn-model)) or binary(=posix)'
if (($#)); then
    cargo build --locked --release
    isolate 60m tests/reproducers/run --only unlisted target/release/tarn "$@"
fi
