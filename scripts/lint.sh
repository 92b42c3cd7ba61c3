#!/usr/bin/env bash
# Checks formats, lints and types, having installed the tools, and that the deliberate bugs still fit the code.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/require.sh

require git:git patch:patch shellcheck:shellcheck python3:python3 /usr/share/doc/python3-venv:python3-venv
require_python ruff==0.17.9 mypy==2.5.0
cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
cargo clippy --version >/dev/null 2>&1 || rustup component add clippy

# written_in EXTENSION INTERPRETER: the files of that language, but for the older ones that unlinted.txt names.
written_in() {
    { git ls-files --cached --others --exclude-standard "*.$1" && git grep -lE --untracked "^#!/.*$2\$" -- ':(exclude,glob)**/*.*'; } |
        grep -vxFf scripts/unlinted.txt
}

cargo fmt --all --check
written_in sh bash | xargs shellcheck --external-sources
written_in py python3 | xargs ruff check --quiet --no-cache
written_in py python3 | sed -E '/(^|\/)tests\//d' | xargs --no-run-if-empty mypy --strict --cache-dir target/mypy
if git grep -nE 'Errno\([^)]*libc::EIO\b' -- crates/{fs,fuse,mirror,inotify}/src; then
    echo "An EIO has a cause: make it as Io(Cause::...), and match it as Io(_)." >&2
    exit 1
fi
tools/checker/sabotage/run.sh --check
tools/simulator/sabotage.sh --check
cargo clippy --locked --workspace --all-targets -- -D warnings
RUSTDOCFLAGS="-D warnings" cargo doc --locked --workspace --no-deps --document-private-items
