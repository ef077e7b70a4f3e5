// Copies a topic exactly once with Kafka's Java client. See test_exactly_once.py for the interface.

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

public class TransactionalCopier {
    public static void main(String[] arguments) {
        String servers = arguments[0], source = arguments[1], destination = arguments[2];
        Map<String, Object> producerConfig = Map.of("bootstrap.servers", servers, "transactional.id", destination);
        var producer = new KafkaProducer<>(producerConfig, new StringSerializer(), new StringSerializer());
        producer.initTransactions();
        Map<String, Object> consumerConfig = Map.of("bootstrap.servers", servers, "group.id", source,
                "auto.offset.reset", "earliest", "enable.auto.commit", false, "max.poll.records", 50);
        var consumer = new KafkaConsumer<>(consumerConfig, new StringDeserializer(), new StringDeserializer());
        var indexes = IntStream.range(0, Integer.parseInt(arguments[3]));
        consumer.assign(indexes.mapToObj(index -> new TopicPartition(source, index)).toList());

        for (int attempt = 0; ; attempt++) {
            var records = consumer.poll(Duration.ofMillis(50));
            if (records.isEmpty()) {
                continue;
            }
            for (boolean isCommit : attempt % 3 == 0 ? List.of(false, true) : List.of(true)) {
                producer.beginTransaction();
                for (var record : records) {
                    producer.send(new ProducerRecord<>(destination, record.partition(), null, record.value()));
                }
                producer.sendOffsetsToTransaction(records.nextOffsets(), consumer.groupMetadata());
                producer.flush();
                if (isCommit) {
                    producer.commitTransaction();
                } else {
                    producer.abortTransaction();
                }
            }
        }
    }
}
