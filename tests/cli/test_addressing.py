"""A command acts on the hub that it names, or fails."""

import shutil

from command import call, eventually, output, refusal
from hubs import Hubs


def test_no_command_takes_another_hub_at_the_same_address_for_the_named_one(tmp_path):
    with Hubs(tmp_path, "beat = 0.2") as hubs:
        hubs.serve_all()
        hubs.site("oslo", "north")
        hubs.advance("north")
        # As inside north's private network, where west's address is north's own.
        inside = shutil.copytree(hubs.folder, tmp_path / "inside")
        file = inside / "cluster.toml"
        [north], [west] = hubs.site_addresses("north"), hubs.site_addresses("west")
        file.write_text(file.read_text().replace(west, north))

        # A drain and its end go by the ledger, so they reach west all the same.
        for command, code in (("drain", 1), ("resume", 0), ("vouch", 1)):
            done = call(command, inside, "--region=west")
            assert done.returncode == code
            assert 'it is the hub of "north"' in done.stdout + done.stderr
            eventually(lambda at=command: hubs.status("west")["drained"] == (at == "drain"))
            assert not hubs.status("north")["drained"]
        assert "not confirmed by west" in refusal("revoke", inside, "--reader=lost", "--elsewhere")

        hubs.kill("east", "north")
        shutil.rmtree(tmp_path / "north.run")
        hubs.serve("north")
        eventually(lambda: "headwater vouch" in hubs.status("north").get("waiting_for", ""))
        assert "isn't this region's hub" in refusal("vouch", inside, "--region=west")
        assert not hubs.status("north")["voting"]
        output("vouch", inside, "--region=north")
        hubs.advance("north")
