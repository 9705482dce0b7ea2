// Package e2e tests Tenure from outside: real server processes with real sockets and disks, driven
// through the tenure command, JSON over HTTP, gRPC and the client package.
//
// The test binary stands in for tenure by running itself. Each cluster has loopback addresses of its
// own, so tests run side by side. harness_test.go has what they share.
package e2e
