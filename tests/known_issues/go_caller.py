"""A caller of the gateway in Go, with gRPC's defaults and the manual's policy `round_robin`."""

import shutil
import subprocess
from contextlib import contextmanager

from cluster import ROOT
from web import needs

# For each token that it reads, it lists the tables and prints the call's status.
SOURCE = """package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
)

func main() {
	channel, _ := grpc.NewClient(os.Args[1], grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(), grpc.WithDisableServiceConfig(),
		grpc.WithDefaultServiceConfig(`{"loadBalancingPolicy": "round_robin"}`))
	for tokens := bufio.NewScanner(os.Stdin); tokens.Scan(); {
		ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+tokens.Text())
		err := channel.Invoke(ctx, "/embedps.v1.Embeddings/ListTables", &emptypb.Empty{}, &emptypb.Empty{})
		fmt.Println(status.Code(err), status.Convert(err).Message())
		cancel()
	}
}
"""


def build(folder):
    folder.mkdir()
    for name in "go.mod", "go.sum":
        shutil.copy(ROOT / "tests/ranker" / name, folder)
    (folder / "main.go").write_text(SOURCE)
    subprocess.run(
        ["env", "CGO_ENABLED=0", needs("go"), "build", "-buildvcs=false", "-o", "caller"],
        cwd=folder,
        check=True,
    )


@contextmanager
def calling(folder, target, wrapper=()):
    """Gives a function that makes one call with a token, and returns its status."""
    pipe = subprocess.PIPE
    with subprocess.Popen(
        [*wrapper, "./caller", target], cwd=folder, stdin=pipe, stdout=pipe, text=True
    ) as caller:

        def call(token):
            print(token, file=caller.stdin, flush=True)
            return caller.stdout.readline().strip()

        yield call
