"""tiers.py JOB REGION: the servers of our stand-ins, with fixed members and blocking rounds.

Each region averages its sites every `round` steps. Every `period` steps it sends its delta to the
central tier, in region 0, and its sites wait for the answer. Chunks go up while others come down.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Client, Connection, Listener
from threading import Thread

import numpy as np
from central import Center, Coder, chunks, padded
from job import Job

CENTER_PORT = 7500
REGION_PORT = 7501


def dial(host: str, port: int) -> Connection:
    while True:
        try:
            return Client((host, port))
        except ConnectionRefusedError:
            time.sleep(0.2)


def accept(host: str, port: int, count: int) -> list[Connection]:
    with Listener((host, port), backlog=count) as listener:
        return [listener.accept() for _ in range(count)]


def serve_center(job: Job, weights: np.ndarray, count: int) -> None:
    settings = job.settings
    center = Center(weights, settings["bits"], settings["outer_rate"], settings["momentum"])
    regions = accept(job.addresses[0], CENTER_PORT, len(job.addresses))
    senders = [ThreadPoolExecutor(1) for _ in regions]
    while True:
        for chunk in chunks(len(weights)):
            run = center.step(chunk, [region.recv_bytes() for region in regions])
            for sender, region in zip(senders, regions, strict=True):
                sender.submit(region.send_bytes, run)
        job.snapshot(center.weights[:count])


def exchange(center: Connection, coder: Coder, base: np.ndarray, delta: np.ndarray) -> None:
    began = time.monotonic()
    with ThreadPoolExecutor(1) as sender:
        for chunk in chunks(len(base)):
            sender.submit(center.send_bytes, coder.encode(chunk, delta[chunk]))
        for chunk in chunks(len(base)):
            base[chunk] += coder.decode(chunk, center.recv_bytes())
    print(f"exchanged in {time.monotonic() - began:.2f} s", flush=True)


def serve_region(job: Job, region: int) -> None:
    sites = accept(job.addresses[region], REGION_PORT, job.sites_per_region)

    def average() -> np.ndarray:
        vectors = [np.frombuffer(site.recv_bytes(), np.float32) for site in sites]
        return np.asarray(np.mean(vectors, axis=0))

    def publish(weights: np.ndarray) -> None:
        for site in sites:
            site.send_bytes(weights[: len(first)].tobytes())

    first = average()
    base = padded(first)
    if region == 0:
        Thread(target=serve_center, args=(job, base.copy(), len(first)), daemon=True).start()
    center, coder = dial(job.addresses[0], CENTER_PORT), Coder(job.settings["bits"], len(base))
    while True:
        publish(base)
        for _ in range(job.settings["period"] // job.settings["round"] - 1):
            publish(average())
        exchange(center, coder, base, padded(average()) - base)


if __name__ == "__main__":
    serve_region(Job.of_this_process(), int(sys.argv[2]))
