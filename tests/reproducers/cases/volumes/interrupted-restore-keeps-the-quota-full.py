"""Ctrl-C ends `tarn restore` of a tree of over half the quota. It removes its half-made copy, so the same command then succeeds."""
import signal

from ended_restores import check_next_restore


def run(rig):
    check_next_restore(rig, signal.SIGINT)
