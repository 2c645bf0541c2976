import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Apache Kafka's own client, behind the command line of testing/clients/README.md. */
public class Client {
    public static void main(String[] args) throws Exception {
        var config = new HashMap<String, Object>(Map.of("bootstrap.servers", args[1]));
        config.put("client.id", System.getenv().getOrDefault("CLIENT_ID", ""));
        if (args[0].equals("produce")) {
            produce(config, args[2], args[3], args.length > 4 ? args[4] : null);
        } else if (args[0].equals("administer")) {
            administer(config);
        } else {
            consume(config, args[2], args[3], args[4]);
        }
    }

    static void produce(Map<String, Object> config, String topic, String codec, String transactionalId) {
        config.put("compression.type", codec);
        config.put("transactional.id", transactionalId);
        try (var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
            if (transactionalId != null) {
                producer.initTransactions();
            }
            input().forEach(line -> {
                switch (line.split(" ")[0]) {
                    case "begin" -> producer.beginTransaction();
                    case "commit" -> {
                        // Otherwise the client can send its EndTxn ahead of its last records.
                        producer.flush();
                        producer.commitTransaction();
                    }
                    case "abort" -> {
                        producer.flush();
                        producer.abortTransaction();
                    }
                    case "offset" -> producer.sendOffsetsToTransaction(
                            Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(Long.parseLong(line.split(" ")[1]))),
                            new ConsumerGroupMetadata(transactionalId));
                    default -> producer.send(new ProducerRecord<>(topic, line, line), (written, error) -> {
                        if (error != null) {
                            error.printStackTrace();
                            Runtime.getRuntime().halt(1);
                        }
                        report(written.partition(), written.offset(), line);
                    });
                }
            });
        }
    }

    static void consume(Map<String, Object> config, String topic, String group, String protocol) {
        config.put("group.id", group);
        config.put("auto.offset.reset", "earliest");
        config.put("isolation.level", "read_committed");
        switch (protocol) {
            case "cooperative" -> config.put("partition.assignment.strategy", List.of(CooperativeStickyAssignor.class));
            case "consumer" -> config.put("group.protocol", "consumer");
            default -> {}
        }
        var endOfInput = CompletableFuture.runAsync(() -> input().forEach(line -> {}));
        try (var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(topic));
            while (!endOfInput.isDone()) {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record -> report(record.partition(), record.offset(), record.value()));
            }
        }
    }

    static void administer(Map<String, Object> config) throws Exception {
        try (var admin = Admin.create(config)) {
            for (String line : (Iterable<String>) input()::iterator) {
                var words = line.split(" ");
                var result = switch (words[0]) {
                    case "create" -> admin.createTopics(List.of(new NewTopic(words[1], 1, (short) 3))).all();
                    case "delete" -> admin.deleteTopics(List.of(words[1])).all();
                    case "set-offset" -> admin.alterConsumerGroupOffsets(words[2],
                            Map.of(new TopicPartition(words[1], 0), new OffsetAndMetadata(Long.parseLong(words[3])))).all();
                    default -> admin.listGroups().all();
                };
                result.get();
                System.out.println(line);
            }
        }
    }

    static Stream<String> input() {
        return new BufferedReader(new InputStreamReader(System.in)).lines();
    }

    static void report(int partition, long offset, String value) {
        System.out.println(partition + " " + offset + " " + value);
    }
}
