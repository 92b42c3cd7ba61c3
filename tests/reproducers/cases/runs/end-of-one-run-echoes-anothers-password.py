"""When the first of two runs on one terminal ends, the second's password prompt still hides what is typed."""
import os
import pty
import time

SCRIPT = """
$RUN sh -c 'touch first; until [ -e second ]; do sleep 0.05; done' </dev/tty &
first=$!
until [ -e first ]; do sleep 0.05; done
$RUN sh -c 'stty -echo; touch second; read password; echo done' </dev/tty &
wait $first; touch ended; wait; sleep 60
"""


def run(rig):
    rig.start()
    mount = rig.mount("a")
    in_run = "" if os.environ.get("CONTROL") == "1" else f"{rig.binary} run {mount} --"
    child, terminal = pty.fork()
    if not child:
        os.chdir(rig.home)
        os.execvpe("sh", ["sh", "-c", SCRIPT], rig.env | {"RUN": in_run})
    while not (rig.home / "ended").exists():
        time.sleep(0.05)
    os.write(terminal, b"secret\n")
    screen = b""
    while b"done" not in screen:
        screen += os.read(terminal, 100)
    rig.expect(b"secret" not in screen, "the password was shown on the screen")
