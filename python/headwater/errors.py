"""What the library raises. Each message names the cause and, where there is one, the fix."""


class HeadwaterError(Exception):
    """The call or the model is wrong. The other errors derive from this one."""


class RefusedError(HeadwaterError):
    """The hub said no, or the site had to drop work. Asking again won't help."""


class UnavailableError(HeadwaterError):
    """Work was lost with a hub, or the hub gave no answer in time."""
