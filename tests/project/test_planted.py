"""`make planted` is too long for this suite. But no change may leave a planted bug that no longer applies."""

import pytest

from planted import BUGS


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)
def test_it_still_fits_the_source(bug):
    bug.check_fit()
