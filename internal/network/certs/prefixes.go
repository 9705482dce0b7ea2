package certs

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
)

// A certificate has each prefix as a URI among its alternative names: tenure://prefix/kv/ is the prefix kv/.
const uriScheme, uriHost = "tenure", "prefix"

// AllShardsURI says that a certificate is for every shard, or every key. It has another scheme, which builds from before version 10 pass over.
const AllShardsURI = "urn:tenure:all-shards"

// impliesAll reports whether a certificate could be kept to prefixes, and says neither that it is nor that it is not.
func impliesAll(cert *x509.Certificate, owner Caller) bool {
	saysAll := slices.ContainsFunc(cert.URIs, func(uri *url.URL) bool { return uri.String() == AllShardsURI })
	return owner.Role.TakesPrefixes() && owner.Prefixes().All() && !saysAll
}

// maxPrefixes bounds what each shard of a call is compared with, and what is stored with each node.
const maxPrefixes = 32

func uriOf(prefix string) *url.URL {
	return &url.URL{Scheme: uriScheme, Host: uriHost, Path: "/" + prefix}
}

// prefixesIn refuses a URI of our scheme that it does not understand. To pass over it would leave a certificate for all shards.
func prefixesIn(role Role, uris []*url.URL) (pb.Prefixes, error) {
	var prefixes []string
	for _, uri := range uris {
		if uri.Scheme != uriScheme {
			continue
		}
		if uri.Host != uriHost || strings.ContainsAny(uri.String(), "?#") {
			return nil, fmt.Errorf("the URI %s is not of the form %s", uri, uriOf("PREFIX"))
		}
		prefixes = append(prefixes, strings.TrimPrefix(uri.Path, "/"))
	}
	return validPrefixes(role, prefixes)
}

// validPrefixes returns the prefixes in order, without those that another covers.
func validPrefixes(role Role, prefixes []string) (valid pb.Prefixes, err error) {
	switch {
	case len(prefixes) > 0 && !role.TakesPrefixes():
		return nil, fmt.Errorf("the role %s is for the whole cluster; only a node or a reader can be kept to prefixes, or a client of etcd", role)
	case len(prefixes) > maxPrefixes:
		return nil, fmt.Errorf("there are %d prefixes; the limit is %d", len(prefixes), maxPrefixes)
	}
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if err := validPrefix(prefix); err != nil {
			return nil, err
		}
		if len(valid) == 0 || !valid.Cover(prefix) {
			valid = append(valid, prefix)
		}
	}
	return valid, nil
}

func validPrefix(prefix string) error {
	switch refusal := pb.ValidName("shard", prefix); {
	case prefix == "":
		return errors.New("a prefix is empty")
	case refusal != nil:
		return fmt.Errorf("no shard can have that prefix: %s", refusal.Message)
	case strings.Contains(prefix, "*"):
		return fmt.Errorf("the prefix %q is taken letter for letter, and is not a pattern; leave out the *", prefix)
	}
	return nil
}
