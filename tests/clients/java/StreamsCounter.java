// Counts the records of each key of `events` into `counts`. Its arguments are librdkafka's config
// and the processing guarantee.

import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;

public class StreamsCounter {
    public static void main(String[] arguments) throws Exception {
        var settings = new ObjectMapper().readValue(arguments[0], Properties.class);
        if (settings.containsKey("sasl.username")) {
            settings.put("sasl.jaas.config",
                    "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
                            .formatted(settings.get("sasl.username"), settings.get("sasl.password")));
        }
        settings.put("application.id", "counter");
        settings.put("processing.guarantee", arguments[1]);
        settings.put("state.dir", "state");
        settings.put("default.key.serde", Serdes.StringSerde.class);
        settings.put("default.value.serde", Serdes.StringSerde.class);
        var builder = new StreamsBuilder();
        builder.<String, String>stream("events")
                .groupBy((key, value) -> key)
                .count()
                .toStream()
                .mapValues(count -> count.toString())
                .to("counts");
        var streams = new KafkaStreams(builder.build(), settings);
        Runtime.getRuntime().addShutdownHook(new Thread(streams::close));
        streams.start();
    }
}
