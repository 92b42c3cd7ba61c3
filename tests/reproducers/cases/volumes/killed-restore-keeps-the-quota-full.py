"""SIGKILL ends `tarn restore`. The same command then removes the half-made copy, and so has room under the quota."""
import signal

from ended_restores import check_next_restore


def run(rig):
    check_next_restore(rig, signal.SIGKILL)
