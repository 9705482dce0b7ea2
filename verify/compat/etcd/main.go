//go:build linux

// Command etcd is what other projects' tests find on the PATH when they start etcd. It starts three `tenure serve`
// instead, founds a cluster, and deals the connections at etcd's address out to the three in turn.
//
// The tests know of one process, which they freeze to stop all service and kill when they are done. So all
// traffic passes through this one, the servers advertise its address, and they die with it.
package main

import (
	"crypto/tls"
	"crypto/x509"
	"flag"
	"io"
	"log"
	"net"
	"net/url"
	"os"

	"tenure/verify/rig"
)

var (
	dataDir   = flag.String("data-dir", "", "where the servers keep their data")
	clientURL = flag.String("listen-client-urls", "http://localhost:2379", "where clients connect")
	certFile  = flag.String("cert-file", "", "with https, our certificate")
	keyFile   = flag.String("key-file", "", "its key")
	caFile    = flag.String("trusted-ca-file", "", "the authority of the clients' certificates")
)

func main() {
	for _, ignored := range []string{
		"name", "advertise-client-urls", "initial-advertise-peer-urls", "listen-peer-urls", "initial-cluster",
		"peer-trusted-ca-file", "peer-cert-file", "peer-key-file",
	} {
		flag.String(ignored, "", "ignored")
	}
	flag.Bool("enable-v2", false, "ignored")
	flag.Bool("client-cert-auth", false, "implied by https")
	flag.Parse()
	log.Fatal(run())
}

func run() error {
	front, err := url.Parse(*clientURL)
	if err != nil {
		return err
	}
	servers, err := found(front.Host)
	if err != nil {
		return err
	}
	listener, err := listen(front)
	if err != nil {
		return err
	}
	for turn := 0; ; turn++ {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go relay(conn, servers[turn%len(servers)])
	}
}

// found returns the addresses at which a new cluster serves etcd's API.
func found(advertise string) (addresses []string, err error) {
	address := func(s rig.Server) string { return s.Host + ":7379" }
	flags := func(s rig.Server) []string {
		return []string{"--etcd-listen", address(s), "--etcd-advertise", advertise}
	}
	servers, err := rig.Plan{Program: "tenure", Servers: 3, Dir: *dataDir, Flags: flags}.Found()
	for _, s := range servers {
		addresses = append(addresses, address(s.Server))
		go func() { log.Fatalf("%s ended: %v; see %s", s.Name, s.Wait(), s.Log) }()
	}
	return addresses, err
}

// listen ends TLS here, because a test makes certificates of its own, and Tenure takes only those of its own authority.
func listen(front *url.URL) (net.Listener, error) {
	if front.Scheme != "https" {
		return net.Listen("tcp", front.Host)
	}
	cert, err := tls.LoadX509KeyPair(*certFile, *keyFile)
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(*caFile)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{
		Certificates: []tls.Certificate{cert}, NextProtos: []string{"h2"},
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: x509.NewCertPool(),
	}
	config.ClientCAs.AppendCertsFromPEM(authority)
	return tls.Listen("tcp", front.Host, config)
}

func relay(client net.Conn, address string) {
	defer client.Close()
	server, err := net.Dial("tcp", address)
	if err != nil {
		log.Print(err)
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client) // However it ends, both are closed.
	}()
	_, _ = io.Copy(client, server)
}
