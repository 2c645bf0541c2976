import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.springframework.kafka.core.DefaultShareConsumerFactory;
import org.springframework.kafka.listener.AcknowledgingShareConsumerAwareMessageListener;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.ShareKafkaMessageListenerContainer;

/** A member of a share group, with Kafka's own client or Spring's container. See testing/clients/README.md. */
public class Worker {
    public static void main(String[] args) throws Exception {
        var config = new HashMap<String, Object>(Map.of("bootstrap.servers", args[1], "group.id", args[3]));
        config.put("key.deserializer", StringDeserializer.class);
        config.put("value.deserializer", StringDeserializer.class);
        var input = new BufferedReader(new InputStreamReader(System.in));
        var endOfInput = CompletableFuture.runAsync(() -> input.lines().forEach(line -> {}));
        if (args[0].equals("spring")) {
            workInContainer(config, args[2], endOfInput);
        } else {
            work(config, args[2], endOfInput);
        }
    }

    static void work(Map<String, Object> config, String topic, CompletableFuture<Void> endOfInput) {
        config.put("share.acknowledgement.mode", "explicit");
        try (var consumer = new KafkaShareConsumer<String, String>(config)) {
            consumer.subscribe(List.of(topic));
            while (!endOfInput.isDone()) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> consumer.acknowledge(record, judge(record)));
            }
        }
    }

    static void workInContainer(Map<String, Object> config, String topic, CompletableFuture<Void> endOfInput) {
        var properties = new ContainerProperties(topic);
        properties.setShareAckMode(ContainerProperties.ShareAckMode.MANUAL);
        AcknowledgingShareConsumerAwareMessageListener<String, String> listener = (record, acknowledgment, consumer) -> {
            switch (judge(record)) {
                case REJECT -> acknowledgment.reject();
                case RELEASE -> acknowledgment.release();
                default -> acknowledgment.acknowledge();
            }
        };
        properties.setMessageListener(listener);
        var factory = new DefaultShareConsumerFactory<String, String>(config);
        var container = new ShareKafkaMessageListenerContainer<>(factory, properties);
        container.start();
        endOfInput.join();
        container.stop();
    }

    static AcknowledgeType judge(ConsumerRecord<String, String> record) {
        var value = record.value();
        var count = record.deliveryCount().orElseThrow();
        System.out.println(record.partition() + " " + record.offset() + " " + count + " " + value);
        if (value.startsWith("bad")) {
            return AcknowledgeType.REJECT;
        }
        var fails = value.startsWith("poison") || value.startsWith("flaky") && count == 1;
        return fails ? AcknowledgeType.RELEASE : AcknowledgeType.ACCEPT;
    }
}
