"""The audit's site on the Python client, with the options and signals of `audit-client site`."""

import argparse
import json
import logging
import math
import os
import signal
import sys
import time

import headwater
import numpy as np

POISONS = [math.nan, math.inf, 1e30, -3e14]
DURABLE_WITHIN_S = 25


def record(event, **fields):
    line = json.dumps({"event": event, "t": time.monotonic(), **fields})
    os.write(sys.stdout.fileno(), f"{line}\n".encode())


def attempt(event, call):
    try:
        result = call()
    except headwater.HeadwaterError as error:
        record(event, errors=[str(error)])
        sys.exit(1)
    record(event, errors=[])
    return result


def train(site, arrays, options, asked):
    for step in range(1, options.steps + 1):
        seen = site.version.number
        time.sleep(options.hang_s if signal.SIGUSR2 in asked else options.step_s)
        cell, poisoned = options.first_cell + step - 1, signal.SIGUSR1 in asked
        asked -= {signal.SIGUSR2, signal.SIGUSR1} if poisoned else {signal.SIGUSR2}
        record("mark", step=step, cell=cell, poisoned=poisoned, seen=seen)
        site.before_update()
        for index, array in enumerate(arrays.values()):
            if index % 2:
                array[np.abs(array) < 2] = 0  # Poison stays.
            spoil = poisoned and index == cell // len(POISONS) % len(arrays)
            array[-1 - cell if index % 2 else cell] += POISONS[cell % len(POISONS)] if spoil else 1
        site.step(options.tokens, arrays=arrays, decay=0)
        if signal.SIGTERM in asked:
            return


def main(options):
    os.environ["HEADWATER_RECORD"] = "/dev/stdout"
    logging.getLogger("headwater").addHandler(logging.NullHandler())
    names = [f"{kind}.{lane}" for lane in range(options.lanes) for kind in ("weights", "counts")]
    arrays = {name: np.zeros(options.cells, np.float32) for name in names}
    state = options.seen_digest and {"version": options.seen_version, "digest": options.seen_digest}
    settings = {"credentials": options.credentials, "state": state, "buffers": names[1::2]}
    settings["largest_step"] = float("inf")
    site = attempt("joined", lambda: headwater.ArraySite(arrays, options.hub, **settings))
    asked = set()
    for number in (signal.SIGUSR1, signal.SIGUSR2, signal.SIGTERM):
        signal.signal(number, lambda number, _: asked.add(number))
    try:
        train(site, arrays, options, asked)
    except headwater.HeadwaterError as error:
        record("failed", error=str(error))
        site.close()
        sys.exit(1)
    attempt("left", lambda: site.leave(DURABLE_WITHIN_S))


parser = argparse.ArgumentParser()
parser.add_argument("role", choices=["site"])
for kind, keys in [
    (str, "hub credentials name seen-digest"),
    (int, "cells lanes first-cell steps tokens ranks seen-version"),
    (float, "step-s hang-s"),
]:
    for key in keys.split():
        parser.add_argument(f"--{key}", type=kind)
main(parser.parse_args())
