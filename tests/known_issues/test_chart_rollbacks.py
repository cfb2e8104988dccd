"""The setup job needs curl and jq, which the image of release 0.4.0 lacks."""

import pytest

from test_helm import objects


@pytest.mark.open_bug("On Kubernetes, going back to 0.4.0 does nothing")
def test_the_setup_job_does_not_go_back_with_the_nodes() -> None:
    (job,) = (it for it in objects("image.tag=0.4.0") if it["kind"] == "Job")
    assert not job["spec"]["template"]["spec"]["containers"][0]["image"].endswith(":0.4.0")
