"""Reports the loss of a run's versions on held-out text, for a causal model of Hugging Face.

python -m headwater.evaluator my-model held-out.txt --hub hub.example:7401
"""

import argparse
import math
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
import torch
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer

from headwater.errors import HeadwaterError
from headwater.reader import HeldVersion, Reader

MOST_FILES = 30  # A report has 32 figures at most,
LONGEST_FILE_NAME = 59  # and their names 64 bytes.
USUAL_CONTEXT = 2048
NARROW_TYPES = {frozenset(["BF16"]): "bfloat16", frozenset(["F16"]): "float16"}


def positive(text: str) -> int:
    if int(text) < 1:
        raise ValueError(text)
    return int(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m headwater.evaluator", description=__doc__)
    add = parser.add_argument
    add("model", help="its folder or its name. With no frozen weights, config.json is enough")
    add("files", nargs="+", type=Path, help="UTF-8 text, or token ids in a .npy file")
    add("--hub", help="host:port. The default is $HEADWATER_HUB")
    add("--credentials", help="a reader's. The default is $HEADWATER_CREDENTIALS")
    add("--version", type=int, help="evaluate only this version, and end")
    add(
        "--context",
        type=positive,
        help="most tokens in a row. The default: the model's, up to 2048",
    )
    add("--batch", type=positive, default=4, help="rows at once. The default is 4")
    add("--device", default="cuda" if torch.cuda.is_available() else "cpu")
    add("--dtype", choices=["float32", "bfloat16", "float16"], help="the default is the run's")
    arguments = parser.parse_args()
    names = {file.stem for file in arguments.files}
    if not len(arguments.files) == len(names) <= MOST_FILES:
        parser.error(f"give at most {MOST_FILES} files, each with a name of its own")
    for name in names:
        if not name.isprintable() or len(name.encode()) > LONGEST_FILE_NAME:
            parser.error(f"{name!r} can't name a figure; use up to {LONGEST_FILE_NAME} plain bytes")
    return arguments


def make_model(source: str, dtype: str | None, device: str) -> Any:
    """Saved weights are loaded if there are any, since a run has no values of frozen tensors."""
    folder, typed = Path(source), {"dtype": getattr(torch, dtype)} if dtype else {}
    if folder.is_dir() and not [*folder.glob("*.safetensors"), *folder.glob("pytorch_model*.bin")]:
        with torch.device(device):
            return AutoModelForCausalLM.from_config(AutoConfig.from_pretrained(source), **typed)
    model: Any = AutoModelForCausalLM.from_pretrained(source, **typed)
    return model.to(device)


def read_tokens(file: Path, source: str, vocabulary: int) -> torch.Tensor:
    try:
        if file.suffix == ".npy":
            ids = np.atleast_1d(np.load(file).squeeze())
        else:
            text = file.read_text("utf-8-sig")
            ids = np.array(AutoTokenizer.from_pretrained(source)(text, verbose=False)["input_ids"])
    except (OSError, ValueError, EOFError) as error:
        raise HeadwaterError(f"can't take tokens from {file}: {error}") from None
    if ids.size < 2:
        raise HeadwaterError(f"{file} gives under 2 tokens. Text needs a tokenizer in {source}")
    if ids.dtype.kind not in "iu" or ids.min() < 0 or ids.max() >= vocabulary:
        raise HeadwaterError(f"{file} must give whole numbers from 0 to {vocabulary - 1}")
    return torch.from_numpy(ids.astype(np.int64))


def in_batches(tokens: torch.Tensor, context: int, batch: int) -> list[torch.Tensor]:
    """It cuts rows, but never joins two. Their last pieces may be shorter, and come apart."""
    rows = tokens.reshape(-1, tokens.shape[-1])
    whole = rows.shape[1] // context * context
    pieces = rows[:, :whole].reshape(-1, context), rows[:, whole:]
    return [each for alike in pieces for each in torch.split(alike, batch) if each.numel()]


@torch.no_grad()
def summed_loss(model: Any, tokens: torch.Tensor, context: int, batch: int) -> float:
    """Each token but a row's first is predicted once."""
    total = 0.0
    pairs = (in_batches(each, context, batch) for each in (tokens[..., :-1], tokens[..., 1:]))
    for inputs, targets in zip(*pairs, strict=True):
        logits = model(input_ids=inputs.to(model.device), use_cache=False).logits
        total += torch.nn.functional.cross_entropy(
            logits.flatten(0, 1).float(), targets.flatten().to(model.device), reduction="sum"
        ).item()
    return total


def measure(
    model: Any, sets: dict[str, torch.Tensor], context: int, batch: int
) -> dict[str, float]:
    sums = {name: summed_loss(model, tokens, context, batch) for name, tokens in sets.items()}
    counts = {name: tokens[..., 1:].numel() for name, tokens in sets.items()}
    loss = sum(sums.values()) / sum(counts.values())
    figures = {"loss": loss, "perplexity": math.inf if loss > 700 else math.exp(loss)}
    if len(sets) > 1:
        figures |= {f"loss/{name}": sums[name] / counts[name] for name in sets}
    return figures


def type_of(reader: Reader) -> str:
    """That of an export. The first folder's may round the training away."""
    versions = reader.follow()  # It holds each version.
    return NARROW_TYPES.get(frozenset(next(versions)._native.trained_types()), "float32")


def evaluate(arguments: argparse.Namespace) -> None:
    reader = Reader(arguments.hub, arguments.credentials)
    config = AutoConfig.from_pretrained(arguments.model).get_text_config()
    longest = getattr(config, "max_position_embeddings", None) or sys.maxsize
    context = arguments.context or min(longest, USUAL_CONTEXT)
    if context > longest:
        raise HeadwaterError(f"--context is {context}, and the model takes {longest} tokens")
    sets = {x.stem: read_tokens(x, arguments.model, config.vocab_size) for x in arguments.files}
    model = make_model(arguments.model, arguments.dtype or type_of(reader), arguments.device).eval()
    versions: Iterable[HeldVersion] = reader.follow(model)
    if arguments.version is not None:
        with reader.hold(arguments.version) as only:
            only.load_into(model)
        versions = [only]
    for version in versions:
        figures = measure(model, sets, context, arguments.batch)
        version.report(figures)
        shown = ", ".join(f"{name} {value:.6g}" for name, value in figures.items())
        print(f"version {version.number}, step {version.progress.steps}: {shown}", flush=True)


if __name__ == "__main__":
    try:
        evaluate(parse_arguments())
    except (HeadwaterError, OSError) as error:
        sys.exit(f"headwater: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
