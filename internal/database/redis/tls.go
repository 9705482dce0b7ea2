package redis

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/gomodule/redigo/redis"
)

// asReplica has a connection to the holder speak TLS if the server's own replication does, and with the server's own certificates.
func (v *visit) asReplica(conn net.Conn) (net.Conn, error) {
	if v.config["tls-replication"] != "yes" {
		return conn, nil
	}
	files, err := redis.StringMap(v.do(command{"CONFIG", "GET", "tls-*-file", "tls-ca-cert-dir"}))
	if err != nil {
		return nil, err
	}
	path := func(name string) string {
		if files[name] == "" || filepath.IsAbs(files[name]) {
			return files[name]
		}
		return filepath.Join(v.config["dir"], files[name])
	}
	own, err := tls.LoadX509KeyPair(cmp.Or(path("tls-client-cert-file"), path("tls-cert-file")), cmp.Or(path("tls-client-key-file"), path("tls-key-file")))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoCertificate, err)
	}
	trusted, roots := []string{path("tls-ca-cert-file")}, x509.NewCertPool()
	if dir := path("tls-ca-cert-dir"); dir != "" {
		inDir, _ := filepath.Glob(dir + "/*") // The pattern is sound.
		trusted = append(trusted, inDir...)
	}
	for _, file := range trusted {
		text, _ := os.ReadFile(file) // One that cannot be read vouches for nobody.
		roots.AppendCertsFromPEM(text)
	}
	// Redis checks who has signed its primary's certificate, and no name in it.
	return tls.Client(conn, &tls.Config{Certificates: []tls.Certificate{own}, InsecureSkipVerify: true, VerifyConnection: func(s tls.ConnectionState) error {
		between := x509.NewCertPool()
		for _, certificate := range s.PeerCertificates[1:] {
			between.AddCert(certificate)
		}
		if _, err := s.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: roots, Intermediates: between}); err != nil {
			return fmt.Errorf("%w: %w", errNoCertificate, err)
		}
		return nil
	}}), nil
}

var errNoCertificate = errors.New("the server's certificate cannot be used")

// lacksCertificate reports whether the server's files are of no use to us, or the holder has refused them. A key may have a password, or the
// files may be newer than what the servers have loaded. A member of a quorum can follow all the same.
func lacksCertificate(err error) bool {
	failure, _ := errors.AsType[*net.OpError](err)
	return errors.Is(err, errNoCertificate) || failure != nil && failure.Op == "remote error" // That is how crypto/tls gives an alert.
}
