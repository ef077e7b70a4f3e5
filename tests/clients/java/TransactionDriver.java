// Runs a transactional producer's call for each input line, and prints "ok" or the error.
// See tests/independent/transaction_clients.py.

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

public class TransactionDriver {
    @SuppressWarnings("removal")
    public static void main(String[] arguments) throws Exception {
        var config = new HashMap<String, Object>(Map.of("bootstrap.servers", arguments[0], "transactional.id", arguments[1]));
        for (int index = 2; index < arguments.length; index++) {
            String[] setting = arguments[index].split("=", 2);
            config.put(setting[0], setting[1]);
        }
        var input = new BufferedReader(new InputStreamReader(System.in));
        KafkaProducer<String, String> producer = null;
        for (String line; (line = input.readLine()) != null; ) {
            String[] words = line.split(" ");
            try {
                switch (words[0]) {
                    case "initialize" -> {
                        if (producer != null) {
                            producer.close(java.time.Duration.ZERO);
                        }
                        producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
                        producer.initTransactions();
                    }
                    case "begin" -> producer.beginTransaction();
                    case "send" -> producer.send(new ProducerRecord<>(words[1], Integer.parseInt(words[2]), words[3], words[4]));
                    case "offset" -> producer.sendOffsetsToTransaction(
                            Map.of(new TopicPartition(words[2], 0), new OffsetAndMetadata(Long.parseLong(words[3]))),
                            new ConsumerGroupMetadata(words[1]));
                    case "flush" -> producer.flush();
                    case "commit" -> producer.commitTransaction();
                    case "abort" -> producer.abortTransaction();
                    default -> throw new IllegalArgumentException(line);
                }
                System.out.println("ok");
            } catch (RuntimeException error) {
                System.out.println((error + " caused by " + error.getCause()).replace('\n', ' '));
            }
        }
        System.exit(0);
    }
}
