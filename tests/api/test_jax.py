"""JAX cuts IDs to 32 bits without an error, so such arrays are refused."""

import subprocess
import sys
from importlib.util import find_spec

import pytest

# JAX starts threads, and other tests fork.
SCRIPT = """
import sys, jax, jax.numpy as jnp, numpy as np, pytest, embedps
table, ids = embedps.connect().table(sys.argv[1], dim=1), np.array([2**40 + 5])
table.assign(ids, np.ones((1, 1), np.float32)).result()
assert jnp.asarray(ids).tolist() == [5]
for cut in jnp.asarray(ids), list(jnp.asarray(ids)):
    for call in table.pull, table.lookup, table.delete, lambda it: table.push(it, jnp.ones((1, 1))):
        with pytest.raises(TypeError, match="32 bits"):
            call(cut)
pull = jax.jit(lambda it: jax.pure_callback(table.pull, jax.ShapeDtypeStruct((1, 1), np.float32), it))
with pytest.raises(Exception, match="32 bits"):
    pull(ids).item()
jax.config.update("jax_enable_x64", True)
assert table.pull(jnp.asarray(ids)).item() == 1
"""


@pytest.mark.skipif(not find_spec("jax"), reason="needs jax")
def test_ids_that_jax_may_have_cut_are_refused(cluster, name):
    subprocess.run([sys.executable, "-c", SCRIPT, name], env=cluster.environment, check=True)
