"""A program that uses the dynamic loader but no C library starts in a run. Go builds such programs, as git-lfs, with `-buildmode=pie` and no cgo."""
import os

SOURCE = r"""
void _start(void) { __asm__ volatile("syscall" : : "a"(231), "D"(7)); }  /* exit_group(7) */
"""


def run(rig):
    rig.start()
    a = rig.mount("a")
    program = rig.compile(SOURCE, "-nostdlib", "-fPIE", "-pie", "-fno-stack-protector")
    assert b"ld-linux" in program.read_bytes() and os.waitstatus_to_exitcode(os.system(program)) == 7
    for wrapper in "run", "preload":
        done = rig.tarn(wrapper, a, "--", program, env={"TARN_TABLE": ""} if os.environ.get("CONTROL") else {})
        rig.expect(done.returncode == 7, f"under `tarn {wrapper}` the status is {done.returncode}, and should be 7: {done.stderr.strip().rpartition('/')[2]}")
