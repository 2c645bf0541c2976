// franz-go, behind the command line of testing/clients/README.md.
package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

var codecs = map[string]kgo.CompressionCodec{
	"none":   kgo.NoCompression(),
	"gzip":   kgo.GzipCompression(),
	"snappy": kgo.SnappyCompression(),
	"lz4":    kgo.Lz4Compression(),
	"zstd":   kgo.ZstdCompression(),
}

func main() {
	options := []kgo.Opt{
		kgo.SeedBrokers(strings.Split(os.Args[2], ",")...),
		kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelWarn, nil)),
	}
	if id, ok := os.LookupEnv("CLIENT_ID"); ok {
		options = append(options, kgo.ClientID(id))
	}
	switch os.Args[1] {
	case "produce":
		produce(append(options, kgo.StopProducerOnDataLossDetected()), os.Args[3], os.Args[4], os.Args[5:])
	case "produce-by-default":
		produce(options, os.Args[3], "none", nil)
	case "administer":
		administer(options)
	default:
		consume(options, os.Args[3], os.Args[4], os.Args[5])
	}
}

func produce(options []kgo.Opt, topic, codec string, transactionalID []string) {
	options = append(options, kgo.DefaultProduceTopic(topic), kgo.AllowAutoTopicCreation(),
		kgo.ProducerBatchCompression(codecs[codec]))
	for _, id := range transactionalID {
		options = append(options, kgo.TransactionalID(id))
	}
	client, err := kgo.NewClient(options...)
	check(err)
	defer client.Close()

	ctx := context.Background()
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		switch line := input.Text(); line {
		case "begin":
			check(client.BeginTransaction())
		case "commit", "abort":
			check(client.Flush(ctx))
			check(client.EndTransaction(ctx, line == "commit"))
		case "purge":
			check(client.Flush(ctx))
			client.PurgeTopicsFromProducing(topic)
		default:
			client.Produce(ctx, kgo.KeyStringRecord(line, line), report)
		}
	}
	check(client.Flush(ctx))
}

func consume(options []kgo.Opt, topic, group, protocol string) {
	options = append(options, kgo.ConsumeTopics(topic), kgo.ConsumerGroup(group),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	switch protocol {
	case "eager":
		options = append(options, kgo.Balancers(kgo.RangeBalancer()))
	case "consumer":
		options = append(options, kgo.ServerSideBalancer())
	}
	client, err := kgo.NewClient(options...)
	check(err)
	defer client.Close()

	ctx, stop := context.WithCancel(context.Background())
	go func() { io.Copy(io.Discard, os.Stdin); stop() }()
	for ctx.Err() == nil {
		fetches := client.PollFetches(ctx)
		fetches.EachError(func(_ string, _ int32, err error) { log.Print(err) })
		fetches.EachRecord(func(record *kgo.Record) { report(record, nil) })
	}
	check(client.CommitUncommittedOffsets(context.Background()))
}

func report(record *kgo.Record, err error) {
	check(err)
	fmt.Println(record.Partition, record.Offset, string(record.Value))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
