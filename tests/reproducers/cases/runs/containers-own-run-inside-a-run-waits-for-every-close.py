"""Inside a run, a container's service waits for every close, and so does a `tarn run` that it starts. `tarn batch` spares it that.

Cause: the first process of a pid namespace can adopt strangers, so a child of it that has called `setsid` is no member (`has_borne` in linux/src/threads/descent.rs).
Fix: none is known that an outsider's daemon could not pass too. CONTROL=1 leaves `setsid` out.
"""
import os


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    service = f"{'' if os.environ.get('CONTROL') else 'setsid -w'} {rig.binary} run {a} -- true; true"
    done = rig.tarn("run", a, "--", "unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", service, check=True)
    rig.expect(not done.stderr, f"it said: {done.stderr.strip()}")
