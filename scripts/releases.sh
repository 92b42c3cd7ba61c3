# shellcheck shell=bash
# Sourced by the scripts that need the build of another release.

earlier_release=a8b8603e
last_release=8ceece68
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

# require_releases: builds those two, unless EARLIER_TARN and LAST_TARN name their programs, and exports these.
require_releases() {
    if [[ -z ${EARLIER_TARN:-} ]]; then
        git archive "$earlier_release" | unpack
        build earlier
    fi
    if [[ -z ${LAST_TARN:-} ]]; then
        git archive "$last_release" | unpack
        build last
    fi
    export EARLIER_TARN=${EARLIER_TARN:-$work/earlier} LAST_TARN=${LAST_TARN:-$work/last}
}
