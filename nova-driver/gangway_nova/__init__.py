"""Nova's driver for Gangway. It is installed as nova.virt.gangway; see docs/nova.md."""


def __getattr__(name: str) -> type:
    """Loads the driver on demand, so that the modules which need no Nova work without it."""
    if name != "Driver":
        raise AttributeError(name)
    from .driver import Driver

    return Driver
