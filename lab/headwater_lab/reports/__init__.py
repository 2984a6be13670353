"""Figures, summaries and pages, made from a run's record."""
