"""The kinds of fault. Each begins with a calm cluster, and spoils no more disks than P1 allows."""

import signal
import time
from itertools import permutations, product


def both_ways(some, others):
    return [*product(some, others), *product(others, some)]


class Faults:
    def __init__(self, local, network, draw):
        self.local, self.network, self.draw = local, network, draw
        self.plan, self.takeover_s = local.plan, local.plan["takeover_s"]
        self.replicas = [at for at, one in enumerate(self.plan["regions"]) if one["replica"]]
        self.at_risk = 2 if len(self.replicas) >= 5 else 1
        self.unrevoked = [
            (at, one["sites"][-1]["name"])
            for at, one in enumerate(self.plan["regions"])
            if len(one["sites"]) > 2 and not one["late"]
        ]

    def hosts(self, *regions):
        return [(at, number) for at in regions for number in range(len(self.local.hosts[at]))]

    def everyone_but(self, hosts):
        return [host for host in self.hosts(*self.local.regions) if host not in hosts]

    def cut(self, pairs, seconds):
        self.network.cut(pairs)
        time.sleep(seconds)

    def region(self):
        """The leader's, half of the time."""
        leader = next(self.local.last("reader-r0-*", "status"))[1].get("leader")
        return (
            int(leader[1:])
            if leader and self.draw.random() < 0.5
            else self.draw.choice(self.local.regions)
        )

    def victim(self):
        """A head, or any stripe."""
        stripe = self.draw.choice([0, self.draw.randrange(self.plan["stripes"])])
        machine = self.local.holder(self.region(), stripe)
        print(f"    machine {machine}, with stripe {stripe}", flush=True)
        return machine

    def outage_s(self):
        """Shorter than a takeover, about as long, or until the spare serves."""
        return self.takeover_s + self.draw.choice([self.draw.uniform(-2, 3), 12])

    def split(self):
        """A bare majority, and the rest."""
        most = self.draw.sample(self.replicas, len(self.replicas) // 2 + 1)
        return most, [region for region in self.local.regions if region not in most]

    def stop_everything(self):
        self.local.reboot_all(f"{time.monotonic():.0f}")

    def kill_machine(self):
        self.local.kill([machine := self.victim()])
        time.sleep(self.outage_s())
        self.local.start_machines([machine], *["--reboot"] * self.draw.randint(0, 1))

    def pause_machine(self):
        self.local.signal([machine := self.victim()], signal.SIGSTOP)
        time.sleep(self.outage_s())
        self.local.signal([machine], signal.SIGCONT)

    def spoil_disk(self):
        disk = self.draw.choice(["empty", "old", "old", "flip"])
        self.local.restart([self.victim()], "--disk", disk, *["--reboot"] * self.draw.randint(0, 1))

    def kill_spare_as_it_takes_over(self):
        machine = self.victim()
        others = [
            one for one in self.local.of(machine[0]) if self.local.beat(one).get("stripe") == -1
        ]
        self.local.kill([machine])
        time.sleep(self.takeover_s + self.draw.uniform(0.2, 4))
        self.local.kill(others)
        self.local.start_machines([machine])
        time.sleep(self.draw.choice([0, 10]))
        self.local.start_machines(others)

    def kill_two_stripes(self):
        region, stripes = self.region(), range(self.plan["stripes"])
        some = self.draw.sample(stripes, min(2, len(stripes)))
        self.local.kill(machines := [self.local.holder(region, stripe) for stripe in some])
        for machine in machines:
            time.sleep(self.outage_s())
            self.local.start_machines([machine], "--reboot")

    def isolate_machine(self):
        machine = self.victim()
        self.cut(both_ways([machine], self.everyone_but([machine])), self.outage_s() + 5)

    def split_region(self):
        """Both halves keep the WAN, so a stripe may have two holders."""
        machine = self.victim()
        others = [host for host in self.hosts(machine[0]) if host != machine]
        self.cut(both_ways([machine], others[: len(others) - self.draw.randint(0, 1)]), 25)

    def cut_one_pair(self):
        pair = tuple(self.draw.sample(self.hosts(self.region()), 2))
        print(f"    {pair}", flush=True)
        self.cut([pair], 18)

    def cut_stripe_from_wan(self):
        machine = self.victim()
        self.cut(both_ways([machine], self.everyone_but(self.hosts(machine[0]))), 22)

    def cut_off_region(self):
        """One of its machines restarts meanwhile."""
        machine = self.victim()
        inside = self.hosts(machine[0])
        self.cut(both_ways(inside, self.everyone_but(inside)), 14)
        self.local.restart([machine], *["--reboot"] * self.draw.randint(0, 1))
        time.sleep(16)

    def amnesia(self):
        """Those that know the newest versions go down or get old disks, and the others return."""
        most, rest = self.split()
        self.cut(product(self.hosts(*most), self.hosts(*rest)), 12)
        self.local.kill(down := self.local.of(*most[self.at_risk :]))
        for region in most[: self.at_risk]:
            one = [self.local.holder(region, self.draw.randrange(self.plan["stripes"]))]
            self.local.restart(
                self.draw.choice([one, self.local.of(region)]), "--disk", "old", "--reboot"
            )
        self.cut([], 10)
        self.local.start_machines(down, "--reboot")

    def only_one_hub_reaches_all(self):
        others = self.draw.sample(self.local.regions, len(self.local.regions) - 1)
        self.cut(
            [
                pair
                for a, b in permutations(others, 2)
                for pair in product(self.hosts(a), self.hosts(b))
            ],
            25,
        )

    def flapping(self):
        for _ in range(4):
            most, rest = self.split()
            self.cut(product(self.hosts(*most), self.hosts(*rest)), self.draw.uniform(1, 3))
            self.cut([], self.draw.uniform(0.5, 2))

    def bare_majority(self):
        """The rest are down, and a process of the majority restarts."""
        most, rest = self.split()
        self.local.kill(down := self.local.of(*rest))
        time.sleep(8)
        self.local.restart([self.local.holder(most[0], self.draw.randrange(self.plan["stripes"]))])
        time.sleep(20)
        self.local.start_machines(down)

    def storm(self):
        """Pauses, kills and cuts that overlap, anywhere. All disks stay whole."""
        local, paused, down, cuts = self.local, [], [], []
        for _ in range(25):
            up = [one for one in local.of(*local.regions) if one not in paused + down]
            holders = [one for one in up if local.beat(one).get("stripe") == 0]
            one = self.draw.choice(self.draw.choice([holders or up, up]))
            act = self.draw.choice(["pause", "kill", "cut", "mend", "mend", "mend"])
            if act == "mend" or len(paused + down) > 2:
                act, one = "mend", self.draw.choice(paused + down + [None])
                local.signal([one] * (one in paused), signal.SIGCONT)
                local.start_machines([one] * (one in down), *["--reboot"] * self.draw.randint(0, 1))
                paused, down = (
                    [other for other in some if other != one] for some in (paused, down)
                )
                cuts = cuts if one else []
            elif act == "pause":
                local.signal([one], signal.SIGSTOP)
                paused.append(one)
            elif act == "kill":
                local.kill([one])
                down.append(one)
            else:
                others = self.draw.choice([self.hosts(one[0]), self.hosts(*local.regions)])
                cuts = both_ways([one], [other for other in others if other != one])
            print(f"    {act} {one}", flush=True)
            self.cut(cuts, self.draw.uniform(0.2, 3))
        local.signal(paused, signal.SIGCONT)
        local.start_machines(down)

    def rolling_restart(self):
        for region in self.local.regions:
            self.local.stop_gently(self.local.of(region))
            self.local.start_machines(self.local.of(region))
            self.local.await_calm()
            time.sleep(4)

    def stop_machine(self):
        self.local.stop_gently([machine := self.victim()])
        time.sleep(self.outage_s())
        self.local.start_machines([machine])

    def drain(self):
        self.local.command(0, "drain")
        time.sleep(5)
        self.local.command(0, "resume")

    def lower_budget(self):
        """A machine catches up meanwhile, which fills the link."""
        machine = self.victim()
        region, mbit_s = machine[0], self.plan["regions"][machine[0]]["budget_mbit_s"]
        lower = round(mbit_s / self.draw.choice([2, 5]), 2)
        self.local.edit(self.local.of(region), region, "budget", lower)
        time.sleep(8)
        self.local.restart([machine], "--disk", "empty")
        time.sleep(10)
        self.local.edit(self.local.of(region), region, "budget", mbit_s)

    def leave_behind(self):
        """A hub's link is too thin to follow, so its sites train from a sketch through a fault."""
        extras = [region for region in self.local.regions if region not in self.replicas]
        region = self.draw.choice(extras or self.replicas)
        mbit_s = self.plan["regions"][region]["budget_mbit_s"]
        self.local.edit(self.local.of(region), region, "budget", round(mbit_s / 8, 2))
        time.sleep(30)
        other = self.draw.choice([one for one in self.local.regions if one != region])
        stripe = self.draw.randrange(self.plan["stripes"])
        faults = {
            "its hub restarts": lambda: self.local.restart([self.local.holder(region, stripe)]),
            "another restarts": lambda: self.local.restart([self.local.holder(other, stripe)]),
            "a restore": lambda: self.local.command(0, "restore"),
            "everything stops": self.stop_everything,
        }
        print(f"    r{region}, and {(name := self.draw.choice(list(faults)))}", flush=True)
        faults[name]()
        time.sleep(25)
        self.local.edit(self.local.of(region), region, "budget", mbit_s)

    def restore(self):
        """A region is cut off meanwhile, and returns with work from before the restore."""
        inside = self.hosts(self.draw.choice(self.local.regions[1:]))
        self.cut(both_ways(inside, self.everyone_but(inside)), 8)
        self.local.command(0, "restore")
        time.sleep(self.draw.uniform(0, 6))

    def revoke(self):
        """Then the machine that knows it is lost, so another must know it too."""
        if self.unrevoked:
            region, name = self.unrevoked.pop()
            self.local.command(region, "revoke", name)
            time.sleep(4)
            self.local.kill([head := self.local.holder(region, 0)])
            time.sleep(self.outage_s())
            self.local.start_machines([head], "--reboot")

    def revoke_while_cut_off(self):
        """The operator is in region 0."""
        if self.unrevoked and self.unrevoked[-1][0]:
            region, name = self.unrevoked.pop()
            self.cut(both_ways(self.hosts(region), self.everyone_but(self.hosts(region))), 1)
            self.local.command(region, "revoke", name)
            self.cut([], 35)

    def add_or_remove_region(self):
        local = self.local
        extras = [region for region in local.regions if region not in self.replicas]
        unused = [at for at in range(len(local.hosts)) if at not in local.clients]
        if unused:
            local.edit(local.of(*local.regions), unused[0], "add")
            local.start_region(unused[0])
            local.regions.append(unused[0])
        elif extras:
            local.regions.remove(region := extras[-1])
            alive = self.draw.choice([[], local.of(region)])
            local.kill([machine for machine in local.of(region) if machine not in alive])
            local.edit(alive + local.of(*local.regions), region, "remove")
            for machine in alive:
                local.machines[machine].wait(60)
                del local.machines[machine]
            local.clients[region].terminate()


KINDS = [
    "kill_machine",
    "pause_machine",
    "spoil_disk",
    "kill_spare_as_it_takes_over",
    "isolate_machine",
    "split_region",
    "cut_one_pair",
    "cut_stripe_from_wan",
    "cut_off_region",
    "amnesia",
    "only_one_hub_reaches_all",
    "flapping",
    "storm",
    "bare_majority",
    "rolling_restart",
    "stop_machine",
    "drain",
    "lower_budget",
    "leave_behind",
    "restore",
    "revoke",
    "revoke_while_cut_off",
    "kill_two_stripes",
    "add_or_remove_region",
    "add_or_remove_region",
    "stop_everything",
]
