# shellcheck shell=sh
# `cargo info` is the one command that downloads a crate without building it.
(cd / && cargo info --quiet --registry crates-io ripgrep@14.1.1)
tar -xzf "$CARGO_HOME"/registry/cache/*/ripgrep-14.1.1.crate --strip-components 1 --no-same-owner
# It is a workspace of its own, wherever it is put.
printf '\n[workspace]\n\n[profile.dev]\ndebug = false\nincremental = false\n' >>Cargo.toml
cargo build --quiet --locked
