"""A large write from memory that was never touched is torn, if its program is killed between two pieces and its thread is gone before the close.

Nothing tells that from a call that has returned a short count, so its bytes are kept (journal/bugs/spoilt-buffer-takes-a-write-back.md).
"""
from vanishing_writers import kill_writers


def run(rig):
    kill_writers(rig, "calloc(size, 1)")
