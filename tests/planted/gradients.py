"""Bugs that give the rows another gradient than PyTorch would."""

from planted.bug import Bug, Edit, PythonTest

TORCH = "python/embedps/torch"

BUGS = [
    Bug(
        "every-step-is-plain",
        "The step of a wrapper pushes before it has clipped.",
        [
            Edit(f"{TORCH}/_steps.py", "if not is_plain and optimizer not in declared", "@ and False"),
            # Or the watch over a declared step would refuse the clipping.
            Edit(f"{TORCH}/_steps.py", "is_declared=not is_plain", "is_declared=optimizer in declared"),
        ],
        PythonTest(
            "tests/pytorch/test_torch_optimizers.py",
            "test_a_step_around_another_clips_the_rows",
            "-15.0 == -3",
        ),
    ),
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
