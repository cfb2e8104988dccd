# 0958: `prefetch` missed tensors in slots, and in attributes that are containers

**How it showed.** Labels in `__slots__`, or in a list or dict that was an attribute of the batch, were overwritten by the next batch with no error.

**Cause.** [759](0759-windows-and-attributes.md) looked only at the tensors and arrays that were themselves in an object's `__dict__`.

**Fix.** It also looks into slots, inherited ones too, and into the lists, tuples and dicts among the attributes, however nested. A jagged tensor of TorchRec counts there as well.

**Cost.** Those containers may have 1,024 items in all. One that would go beyond that is passed over, as other objects still are, since it may be the whole data set. A smaller set that every batch refers to is compared at each step.

**Test.** `test_prefetch_looks_into_slots_and_into_attributes_that_are_containers`.

**Attacked.** By reading. The walk ends, since each container counts once and their items are bounded. Its test is new. The same commit took a wait out of the test of [876](0876-a-shard-refuses-a-factor-on-an-old-rate.md), which makes that stricter.
