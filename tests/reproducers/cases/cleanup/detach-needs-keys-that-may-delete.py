"""`tarn detach` succeeds with keys that may read and write, but not delete (promise 215)."""
import os


def run(rig):
    source, fork = rig.home / "source", "s3://b/fork"
    source.mkdir()
    (source / "file").write_bytes(os.urandom(4096))
    rig.start("--from", source, latency="2")
    rig.tarn("fork", rig.url, fork, check=True)

    def refuse_deletions(method, _path, _headers, forward):
        if method in ("DELETE", "POST") and not os.environ.get("CONTROL"):
            return 403, [], b"<Error><Code>AccessDenied</Code></Error>"
        return forward()

    done = rig.tarn("detach", fork, env=rig.proxy(refuse_deletions))
    rig.expect(done.returncode == 0, done.stderr.strip())
