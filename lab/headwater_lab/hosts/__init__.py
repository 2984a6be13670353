"""Runs a scenario on separate machines. lab/docs/hosts.md is the manual."""
