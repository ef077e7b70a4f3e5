// Takes BOOTSTRAP_SERVERS TOPIC KEY..., and appends a record with each hexadecimal key.

import java.util.HexFormat;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

public class KeyPartitions {
    public static void main(String[] arguments) throws Exception {
        var serializer = new ByteArraySerializer();
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
        try (var producer = new KafkaProducer<>(settings, serializer, serializer)) {
            for (int index = 2; index < arguments.length; index++) {
                byte[] key = HexFormat.of().parseHex(arguments[index]);
                producer.send(new ProducerRecord<>(arguments[1], key, key)).get();
            }
        }
    }
}
