// The fault matrix's driver for sarama. fault_matrix/producer.py describes the protocol.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/IBM/sarama"
)

func reportOutcome(outcome string, message *sarama.ProducerMessage, details string) {
	if message.Key == nil {
		// sarama has treated a control message as a record. Its partition waits for it forever.
		fmt.Println("fatal a control message was", outcome, details)
	} else {
		fmt.Println(outcome, message.Key, details)
	}
}

func main() {
	log.SetFlags(log.Lmicroseconds)
	sarama.Logger = log.Default()
	config := sarama.NewConfig()
	flag.IntVar(&config.Producer.Retry.Max, "retries", config.Producer.Retry.Max, "Producer.Retry.Max")
	flag.DurationVar(&config.Net.ReadTimeout, "timeout", config.Net.ReadTimeout, "Net.ReadTimeout")
	flag.IntVar(&config.Producer.MaxMessageBytes, "max-bytes", config.Producer.MaxMessageBytes, "Producer.MaxMessageBytes")
	usesGzip := flag.Bool("gzip", false, "compress batches")
	flag.Parse()
	if *usesGzip {
		config.Producer.Compression = sarama.CompressionGZIP
	}
	config.Producer.Partitioner = sarama.NewManualPartitioner
	config.Producer.Return.Successes = true

	// Idempotence, and the settings that it requires.
	config.Producer.Idempotent = true
	config.Producer.RequiredAcks = sarama.WaitForAll
	config.Net.MaxOpenRequests = 1
	if !config.Version.IsAtLeast(sarama.V0_11_0_0) {
		config.Version = sarama.V2_2_0_0
	}

	producer, err := sarama.NewAsyncProducer(strings.Split(flag.Arg(0), ","), config)
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		for message := range producer.Successes() {
			reportOutcome("acknowledged", message, fmt.Sprint(message.Partition, message.Offset))
		}
	}()
	go func() {
		for failure := range producer.Errors() {
			reportOutcome("failed", failure.Msg, strings.ReplaceAll(failure.Err.Error(), "\n", " "))
		}
	}()

	input := bufio.NewReader(os.Stdin)
	for {
		var partition int32
		var key, value sarama.StringEncoder
		if _, err := fmt.Fscanln(input, &partition, &key, &value); err != nil {
			return
		}
		producer.Input() <- &sarama.ProducerMessage{Topic: flag.Arg(1), Partition: partition, Key: key, Value: value}
	}
}
