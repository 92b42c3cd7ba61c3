"""`tarn move-log` succeeds though the reply to the swap with which it moves the log is lost."""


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
