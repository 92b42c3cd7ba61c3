#!/usr/bin/env bash
# Becomes Azurite, Microsoft's emulator of Azure Blob Storage, and keeps everything in memory. Once it has one empty
# container, it prints `listening on ENDPOINT`. Its account is `tarn`, whose key is `tarn-secret` in base64.
#
#     scripts/azurite.sh HOST PORT CONTAINER
set -euo pipefail
host=$1 port=$2 container=$3

announce() {
    local line endpoint expiry=2100-01-01T00:00:00Z version=2019-12-12 signature
    while read -r line && [[ $line != *'listens on '* ]]; do :; done
    endpoint=${line##* }/tarn
    signature=$(printf 'tarn\nc\nb\nc\n\n%s\n\n\n%s\n' $expiry $version |
        openssl dgst -sha256 -hmac tarn-secret -binary | base64)
    curl --silent --show-error --fail --noproxy '*' --request PUT --get --data-urlencode "sig=$signature" \
        "$endpoint/$container?restype=container&sv=$version&ss=b&srt=c&sp=c&se=$expiry"
    echo "listening on $endpoint"
    cat >&2
}

AZURITE_ACCOUNTS=tarn:$(printf tarn-secret | base64) exec azurite-blob --blobHost "$host" --blobPort "$port" \
    --inMemoryPersistence --disableTelemetry --skipApiVersionCheck --silent > >(announce)
