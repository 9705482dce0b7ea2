package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// A node takes a shard, keeps a note under it, and hands it back.
func Example() {
	servers, stop := exampleCluster() // Three addresses, such as those that `tenure dev` prints.
	defer stop()
	ctx := context.Background()

	node, err := client.Join(ctx, client.Config{
		Name:    "db-1",
		Cluster: client.Cluster{Servers: servers},
		Margin:  client.NoMargin, // It has nothing to demote.
	})
	if err != nil {
		log.Fatal(err)
	}
	defer node.Close(ctx)

	lease, err := node.Acquire(ctx, "orders/17")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("held:", lease.Held())

	if _, err := lease.Put(ctx, "replicas", []byte("db-1,db-2"), client.IfRevision(0)); err != nil {
		log.Fatal(err)
	}
	if err := lease.Release(ctx); err != nil {
		log.Fatal(err)
	}
	fmt.Println("held:", lease.Held(), "because", context.Cause(lease.Context()))

	item, _ := node.Get(ctx, "orders/17", "replicas")
	fmt.Printf("replicas: %s\n", item.Value)
	fmt.Println("old token is stale:", errors.Is(node.Check(ctx, "orders/17", lease.Token()), client.ErrStaleToken))
	// Output:
	// held: true
	// held: false because the lease was released
	// replicas: db-1,db-2
	// old token is stale: true
}

// A replica stands for its shard, and leads it whenever it is chosen. A router finds it there.
func ExampleNode_Stand() {
	servers, stop := exampleCluster()
	defer stop()
	ctx := context.Background()
	cluster := client.Cluster{Servers: servers}

	promoted := make(chan struct{})
	node, err := client.Join(ctx, client.Config{
		Cluster: cluster,
		Name:    "db-1",
		Address: "db-1.internal:5432",
		Margin:  2 * time.Second, // As long as demoting can take.
		Progress: func(ctx context.Context, shard string) (client.Position, error) {
			// The last token that this replica's data holds, and how much of the shard's log it has.
			return client.Position{Epoch: 0, Offset: 0x16B3748}, nil
		},
		OnLease: func(lease *client.Lease) {
			fmt.Println("promote", lease.Shard())
			close(promoted)
			select {
			case <-lease.Context().Done():
			case <-lease.Yield():
			}
			fmt.Println("demote", lease.Shard())
			lease.Release(ctx)
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	defer node.Close(ctx)
	if err := node.Stand(ctx, client.Candidacy{Shard: "orders/17"}); err != nil {
		log.Fatal(err)
	}
	<-promoted

	conn, err := client.Dial(cluster)
	if err != nil {
		log.Fatal(err)
	}
	defer conn.Close()
	router, err := conn.Router(ctx, "orders/")
	if err != nil {
		log.Fatal(err)
	}
	defer router.Close()
	route, _ := router.Lookup("orders/17")
	fmt.Println("route to", route.Address)
	// Output:
	// promote orders/17
	// route to db-1.internal:5432
	// demote orders/17
}

func ExampleConn() {
	servers, stop := exampleCluster()
	defer stop()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	conn, err := client.Dial(client.Cluster{Servers: servers})
	if err != nil {
		log.Fatal(err)
	}
	defer conn.Close()
	status, err := pb.NewClusterServiceClient(conn).Status(ctx, &pb.StatusRequest{})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(len(status.Servers), "servers")
	// Output: 3 servers
}

func ExampleGuard() {
	dir, _ := os.MkdirTemp("", "orders-17") // Where the shard's data is.
	defer os.RemoveAll(dir)
	guard, err := client.OpenGuard(filepath.Join(dir, "token"))
	if err != nil {
		log.Fatal(err)
	}
	defer guard.Close()
	write := func(token uint64, row string) {
		err := guard.Do(token, func() error {
			fmt.Println("wrote", row)
			return nil
		})
		if errors.Is(err, client.ErrStaleToken) {
			fmt.Println("refused", row)
		}
	}
	write(7, "the holder's row")
	write(9, "its successor's row")
	write(7, "a row that the old holder sent before it froze")
	// Output:
	// wrote the holder's row
	// wrote its successor's row
	// refused a row that the old holder sent before it froze
}
