# 3629: A copy that waited for its turn forgot its setbacks

**Found by** the story of 3661, once 3623 had landed beside it.

**How it showed.** Alterations restarted a rebuild without end.

**Cause.** Setbacks were forgotten whenever a replica took no pieces, as it does between two starts.

**Fix.** They last until the replica is whole, or has stood still for 30 s.

**Test.** `a_replica_is_rebuilt_however_often_its_largest_table_is_altered`.
