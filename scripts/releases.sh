# shellcheck shell=bash
# Sourced by the scripts that need the build of another release.

last_release=a8b8603e
work=$PWD/target/releases

# build NAME: builds the sources in $work/source, as $work/NAME.
build() {
    cargo build --locked --release --manifest-path "$work/source/Cargo.toml" --target-dir "$work/target"
    cp "$work/target/release/tarn" "$work/$1"
}

unpack() {
    rm -rf "$work/source" && mkdir -p "$work/source"
    tar --extract --touch --directory "$work/source"
}

# require_earlier_release: builds the last release, unless EARLIER_TARN names its program, and exports that.
require_earlier_release() {
    if [[ -z ${EARLIER_TARN:-} ]]; then
        git archive "$last_release" | unpack
        build earlier
    fi
    export EARLIER_TARN=${EARLIER_TARN:-$work/earlier}
}
