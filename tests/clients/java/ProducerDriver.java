// The fault matrix's driver for the Java client. fault_matrix/producer.py describes the protocol.

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.StringReader;
import java.util.Properties;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.StringSerializer;

public class ProducerDriver {
    public static void main(String[] arguments) throws IOException {
        var settings = new Properties();
        for (int index = 0; index < arguments.length - 2; index++) {
            settings.load(new StringReader(arguments[index]));
        }
        settings.put("bootstrap.servers", arguments[arguments.length - 2]);
        String topic = arguments[arguments.length - 1];

        var serializer = new StringSerializer();
        var producer = new KafkaProducer<>(settings, serializer, serializer);
        var input = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = input.readLine()) != null; ) {
            String[] fields = line.split(" ");
            String key = fields[1];
            int partition = Integer.parseInt(fields[0]);
            ProducerRecord<String, String> record = partition < 0
                    ? new ProducerRecord<>(topic, fields[2])
                    : new ProducerRecord<>(topic, partition, key, fields[2]);
            try {
                producer.send(record, (metadata, error) -> reportDelivery(key, metadata, error));
            } catch (KafkaException error) {
                System.out.println("fatal " + error + ": " + error.getCause());
            }
        }
    }

    static void reportDelivery(String key, RecordMetadata metadata, Exception error) {
        System.out.println(error == null
                ? "acknowledged " + key + " " + metadata.partition() + " " + metadata.offset()
                : "failed " + key + " " + error.getClass().getSimpleName());
    }
}
