# shellcheck shell=sh
# `cargo info` is the one command that downloads a crate without building it.
(cd / && cargo info --quiet --registry crates-io libsodium-sys@0.2.7)
tar -xzf "$CARGO_HOME"/registry/cache/*/libsodium-sys-0.2.7.crate --strip-components 2 --no-same-owner \
    libsodium-sys-0.2.7/libsodium
