"""Marks the check that an open bug makes fail."""

import contextlib

import pytest


@contextlib.contextmanager
def known_bug(reason, raises=AssertionError):
    """The block must raise that, so the test fails once the bug is fixed. Unlike under an `xfail`
    mark, the test also fails if anything before the block does."""
    try:
        yield
    except raises:
        pytest.xfail(reason)
    pytest.fail(f"the known bug no longer shows, so make this an ordinary test: {reason}")
