"""How a test lets time pass. To wait for an event, use `eventually`, a barrier or a failpoint."""

import time


def elapse(seconds: float, reason: str) -> None:
    """Lets at least this long pass, where the time itself matters.

    The reason says what the time is: a lease, an outage, a pace, or a watch that nothing happens.
    """
    assert reason, "say why the test needs time to pass"
    time.sleep(seconds)
