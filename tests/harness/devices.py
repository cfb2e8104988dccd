"""A plugin for pytest, by which the PyTorch tests run on the GPU if there is one, and else on the CPU."""

import pytest


def use_device() -> None:
    """Has this thread make its tensors and modules there. A process that a test starts calls it first."""
    import torch

    if torch.cuda.is_available():
        torch.set_default_device("cuda")


@pytest.fixture(autouse=True)
def default_device(request: pytest.FixtureRequest) -> None:
    """A test that takes `device` places its own tensors, and so shows what a default device would hide."""
    if request.path.name.startswith("test_torch") and "device" not in request.fixturenames:
        import torch

        use_device()
        if torch.cuda.is_available():
            request.addfinalizer(lambda: torch.set_default_device(None))
