// A member of a share group, with franz-go. See testing/clients/README.md.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

func main() {
	client, err := kgo.NewClient(
		kgo.SeedBrokers(strings.Split(os.Args[1], ",")...),
		kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelWarn, nil)),
		kgo.ConsumeTopics(os.Args[2]),
		kgo.ShareGroup(os.Args[3]),
	)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	ctx, stop := context.WithCancel(context.Background())
	go func() { io.Copy(io.Discard, os.Stdin); stop() }()
	for ctx.Err() == nil {
		fetches := client.PollFetches(ctx)
		fetches.EachError(func(_ string, _ int32, err error) { log.Print(err) })
		fetches.EachRecord(func(record *kgo.Record) { record.Ack(judge(record)) })
	}
}

func judge(record *kgo.Record) kgo.AckStatus {
	value, count := string(record.Value), record.DeliveryCount()
	fmt.Println(record.Partition, record.Offset, count, value)
	switch {
	case strings.HasPrefix(value, "bad"):
		return kgo.AckReject
	case strings.HasPrefix(value, "poison"), strings.HasPrefix(value, "flaky") && count == 1:
		return kgo.AckRelease
	default:
		return kgo.AckAccept
	}
}
