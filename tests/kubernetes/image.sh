# shellcheck shell=bash
# Sourced by machine.sh.

# make_image TARN: prints the image tarn:0.3.0, with that program and busybox, as `docker save` would. It needs no registry.
make_image() {
    local digest
    mkdir --parents image/root/{bin,tmp}
    cp "$1" /bin/busybox image/root/bin
    chroot image/root /bin/busybox --install -s /bin
    ldd "$1" | grep --only-matching '/[^ ]*' | xargs cp --parents --dereference --target-directory image/root
    tar --create --file image/layer.tar --directory image/root .
    read -r digest _ < <(sha256sum image/layer.tar)
    # Its own command makes it fit to be the pods' sandbox too.
    jq --null-input --arg layer "sha256:$digest" --arg architecture "$(dpkg --print-architecture)" '{
        os: "linux", $architecture, rootfs: {type: "layers", diff_ids: [$layer]},
        config: {Env: ["PATH=/bin"], Cmd: ["sleep", "infinity"]}
    }' >image/config.json
    echo '[{"Config": "config.json", "Layers": ["layer.tar"], "RepoTags": ["tarn:0.3.0"]}]' >image/manifest.json
    tar --create --directory image manifest.json config.json layer.tar
}
