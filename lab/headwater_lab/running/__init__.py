"""Starts a scenario's processes and network, and hurts them on schedule."""
