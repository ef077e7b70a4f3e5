// Consumes until standard input ends. test_reused_names.py describes the arguments and the output.
// An optional fifth argument is client.rack.

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

public class FollowLog {
    public static void main(String[] arguments) {
        String name = arguments[1], mode = arguments[2];
        Map<String, Object> settings = Map.of(
                "bootstrap.servers", arguments[0],
                "group.id", name,
                "group.protocol", mode.equals("assign") ? "classic" : mode,
                "auto.offset.reset", arguments[3],
                "client.rack", arguments.length > 4 ? arguments[4] : "");
        var input = new FutureTask<>(System.in::readAllBytes);
        new Thread(input).start();

        var deserializer = new StringDeserializer();
        try (var consumer = new KafkaConsumer<>(settings, deserializer, deserializer)) {
            if (mode.equals("assign")) {
                consumer.assign(IntStream.range(0, 3).mapToObj(index -> new TopicPartition(name, index)).toList());
            } else {
                consumer.subscribe(List.of(name));
            }
            while (!input.isDone()) {
                try {
                    consumer.poll(Duration.ofMillis(100)).forEach(record -> System.out.println(record.value()));
                } catch (KafkaException error) {
                    System.out.println("error " + error);
                }
            }
        }
    }
}
