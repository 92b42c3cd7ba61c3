#!/usr/bin/env bash
# Runs all the tests, having installed what they need. Real mounts need root, or sudo.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/require.sh
source scripts/isolate.sh

step() { printf '\n== %s (at %d s)\n' "$1" "$SECONDS"; }

step "Tools"
require cc:build-essential make:make fusermount3:fuse3 unshare:util-linux \
    git:git npm:npm rsync:rsync sqlite3:sqlite3 /usr/share/doc/python3-venv:python3-venv \
    /usr/sbin/ip:iproute2 /usr/sbin/nft:nftables curl:curl /usr/share/doc/libfaketime:libfaketime \
    inotifywait:inotify-tools watchman:watchman python3:python3 /usr/include/lmdb.h:liblmdb-dev
require_crate cargo-nextest@0.9.143
cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
cargo clippy --version >/dev/null 2>&1 || rustup component add clippy

step "Format and lints"
cargo fmt --all --check
cargo clippy --locked --workspace --all-targets -- -D warnings
RUSTDOCFLAGS="-D warnings" cargo doc --locked --workspace --no-deps --document-private-items

step "Build"
cargo build --locked --workspace --all-targets
cargo build --locked --release

step "Tests"
isolate 45m cargo nextest run --locked --workspace

step "Reproducers"
# Many are races, and were tuned on a release build.
# Fewer run at once on fewer cores, and each still has its own time limit.
isolate "$(($(nproc) >= 32 ? 60 : 60 * 32 / $(nproc)))m" tests/reproducers/run target/release/tarn

step "Promises, under load and faults"
checker=(target/debug/tarn-checker run --tarn target/debug/tarn)
if (($(nproc) >= 16)); then
    isolate 15m "${checker[@]}"
else
    # Side by side they would starve each other, which is not the fault that they are about.
    for scenario in calm kills zombie pauses cuts store damage readers variety flags handovers imports blackouts batches logs stalls fast-log; do
        isolate 10m "${checker[@]}" --mounts 4 "$scenario"
    done
fi

step "All passed"
