"""What the library raises. Each message names the cause and, where there is one, the fix."""


class HeadwaterError(Exception):
    """The call or the model is wrong. The other errors derive from this one."""


class RefusedError(HeadwaterError):
    """The hub said no, and asking again won't help."""


class UnavailableError(HeadwaterError):
    """The hub gave no answer in time, so the outcome is unknown."""
