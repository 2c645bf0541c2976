import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.*;

/**
 * Drives Kafka's own Java client, and prints what it sent and was given as lines of a history.
 *
 * <p>Only timeouts differ from the defaults: requests give up early, so that faults cause retries,
 * and deliveries never do, so that every failed write is the cluster's fault. The careless habit
 * is the exception.
 */
public class Worker {
    static final String SCANS = "scans";
    static final String LEDGER = "ledger";
    static final String LATEST = "latest";
    static final String BALANCES = "balances";
    static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");
    static final int PRODUCERS = 3;
    static final int TRANSACTORS = 2;
    static final int MEMBERS = 2;
    /** Just over one request's timeout. */
    static final int SHORT_DELIVERY_MS = 2_100;

    static String bootstrap;
    static List<String> habits, furtherSettings;
    static volatile boolean stopping;

    public static void main(String[] arguments) throws Exception {
        bootstrap = arguments[0];
        habits = List.of(arguments[1].split(","));
        furtherSettings = List.of(arguments).subList(2, arguments.length);
        List<Thread> writers = new ArrayList<>();
        for (int i = 0; i < PRODUCERS; i++) writers.add(start("java-" + i, Worker::produce));
        for (int i = 0; i < TRANSACTORS; i++) writers.add(start("java-clerk-" + i, id -> new Clerk(id).run()));
        for (String topic : List.of(SCANS, LEDGER)) start("java-reader-" + topic, name -> readAlone(name, topic));
        if (habits.contains("idles")) writers.add(start("java-deserter", Worker::desert));
        if (habits.contains("careless")) writers.add(start("java-impatient", Worker::produceImpatiently));
        if (habits.contains("keeps_tables")) writers.add(start("java-tabulator", Worker::readTables));
        for (String protocol : List.of("classic", "consumer")) {
            String group = "java-group-" + (habits.contains("mixes_protocols") ? "mixed" : protocol);
            for (int i = 0; i < MEMBERS; i++) start("java-group-" + protocol + "-" + i, name -> readInGroup(name, group, protocol));
        }

        System.in.read();
        stopping = true;
        // On a thread of its own, so that a stuck writer cannot keep us alive once our input closes.
        start("java", name -> {
            for (Thread writer : writers) writer.join();
            note("finished", "client", name);
        });
        System.in.readAllBytes();
        Runtime.getRuntime().halt(0);
    }

    static void produce(String name) throws InterruptedException {
        // One keeps Java's default, and so retries batches that several leaders have since written past.
        int requestTimeoutMs = name.equals("java-0") ? 30_000 : 2_000;
        try (var producer = producer(Map.of(
                "delivery.timeout.ms", Integer.MAX_VALUE, "max.block.ms", Long.MAX_VALUE, "request.timeout.ms", requestTimeoutMs))) {
            for (long number = 0; !stopping; number++) {
                send(producer, SCANS, name + "#" + number, null);
                Thread.sleep(random(10));
            }
        }
    }

    /** Gives up on a record that takes too long, and goes on with the next. */
    static void produceImpatiently(String name) {
        try (var producer = producer(Map.of("delivery.timeout.ms", SHORT_DELIVERY_MS, "max.block.ms", Long.MAX_VALUE))) {
            for (long number = 0; !stopping; number++) {
                // Each has a writer of its own, since the client may take a new epoch after any.
                send(producer, SCANS, name + "-" + number + "#0", null);
                producer.flush();
            }
        }
    }

    /** Writes transactions, each of which also commits its own number as an offset. */
    static class Clerk {
        static final TopicPartition BOOKMARK = new TopicPartition(LEDGER, 0);

        final String id;
        KafkaProducer<byte[], byte[]> producer;
        String writer;
        long epochs, transactions, records;

        Clerk(String id) {
            this.id = id;
        }

        void run() throws InterruptedException {
            takeOver();
            while (!stopping) {
                transact(++transactions);
                Thread.sleep(random(100));
            }
            // Settles whatever the last epoch left open.
            takeOver();
        }

        void transact(long number) throws InterruptedException {
            String transaction = id + "#" + number;
            String outcome = "aborted";
            var current = producer;
            try {
                current.beginTransaction();
                for (int i = random(5); i >= 0; i--) send(current, LEDGER, writer + "#" + records++, transaction);
                if (habits.contains("keeps_tables")) {
                    for (int i = random(5); i >= 0; i--) send(current, BALANCES, writer + "#" + records++, transaction);
                }
                insist(() -> current.sendOffsetsToTransaction(Map.of(BOOKMARK, new OffsetAndMetadata(number)), group()));
                int fate = random(20);
                if (fate == 0) {
                    haunt(transaction);
                    return;
                } else if (fate < 5) {
                    if (!habits.contains("careless")) current.flush();
                    insist(current::abortTransaction);
                } else {
                    outcome = "unknown";
                    insist(current::commitTransaction);
                    outcome = "committed";
                }
                note("transaction_ended", "transaction", transaction, "outcome", outcome);
            } catch (KafkaException | IllegalStateException error) {
                System.err.println(transaction + " failed: " + error);
                boolean carriesOn = habits.contains("careless") && tryToAbort();
                note("transaction_ended", "transaction", transaction, "outcome", carriesOn ? "aborted" : outcome);
                if (carriesOn) return;
                current.close(Duration.ZERO);
                takeOver();
            }
        }

        boolean tryToAbort() throws InterruptedException {
            try {
                insist(producer::abortTransaction);
                return true;
            } catch (KafkaException | IllegalStateException error) {
                System.err.println(id + " cannot abort: " + error);
                return false;
            }
        }

        /** A successor takes over in mid-transaction, and the old producer tries to carry on. */
        void haunt(String transaction) throws InterruptedException {
            var zombie = producer;
            String name = writer;
            note("transaction_ended", "transaction", transaction, "outcome", "aborted");
            takeOver();
            try {
                if (random(2) == 0) send(zombie, LEDGER, name + "#" + records++, transaction);
                zombie.commitTransaction();
                note("complaint", "client", name, "error", "it committed " + transaction + " though fenced");
            } catch (KafkaException | IllegalStateException expected) {
                // The history shows whether anything got in all the same.
            }
            zombie.close(Duration.ZERO);
        }

        void takeOver() throws InterruptedException {
            var settings = new HashMap<String, Object>(Map.of("transactional.id", id, "transaction.timeout.ms", 10_000, "max.block.ms", 10_000));
            if (habits.contains("careless")) settings.put("delivery.timeout.ms", SHORT_DELIVERY_MS);
            producer = producer(settings);
            insist(producer::initTransactions);
            try (var consumer = consumer(Map.of("group.id", id, "enable.auto.commit", false))) {
                insist(() -> {
                    var found = consumer.committed(Set.of(BOOKMARK)).get(BOOKMARK);
                    note("resumed", "owner", id, "number", found == null ? null : found.offset());
                });
            }
            if (writer != null) note("fenced", "writer", writer);
            writer = id + "." + epochs++;
        }

        /** Repeats a call that has timed out. A new producer in its place might hide a hang. */
        void insist(Runnable call) throws InterruptedException {
            while (true) {
                try {
                    call.run();
                    return;
                } catch (org.apache.kafka.common.errors.TimeoutException error) {
                    System.err.println(id + " repeats a call: " + error);
                    Thread.sleep(100);
                }
            }
        }

        @SuppressWarnings("removal")
        ConsumerGroupMetadata group() {
            return new ConsumerGroupMetadata(id);
        }
    }

    /** Leaves one transaction after another open, under ids that nobody uses again. */
    static void desert(String name) throws InterruptedException {
        for (long number = 0; !stopping; number++) {
            String id = name + "-" + number;
            var producer = producer(Map.of("transactional.id", id, "transaction.timeout.ms", 1 + random(3_000), "max.block.ms", 10_000));
            try {
                producer.initTransactions();
                producer.beginTransaction();
                send(producer, LEDGER, id + "#0", id + "#1");
                if (habits.contains("keeps_tables")) send(producer, BALANCES, id + "#1", id + "#1");
            } catch (KafkaException | IllegalStateException error) {
                System.err.println(id + " failed: " + error);
            }
            Thread.sleep(random(4_000));
            producer.close(Duration.ZERO);
            note("transaction_ended", "transaction", id + "#1", "outcome", "aborted");
        }
    }

    static void send(Producer<byte[], byte[]> producer, String topic, String tag, String transaction) {
        int partition = random(producer.partitionsFor(topic).size());
        byte[] value = new byte[1 + random(500)];
        ThreadLocalRandom.current().nextBytes(value);
        if (habits.contains("compresses")) Arrays.fill(value, value.length / 2, value.length, (byte) 0);
        String key = topic.equals(BALANCES) ? "account-" + random(1 + random(300)) : null;
        if (key != null && random(4) == 0) value = null;
        var record = new ProducerRecord<>(topic, partition, key == null ? null : key.getBytes(StandardCharsets.UTF_8), value);
        record.headers().add("tag", tag.getBytes(StandardCharsets.UTF_8));
        note("sent", "record", tag, "partition", topic + "/" + partition, "key", key, "digest", digest(value), "transaction", transaction);
        producer.send(record, (written, error) -> {
            if (error == null && !written.hasOffset()) note("acked_as_duplicate", "record", tag);
            else if (error == null) note("acked", "record", tag, "offset", written.offset());
            else if (tag.contains("impatient") && error instanceof RetriableException) note("gave_up", "record", tag);
            else if (transaction == null) note("complaint", "client", tag, "error", error.toString());
        });
    }

    static void readAlone(String name, String topic) {
        note("reader", "reader", name, "team", name, "topic", topic);
        var consumer = consumer(Map.of("auto.offset.reset", "none"));
        var partitions = consumer.partitionsFor(topic).stream().map(it -> new TopicPartition(topic, it.partition())).toList();
        consumer.assign(partitions);
        partitions.forEach(partition -> consumer.seek(partition, 0));
        while (true) poll(name, consumer);
    }

    /** Reads each compacted partition from its start, over and over, and once more at the end. */
    static void readTables(String name) throws InterruptedException {
        var consumer = consumer(Map.of("auto.offset.reset", "none"));
        var partitions = List.of(LATEST, BALANCES).stream().flatMap(topic -> consumer.partitionsFor(topic).stream());
        var all = partitions.map(it -> new TopicPartition(it.topic(), it.partition())).toList();
        for (boolean isLast = false; !isLast; ) {
            isLast = stopping;
            for (var partition : all) {
                try {
                    int rows = readTable(name, consumer, partition);
                    if (!stopping) Thread.sleep(Math.min(100 + rows, 10_000));
                } catch (org.apache.kafka.common.errors.TimeoutException outage) {
                    isLast = false;
                }
            }
        }
    }

    static int readTable(String name, Consumer<byte[], byte[]> consumer, TopicPartition partition) {
        consumer.assign(List.of(partition));
        consumer.seekToBeginning(List.of(partition));
        long end = consumer.endOffsets(List.of(partition)).get(partition);
        var rows = new ArrayList<List<Object>>();
        while (consumer.position(partition) < end) {
            for (var it : consumer.poll(Duration.ofMillis(100))) rows.add(Arrays.asList(it.offset(), quote(tag(it)), digest(it.value())));
        }
        note("table", "reader", name, "partition", partition.topic() + "/" + partition.partition(), "end", end, "rows", rows);
        return rows.size();
    }

    /** Leaves and joins again now and then, so that rebalances meet the faults. */
    static void readInGroup(String name, String group, String protocol) {
        note("reader", "reader", name, "team", group, "topic", SCANS);
        var settings = new HashMap<String, Object>(
                Map.of("group.id", group, "group.protocol", protocol, "auto.offset.reset", "earliest", "auto.commit.interval.ms", 200));
        if (habits.contains("short_sessions") && protocol.equals("classic")) {
            // The last of these also bounds the wait for the answer to a JoinGroup.
            settings.putAll(Map.of("session.timeout.ms", 6_000, "heartbeat.interval.ms", 1_000, "max.poll.interval.ms", 6_000));
        }
        var consumer = consumer(settings);
        var listener = new ConsumerRebalanceListener() {
            public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

            public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                for (var it : partitions) note("assigned", "reader", name, "partition", it.topic() + "/" + it.partition());
            }
        };
        while (true) {
            consumer.subscribe(List.of(SCANS), listener);
            long leaveAt = System.nanoTime() + Duration.ofSeconds(5 + random(20)).toNanos();
            while (stopping || System.nanoTime() < leaveAt) {
                try {
                    poll(name, consumer);
                } catch (IllegalStateException error) {
                    if (!protocol.equals("consumer")) throw error;
                    error.printStackTrace();
                    if (error.getMessage().startsWith("Consumer is not subscribed")) {
                        // If it was fenced while leaving, the end of that leave clears the next subscription.
                        consumer.subscribe(List.of(SCANS), listener);
                        continue;
                    }
                    if (!error.getMessage().startsWith("Cannot set a new position")) throw error;
                    // The new consumer's own threads can race at a change of leader, and the poll
                    // may have dropped records. Reading it all again skips nothing.
                    listener.onPartitionsAssigned(consumer.assignment());
                    consumer.seekToBeginning(consumer.assignment());
                }
            }
            try {
                consumer.unsubscribe();
            } catch (org.apache.kafka.common.errors.TimeoutException unanswered) {
                // Its session runs out instead.
            }
        }
    }

    static void poll(String name, Consumer<byte[], byte[]> consumer) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
            String partition = record.topic() + "/" + record.partition();
            note("read", "reader", name, "partition", partition, "offset", record.offset(), "record", tag(record), "digest", digest(record.value()));
        }
    }

    static String tag(ConsumerRecord<byte[], byte[]> record) {
        return new String(record.headers().lastHeader("tag").value(), StandardCharsets.UTF_8);
    }

    static KafkaProducer<byte[], byte[]> producer(Map<String, Object> settings) {
        var all = withTimeouts(settings);
        if (habits.contains("compresses")) all.put("compression.type", CODECS.get(random(CODECS.size())));
        return new KafkaProducer<>(all, new ByteArraySerializer(), new ByteArraySerializer());
    }

    static KafkaConsumer<byte[], byte[]> consumer(Map<String, Object> settings) {
        var all = withTimeouts(settings);
        all.put("isolation.level", "read_committed");
        return new KafkaConsumer<>(all, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    static Map<String, Object> withTimeouts(Map<String, Object> settings) {
        var all = new HashMap<>(settings);
        all.put("bootstrap.servers", bootstrap);
        all.putIfAbsent("request.timeout.ms", 2_000);
        all.put("socket.connection.setup.timeout.ms", 1_000);
        all.put("socket.connection.setup.timeout.max.ms", 2_000);
        for (String setting : furtherSettings) all.put(setting.split("=")[0], setting.split("=", 2)[1]);
        return all;
    }

    interface Role {
        void play(String name) throws Exception;
    }

    static Thread start(String name, Role role) {
        Thread thread = new Thread(() -> {
            try {
                role.play(name);
            } catch (Exception error) {
                error.printStackTrace();
                note("complaint", "client", name, "error", error.toString());
            }
        }, name);
        thread.start();
        return thread;
    }

    /** Takes each field's name and then its value. */
    static synchronized void note(String event, Object... fields) {
        var line = new StringJoiner(",", "{\"at\":" + System.nanoTime() + ",\"" + event + "\":{", "}}");
        for (int i = 0; i < fields.length; i += 2) {
            Object value = fields[i + 1];
            line.add("\"" + fields[i] + "\":" + (value instanceof String text ? quote(text) : value));
        }
        System.out.println(line);
    }

    static String quote(String text) {
        return "\"" + text.replaceAll("[\"\\\\\\p{Cntrl}]", " ") + "\"";
    }

    static Long digest(byte[] value) {
        if (value == null) return null;
        var crc = new CRC32();
        crc.update(value);
        return crc.getValue();
    }

    static int random(int bound) {
        return ThreadLocalRandom.current().nextInt(bound);
    }
}
