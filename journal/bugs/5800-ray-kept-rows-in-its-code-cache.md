# 5800: On Ray, a relative `data` put the rows into the cache of the job's code

**Found by** the second tester of the clients.

**How it showed.** With a `working_dir`, `start("~/embedps")` wrote the only copy of the rows under Ray's session folder. After an edit of the code, the same call found no data.

**Cause.** `data` was used as given, inside actors, whose working folder is Ray's copy of the code. `~` was not expanded.

**Fix.** `start` refuses a `data`, or a `--data` in `serve_arguments`, that is not absolute. It also refuses one inside that cache: a submitted job's driver runs there too, so `os.path.abspath` would have been the obvious and wrong answer to the error. `~` is not expanded, since the machines may differ in it.

**Test.** `test_a_folder_that_ray_may_move_is_refused` in `tests/integrations/test_ray.py`.
