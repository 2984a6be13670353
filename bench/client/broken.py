"""Which sites of a small transformer the hubs find broken, and how soon.

    PYTHONPATH=lab:python:tests/python python bench/client/broken.py [CASE...]

A case is some settings with commas between them, as in `odd=flip,who=region,rows=2`. The odd sites
are the last `site`, `pair` or `region`. They differ from step `at` until step `until`.
"""

import argparse
import functools
import gzip
import json
import logging
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import headwater
import torch
from command import objects
from local_run import LocalRun
from torch import Tensor, nn

LENGTH = 64
FAULTS = ("flip", "random", "corrupt", "stuck")


@dataclass(frozen=True)
class Case:
    odd: str = "none"  # One of FAULTS, a text, "muon", "sgd", "ramp", "small", "slow" or "late".
    noise: float = 0.0  # The length of what odd sites add to a clipped gradient, for privacy.
    who: str = "site"
    sites: str = "3+3+3"  # Of each region.
    text: str = "english"
    rows: int = 8
    width: int = 64
    rate: float = 0.004
    momentum: float = 0.9
    slower: int = 1  # The odd sites make one step in so many, throughout.
    steps: int = 400
    at: int = 100
    until: int = 10**9
    blend: int = 1  # Another text takes over the batches in so many steps.
    power: int = 1  # Its share grows with this power of the steps.
    version_steps: int = 8
    step_s: float = 0.1
    seed: int = 0

    @classmethod
    def of(cls, words: str) -> "Case":
        pairs = (word.split("=") for word in words.split(","))
        return cls(**{key: type(getattr(cls, key))(value) for key, value in pairs})


def read_all(folder: str, pattern: str) -> bytes:
    return b"".join(file.read_bytes() for file in sorted(Path(folder).glob(pattern)))


@functools.cache
def text_of(name: str) -> Tensor:
    if name == "garbage":
        return torch.randint(256, (1_000_000,))
    if name == "zeros":
        return torch.zeros(1000, dtype=torch.long)
    if name == "page":  # The model soon knows it by heart.
        return text_of("english")[500_000:502_000]
    if name == "code":
        data = read_all("/usr/include/linux", "*.h")
    elif name in ("ru", "ja"):  # Debian's translated messages, without their English originals.
        messages = read_all(f"/usr/share/locale/{name}", "*/*.mo").split(b"\0")
        data = b" ".join(each for each in messages if len(each) > 40 and not each.isascii())
    else:
        with gzip.open("/usr/share/dictd/gcide.dict.dz") as file:
            data = file.read(10_000_000)
    return torch.frombuffer(bytearray(b" ".join(data.split())), dtype=torch.uint8).long()


def rows_of(name: str, count: int) -> Tensor:
    text = text_of(name)
    return text[torch.randint(len(text) - LENGTH, (count, 1)) + torch.arange(LENGTH + 1)]


class Transformer(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.bytes = nn.Embedding(256, width)
        self.places = nn.Parameter(torch.randn(LENGTH, width))
        self.layers = nn.ModuleList(
            nn.TransformerEncoderLayer(width, 4, 4 * width, 0, batch_first=True, norm_first=True)
            for _ in range(2)
        )
        self.head = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 256))

    def forward(self, rows: Tensor) -> Tensor:
        stream = self.bytes(rows[:, :-1]) + self.places
        mask = nn.Transformer.generate_square_subsequent_mask(LENGTH)
        for layer in self.layers:
            stream = layer(stream, mask, is_causal=True)
        return nn.functional.cross_entropy(self.head(stream).flatten(0, 1), rows[:, 1:].flatten())


class Member:
    def __init__(self, case: Case, run: LocalRun, region: str, name: str, is_odd: bool) -> None:
        self.case, self.name, self.odd = case, name, case.odd if is_odd else "none"
        self.slower = case.slower if is_odd else 1
        self.noise = case.noise if is_odd else 0
        self.model = Transformer(case.width)
        hidden = [each for each in self.model.layers.parameters() if each.ndim == 2]
        hidden *= self.odd == "muon"
        rest = [each for each in self.model.parameters() if all(each is not h for h in hidden)]
        self.optimizers: list[torch.optim.Optimizer] = [
            torch.optim.SGD(rest, 25 * case.rate, 0.9)
            if self.odd == "sgd"
            else torch.optim.AdamW(
                rest, case.rate, (case.momentum, 0.95), weight_decay=0.1, fused=True
            )
        ]
        if hidden:
            muon = torch.optim.Muon(hidden, 2 * case.rate, 0.05, adjust_lr_fn="match_rms_adamw")
            self.optimizers.append(muon)
        self.site = run.join(headwater.join, self.model, self.optimizers, region=region, name=name,
                             tokens_per_step=case.rows * LENGTH)  # fmt: skip
        self.refused_at: dict[int, int] = {}  # The version at which each update was quarantined.

    def step(self, step: int) -> None:
        case = self.case
        odd = self.odd if case.at <= step < case.until else "none"
        if (self.odd == "late" and step < case.at) or step % (6 if odd == "slow" else self.slower):
            return
        rows = {"small": 1, "ramp": 1 << abs(step - case.at) // 60}.get(odd, case.rows)
        batch = rows_of(case.text, rows)
        if odd in ("ru", "ja", "code", "garbage", "zeros", "page"):
            others = min(rows, round(rows * ((step + 1 - case.at) / case.blend) ** case.power))
            batch[:others] = rows_of(odd, others)
        loss = self.model(batch)
        loss.backward()
        self.site.report_loss(loss)
        for gradient in (each.grad for each in self.model.parameters() if odd in FAULTS):
            assert gradient is not None
            gradient *= factor_of(odd, gradient)
        nn.utils.clip_grad_norm_(self.model.parameters(), 1)
        if self.noise and case.at <= step < case.until:
            add_noise(self.model, self.noise)
        self.site.tokens_per_step = rows * LENGTH
        share = min((step + 1) / 25, 1, 5 * (1 - step / case.steps))
        for optimizer in self.optimizers:
            optimizer.param_groups[0]["lr"] = optimizer.defaults["lr"] * share
            optimizer.step()
            optimizer.zero_grad()
        for receipt in list(self.site.receipts)[-3:]:
            if "quarantine" in receipt.refusal:
                self.refused_at.setdefault(receipt.last_update, self.site.version.number)


def factor_of(fault: str, gradient: Tensor) -> Tensor:
    if fault == "flip":
        return torch.tensor(-1)
    if fault == "stuck":  # The same half of the signs is always wrong.
        return torch.randn(gradient.shape, generator=torch.Generator().manual_seed(0)).sign()
    dice = torch.randn_like(gradient)
    return dice.sign() if fault == "random" else torch.where(dice.abs() > 2.5, 1e4 * dice, 1)


def add_noise(model: nn.Module, length: float) -> None:
    values = sum(each.numel() for each in model.parameters())
    for each in model.parameters():
        assert each.grad is not None
        each.grad += torch.randn_like(each) * length / values**0.5


def measure(case: Case, folder: Path) -> dict[str, object]:
    torch.manual_seed(case.seed)
    regions = dict(zip("abcdefgh", map(int, case.sites.split("+")), strict=False))
    names = [f"{region}{number}" for region, count in regions.items() for number in range(count)]
    odd = tuple({"site": names[-1:], "pair": names[-2:], "region": [names[-1][0]]}[case.who])
    beat = f"beat = {case.version_steps * case.step_s}"
    versions: list[int] = []
    agreements: dict[str, list[float]] = {name: [] for name in names}
    with LocalRun(folder, hub=beat, regions=list(regions), silence_s=60) as run:
        members = [Member(case, run, name[0], name, name.startswith(odd)) for name in names]
        for step in range(case.steps):
            due = time.monotonic() + case.step_s
            for member in members:
                member.step(step)
            versions.append(members[0].site.version.number)
            for hub in objects("status", folder) if step % 100 == 50 else ():
                for site in objects("status", folder, "--region", hub["region"])[0]["sites"]:
                    agreements[site["name"]].append(round(site.get("agreement") or 0, 2))
            time.sleep(max(0, due - time.monotonic()))
    spans = {each.name: sorted(each.refused_at.values()) for each in members if each.refused_at}
    text = text_of(case.text)
    return {
        "loss": round(members[0].model(text.unfold(0, LENGTH + 1, len(text) // 500)).item(), 3),
        "odd in versions": [versions[case.at], versions[: case.until][-1]],
        "quarantined in versions": {name: [span[0], span[-1]] for name, span in spans.items()},
        "agreement": {name: agreements[name] for name in (names[0], names[-1])},
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Measures which sites the hubs find broken.")
    parser.add_argument("cases", nargs="*", default=[f"odd={fault}" for fault in FAULTS])
    torch.set_num_threads(1)
    logging.getLogger("headwater").setLevel(logging.ERROR)
    for words in parser.parse_args().cases:
        with tempfile.TemporaryDirectory() as scratch:
            print(words, json.dumps(measure(Case.of(words), Path(scratch) / "run")), flush=True)
