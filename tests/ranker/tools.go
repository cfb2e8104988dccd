//go:build tools

// Pins the programs that generate the client. The first is protoc, written in Go.
package main

import (
	_ "github.com/jhump/goprotoc/cmd/goprotoc"
	_ "google.golang.org/grpc/cmd/protoc-gen-go-grpc"
	_ "google.golang.org/protobuf/cmd/protoc-gen-go"
)
