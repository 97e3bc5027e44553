// serve SERVER HOST:PORT TTL_MS: a storage daemon with no data, on nothing but generated gRPC code.
// It holds its server's tenures, and prints each event. TENURE_TOKEN and TENURE_CA_FILE let it into
// a pod with tokens or TLS. The script beside it builds it.
package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	tenure "tenure/v1"
)

// take acts on a response, and returns what the daemon has to say to it.
func take(response *tenure.ServeResponse) *tenure.ServeRequest {
	request := &tenure.ServeRequest{}
	for _, event := range response.Events {
		switch event.Kind {
		case tenure.ServeEvent_GAINED: // Fence the set's copies with the token, and then serve.
			taken := &tenure.ServeRequest_TakenOver{Shard: event.Shard, Token: event.Token}
			request.TakenOver = append(request.TakenOver, taken)
		case tenure.ServeEvent_LOST, tenure.ServeEvent_LOST_ALL:
		case tenure.ServeEvent_RELEASE: // First finish the shard's writes, and take no more.
			release := &tenure.ServeRequest_Release{Shard: event.Shard, Token: event.Token}
			request.Releases = append(request.Releases, release)
		default:
			continue
		}
		servers := strings.Trim(fmt.Sprint(event.Servers), "[]")
		fmt.Println(event.Kind, event.Shard, event.Token, event.Version, servers)
	}
	return request
}

// serve runs one stream until it ends. It keeps in hello what the next one needs.
func serve(address string, security grpc.DialOption, hello *tenure.ServeRequest_Hello) error {
	// A connection that has failed would wait ever longer before it tries again.
	connection, err := grpc.Dial(address, security, grpc.WithNoProxy())
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if token := os.Getenv("TENURE_TOKEN"); token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
	}
	stream, err := tenure.NewTenureClient(connection).Serve(ctx)
	if err != nil {
		return err
	}

	responses, ended := make(chan *tenure.ServeResponse), make(chan error)
	go func() {
		response, err := stream.Recv()
		for ; err == nil; response, err = stream.Recv() {
			responses <- response
		}
		ended <- err
	}()
	well := time.NewTicker(time.Duration(hello.TtlMs) * time.Millisecond / 4)
	defer well.Stop()
	for request := (&tenure.ServeRequest{Hello: hello}); ; {
		_ = stream.Send(request) // If it fails, Recv says why.
		select {
		case <-well.C:
			request = &tenure.ServeRequest{}
		case response := <-responses:
			request = take(response)
			hello.Resume, hello.LastId = response.Resume, hello.LastId+1
			request.Id = hello.LastId
		case err := <-ended:
			return err
		}
	}
}

func number(text string) uint32 {
	value, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		log.Fatal(err)
	}
	return uint32(value)
}

func main() {
	if len(os.Args) != 4 || number(os.Args[3]) == 0 {
		log.Fatal("usage: serve SERVER HOST:PORT TTL_MS")
	}
	security := grpc.WithInsecure()
	if file := os.Getenv("TENURE_CA_FILE"); file != "" {
		tls, err := credentials.NewClientTLSFromFile(file, "")
		if err != nil {
			log.Fatal(err)
		}
		security = grpc.WithTransportCredentials(tls)
	}
	hello := &tenure.ServeRequest_Hello{Server: number(os.Args[1]), TtlMs: number(os.Args[3])}
	if err := binary.Read(rand.Reader, binary.LittleEndian, &hello.Nonce); err != nil {
		log.Fatal(err)
	}
	for last := codes.OK; ; time.Sleep(20 * time.Millisecond) {
		err := serve(os.Args[2], security, hello)
		if status.Code(err) == codes.InvalidArgument { // As when a newer run has begun.
			log.Fatal(err)
		}
		if status.Code(err) != last {
			last = status.Code(err)
			log.Print(err)
		}
	}
}
