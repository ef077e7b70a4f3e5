// Prints each value of a topic, as the only member of a new group.
// Arguments: [KEY=VALUE...] BOOTSTRAP_SERVERS TOPIC

import java.io.IOException;
import java.io.StringReader;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;

public class GroupConsumer {
    public static void main(String[] arguments) throws IOException {
        var settings = new Properties();
        var lines = List.of(arguments).subList(0, arguments.length - 2);
        settings.load(new StringReader(String.join("\n", lines)));
        settings.put("bootstrap.servers", arguments[arguments.length - 2]);
        settings.put("group.id", UUID.randomUUID().toString());

        var deserializer = new StringDeserializer();
        var consumer = new KafkaConsumer<>(settings, deserializer, deserializer);
        consumer.subscribe(List.of(arguments[arguments.length - 1]));
        while (true) {
            consumer.poll(Duration.ofSeconds(1)).forEach(record -> System.out.println(record.value()));
        }
    }
}
