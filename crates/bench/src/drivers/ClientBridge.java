// Runs a Kafka producer or consumer for each connection to the Unix socket of its argument. java.rs is the other end.
// Every frame and byte array follows its size in four bytes. The first frame is a line of arguments, and the client's properties.

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

public class ClientBridge {
    static final int LISTEN_BACKLOG = 4096;
    static final int BUFFER_SIZE = 64 << 10;
    static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

    interface Task {
        void run() throws Exception;
    }

    record Outcome(int partition, long sequence, long offset, Exception error) {}

    final SocketChannel socket;
    final DataInputStream input;
    ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_SIZE);
    volatile boolean hasInputEnded;

    ClientBridge(SocketChannel socket) {
        this.socket = socket;
        // A read of Channels.newInputStream holds a lock of the channel until JDK 19.
        var stream = new InputStream() {
            @Override
            public int read() {
                throw new UnsupportedOperationException("BufferedInputStream reads arrays");
            }

            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                return socket.read(ByteBuffer.wrap(bytes, offset, length));
            }
        };
        input = new DataInputStream(new BufferedInputStream(stream, BUFFER_SIZE));
    }

    public static void main(String[] arguments) throws Exception {
        var socketPath = Path.of(arguments[0]);
        var listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
        listener.bind(UnixDomainSocketAddress.of(socketPath), LISTEN_BACKLOG);
        startThread(() -> {
            while (true) {
                startThread(new ClientBridge(listener.accept())::serveConnection);
            }
        });
        System.out.println("ready");
        System.in.read();
        Files.delete(socketPath);
        Files.delete(socketPath.resolveSibling("ClientBridge.java"));
        Files.delete(socketPath.getParent());
        Runtime.getRuntime().halt(0);
    }

    static void startThread(Task task) {
        new Thread(() -> {
            try {
                task.run();
            } catch (Throwable error) {
                error.printStackTrace();
                Runtime.getRuntime().halt(1);
            }
        }).start();
    }

    byte[] readField() throws IOException {
        var field = new byte[input.readInt()];
        input.readFully(field);
        return field;
    }

    ByteBuffer reserveOutput(int size) {
        if (output.remaining() < size) {
            output = ByteBuffer.allocateDirect(2 * (output.position() + size)).put(output.flip());
        }
        return output;
    }

    void flushOutput() throws IOException {
        for (output.flip(); output.hasRemaining(); ) {
            socket.write(output);
        }
        output.clear();
    }

    void serveConnection() throws Exception {
        String[] parts = new String(readField(), UTF_8).split("\n", 2);
        String[] arguments = parts[0].split(" ");
        var properties = new Properties();
        properties.load(new StringReader(parts[1]));
        if (arguments[0].equals("producer")) {
            runProducer(properties, arguments[1]);
        } else {
            var indexes = IntStream.range(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
            runConsumer(properties, indexes.mapToObj(index -> new TopicPartition(arguments[1], index)).toList());
        }
    }

    /** Writes an empty frame when it is ready, and then a frame with the outcome of each record that it reads. */
    void runProducer(Properties properties, String topic) throws IOException {
        var outcomes = new LinkedBlockingQueue<Outcome>();
        try (var producer = new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.partitionsFor(topic);
            output.putInt(0);
            flushOutput();
            // Callbacks run on the client's network thread, which must not wait for this socket.
            startThread(() -> writeOutcomes(outcomes));
            while (true) {
                input.readInt();
                int partition = input.readInt();
                long sequence = input.readLong();
                var record = new ProducerRecord<>(topic, partition, input.readLong(), readField(), readField());
                producer.send(record, (metadata, error) ->
                        outcomes.add(new Outcome(partition, sequence, error == null ? metadata.offset() : -1, error)));
            }
        } catch (EOFException end) {
            // The other end has received every outcome.
        }
    }

    void writeOutcomes(LinkedBlockingQueue<Outcome> queue) throws Exception {
        for (var outcomes = new ArrayList<Outcome>(); ; outcomes.clear()) {
            outcomes.add(queue.take());
            queue.drainTo(outcomes);
            for (var outcome : outcomes) {
                byte[] message = (outcome.error == null ? "" : outcome.error.toString()).getBytes(UTF_8);
                int size = Integer.BYTES + 2 * Long.BYTES + message.length;
                reserveOutput(Integer.BYTES + size).putInt(size);
                output.putInt(outcome.partition).putLong(outcome.sequence).putLong(outcome.offset).put(message);
            }
            flushOutput();
        }
    }

    /** Writes a frame of start offsets, one with the records of each poll, and an empty one after the last commit. */
    void runConsumer(Properties properties, List<TopicPartition> partitions) throws IOException {
        try (var consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(partitions);
            consumer.seekToEnd(partitions);
            output.putInt(partitions.size() * Long.BYTES);
            partitions.forEach(partition -> reserveOutput(Long.BYTES).putLong(consumer.position(partition)));
            flushOutput();
            startThread(() -> hasInputEnded = input.read() < 0);
            while (!hasInputEnded) {
                var records = consumer.poll(POLL_TIMEOUT);
                if (records.isEmpty()) {
                    continue;
                }
                output.putInt(0);
                for (var record : records) {
                    byte[] key = record.key(), value = record.value();
                    reserveOutput(3 * Integer.BYTES + 2 * Long.BYTES + key.length + value.length);
                    output.putInt(record.partition()).putLong(record.offset()).putLong(record.timestamp());
                    output.putInt(key.length).put(key).putInt(value.length).put(value);
                }
                output.putInt(0, output.position() - Integer.BYTES);
                flushOutput();
            }
            consumer.commitSync();
            output.putInt(0);
            flushOutput();
        }
    }
}
