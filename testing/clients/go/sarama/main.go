// sarama, behind the command line of testing/clients/README.md.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/IBM/sarama"
)

func main() {
	brokers, config := strings.Split(os.Args[2], ","), sarama.NewConfig()
	if id, ok := os.LookupEnv("CLIENT_ID"); ok {
		config.ClientID = id
	}
	if os.Args[1] == "produce" {
		produce(brokers, config, os.Args[3], os.Args[4], os.Args[5:])
	} else if os.Args[1] == "administer" {
		administer(brokers, config)
	} else {
		consume(brokers, config, os.Args[3], os.Args[4])
	}
}

func produce(brokers []string, config *sarama.Config, topic, codec string, transactionalID []string) {
	check(config.Producer.Compression.UnmarshalText([]byte(codec)))
	// sarama requires the next two of an idempotent producer.
	config.Producer.RequiredAcks = sarama.WaitForAll
	config.Net.MaxOpenRequests = 1
	config.Producer.Idempotent = true
	config.Producer.Return.Successes = true
	if os.Getenv("DEFAULT_RETRIES") == "" {
		// By default it gives up after three retries, 100 ms apart.
		config.Producer.Retry.Max = 600
		// It also fails a batch if three lookups, 250 ms apart, find no leader for it.
		config.Metadata.Retry.Max = 240
	}
	for _, id := range transactionalID {
		config.Producer.Transaction.ID = id
	}
	producer, err := sarama.NewAsyncProducer(brokers, config)
	check(err)

	var unanswered sync.WaitGroup
	go func() { check(<-producer.Errors()) }()
	go func() {
		for message := range producer.Successes() {
			fmt.Println(message.Partition, message.Offset, message.Value)
			unanswered.Done()
		}
	}()
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		switch line := sarama.StringEncoder(input.Text()); line {
		case "begin":
			check(producer.BeginTxn())
		case "commit":
			check(producer.CommitTxn())
		case "abort":
			unanswered.Wait()
			check(producer.AbortTxn())
		default:
			unanswered.Add(1)
			producer.Input() <- &sarama.ProducerMessage{Topic: topic, Key: line, Value: line}
		}
	}
	unanswered.Wait()
}

func consume(brokers []string, config *sarama.Config, topic, groupID string) {
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	config.Consumer.IsolationLevel = sarama.ReadCommitted
	client, err := sarama.NewClient(brokers, config)
	check(err)
	group, err := sarama.NewConsumerGroupFromClient(groupID, client)
	check(err)

	ctx, stop := context.WithCancel(context.Background())
	go func() { io.Copy(io.Discard, os.Stdin); stop() }()
	for ctx.Err() == nil {
		if err := group.Consume(ctx, []string{topic}, printer{}); err != nil {
			log.Print(err)
			time.Sleep(100 * time.Millisecond)
		}
	}
	// sarama asks to leave only once, of the coordinator that it last knew.
	err = group.Close()
	if !errors.Is(err, sarama.ErrNotCoordinatorForConsumer) || !hasMoved(client, groupID) {
		check(err)
	}
	check(client.Close())
}

// hasMoved says whether the group's coordinator is another than the client last knew.
func hasMoved(client sarama.Client, groupID string) bool {
	known, err := client.Coordinator(groupID)
	check(err)
	check(client.RefreshCoordinator(groupID))
	present, err := client.Coordinator(groupID)
	check(err)
	return present.ID() != known.ID()
}

type printer struct{}

func (printer) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (printer) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (printer) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		fmt.Println(message.Partition, message.Offset, string(message.Value))
		session.MarkMessage(message, "")
	}
	return nil
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
