"""The two ways in which the lab gives up."""


class UsageError(Exception):
    """A bad file or call. The message names the cause and the fix. Exit code 2."""


class RunError(Exception):
    """The cluster could not be run or measured. Exit code 1."""
