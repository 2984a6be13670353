"""Joins a PyTorch model and its optimizer to a run."""

from headwater.pytorch.site import TorchSite, join
from headwater.pytorch.workers import shield_workers

__all__ = ["TorchSite", "join"]

shield_workers()
