"""A program whose fault is waiting out an outage can be killed, and outlives a signal that it handles.

With MADV_RANDOM, or while many faults wait, the kernel asks for the page in the program's own thread, which no signal frees.
"""
import signal
import subprocess
import time

PROGRAM = """
import mmap, os, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
pages.madvise(mmap.MADV_RANDOM)
print(pages[0], flush=True)
input()
assert pages[:3] == b"old"
"""


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    programs = {}
    for number in signal.SIGKILL, signal.SIGTERM, signal.SIGUSR1:
        (a / number.name).write_bytes(b"old")
        programs[number] = subprocess.Popen(["python3", "-c", PROGRAM, a / number.name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        programs[number].stdout.readline()
    rig.control(down=True)
    time.sleep(3)
    for program in programs.values():
        program.stdin.write(b"\n")
    time.sleep(1)
    for number, program in programs.items():
        program.send_signal(number)
    for number in signal.SIGKILL, signal.SIGTERM:
        try:
            programs[number].wait(10)
        except subprocess.TimeoutExpired:
            rig.expect(False, f"a program is still there 10 s after {number.name}")
    time.sleep(1)
    rig.control(down=False)
    status = programs[signal.SIGUSR1].wait()
    rig.expect(status == 0, f"the program that handles its signal ended with status {status}")
