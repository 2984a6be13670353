"""What becomes of the stores on a machine that holds no stripe."""

from command import eventually, output
from headwater_lab.running.rot import flip
from hubs import SufferingHub
from known_bug import known_bug


def payloads(store):
    return {file.name for file in store.glob("payloads/*.sealed")}


def content(store, name):
    try:
        return (store / "payloads" / name).read_bytes()
    except FileNotFoundError:
        return None


def test_a_machine_deletes_the_store_of_a_stripe_that_it_once_held(tmp_path):
    with SufferingHub(tmp_path, 2, 1) as cluster:
        cluster.edit("takeover_s = 2", "takeover_s = 600")
        cluster.train()
        for stopped, heir in (1, 2), (2, 1):
            cluster.stop(cluster.machine("north", stopped))
            cluster.logs(heir, "holding stripe 1")
            cluster.serve("north", stopped)
            cluster.logs(stopped, "its copy of stripe 1 is warm")
            cluster.advances()
        with known_bug("it may hold a version's last copy"):
            assert not list(cluster.disk(2).glob("stripe-1/payloads/*.sealed"))


def test_a_spare_mends_its_copy_as_a_holder_mends_its_store(tmp_path):
    with SufferingHub(tmp_path, 1, 1) as cluster:
        cluster.edit("takeover_s = 2", "takeover_s = 600")
        cluster.edit("# checkpoint_every = 32", "checkpoint_every = 10000")
        cluster.train()
        cluster.stop("oslo")
        output("drain", cluster.folder)
        store, copy = cluster.disk(0), cluster.disk(1) / "copy-0"
        name = max(eventually(lambda: payloads(store) & payloads(copy)))
        sound = {each: content(each, name) for each in (store, copy)}
        flip(copy / "payloads" / name, 1000)
        for _ in range(2):  # So a whole pass of the holder's scrub goes by.
            flip(store / "payloads" / name, 1000)
            eventually(lambda: content(store, name) == sound[store])
        eventually(lambda: content(copy, name) == sound[copy])
