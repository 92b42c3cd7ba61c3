"""The reply to the swap with which `tarn move-log` moves the log is lost. The log has moved, but the command fails, and blames the keys.

It reads the head again to learn the outcome, and its own store refuses any head that names another log than the first did. The swap could go
through a store that does not watch the head.
"""


def run(rig):
    lost = []

    def lose_one_reply(method, path, headers, forward):
        reply = forward()
        if method == "PUT" and path.endswith("/head") and not lost:
            return lost.append(reply)
        return reply

    rig.start(latency="2")
    done = rig.tarn("move-log", rig.url, "--to", "s3://logs/v", env=rig.proxy(lose_one_reply))
    assert "s3://logs/v" in rig.tarn("status", rig.url, check=True).stdout
    rig.expect(done.returncode == 0, f"the log has moved, and the command said: {done.stderr.strip()}")
