// This takes the place of the file in etcd's concurrency tests that starts an etcd within the test's own process.
package concurrency_test

func exampleEndpoints() []string { return []string{"localhost:2379"} }

func forUnitTestsRunInMockedContext(_, example func()) { example() }
