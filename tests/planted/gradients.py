"""Bugs that give the rows another gradient than PyTorch would."""

from planted.bug import Bug, Edit, PythonTest

TORCH = "python/embedps/torch"

BUGS = [
    Bug(
        "scaled-pass-is-pushed",
        "A pass is pushed though a GradScaler has scaled it.",
        [Edit(f"{TORCH}/_scalers.py", "gc.collect()", "return")],
        PythonTest(
            "tests/pytorch/test_torch_scalers.py",
            "test_a_scaled_gradient_is_never_pushed",
            "moved by -196608",
        ),
    ),
]
