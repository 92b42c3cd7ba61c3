# shellcheck shell=bash
# Sourced by the other scripts.

# require PROGRAM:PACKAGE...: installs the Debian package of each program that is missing.
# A package with no program is known by one of its files instead, as an absolute path.
require() {
    local missing=() pair sudo=()
    for pair in "$@"; do
        command -v "${pair%%:*}" >/dev/null || [[ $pair == /* && -e ${pair%%:*} ]] ||
            missing+=("${pair#*:}")
    done
    ((${#missing[@]})) || return 0
    ((EUID == 0)) || sudo=(sudo)
    echo "Installing ${missing[*]}" >&2
    "${sudo[@]}" apt-get update -qq
    "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive \
        apt-get install -qq --no-install-recommends "${missing[@]}" >/dev/null
}

# require_crate PROGRAM@VERSION: builds it into .tools/cargo/bin if it is missing.
require_crate() {
    PATH=$PWD/.tools/cargo/bin:$PATH
    command -v "${1%@*}" >/dev/null || cargo install --quiet --locked --root .tools/cargo "$1"
}

# require_python PACKAGE==VERSION...: installs them into .tools/python, whose programs come first from now on.
require_python() {
    [[ -x .tools/python/bin/pip ]] || python3 -m venv .tools/python
    .tools/python/bin/pip install --quiet --disable-pip-version-check "$@"
    PATH=$PWD/.tools/python/bin:$PATH
}

# require_azurite: installs Microsoft's emulator of Azure Blob Storage into .tools/azurite if it is missing.
require_azurite() {
    require npm:npm openssl:openssl curl:curl
    PATH=$PWD/.tools/azurite/node_modules/.bin:$PATH
    command -v azurite-blob >/dev/null || npm install --prefix .tools/azurite --no-audit --no-fund --ignore-scripts azurite@3.37.0
}

# require_for_tests: installs what scripts/check.sh and scripts/test.sh need.
require_for_tests() {
    require cc:build-essential make:make fusermount3:fuse3 unshare:util-linux \
        git:git npm:npm rsync:rsync sqlite3:sqlite3 /usr/share/doc/python3-venv:python3-venv \
        /usr/sbin/ip:iproute2 /usr/sbin/nft:nftables curl:curl /usr/share/doc/libfaketime:libfaketime \
        inotifywait:inotify-tools watchman:watchman python3:python3 valgrind:valgrind /usr/include/lmdb.h:liblmdb-dev \
        runsc:runsc
    require_crate cargo-nextest@0.9.143
}
