// Consumes until standard input ends. test_reused_names.py describes the arguments and the output.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	"github.com/IBM/sarama"
)

type valuePrinter struct{}

func (valuePrinter) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (valuePrinter) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (valuePrinter) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		fmt.Println(string(message.Value))
		session.MarkMessage(message, "")
	}
	return nil
}

func main() {
	name, config := os.Args[2], sarama.NewConfig()
	// The default version of sarama 1.22 has no consumer groups.
	config.Version = sarama.V2_1_0_0
	if os.Args[4] == "earliest" {
		config.Consumer.Offsets.Initial = sarama.OffsetOldest
	}
	group, err := sarama.NewConsumerGroup(strings.Split(os.Args[1], ","), name, config)
	if err != nil {
		log.Fatal(err)
	}
	defer group.Close()
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		io.Copy(io.Discard, os.Stdin)
	}()
	for ctx.Err() == nil {
		// Consume returns at each rebalance.
		if err := group.Consume(ctx, []string{name}, valuePrinter{}); err != nil {
			fmt.Println("error", err)
		}
	}
}
