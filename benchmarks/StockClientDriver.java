// Generates the load of `forklog bench node-load` with Kafka's Java client, on its defaults and linger.ms=1.
// usage: forklog bench node-load --warmup-s 30 -- java -cp KAFKA_CLIENT_JARS StockClientDriver.java
// "Drivers" in benchmarks/README.md describes its input and output.

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

public class StockClientDriver {
    static final int MAX_SCHEDULER_COUNT = 4;

    final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
    final List<Partition> partitions = new ArrayList<>();
    final List<Session> sessions = new ArrayList<>();
    final List<Key> keys = new ArrayList<>();
    final List<byte[]> bodies = new ArrayList<>();
    final Histogram delivery = new Histogram();
    final Histogram acknowledgement = new Histogram();
    final Histogram schedulingDelay = new Histogram();
    String servers;
    String topic;
    long seed;
    /** The value of System.nanoTime() from which all other times count. */
    long originNs;
    long phaseStartNs;
    long phaseEndNs;
    long deadlineNs;
    volatile boolean areAllAcknowledged;

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> exitWithError(error));
        var input = new BufferedReader(new InputStreamReader(System.in, US_ASCII));
        var driver = new StockClientDriver();
        driver.readPlan(input);
        System.out.println("ready");
        if ("start".equals(input.readLine())) {
            driver.runLoad();
            driver.checkSessions();
            driver.printResults();
        }
    }

    static void exitWithError(Throwable error) {
        error.printStackTrace();
        Runtime.getRuntime().halt(1);
    }

    void readPlan(BufferedReader input) throws IOException {
        for (String line = input.readLine(); !line.equals("connect"); line = input.readLine()) {
            String[] fields = line.split(" ");
            switch (fields[0]) {
                case "run" -> {
                    servers = fields[1];
                    topic = fields[2];
                    phaseStartNs = Long.parseLong(fields[3]);
                    phaseEndNs = Long.parseLong(fields[4]);
                    deadlineNs = Long.parseLong(fields[5]);
                    seed = Long.parseLong(fields[6]);
                }
                case "producer" -> addProducer(fields[1]);
                case "partition" -> {
                    var partition = new Partition(Integer.parseInt(fields[1]), Boolean.parseBoolean(fields[2]),
                            new OffsetLog(producers.size()));
                    partitions.add(partition);
                    for (int index = 0; index < Integer.parseInt(fields[3]); index++) {
                        sessions.add(new Session(partition, Integer.parseInt(fields[4])));
                    }
                }
                case "key" -> keys.add(
                        new Key(partitions.get(Integer.parseInt(fields[1])), Double.parseDouble(fields[2])));
                case "body" -> bodies.add(line.substring("body ".length()).getBytes(US_ASCII));
                default -> throw new IllegalArgumentException("unknown line in the plan: " + line);
            }
        }
    }

    void addProducer(String codec) {
        Map<String, Object> config = Map.of("bootstrap.servers", servers, "linger.ms", 1, "compression.type", codec);
        var producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
        producer.partitionsFor(topic);
        producers.add(producer);
    }

    long getTimeNs() {
        return System.nanoTime() - originNs;
    }

    void runLoad() throws InterruptedException {
        originNs = System.nanoTime();
        int schedulerCount = Math.min(MAX_SCHEDULER_COUNT, producers.size());
        var schedulers = new ArrayList<Thread>();
        for (int index = 0; index < schedulerCount; index++) {
            int start = producers.size() * index / schedulerCount;
            int end = producers.size() * (index + 1) / schedulerCount;
            schedulers.add(new Thread(() -> sendRecords(start, end)));
        }
        var consumers = sessions.stream().map(session -> new Thread(session::consumeRecords)).toList();
        consumers.forEach(Thread::start);
        schedulers.forEach(Thread::start);
        for (var thread : schedulers) {
            thread.join();
        }
        producers.forEach(KafkaProducer::flush);
        areAllAcknowledged = true;
        for (var thread : consumers) {
            thread.join();
        }
    }

    /** Follows the part of one Poisson process that the producers from startIndex up to endIndex have. */
    void sendRecords(int startIndex, int endIndex) {
        double[] cumulativeRates = keys.stream().mapToDouble(Key::recordsPerSecond).toArray();
        Arrays.parallelPrefix(cumulativeRates, Double::sum);
        double totalRate = cumulativeRates[keys.size() - 1];
        double meanIntervalNs = 1e9 / totalRate * producers.size() / (endIndex - startIndex);
        var random = new SplittableRandom(seed ^ ((long) startIndex << 32));
        var sequencesByPartition = new HashMap<Integer, long[]>();
        partitions.forEach(partition -> sequencesByPartition.put(partition.id, new long[producers.size()]));
        long scheduledNs = 0;
        while ((scheduledNs += (long) (random.nextExponential() * meanIntervalNs)) < phaseEndNs) {
            while (getTimeNs() < scheduledNs) {
                LockSupport.parkNanos(scheduledNs - getTimeNs());
            }
            int searchResult = Arrays.binarySearch(cumulativeRates, random.nextDouble(totalRate));
            int keyIndex = searchResult < 0 ? -searchResult - 1 : searchResult;
            int producerIndex = random.nextInt(startIndex, endIndex);
            var partition = keys.get(keyIndex).partition;
            long sequence = sequencesByPartition.get(partition.id)[producerIndex]++;
            sendRecord(partition, new Identity(producerIndex, partition.id, sequence, keyIndex, scheduledNs));
        }
    }

    void sendRecord(Partition partition, Identity identity) {
        boolean isInPhase = identity.scheduledNs >= phaseStartNs;
        var record = new ProducerRecord<>(topic, partition.id, identity.formatKey(), identity.formatValue(bodies));
        producers.get(identity.producerIndex).send(record, (metadata, error) -> {
            if (error != null) {
                exitWithError(error);
            }
            partition.acknowledged.addOffset(identity.producerIndex, metadata.offset());
            if (isInPhase && partition.isMeasured) {
                acknowledgement.addLatency(getTimeNs() - identity.scheduledNs);
            }
        });
        if (isInPhase) {
            schedulingDelay.addLatency(getTimeNs() - identity.scheduledNs);
        }
    }

    /** Checks that each session received exactly the acknowledged records, at their acknowledged offsets. */
    void checkSessions() {
        for (var session : sessions) {
            if (!Arrays.equals(session.received.digests, session.partition.acknowledged.digests)) {
                throw session.createError("the delivered records differ from the acknowledged ones");
            }
        }
    }

    void printResults() {
        System.out.println("checked " + sessions.stream().mapToLong(session -> session.nextOffset).sum());
        delivery.printBuckets("delivery");
        acknowledgement.printBuckets("acknowledgement");
        schedulingDelay.printBuckets("scheduling_delay");
    }

    /** A consumer of one partition. */
    class Session {
        final Partition partition;
        final KafkaConsumer<byte[], byte[]> consumer;
        final OffsetLog received = new OffsetLog(producers.size());
        long nextOffset;

        Session(Partition partition, int minBytes) {
            this.partition = partition;
            Map<String, Object> config = Map.of("bootstrap.servers", servers, "fetch.min.bytes", minBytes);
            consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
            var topicPartition = new TopicPartition(topic, partition.id);
            consumer.assign(List.of(topicPartition));
            consumer.seek(topicPartition, 0);
        }

        void consumeRecords() {
            while (!areAllAcknowledged || nextOffset < Arrays.stream(partition.acknowledged.counts).sum()) {
                if (getTimeNs() > deadlineNs) {
                    throw createError("a record was not acknowledged or delivered before the deadline");
                }
                var records = consumer.poll(Duration.ofSeconds(1));
                long nowNs = getTimeNs();
                for (var record : records) {
                    long scheduledNs = checkRecord(record).scheduledNs;
                    if (partition.isMeasured && scheduledNs >= phaseStartNs) {
                        delivery.addLatency(nowNs - scheduledNs);
                    }
                }
            }
        }

        Identity checkRecord(ConsumerRecord<byte[], byte[]> record) {
            var identity = Identity.parseValue(record.value());
            if (!Arrays.equals(record.key(), identity.formatKey())
                    || !Arrays.equals(record.value(), identity.formatValue(bodies))) {
                throw createError("the record is corrupt");
            }
            if (record.offset() != nextOffset || identity.partitionId != partition.id
                    || identity.sequence != received.counts[identity.producerIndex]) {
                throw createError("unexpected record " + identity + " with offset " + record.offset());
            }
            received.addOffset(identity.producerIndex, nextOffset++);
            return identity;
        }

        IllegalStateException createError(String message) {
            return new IllegalStateException("partition " + partition.id + ", offset " + nextOffset + ": " + message);
        }
    }

    record Partition(int id, boolean isMeasured, OffsetLog acknowledged) {}

    record Key(Partition partition, double recordsPerSecond) {}

    /** For each producer, the count of its records in one partition and a hash of their offsets. */
    record OffsetLog(long[] counts, long[] digests) {
        OffsetLog(int producerCount) {
            this(new long[producerCount], new long[producerCount]);
        }

        void addOffset(int producerIndex, long offset) {
            counts[producerIndex]++;
            digests[producerIndex] = mixBits(digests[producerIndex] ^ offset);
        }
    }

    /** Every byte of a record follows from it, as in crates/bench/src/shipment.rs. */
    record Identity(int producerIndex, int partitionId, long sequence, int keyIndex, long scheduledNs) {
        static final int PRODUCER_KIND = 1;

        static Identity parseValue(byte[] value) {
            long[] numbers = new long[6];
            for (int position = 1, index = 0; index < numbers.length && position < value.length; position++) {
                if (Character.isDigit(value[position])) {
                    numbers[index] = 10 * numbers[index] + value[position] - '0';
                } else if (Character.isDigit(value[position - 1])) {
                    index++;
                }
            }
            return new Identity((int) numbers[1], (int) numbers[2], numbers[3], (int) numbers[4], numbers[5]);
        }

        byte[] formatKey() {
            return ("unit-" + HexFormat.of().toHexDigits(keyIndex)).getBytes(US_ASCII);
        }

        byte[] formatValue(List<byte[]> bodies) {
            long hash = PRODUCER_KIND;
            for (long field : new long[] {producerIndex, (long) partitionId << 32 | keyIndex, sequence, scheduledNs}) {
                hash = mixBits(mixBits(hash) ^ field);
            }
            String eventId = HexFormat.of().toHexDigits(hash) + HexFormat.of().toHexDigits(mixBits(hash));
            byte[] header = ("{\"source\":[" + PRODUCER_KIND + "," + producerIndex + "],\"partition\":" + partitionId
                    + ",\"sequence\":" + sequence + ",\"unit\":" + keyIndex + ",\"scheduled_ns\":" + scheduledNs
                    + ",\"event_id\":\"" + eventId + "\",").getBytes(US_ASCII);
            byte[] body = bodies.get((int) Long.remainderUnsigned(hash, bodies.size()));
            byte[] value = Arrays.copyOf(header, header.length + body.length);
            System.arraycopy(body, 0, value, header.length, body.length);
            return value;
        }
    }

    /** The SplitMix64 output function. */
    static long mixBits(long value) {
        value += 0x9e3779b97f4a7c15L;
        value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
        return value ^ (value >>> 31);
    }

    /** Counts microseconds, rounded down to SIGNIFICANT_BITS bits. */
    static class Histogram {
        static final int SIGNIFICANT_BITS = 11;
        final AtomicLongArray counts = new AtomicLongArray(Long.SIZE << SIGNIFICANT_BITS);

        void addLatency(long nanoseconds) {
            long microseconds = nanoseconds / 1000;
            int shift = Math.max(0, Long.SIZE - SIGNIFICANT_BITS - Long.numberOfLeadingZeros(microseconds));
            counts.incrementAndGet(shift << SIGNIFICANT_BITS | (int) (microseconds >> shift));
        }

        void printBuckets(String name) {
            for (int index = 0; index < counts.length(); index++) {
                if (counts.get(index) > 0) {
                    long microseconds = index % (1L << SIGNIFICANT_BITS) << (index >> SIGNIFICANT_BITS);
                    System.out.println(name + " " + microseconds + " " + counts.get(index));
                }
            }
        }
    }
}
