// The fork lifecycle with Kafka's Java client. See test_fork_lifecycle.py for the interface.

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

public class ForkLifecycle {
    public static void main(String[] arguments) throws Exception {
        String groupProtocol = arguments[0], parent = arguments[2], fork = arguments[3];
        int remainingCount = Integer.parseInt(arguments[4]);
        Map<String, Object> config = Map.of("bootstrap.servers", arguments[1], "client.id", "agent-java");

        try (var admin = Admin.create(config)) {
            var topic = new NewTopic(fork, Optional.empty(), Optional.empty());
            admin.createTopics(List.of(topic.configs(Map.of("fork.parent", parent)))).all().get();

            try (var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
                producer.send(new ProducerRecord<>(fork, 0, null, "what-if")).get();
            }

            var groupConfig = new HashMap<>(config);
            groupConfig.putAll(Map.of("group.id", "billing", "group.protocol", groupProtocol, "auto.offset.reset", "earliest"));
            try (var consumer = new KafkaConsumer<>(groupConfig, new StringDeserializer(), new StringDeserializer())) {
                consumer.subscribe(List.of(fork));
                while (remainingCount > 0) {
                    for (var record : consumer.poll(Duration.ofSeconds(1))) {
                        System.out.println(record.partition() + " " + record.offset() + " " + record.value());
                        remainingCount--;
                    }
                }
                consumer.commitSync();
                var partition = new TopicPartition(fork, 0);
                System.out.println("committed " + consumer.committed(Set.of(partition)).get(partition).offset());
            }

            admin.deleteTopics(List.of(fork)).all().get();
        }
    }
}
