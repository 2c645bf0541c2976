package main

import (
	"bufio"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/IBM/sarama"
)

func administer(brokers []string, config *sarama.Config) {
	admin, err := sarama.NewClusterAdmin(brokers, config)
	check(err)
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		switch words := strings.Fields(input.Text()); words[0] {
		case "create":
			check(admin.CreateTopic(words[1], &sarama.TopicDetail{NumPartitions: 1, ReplicationFactor: 3}, false))
		case "delete":
			check(admin.DeleteTopic(words[1]))
		case "set-offset":
			offset, err := strconv.ParseInt(words[3], 10, 64)
			check(err)
			offsets := map[string]map[int32]sarama.OffsetAndMetadata{words[1]: {0: {Offset: offset, LeaderEpoch: -1}}}
			response, err := admin.AlterConsumerGroupOffsets(words[2], offsets, nil)
			check(err)
			if code := response.Errors[words[1]][0]; code != sarama.ErrNoError {
				check(code)
			}
		case "purge":
			check(admin.DeleteRecords(words[1], map[int32]int64{0: -1}))
		case "delete-group":
			check(admin.DeleteConsumerGroup(words[1]))
		default:
			_, err := admin.ListConsumerGroups()
			check(err)
		}
		fmt.Println(input.Text())
	}
}
