"""SIGKILL ends `tarn restore`. Its half-made copy stays in a hidden directory, and the same command then fails for the quota.

Kind: broken-promise
Needs: a kill or a crash, and a tree of over half the quota
Promise: 177.
Cause: no later restore looks for what an earlier one has left.
Fix: have a restore lock its scratch directory, and remove the unlocked ones. See journal/bugs/interrupted-restore-keeps-the-quota-full.md.
"""
import signal

from ended_restores import check_next_restore


def run(rig):
    check_next_restore(rig, signal.SIGKILL)
