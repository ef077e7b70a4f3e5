// Prints each value of a topic, as the only member of a new group.
// Arguments: [-timeout=DURATION] BOOTSTRAP_SERVERS TOPIC
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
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
	config := sarama.NewConfig()
	flag.DurationVar(&config.Net.ReadTimeout, "timeout", config.Net.ReadTimeout, "Net.ReadTimeout")
	flag.Parse()
	group, err := sarama.NewConsumerGroup(strings.Split(flag.Arg(0), ","), rand.Text(), config)
	if err != nil {
		log.Fatal(err)
	}
	for {
		// Consume returns at each rebalance.
		if err := group.Consume(context.Background(), flag.Args()[1:], valuePrinter{}); err != nil {
			log.Print(err)
		}
	}
}
