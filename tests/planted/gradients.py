"""Bugs that give the rows another gradient than PyTorch would."""

from planted.bug import Bug, Edit, PythonTest

TORCH = "python/embedps/torch"
GRADIENTS = "tests/pytorch/test_torch_gradients.py"
THREADS = "tests/pytorch/test_torch_threads.py"

BUGS = [
    Bug(
        "refused-change-is-pushed",
        "A step pushes gradients after a change to them was refused.",
        [Edit(f"{TORCH}/_held.py", "if self._refusal is not None", "@ and False")],
        PythonTest(
            "tests/pytorch/test_torch_clipping.py",
            "test_a_change_that_the_rows_cannot_follow_is_refused_until_it_is_cleared",
            "DID NOT RAISE",
        ),
    ),
    Bug(
        "wrapper-pushes-first",
        "The step of a wrapper pushes before it has clipped.",
        [Edit(f"{TORCH}/_optimizer.py", " if _is_pytorchs(optimizer)", "@ or True")],
        PythonTest(
            "tests/pytorch/test_torch_optimizers.py", "test_a_step_around_another_clips_the_rows", "-15.0 == -3"
        ),
    ),
    Bug(
        "push-before-other-hooks",
        "A step pushes before the hooks that clip have run.",
        [
            Edit(
                f"{TORCH}/_optimizer.py",
                "_last_hooks[optimizer] = optimizer.register_step_pre_hook(_after_hooks)",
                "_begin(optimizer)",
            )
        ],
        PythonTest(
            "tests/pytorch/test_torch_optimizers.py", "test_a_hook_that_clips_before_the_step_clips_the_rows", "-35"
        ),
    ),
    Bug(
        "second-try-pushes-twice",
        "A step that is tried again repeats the push that one of its clients had accepted.",
        [Edit(f"{TORCH}/_optimizer.py", "if member.link.connection is connection", "@ and False")],
        PythonTest(GRADIENTS, "test_a_second_try_does_not_repeat_the_push_of_another_client", "(-2.0, -0.5)"),
    ),
    Bug(
        "old-rate-is-trusted",
        "A schedule's factor comes on top of a rate that may hold an older schedule.",
        [Edit(f"{TORCH}/_schedules.py", "if not table._native.has_old_rate", "@ or True")],
        PythonTest(
            "tests/pytorch/test_torch_schedules.py",
            "test_a_rate_that_an_old_schedule_left_is_not_taken_for_the_users",
            "DID NOT RAISE",
        ),
    ),
    Bug(
        "scaled-pass-is-pushed",
        "A pass is pushed though a GradScaler has scaled it.",
        [Edit(f"{TORCH}/_scalers.py", "gc.collect()", "return")],
        PythonTest(
            "tests/pytorch/test_torch_scalers.py", "test_a_scaled_gradient_is_never_pushed", "moved by -196608"
        ),
    ),
    Bug(
        "two-records-of-a-pass",
        "The threads of two devices can both be the first in a pass.",
        [
            Edit(
                f"{TORCH}/_backward.py",
                'weakref.ref["BackwardPass"]]] = {}',
                "object]] = __import__('collections').UserDict()",
            )
        ],
        PythonTest(THREADS, "test_the_threads_of_two_devices_are_in_one_pass", "a pass of its own"),
    ),
    Bug(
        "unsent-push-is-renewed",
        "A push in the background goes to whatever table has since been restored in the place of its own.",
        [
            Edit(
                f"{TORCH}/_pushing.py",
                "[self._natives[origin] for origin in layout.tables.positions]",
                "[table._native for table in layout.tables.members]",
            )
        ],
        PythonTest(
            THREADS, "test_a_push_that_is_unsent_at_a_restore_misses_the_restored_table", "DID NOT RAISE"
        ),
    ),
]
