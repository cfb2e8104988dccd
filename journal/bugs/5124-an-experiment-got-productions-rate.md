# 5124: A kill in an experiment's first `resume` gave it production's rate

**Found by** the tester of the PyTorch connector (W111).

**How it showed.** The table trained at 1.0 and not 0.25.

**Cause.** The fork counted as having run before its own rates were saved.

**Fix.** They are saved first.

**Tests.** `test_an_experiment_keeps_its_rate_wherever_its_first_resume_crashes`.
