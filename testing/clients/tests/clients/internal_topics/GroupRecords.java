import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.coordinator.common.runtime.Deserializer.UnknownRecordTypeException;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;

/**
 * Prints all of __consumer_offsets as Kafka's own group coordinator decodes it. Fails unless that
 * coordinator would encode each record to the very same bytes.
 */
public class GroupRecords {
    public static void main(String[] args) {
        var config = Map.<String, Object>of("bootstrap.servers", args[0]);
        try (var consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            var partitions = consumer.partitionsFor("__consumer_offsets").stream()
                    .map(it -> new TopicPartition(it.topic(), it.partition())).toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            var ends = consumer.endOffsets(partitions);
            while (partitions.stream().anyMatch(it -> consumer.position(it) < ends.get(it))) {
                consumer.poll(Duration.ofMillis(100)).forEach(it -> print(it.key(), it.value()));
            }
        }
    }

    static void print(byte[] key, byte[] value) {
        var serde = new GroupCoordinatorRecordSerde();
        try {
            var record = serde.deserialize(ByteBuffer.wrap(key), value == null ? null : ByteBuffer.wrap(value));
            if (!Arrays.equals(serde.serializeKey(record), key) || !Arrays.equals(serde.serializeValue(record), value)) {
                throw new AssertionError("Kafka encodes this differently: " + record);
            }
            System.out.println(record.key() + " " + (value == null ? "tombstone" : record.value().message()));
        } catch (UnknownRecordTypeException unknown) {
            System.out.println("unknown type " + unknown.unknownType());
        }
    }
}
