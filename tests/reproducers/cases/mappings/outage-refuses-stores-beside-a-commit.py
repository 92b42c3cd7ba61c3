"""A store that is written back in an outage is saved, though another mount has since committed other bytes of its page."""
import os

from outage_stores import store_beside


def run(rig):
    store_beside(rig, os.pwrite)
