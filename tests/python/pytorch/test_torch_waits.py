"""A PyTorch site that has waited for samples goes on as after any step."""

import pytest
from headwater import Data
from loops import RATE, Climber, make_model
from tally import after_each_wait


@pytest.mark.parametrize("is_in_step", [False, True])
def test_a_wait_ends_with_a_merge_unless_a_step_is_under_way(
    plain_run, monkeypatch, device, is_in_step
):
    def train_and_give_way():
        holder.climb(1)
        if waiter.site.receipts and waiter.site.version.number > 10:
            held.close()

    holder, waiter = (Climber(plain_run, make_model("w").to(device)) for _ in range(2))
    (held := holder.site.batches(Data("rows", 4), 4))._supply.take(may_wait=True)
    weights = waiter.model["w"].data
    waiter.climb(3)
    weights[:128] += RATE  # As a clamp would.
    if is_in_step:
        next(iter(waiter.site.batches(Data("other rows", 400), 4)))
    before = weights.clone()
    after_each_wait(monkeypatch, waiter.site, train_and_give_way)
    next(iter(waiter.site.batches(Data("rows", 4), 4)))
    merged = (weights - before) / RATE
    assert (merged.min() > 1) == (not is_in_step) == bool(merged.any())
    assert merged.max() - merged.min() < 0.1
