"""The errors that S3 gives in ordinary use cost time, up to the timeout. Others are told at once."""

import time
from collections import Counter
from typing import Any

import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S
from snapshots import count, counts, remote, s3

__all__ = ["remote", "s3"]  # fixtures


def assert_round_trip(client: embedps.Client, name: str, remote: str) -> None:
    count(table := client.table(name, 128))
    client.snapshot(remote, tables=[name]).result(2 * PATIENCE_S)
    count(table)
    client.restore(remote)
    assert counts(table) == {1}


@pytest.mark.parametrize(
    "fault",
    ["reset", "503 SlowDown", "500 InternalError", "409 ConditionalRequestConflict", "400 RequestTimeout"],
)
def test_every_request_may_fail_at_its_first_try(
    s3: S3, client: embedps.Client, name: str, remote: str, fault: str
) -> None:
    tries: Counter[tuple[str, str]] = Counter()

    def fail_every_other(request: dict[str, Any]) -> str | None:
        tries[key := (request["REQUEST_METHOD"], request["PATH_INFO"])] += 1
        return fault if tries[key] % 2 and not (fault[:3] == "400" and key[0] == "HEAD") else None

    s3.fault = fail_every_other
    assert_round_trip(client, name, remote)
    assert {method for method, _ in tries} >= {"GET", "PUT", "HEAD"}


def test_throttling_is_ridden_out_until_the_timeout(
    s3: S3, client: embedps.Client, name: str, remote: str
) -> None:
    until = time.monotonic() + 15
    s3.fault = lambda it: "503 SlowDown" if "_draft" in it["PATH_INFO"] and time.monotonic() < until else None
    assert_round_trip(client, name, remote)


@pytest.mark.parametrize("fault", ["503 SlowDown", "409 ConditionalRequestConflict", "403 AccessDenied"])
def test_an_error_that_lasts_fails_the_snapshot(
    s3: S3, client: embedps.Client, name: str, remote: str, fault: str
) -> None:
    tries = []

    def fail_the_manifest(request: dict[str, Any]) -> str | None:
        if request["REQUEST_METHOD"] == "PUT" and "_manifest" in request["PATH_INFO"]:
            tries.append(request)
            return fault
        return None

    s3.fault = fail_the_manifest
    with pytest.raises(embedps.SnapshotError, match=f"cannot write _manifest.*{fault.split()[1]}"):
        client.snapshot(remote, tables=[client.table(name, 1)], timeout=3).result(PATIENCE_S)
    assert (len(tries) == 1) == (fault == "403 AccessDenied")


@pytest.mark.parametrize("fault", ["200 ServiceUnavailable", "200 OK"])
def test_a_copy_that_fails_after_its_status_is_made_again(
    s3: S3, client: embedps.Client, name: str, remote: str, fault: str
) -> None:
    faults = iter([fault] * 2)
    s3.fault = lambda it: next(faults, None) if "HTTP_X_AMZ_COPY_SOURCE" in it else None
    assert_round_trip(client, name, remote)
    assert not list(faults)


@pytest.mark.parametrize(
    ("method", "fault"),
    [("PUT", "400 ThrottlingException"), ("PUT", "400 BadDigest"), ("POST", "200 ServiceUnavailable")],
)
def test_what_amazons_clients_retry_is_retried(
    s3: S3, client: embedps.Client, name: str, remote: str, method: str, fault: str
) -> None:
    faults = iter([fault])
    s3.fault = lambda it: next(faults, None) if it["REQUEST_METHOD"] == method else None
    assert_round_trip(client, name, remote)
    assert not list(faults)


def test_a_name_does_not_make_an_error_transient(s3: S3, client: embedps.Client, name: str) -> None:
    tries = []
    s3.fault = lambda it: tries.append(it) or "403 AccessDenied"
    with pytest.raises(embedps.SnapshotError, match="AccessDenied"):
        client.snapshot("s3://bucket/SlowDown", tables=[client.table(name, 1)], timeout=3)
    assert len(tries) == 1


def test_a_request_ends_when_it_is_idle_and_not_while_it_moves(
    s3: S3, client: embedps.Client, name: str, remote: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The first large upload is never answered, and each copy takes twice the time that may be idle."""
    monkeypatch.setenv("AWS_TIMEOUT", "3s")
    faults, s3.copy_s = iter(["silence"]), 6
    s3.fault = lambda it: next(faults, None) if int(it.get("CONTENT_LENGTH") or 0) > 300_000 else None
    assert_round_trip(client, name, remote)
    assert not list(faults)
