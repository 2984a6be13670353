"""The jobs that the rule is tried on. Each has its data, and the rate that suits one site."""

import functools
import gzip
import re
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

import experts
import torch
from torch import Generator, Tensor

import models
from models import Shape

Weights = list[Tensor]
TEXT_BYTES = 4_000_000
HELD_OUT_EVERY = 50  # Pages.
PAGE = 2000
# Each is in the Debian package that is named beside it.
TEXTS = {
    "english": ("/usr/share/dictd", "gcide.dict.dz"),  # dict-gcide
    "c++": ("/usr/include/c++/12", "bits/*.h"),  # libstdc++-12-dev
    "german": ("/usr/share/dictd", "freedict-deu-eng.dict.dz"),  # dict-freedict-deu-eng
    "python": ("/usr/lib/python3.11", "*.py"),  # libpython3.11-stdlib
}
IMAGES = Path("/usr/share/datasets/fashion-mnist")  # dataset-fashion-mnist


@dataclass(frozen=True)
class Job:
    shapes: list[Shape]
    # The mean loss of the sites on fresh batches. It is given each site's region.
    loss: Callable[[Weights, Tensor, Generator], Tensor]
    # Held-out losses by name, for one model. The first is the one that the job is judged by.
    judge: Callable[[Weights], dict[str, float]]
    rate: float
    steps: int
    optimizer: str = "adamw"  # Or "sgd" or "muon".
    weight_decay: float = 0.1
    start: Callable[[], Weights] | None = None  # Weights that aren't random.


def seeded(seed: int) -> Generator:
    return Generator().manual_seed(seed)


@functools.cache
def pages(kind: str, held_out: bool) -> Tensor:
    folder, pattern = TEXTS[kind]
    files = sorted(Path(folder).glob(pattern))
    if not files:
        raise SystemExit(f"{folder}/{pattern} is missing: see TEXTS in {__file__}")
    raw = b"".join(
        gzip.decompress(file.read_bytes()) if file.suffix == ".dz" else file.read_bytes()
        for file in files
    )
    text = bytearray(re.sub(rb"\s+", b" ", raw[: 2 * TEXT_BYTES])[:TEXT_BYTES])
    rows = torch.frombuffer(text, dtype=torch.uint8).unfold(0, PAGE, PAGE) % models.BYTE_VALUES
    return rows[(torch.arange(len(rows)) % HELD_OUT_EVERY == 0) == held_out]


def draw(kind: str, shape: tuple[int, int], length: int, random: Generator | None) -> Tensor:
    """Without a generator, always the same held-out rows."""
    source, random = pages(kind, held_out=random is None), random or seeded(0)
    page = torch.randint(len(source), (*shape, 1), generator=random)
    first = torch.randint(PAGE - length, (*shape, 1), generator=random)
    return source[page, first + torch.arange(length)].long()


def on_text(
    network: Callable[[Weights, Tensor], Tensor],
    shapes: list[Shape],
    batch: tuple[int, int],
    kinds: list[str],
    also: tuple[str, ...] = (),
) -> Job:
    """Regions take the `kinds` of text in turn. A batch is some rows of some bytes."""
    rows, length = batch

    def loss(weights: Weights, regions: Tensor, random: Generator) -> Tensor:
        texts = torch.stack([draw(kind, (len(regions), rows), length, random) for kind in kinds])
        return network(weights, texts[regions % len(kinds), torch.arange(len(regions))])

    def judge(weights: Weights) -> dict[str, float]:
        shape = (1, 128 * rows * 2)
        each = {k: network(weights, draw(k, shape, length, None)).item() for k in [*kinds, *also]}
        mean = sum(each[kind] for kind in kinds) / len(kinds)
        return {"loss": mean, **(each if len(each) > 1 else {})}

    return Job(shapes, loss, judge, rate=0.005, steps=800)


def window(*kinds: str) -> Job:
    return on_text(models.window, models.window_shapes(64), (32, 9), list(kinds))


def transformer(*kinds: str, also: tuple[str, ...] = ()) -> Job:
    return on_text(models.transformer, models.transformer_shapes(48, 2), (4, 33), list(kinds), also)


def large_transformer() -> Job:
    job = on_text(models.transformer, models.transformer_shapes(384, 6), (2, 65), ["english"])
    return replace(job, rate=0.001, steps=300)


def mixture(*kinds: str, pace: float = 0.003) -> Job:
    """Also judged by its busiest expert's load, over the mean load."""
    model = experts.Mixture(pace)

    def judge(weights: Weights) -> dict[str, float]:
        texts = [draw(kind, (1, 1024 // len(kinds)), 33, None) for kind in kinds]
        return model.judge(weights, torch.cat(texts, 1))

    job = on_text(model.train, experts.shapes(), (4, 33), list(kinds))
    return replace(job, judge=judge, steps=1200)


def random_weights(shapes: list[Shape], random: Generator) -> Weights:
    return [s.spread * torch.randn(1, s.rows, s.columns, generator=random) for s in shapes]


@functools.cache
def pretrained() -> Weights:
    """The transformer, after it has learned English on one machine."""
    file = Path("build/pretrained-transformer.pt")
    if not file.exists():
        job, random, steps = transformer("english"), seeded(0), 3000
        weights = [weight.requires_grad_() for weight in random_weights(job.shapes, random)]
        optimizer = torch.optim.AdamW(weights, betas=(0.9, 0.95), weight_decay=0.1)
        for step in range(steps):
            optimizer.param_groups[0]["lr"] = 0.01 * min((step + 1) / 100, 1 - step / steps)
            optimizer.zero_grad()
            models.transformer(weights, draw("english", (1, 32), 33, random)).backward()  # type: ignore[no-untyped-call]
            optimizer.step()
        torch.save([weight.detach() for weight in weights], file)
    return list(torch.load(file))


def fine_tuning() -> Job:
    """Learns Python. The loss on English shows what it forgets."""
    return replace(
        transformer("python", also=("english",)), rate=0.003, steps=300, start=pretrained
    )


def lora() -> Job:
    rank, whole = 4, fine_tuning()
    inner = whole.shapes[1:-1]
    shapes = [
        shape
        for s in inner
        for shape in (Shape(s.rows, rank, 0), Shape(rank, s.columns, (3 * s.columns) ** -0.5))
    ]

    def merged(weights: Weights) -> Weights:
        first, *middle, last = (w.expand(len(weights[0]), -1, -1) for w in pretrained())
        pairs = zip(middle, weights[::2], weights[1::2], strict=True)
        return [first, *(base + 2 * up @ down for base, up, down in pairs), last]

    return Job(
        shapes,
        lambda weights, regions, random: whole.loss(merged(weights), regions, random),
        lambda weights: whole.judge(merged(weights)),
        rate=0.01,
        steps=300,
    )


@functools.cache
def images(part: str) -> tuple[Tensor, Tensor]:
    def read(name: str, header: int) -> Tensor:
        data = gzip.decompress((IMAGES / f"{part}-{name}-ubyte.gz").read_bytes())
        return torch.frombuffer(bytearray(data[header:]), dtype=torch.uint8)

    return read("images-idx3", 16).view(-1, 28, 28), read("labels-idx1", 8).long()


def convnet() -> Job:
    def loss_on(weights: Weights, part: str, chosen: Tensor) -> Tensor:
        pixels, labels = images(part)
        return models.convnet(weights, (pixels[chosen] - 73.0) / 90, labels[chosen])

    return Job(
        models.CONVNET_SHAPES,
        lambda weights, regions, random: loss_on(
            weights, "train", torch.randint(60_000, (len(regions), 16), generator=random)
        ),
        lambda weights: {"loss": loss_on(weights, "t10k", torch.arange(4000)[None]).item()},
        rate=0.02,
        steps=600,
        optimizer="sgd",
        weight_decay=0.0005,
    )


def regression(shapes: list[Shape], error: Callable[[Weights, Tensor], Tensor], inputs: int) -> Job:
    def loss(weights: Weights, sites: int, rows: int, random: Generator) -> Tensor:
        points = 2 * torch.rand(sites, rows, inputs, generator=random) - 1
        return error(weights, points).square().mean()

    return Job(
        shapes,
        lambda weights, regions, random: loss(weights, len(regions), 128, random),
        lambda weights: {"loss": loss(weights, 1, 20_000, seeded(0)).item()},
        rate=0.01,
        steps=1500,
        weight_decay=0,
    )


def curves() -> Job:
    """Exact targets and large batches, so gradients have little noise."""
    frequencies = 1.5 * torch.randn(4, 8, generator=seeded(0))

    def error(weights: Weights, points: Tensor) -> Tensor:
        return models.perceptron(weights, points) - (points @ frequencies).sin()

    return regression(models.perceptron_shapes(4, 128, 128, 8), error, 4)


def bowl() -> Job:
    """SGD with momentum on curvatures that span a factor of 1,000."""
    scales = torch.logspace(0, -1.5, 32)

    def error(weights: Weights, points: Tensor) -> Tensor:
        exact = models.linear(points[..., :32] * scales, weights[0])
        return (exact + 0.01 * points[..., 32:]).mul(48**0.5)

    job = regression([Shape(32, 32, 0.2)], error, 64)
    return replace(job, optimizer="sgd", rate=0.3, steps=600)


def own_words() -> Job:
    """Each site learns the classes of words that no other site sees."""
    words = 768
    classes = torch.randint(32, (words,), generator=seeded(0))

    def loss_on(weights: Weights, ids: Tensor) -> Tensor:
        logits = models.linear(models.look_up(weights[0], ids), weights[1])
        return models.entropy(logits, classes[ids])

    def loss(weights: Weights, regions: Tensor, random: Generator) -> Tensor:
        sites = len(regions)
        own = torch.randint(words // sites, (sites, 64), generator=random)
        return loss_on(weights, own * sites + torch.arange(sites)[:, None])

    return Job(
        [Shape(words, 32, 0.02, edge=True), Shape(32, 32, 0.1, edge=True)],
        loss,
        lambda weights: {"loss": loss_on(weights, torch.arange(words)[None]).item()},
        rate=0.003,
        steps=400,
    )


def rare_words() -> Job:
    """Few rows of a table move in any one version, and most of them move only a few times."""
    words = 2048
    targets = torch.randn(words, 128, generator=seeded(0))
    chances = 1 / (1 + torch.randperm(words, generator=seeded(1)))

    def loss_on(weights: Weights, ids: Tensor) -> Tensor:
        return (models.look_up(weights[0], ids) - targets[ids]).square().mean()

    def loss(weights: Weights, regions: Tensor, random: Generator) -> Tensor:
        ids = torch.multinomial(chances, 16 * len(regions), replacement=True, generator=random)
        return loss_on(weights, ids.view(len(regions), -1))

    return Job(
        [Shape(words, 128, 0.02, edge=True)],
        loss,
        lambda weights: {"loss": loss_on(weights, torch.arange(words)[None]).item()},
        rate=0.1,
        steps=400,
        weight_decay=0,
    )


JOBS: dict[str, Callable[[], Job]] = {
    "window": lambda: window("english"),
    "transformer": lambda: transformer("english"),
    "curves": curves,
    "bowl": bowl,
    "convnet": convnet,
    "fine-tuning": fine_tuning,
    "four-texts": lambda: window(*TEXTS),
    "own-words": own_words,
    "rare-words": rare_words,
    "lora": lora,
    "muon": lambda: replace(transformer("english"), optimizer="muon"),
    "window-sgd": lambda: replace(window("german"), optimizer="sgd", rate=0.03, weight_decay=1e-4),
    "convnet-adamw": lambda: replace(convnet(), optimizer="adamw", rate=0.004, weight_decay=0.05),
    "four-texts-transformer": lambda: transformer(*TEXTS),
    "mixture": lambda: mixture("english"),
    "four-texts-mixture": lambda: mixture(*TEXTS),
    "large-transformer": large_transformer,
}
