"""A close waits for a cut-off steward's dirty pages to be dropped, even if it begins after that mount has been replaced and suspended."""
from dirty_mappings import CUT, check


def run(rig):
    check(rig, CUT, "nft flush ruleset", delay=0.2, mounts="ab")
