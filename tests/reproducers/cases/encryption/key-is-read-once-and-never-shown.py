"""A key may come from a pipe, a command, fstab or through the agent. Heirs do without its source, and nothing shows it."""
import base64
import os
import subprocess
from pathlib import Path

from processes import every_pid, proc
from rig import sh
from secrecy import key_file


def run(rig):
    key = key_file(rig, "own", 1)
    raw, calls, shown = bytes.fromhex(key.read_text()), rig.home / "calls", []
    rig.start("--key-file", key, latency="0-1")
    rig.env["RUST_LOG"] = "trace"
    os.mkfifo(pipe := rig.home / "pipe")
    subprocess.Popen(["sh", "-c", f"cat {key} > {pipe}"])
    (encoded := rig.home / "base64").write_bytes(base64.encodebytes(raw))
    mounts = [rig.mount("pipe-mount", "--restart", "--key-file", pipe),
              rig.mount("command", "--restart", env={"TARN_KEY_COMMAND": f"echo >> {calls}; cat {encoded}"})]

    socket = rig.home / "agent.socket"
    with open(rig.home / "agent.log", "w") as log:
        subprocess.Popen([rig.binary, "agent", "--socket", socket], stderr=log, env=rig.env)
    sh("sh", "-c", f"until test -S {socket}; do sleep 0.02; done")
    mounts.append(rig.mount("agent-mount", "--key-file", key, env={"TARN_AGENT": str(socket)}))

    (helper := rig.home / "mount.tarn").symlink_to(rig.binary)
    (point := rig.home / "fstab").mkdir()
    options = f"key-file={key},restart,pid-file={point}.pid,log-file={point}.log,cache-size=0"
    subprocess.run([helper, rig.url, point, "-o", options], env=rig.env, check=True)
    mounts.append(point)

    for source in key, pipe, encoded:
        source.unlink()
    for mount in mounts:
        rig.tarn("upgrade", mount, check=True)
        os.kill(int(Path(f"{mount}.pid").read_text()), 9)
        (mount / mount.name).write_text("saved")
        shown += [rig.tarn("status", mount, *flags, check=True).stdout for flags in ([], ["--json"])]
    rig.expect([(point / it.name).read_text() for it in mounts] == ["saved"] * 4, "an heir has not saved its file")
    rig.expect(calls.read_text() == "\n", "the key command ran more than once")
    rig.expect("Encrypted" in shown[0] and '"client_side_encryption":true' in shown[1], f"the status does not say so: {shown[0]}")

    mistakes = [{"TARN_KEY_FILE": raw.hex()}, {"TARN_KEY": raw.hex() + "0"}, {"TARN_KEY_FILE": ""}, {"TARN_KEY": ""},
                {"TARN_KEY_COMMAND": f"echo {raw.hex()}; false"}, {"TARN_KEY_COMMAND": ""}, {"TARN_KEY_FILE": "/dev/zero"}]
    for env in mistakes:
        shown.append((done := rig.tarn("create", "s3://b/other", env=env)).stderr)
        rig.expect(done.returncode == 1 and "key" in done.stderr, f"{env} gave {done}")
    shown += [path.read_text(errors="replace") for path in [*rig.home.glob("*.log"), Path("/proc/mounts")]]
    shown += [proc(pid, "cmdline") for pid in every_pid()]
    for form in raw.hex(), base64.b64encode(raw).decode(), str(list(raw)):
        rig.expect(not any(form in text for text in shown), "the key is shown")
