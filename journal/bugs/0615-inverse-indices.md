# 0615: `EmbeddingBagCollection` ignored `inverse_indices`

**How it showed.** A deduplicated batch gave 3 rows where TorchRec gives 4. With a permutation, each sample got another's rows.

**Cause.** Only `to_dict()` was read.

**Fix.** Each pooled feature is selected by its inverse indices.

**Cost.** None.

**Test.** `test_the_collection_follows_inverse_indices`, which no longer accepts a refusal.

**Attacked.** By reading, and by running its tests again. Nothing was found.
