// The fault matrix's driver for franz-go. fault_matrix/producer.py describes the protocol.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

func reportDelivery(record *kgo.Record, err error) {
	if err != nil {
		fmt.Println("failed", string(record.Key), strings.ReplaceAll(err.Error(), "\n", " "))
	} else {
		fmt.Println("acknowledged", string(record.Key), record.Partition, record.Offset)
	}
}

func main() {
	timeout := flag.Duration("timeout", 0, "RecordDeliveryTimeout")
	maxBytes := flag.Int("max-bytes", 0, "ProducerBatchMaxBytes")
	usesGzip := flag.Bool("gzip", false, "compress batches with gzip instead of snappy")
	flag.Parse()
	options := []kgo.Opt{
		kgo.SeedBrokers(strings.Split(flag.Arg(0), ",")...),
		kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.RecordDeliveryTimeout(*timeout),
		kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelInfo, nil)),
	}
	if *maxBytes > 0 {
		options = append(options, kgo.ProducerBatchMaxBytes(int32(*maxBytes)))
	}
	if *usesGzip {
		options = append(options, kgo.ProducerBatchCompression(kgo.GzipCompression()))
	}
	client, err := kgo.NewClient(options...)
	if err != nil {
		log.Fatal(err)
	}

	input := bufio.NewReader(os.Stdin)
	for {
		record := &kgo.Record{Topic: flag.Arg(1)}
		if _, err := fmt.Fscanln(input, &record.Partition, &record.Key, &record.Value); err != nil {
			return
		}
		client.Produce(context.Background(), record, reportDelivery)
	}
}
