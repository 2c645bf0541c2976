package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// administer sends the requests that kadm would, through the same routing and retries.
func administer(options []kgo.Opt) {
	client, err := kgo.NewClient(options...)
	check(err)
	defer client.Close()
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		check(kerr.ErrorForCode(ask(client, strings.Fields(input.Text()))))
		fmt.Println(input.Text())
	}
}

// ask returns the answer's error code.
func ask(client *kgo.Client, words []string) int16 {
	ctx := context.Background()
	switch words[0] {
	case "create":
		request := kmsg.NewPtrCreateTopicsRequest()
		request.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: words[1], NumPartitions: 1, ReplicationFactor: 3}}
		response, err := request.RequestWith(ctx, client)
		check(err)
		return response.Topics[0].ErrorCode
	case "delete":
		request := kmsg.NewPtrDeleteTopicsRequest()
		request.TopicNames, request.Topics = words[1:], []kmsg.DeleteTopicsRequestTopic{{Topic: &words[1]}}
		response, err := request.RequestWith(ctx, client)
		check(err)
		return response.Topics[0].ErrorCode
	case "set-offset":
		offset, err := strconv.ParseInt(words[3], 10, 64)
		check(err)
		lookup := kmsg.NewPtrMetadataRequest()
		lookup.Topics = []kmsg.MetadataRequestTopic{{Topic: &words[1]}}
		metadata, err := lookup.RequestWith(ctx, client)
		check(err)
		partitions := []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset, LeaderEpoch: -1}}
		request := kmsg.NewPtrOffsetCommitRequest()
		request.Group = words[2]
		request.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: words[1], TopicID: metadata.Topics[0].TopicID, Partitions: partitions}}
		response, err := request.RequestWith(ctx, client)
		check(err)
		return response.Topics[0].Partitions[0].ErrorCode
	default:
		response, err := kmsg.NewPtrListGroupsRequest().RequestWith(ctx, client)
		check(err)
		return response.ErrorCode
	}
}
