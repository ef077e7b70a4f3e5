import java.time.Duration;
import java.util.*;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;

public class GroupConsumer {
    static volatile boolean isStopped = false;

    static void printEvent(String kind, String fields) {
        System.out.println("{\"kind\":\"" + kind + "\",\"time\":" + System.currentTimeMillis() / 1000
            + "." + String.format("%03d", System.currentTimeMillis() % 1000) + fields + "}");
    }

    static void printPartitions(String kind, Collection<TopicPartition> partitions) {
        StringJoiner items = new StringJoiner(",");
        for (TopicPartition item : partitions) items.add("[\"" + item.topic() + "\"," + item.partition() + "]");
        printEvent(kind, ",\"partitions\":[" + items + "]");
    }

    public static void main(String[] arguments) throws Exception {
        Properties config = new Properties();
        config.put("bootstrap.servers", arguments[0]);
        config.put("group.id", arguments[1]);
        config.put("enable.metrics.push", "false");
        config.put("key.deserializer", "org.apache.kafka.common.serialization.StringDeserializer");
        config.put("value.deserializer", "org.apache.kafka.common.serialization.StringDeserializer");
        for (int index = 3; index < arguments.length; index++) {
            String[] pair = arguments[index].split("=", 2);
            config.put(pair[0], pair[1]);
        }
        Thread watcher = new Thread(() -> {
            try { while (System.in.read() >= 0) {} } catch (Exception error) {}
            isStopped = true;
        });
        watcher.setDaemon(true);
        ConsumerRebalanceListener listener = new ConsumerRebalanceListener() {
            public void onPartitionsAssigned(Collection<TopicPartition> items) { printPartitions("assigned", items); }
            public void onPartitionsRevoked(Collection<TopicPartition> items) { printPartitions("revoked", items); }
            public void onPartitionsLost(Collection<TopicPartition> items) { printPartitions("lost", items); }
        };
        try (KafkaConsumer<String, String> consumer = new KafkaConsumer<>(config)) {
            if (config.containsKey("test.wait.for.input")) {
                // Connects to the coordinator, so that the test can time a fault against the join.
                consumer.committed(Set.of(new TopicPartition(arguments[2], 0)));
                printEvent("connected", "");
                System.in.read();
            }
            watcher.start();
            if (arguments[2].startsWith("^")) consumer.subscribe(Pattern.compile(arguments[2]), listener);
            else consumer.subscribe(Arrays.asList(arguments[2].split(",")), listener);
            while (!isStopped) {
                try {
                    for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
                        printEvent("record", ",\"topic\":\"" + record.topic() + "\",\"partition\":" + record.partition()
                            + ",\"offset\":" + record.offset() + ",\"value\":\"" + record.value() + "\"");
                    }
                } catch (RuntimeException error) {
                    printEvent("error", ",\"message\":\"" + error.toString().replaceAll("[\"\\\\\n]", " ") + "\"");
                    Thread.sleep(200);
                }
            }
        }
    }
}
