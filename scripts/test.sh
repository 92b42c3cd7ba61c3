#!/usr/bin/env bash
# Runs all that CI runs, having installed what they need. Real mounts need root, or sudo.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/require.sh
source scripts/isolate.sh

step() { printf '\n== %s (at %d s)\n' "$1" "$SECONDS"; }

step "Tools"
require_for_tests

step "Lints and builds"
# The release build has a directory of its own, and so goes on beside the rest.
cargo build --locked --release &
release=$!
scripts/lint.sh
cargo build --locked --workspace --all-targets
wait "$release"

step "Tests"
isolate 45m cargo nextest run --locked --workspace
cargo test --locked --workspace --doc --quiet

step "Reproducers"
# Many are races, and were tuned on a release build.
# Fewer run at once on fewer cores, and each still has its own time limit.
isolate "$(($(nproc) >= 32 ? 60 : 60 * 32 / $(nproc)))m" tests/reproducers/run --only unlisted target/release/tarn

step "Promises, under load and faults"
checker=(target/debug/tarn-checker run --tarn target/debug/tarn)
if (($(nproc) >= 16)); then
    isolate 15m "${checker[@]}"
else
    # Side by side they would starve each other, which is not the fault that they are about.
    for scenario in calm kills zombie pauses cuts store damage readers variety flags handovers imports blackouts batches logs stalls fast-log runs tables history upgrades replacements; do
        isolate 10m "${checker[@]}" --mounts 4 "$scenario"
    done
fi

step "All passed"
