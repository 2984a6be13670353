"""Seals and merges on an accelerator, without a wait for it."""
