# shellcheck shell=bash
# Sourced by the scripts that need the build of another release.

# The last release of each level.
earlier_release=a8b8603e
outdated_release=8ceece68
last_release=e47d27c6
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

# require_release VARIABLE COMMIT: builds that release, unless the variable names its program, and exports the variable.
require_release() {
    if [[ -z ${!1:-} ]]; then
        git archive "$2" | unpack
        build "$2"
    fi
    export "$1=${!1:-$work/$2}"
}

require_releases() {
    require_release EARLIER_TARN "$earlier_release"
    require_release OUTDATED_TARN "$outdated_release"
    require_release LAST_TARN "$last_release"
}
