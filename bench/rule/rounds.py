"""What passes between sites and their hubs, in virtual time."""

import torch
from hubs import Hubs
from torch import Tensor


class Rounds:
    """`values` has a row for each site, region by region. Replies change it in place."""

    def __init__(self, values: Tensor, hubs: Hubs, round_steps: int, late: bool = True) -> None:
        self.values, self.hubs, self.round_steps = values, hubs, round_steps
        self.late = late  # A round's model reaches the sites one step after it closes.
        self.base, self.updates = values.clone(), torch.empty_like(values)
        self.models = values[: hubs.regions].clone()  # Of the regions.
        self.reply_is_due, self.decay = False, 0.0

    def after_step(self, now: int, decay: float) -> None:
        """`decay` is the share of each weight that decoupled weight decay took in the step."""
        self.decay += decay
        if self.reply_is_due:
            self.reply()
        if now % self.round_steps == 0:
            torch.sub(self.values, self.base, out=self.updates)
            self.base.copy_(self.values)
            self.models = self.hubs.close_round(now, self.updates, self.decay)
            self.reply_is_due, self.decay = True, 0.0
            if not self.late:
                self.reply()

    def reply(self) -> None:
        """Each site takes its region's model, and keeps what it did since the round closed."""
        base = self.base.view(len(self.models), -1, self.hubs.values)
        base -= self.models[:, None]
        self.values -= self.base
        base.copy_(self.models[:, None])
        self.reply_is_due = False
