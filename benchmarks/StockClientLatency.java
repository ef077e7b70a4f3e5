// Measures delivery latency with Kafka's own Java producer and consumer. See docs/measurements/comparison.md.
// usage: java -cp KAFKA_CLIENT_JARS StockClientLatency.java BOOTSTRAP PARTITIONS MB_S LINGER_MS SECONDS

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

public class StockClientLatency {
    static final int RECORD_BYTES = 1000;
    static final int WARMUP_SECONDS = 45;
    static final int DELIVERY_TIMEOUT_SECONDS = 60;

    public static void main(String[] arguments) throws Exception {
        String servers = arguments[0];
        int partitionCount = Integer.parseInt(arguments[1]);
        int recordsPerSecond = Integer.parseInt(arguments[2]) * (1_000_000 / RECORD_BYTES);
        int warmupCount = recordsPerSecond * WARMUP_SECONDS;
        int recordCount = warmupCount + recordsPerSecond * Integer.parseInt(arguments[4]);
        String topic = "stock-client-" + System.currentTimeMillis();
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
            admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 3))).all().get();
            var consumer = joinGroup(servers, topic);
            var delivery = CompletableFuture.supplyAsync(() -> consumeRecords(consumer, recordCount));
            produceRecords(servers, arguments[3], topic, recordsPerSecond, recordCount);
            long[] latenciesNs = delivery.get(DELIVERY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            Arrays.sort(latenciesNs, warmupCount, recordCount);
            for (double percentile : new double[] {50, 99, 99.9}) {
                int index = warmupCount + (int) ((recordCount - warmupCount) * percentile / 100);
                System.out.printf("p%s_ms=%.1f ", percentile, latenciesNs[index] / 1e6);
            }
            System.out.println("records=" + (recordCount - warmupCount));
            admin.deleteTopics(List.of(topic)).all().get();
        }
    }

    /** Returns once the consumer has a position in every partition. */
    static KafkaConsumer<byte[], byte[]> joinGroup(String servers, String topic) {
        Map<String, Object> config = Map.of(
                "bootstrap.servers", servers, "group.id", topic, "auto.offset.reset", "earliest");
        var consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.subscribe(List.of(topic));
        while (consumer.assignment().isEmpty()) {
            consumer.poll(Duration.ofMillis(100));
        }
        consumer.assignment().forEach(consumer::position);
        return consumer;
    }

    /** Open loop, with Poisson arrivals. A record carries its index and its scheduled time. */
    static void produceRecords(
            String servers, String lingerMs, String topic, int recordsPerSecond, int recordCount) {
        Map<String, Object> config = Map.of(
                "bootstrap.servers", servers, "linger.ms", lingerMs, "buffer.memory", 256 << 20);
        Random random = new Random(1);
        try (var producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.partitionsFor(topic);
            long scheduledNs = System.nanoTime();
            for (int index = 0; index < recordCount; index++) {
                scheduledNs += (long) (random.nextExponential() * 1e9 / recordsPerSecond);
                while (System.nanoTime() < scheduledNs) {
                    LockSupport.parkNanos(scheduledNs - System.nanoTime());
                }
                byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
                byte[] value = ByteBuffer.allocate(RECORD_BYTES - key.length).putLong(scheduledNs).array();
                producer.send(new ProducerRecord<>(topic, key, value));
            }
        }
    }

    /** Returns each record's latency, by index. */
    static long[] consumeRecords(KafkaConsumer<byte[], byte[]> consumer, int recordCount) {
        long[] latenciesNs = new long[recordCount];
        try (consumer) {
            for (int receivedCount = 0; receivedCount < recordCount; ) {
                for (var record : consumer.poll(Duration.ofSeconds(1))) {
                    int index = ByteBuffer.wrap(record.key()).getInt();
                    if (latenciesNs[index] != 0) {
                        throw new IllegalStateException("record " + index + " arrived twice");
                    }
                    latenciesNs[index] = System.nanoTime() - ByteBuffer.wrap(record.value()).getLong();
                    receivedCount++;
                }
            }
        }
        return latenciesNs;
    }
}
