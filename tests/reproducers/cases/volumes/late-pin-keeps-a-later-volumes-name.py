"""A fork's first try at writing its pin gets no reply, and lands after the fork and its parent have been destroyed.
A later volume of the parent's name, itself a fork, still gives that name up when it is destroyed.
"""


def run(rig):
    late = []

    def delay_first_pin(method, path, headers, forward):
        if method == "PUT" and "/pin/" in path and not late:
            return late.append(forward)
        return forward()

    rig.start(latency="2")
    template, fork = "s3://b/template", "s3://b/fork"
    rig.tarn("create", template, check=True)
    rig.tarn("fork", rig.url, fork, env=rig.proxy(delay_first_pin), check=True)
    for url in fork, rig.url:
        rig.tarn("destroy", url, "--yes", check=True)
    assert late[0]()[0] == 200

    rig.tarn("fork", template, rig.url, check=True)
    rig.tarn("destroy", rig.url, "--yes", check=True)
    rig.tarn("destroy", rig.url, "--yes")
    done = rig.tarn("create", rig.url)
    rig.expect(done.returncode == 0, f"the name is still taken: {done.stderr.strip()}")
