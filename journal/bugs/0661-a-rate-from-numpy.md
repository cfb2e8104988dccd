# 0661: A checkpoint no longer loaded if its schedule called NumPy

**How it showed.** With `LambdaLR(optimizer, lambda step: np.cos(step / 10))`, `load` refused the optimizer's rate. So it did the state of `np.random`.

**Cause.** [610](0610-load-ran-code.md) took only what `weights_only` takes, and such a rate is a `np.float64`.

**Fix.** A value that PyTorch refuses is tried with an unpickler that makes only plain data and NumPy's numbers and arrays of them. It calls none of the functions that the pickle names, since those trust its dtypes.

**Cost.** A tuple that holds both a tensor and such a number is still refused.

**Test.** `test_numpys_numbers_are_plain_data`.

**Attacked.** A further reader read the change, and found nothing.
