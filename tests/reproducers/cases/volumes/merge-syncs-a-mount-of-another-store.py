"""`tarn merge` leaves alone a local mount that has its source's URL in another store. It still saves the source's own, at any endpoint."""


def run(rig):
    rig.start(latency="2")
    fork, other = "s3://b/fork", {"AWS_ENDPOINT_URL": rig.store("other")}
    target = rig.mount("target")
    rig.tarn("fork", rig.url, fork, check=True), rig.tarn("create", fork, check=True, env=other)
    source = rig.mount("source", url=fork, env=rig.proxy(lambda _method, _path, _headers, forward: forward()))
    namesake = rig.mount("namesake", url=fork, env=other)
    (source / "draft").write_text("text")
    (namesake / "unsaved").mkdir()
    rig.control(other["AWS_ENDPOINT_URL"], down=True)
    (source / "draft").rename(source / "final")
    merge = rig.tarn("merge", fork, target, check=True, env={"RUST_LOG": "warn"})
    rig.expect("namesake" not in merge.stderr, f"the merge said: {merge.stderr.strip()}")
    rig.expect((target / "final").exists(), "the source's last rename was not merged")
