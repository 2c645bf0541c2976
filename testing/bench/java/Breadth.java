import java.io.FileReader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.*;

/**
 * The stock clients of `hawser-bench breadth`, in one JVM so that they stay warm. It takes an order on
 * each line. It prints `begun` and `ended AMOUNT [P50 P99]` around what is timed, and then `done`.
 * A record's value follows from its partition and offset, so every read is checked.
 */
public class Breadth {
    interface Task { void run(int client) throws Exception; }

    static final Properties COMMON = new Properties();
    static final byte[] TEXT = text();
    static Admin admin;
    // The topic that orders refer to. Each partition has `records` of `size` bytes, with keys if `keys` > 0.
    static String topic;
    static int partitions, size, keys;
    static long records;

    public static void main(String[] args) throws Exception {
        COMMON.load(new FileReader(args[0]));
        admin = Admin.create(COMMON);
        try {
            for (Scanner in = new Scanner(System.in); in.hasNextLine(); System.out.println("done")) {
                obey(in.nextLine().split(" "));
            }
        } catch (Throwable failure) {
            failure.printStackTrace();
            System.exit(1);
        }
        System.exit(0);
    }

    static void obey(String[] words) throws Exception {
        var options = new HashMap<String, String>();
        for (int at = 1; at < words.length; at++) options.put(words[at].split("=")[0], words[at].split("=")[1]);
        int clients = take(options, "clients", 1);
        switch (words[0]) {
            case "create" -> create(options);
            case "delete" -> admin.deleteTopics(List.of(topic)).all().get();
            case "produce" -> produce(clients, take(options, "readers", 0), options);
            case "consume" -> timed(clients, clients * bytes(), (client, mark) -> consume(mark));
            case "compact" -> compact();
            case "move" -> move();
            case "rest" -> timed(1, bytes(), (client, mark) -> { mark.run(); Thread.sleep(take(options, "ms", 0)); mark.run(); });
            default -> repeat(words[0], clients, take(options, "ms", 0), take(options, "pause", 0));
        }
    }

    static int take(Map<String, String> options, String name, int otherwise) {
        return options.containsKey(name) ? Integer.parseInt(options.remove(name)) : otherwise;
    }

    static long bytes() { return partitions * records * size; }

    static void create(Map<String, String> options) throws Exception {
        topic = "breadth-" + UUID.randomUUID();
        partitions = take(options, "partitions", 12);
        records = Math.max(1, take(options, "records", 0) / partitions);
        size = take(options, "size", 1024);
        keys = take(options, "keys", 0);
        int replicas = take(options, "replicas", 3);
        var brokers = new HashMap<Integer, List<Integer>>();
        for (int p = 0; p < partitions; p++) brokers.put(p, List.of(p % 3 + 1, (p + 1) % 3 + 1, (p + 2) % 3 + 1).subList(0, replicas));
        admin.createTopics(List.of(new NewTopic(topic, brokers).configs(options))).all().get();
        Thread.sleep(500);
    }

    interface Timed { void run(int client, Runnable mark) throws Exception; }

    static void timed(int clients, long amount, Timed work) throws Exception { timed(clients, () -> amount, work); }

    /** Every client calls `mark` twice, and the clock runs between those. */
    static void timed(int clients, Supplier<Object> result, Timed work) throws Exception {
        var marks = new Phaser(clients) {
            protected boolean onAdvance(int phase, int parties) {
                System.out.println(phase == 0 ? "begun" : "ended " + result.get());
                return false;
            }
        };
        together(clients, client -> work.run(client, marks::arriveAndAwaitAdvance));
    }

    static void together(int clients, Task task) throws Exception {
        var results = new ExecutorCompletionService<Void>(work -> new Thread(work).start());
        IntStream.range(0, clients).forEach(client -> results.submit(() -> { task.run(client); return null; }));
        for (int left = clients; left > 0; left--) results.take().get();
    }

    static KafkaProducer<byte[], byte[]> producer(Map<String, String> settings) {
        var all = (Properties) COMMON.clone();
        all.putAll(settings);
        return new KafkaProducer<>(all, new ByteArraySerializer(), new ByteArraySerializer());
    }

    static KafkaConsumer<byte[], byte[]> consumer(Map<String, String> settings) {
        var all = (Properties) COMMON.clone();
        all.putAll(settings);
        all.putAll(Map.of("enable.auto.commit", "false", "auto.offset.reset", "earliest", "receive.buffer.bytes", "-1"));
        return new KafkaConsumer<>(all, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /** Each partition has one writer, so a record's offset is known before it is sent. */
    static void produce(int writers, int readers, Map<String, String> settings) throws Exception {
        timed(writers + readers, bytes(), (client, mark) -> {
            if (client >= writers) { consume(mark); return; }
            var failure = new AtomicReference<Exception>();
            try (var producer = producer(settings)) {
                producer.partitionsFor(topic);
                mark.run();
                for (long offset = 0; offset < records; offset++) {
                    for (int p = client; p < partitions; p += writers) {
                        long expected = offset;
                        byte[] key = keys == 0 ? null : ByteBuffer.allocate(8).putLong(offset % keys).array();
                        byte[] value = Arrays.copyOfRange(TEXT, place(p, offset), place(p, offset) + size);
                        producer.send(new ProducerRecord<>(topic, p, key, value), (stored, error) -> {
                            if (error != null || stored.offset() != expected) failure.set(new Exception("at " + expected, error));
                        });
                    }
                }
                producer.flush();
                mark.run();
            }
            if (failure.get() != null) throw failure.get();
        });
    }

    /** Only a record whose key comes again may be missing. */
    static void consume(Runnable mark) {
        try (var consumer = consumer(Map.of("max.poll.records", "10000"))) {
            consumer.assign(IntStream.range(0, partitions).mapToObj(p -> new TopicPartition(topic, p)).toList());
            consumer.assignment().forEach(consumer::position);
            mark.run();
            long[] next = new long[partitions];
            for (int ended = 0; ended < partitions; ) {
                var polled = consumer.poll(Duration.ofSeconds(60));
                if (polled.isEmpty()) throw new IllegalStateException("no record for a minute");
                for (var record : polled) {
                    int p = record.partition(), at = place(p, record.offset());
                    boolean follows = record.offset() == next[p] || keys > 0 && next[p] < record.offset() && record.offset() <= records - keys;
                    if (!follows || !Arrays.equals(record.value(), 0, record.value().length, TEXT, at, at + size)) {
                        throw new IllegalStateException("a wrong record at " + p + "/" + record.offset());
                    }
                    next[p] = record.offset() + 1;
                    if (next[p] == records) ended++;
                }
            }
            mark.run();
        }
    }

    static long largestReplica() throws Exception {
        return admin.describeLogDirs(List.of(1, 2, 3)).allDescriptions().get().values().stream()
            .flatMap(dirs -> dirs.values().stream()).flatMap(dir -> dir.replicaInfos().entrySet().stream())
            .filter(replica -> replica.getKey().topic().equals(topic)).mapToLong(replica -> replica.getValue().size()).max().orElse(0);
    }

    static void await(Callable<Boolean> condition) throws Exception {
        for (long end = System.nanoTime() + TimeUnit.MINUTES.toNanos(10); !condition.call(); Thread.sleep(25)) {
            if (System.nanoTime() > end) throw new TimeoutException();
        }
    }

    /** Lasts until all replicas have shrunk, but for the active segment, which has at most 16 MiB. */
    static void compact() throws Exception {
        await(() -> largestReplica() > bytes());
        Thread.sleep(2000);
        long stored = largestReplica();
        var policy = new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), AlterConfigOp.OpType.SET);
        timed(1, stored, (client, mark) -> {
            mark.run();
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(policy))).all().get();
            await(() -> largestReplica() < 1.01 * stored / records * keys + (24 << 20));
            mark.run();
        });
        consume(() -> {});
    }

    /** Afterwards the new replica is made the leader, and read. */
    static void move() throws Exception {
        var partition = new TopicPartition(topic, 0);
        Callable<org.apache.kafka.common.TopicPartitionInfo> state =
            () -> admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).partitions().get(0);
        timed(1, bytes(), (client, mark) -> {
            mark.run();
            admin.alterPartitionReassignments(Map.of(partition, Optional.of(new NewPartitionReassignment(List.of(3, 2))))).all().get();
            await(() -> state.call().isr().stream().anyMatch(node -> node.id() == 3));
            mark.run();
        });
        await(() -> state.call().leader() != null && state.call().leader().id() != 1);
        admin.electLeaders(org.apache.kafka.common.ElectionType.PREFERRED, Set.of(partition)).partitions().get();
        await(() -> state.call().leader() != null && state.call().leader().id() == 3);
        consume(() -> {});
    }

    /** Each client repeats one blocking step, with random pauses of this mean. */
    static void repeat(String kind, int clients, int ms, int pauseMs) throws Exception {
        var waits = Collections.synchronizedList(new ArrayList<Long>());
        Supplier<Object> result = () -> {
            Collections.sort(waits);
            int count = waits.size();
            return count + " " + waits.get(count / 2) / 1e6 + " " + waits.get(count * 99 / 100) / 1e6;
        };
        timed(clients, result, (client, mark) -> {
            var partition = new TopicPartition(topic, client % partitions);
            var settings = new HashMap<>(Map.of("linger.ms", "0"));
            if (kind.equals("transactions")) settings.put("transactional.id", topic + client);
            try (var consumer = kind.equals("commits") ? consumer(Map.of("group.id", topic + client)) : null;
                 var producer = consumer == null ? producer(settings) : null) {
                if (kind.equals("transactions")) producer.initTransactions();
                Task step = switch (kind) {
                    case "commits" -> count -> consumer.commitSync(Map.of(partition, new OffsetAndMetadata(count)));
                    case "transactions" -> count -> {
                        producer.beginTransaction();
                        for (int p : List.of(client, client + 1)) producer.send(new ProducerRecord<>(topic, p % partitions, null, new byte[size]));
                        producer.commitTransaction();
                    };
                    case "writes" -> count -> producer.send(new ProducerRecord<>(topic, partition.partition(), null, new byte[size])).get();
                    default -> throw new IllegalArgumentException(kind);
                };
                int count = 0;
                step.run(count);
                mark.run();
                for (long end = System.nanoTime() + ms * 1_000_000L; count == 0 || System.nanoTime() < end; ) {
                    LockSupport.parkNanos((long) (2e6 * pauseMs * ThreadLocalRandom.current().nextDouble()));
                    long began = System.nanoTime();
                    step.run(++count);
                    waits.add(System.nanoTime() - began);
                }
                mark.run();
                if (consumer != null && consumer.committed(Set.of(partition)).get(partition).offset() != count) {
                    throw new IllegalStateException("a commit was lost");
                }
            }
        });
    }

    static int place(int partition, long offset) {
        return (int) ((offset * partitions + partition) * size % (TEXT.length - size));
    }

    /** Scans as JSON, which compress about as real events do. */
    static byte[] text() {
        var random = new Random();
        var text = new StringBuilder();
        while (text.length() < 8 << 20) {
            text.append("{\"truck\": %d, \"parcel\": \"%x\", \"status\": \"%s\", \"depot\": %d}".formatted(
                random.nextInt(60_000), random.nextLong() >>> 24, List.of("loaded", "in transit", "delivered").get(random.nextInt(3)), random.nextInt(40)));
        }
        return text.toString().getBytes();
    }
}
