// A ranker in Go for the tests and the benchmark of the gateway. Each line of its input is one call, as JSON, and each
// line of its output is that call's outcome. tests/harness/gateway.py generates the package that it calls through.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	embedps "embedps/v1"
)

type call struct {
	Method  string
	Token   string
	Timeout float64
	// Whether to leave the response out of the outcome.
	Quiet   bool
	Request json.RawMessage
}

type outcome struct {
	Code     string          `json:"code"`
	Message  string          `json:"message"`
	Seconds  float64         `json:"seconds"`
	Response json.RawMessage `json:"response"`
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func parse[T proto.Message](c call, request T) T {
	return must(request, protojson.Unmarshal(c.Request, request))
}

// The request is parsed here, so that the function's time is that of the call alone.
func prepare(ctx context.Context, channel *grpc.ClientConn, c call) func() (proto.Message, error) {
	switch c.Method {
	case "Lookup":
		request := parse(c, &embedps.LookupRequest{})
		return func() (proto.Message, error) { return embedps.NewEmbeddingsClient(channel).Lookup(ctx, request) }
	case "ListTables":
		request := parse(c, &embedps.ListTablesRequest{})
		return func() (proto.Message, error) { return embedps.NewEmbeddingsClient(channel).ListTables(ctx, request) }
	case "Check":
		request := parse(c, &health.HealthCheckRequest{})
		return func() (proto.Message, error) { return health.NewHealthClient(channel).Check(ctx, request) }
	default:
		request := parse(c, &reflection.ServerReflectionRequest{})
		return func() (proto.Message, error) {
			stream := must(reflection.NewServerReflectionClient(channel).ServerReflectionInfo(ctx))
			return must(stream, stream.Send(request)).Recv()
		}
	}
}

func run(channel *grpc.ClientConn, c call) outcome {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(c.Timeout*float64(time.Second)))
	defer cancel()
	if c.Token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.Token)
	}
	invoke := prepare(ctx, channel, c)
	began := time.Now()
	response, err := invoke()
	ended := outcome{status.Code(err).String(), status.Convert(err).Message(), time.Since(began).Seconds(), nil}
	if err == nil && !c.Quiet {
		ended.Response = must(protojson.MarshalOptions{EmitUnpopulated: true}.Marshal(response))
	}
	return ended
}

func main() {
	authority := flag.String("ca", "", "a PEM file with the authority, which turns TLS on")
	flag.Parse()
	security := insecure.NewCredentials()
	if *authority != "" {
		security = must(credentials.NewClientTLSFromFile(*authority, ""))
	}
	channel := must(grpc.NewClient(flag.Arg(0), grpc.WithTransportCredentials(security), grpc.WithNoProxy()))
	for input, output := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout); input.More(); {
		c := &call{}
		c = must(c, input.Decode(c))
		must(c, output.Encode(run(channel, *c)))
	}
}
