# 3725: A load left a frozen table empty

**Found by.** The tester of clients.

**How it showed.** `load` returned a model whose frozen table was neither in the checkpoint nor filled, if the table had been dropped or had got another name.

**Cause.** The check ran only in another cluster, and only for names that the checkpoint noted.

**Fix.** It runs in any cluster, and also for a new name if one of the saved model's frozen tables is gone.
Checking every new name was tried, and refused a model that had only gained a frozen module. `save` notes the tables that are empty, so they may stay so.

**Tests.** `test_the_same_cluster_must_still_have_the_frozen_table` and `test_a_frozen_table_may_stay_empty`.

**Cost.** `save` counts each frozen table's rows. An older checkpoint with an empty frozen table needs `tables=`, as the docs said.
