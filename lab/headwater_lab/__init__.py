"""Runs whole Headwater clusters from scenario files, and checks them from outside."""
