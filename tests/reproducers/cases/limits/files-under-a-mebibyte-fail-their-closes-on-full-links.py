"""Mounts that fill links of 80 Mbit/s with files of 900 KiB can end with EIO, with no fault. It showed in one run of two.

Kind: hang-or-lapse
Needs: plain use, on slow links that drop packets when they are full.
Promise: tests/promises/PROMISES.md 64, "No call fails on a mount that no fault struck".
Cause: read, and not traced. Full links get mounts suspended, and each waits until the steward has moved its bytes out of the lanes. Those
    are bounded, but at 128 MiB for such files, which takes such a link half a minute.
Fix: lower the limit while checkpoints are slow, or let a mount resume before its bytes have moved.
"""
from full_links import save_over_full_links

TIMEOUT = 500


def run(rig):
    save_over_full_links(rig, 900 << 10)
