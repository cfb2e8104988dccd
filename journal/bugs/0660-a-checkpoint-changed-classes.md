# 0660: A checkpoint could change the classes of the process that loaded it

**How it showed.** A made-up `.metadata` gave `pathlib.PurePath` a new method. With `__fspath__` it could have chosen which files the job opens and runs.

**Cause.** [610](0610-load-ran-code.md) limited what a pickle may name. But a pickle can also set the attributes of all that it names, and that included classes and a function.

**Fix.** It may set those of the instances that it has made, and no others.

**Cost.** Only the unpickler that is written in Python can be made to check that, and it is slower.

**Test.** `test_a_checkpoint_changes_none_of_the_classes_that_it_may_name`.

**Attacked.** A further reader read the change, and found nothing.
