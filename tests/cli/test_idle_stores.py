"""What becomes of the stores on a machine that holds no stripe."""

from hubs import SufferingHub
from known_bug import known_bug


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
