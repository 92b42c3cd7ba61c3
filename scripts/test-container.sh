#!/usr/bin/env bash
# Runs the recipe in docs/platforms.md that gives a container a workspace.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/require.sh
source scripts/isolate.sh

require bwrap:bubblewrap
cargo build --locked

try_recipe() {
    local recipe
    recipe=$(sed -n '/^## A workspace for a container/,/^```$/p' docs/platforms.md | sed '1,/^```sh/d;$d')
    PATH=$PWD/target/debug:$PATH
    cd "$TMPDIR"
    # Keep the default cache and log off the machine's own.
    mount -t tmpfs none /var/cache
    mount -t tmpfs none /var/log
    export AWS_ACCESS_KEY_ID=tarn AWS_SECRET_ACCESS_KEY=tarn-secret AWS_REGION=us-east-1
    read -r _ _ AWS_ENDPOINT_URL < <(tarn store --no-sync --listen 127.0.0.1:0 --dir store)
    export AWS_ENDPOINT_URL AWS_ALLOW_HTTP=true

    mkdir project mounted
    echo prebuilt >project/file
    chown -R 1000:1000 project
    tarn create s3://workspaces/template --from project
    tarn snapshot s3://workspaces/template v1
    # shellcheck disable=SC2016
    template=s3://workspaces/template@v1 workspace=s3://workspaces/ws-42 dir=$PWD/mounted \
        command='test -z "$AWS_SECRET_ACCESS_KEY" && echo edited >>file' bash -ec "$recipe"

    tarn export s3://workspaces/ws-42 after
    tarn export s3://workspaces/template before
    diff after/file <(printf 'prebuilt\nedited\n')
    diff before/file project/file
}
export -f try_recipe

isolate 5m bash -euo pipefail -c try_recipe
echo "The recipe works."
