"""A member writes to the terminal that an inherited `GPG_TTY` names. That shows only once its close is durable."""
import os
import select
import subprocess

SCRIPT = 'echo ready; read go <"$1"; echo work >closed; echo told >"$GPG_TTY"; sleep 600'


def hears(screen, word, seconds):
    heard = b""
    while word not in heard and select.select([screen], [], [], seconds)[0]:
        heard += os.read(screen, 100)
    return word in heard


def run(rig):
    rig.start(latency="5")
    a, (screen, terminal), signal = rig.mount("a"), os.openpty(), rig.home / "signal"
    os.mkfifo(signal)
    member = subprocess.Popen([rig.binary, "run", ".", "--", "sh", "-c", SCRIPT, "-", signal], cwd=a, env={**rig.env, "GPG_TTY": os.ttyname(terminal)},
                              stdin=terminal, stdout=terminal, stderr=terminal, start_new_session=True)
    assert hears(screen, b"ready", 30)
    rig.control(down=True)
    signal.write_text("\n")
    has_leaked = hears(screen, b"told", 1)
    rig.control(down=False)
    rig.expect(not has_leaked, "the terminal told of a close that the store did not have")
    rig.expect(has_leaked or hears(screen, b"told", 30), "the terminal never told of the close")
    member.kill(), member.wait()
