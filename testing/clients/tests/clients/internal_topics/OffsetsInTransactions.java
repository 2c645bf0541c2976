import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** Sends the group "billing" offset 7 in a transaction that aborts, and 8 in one that commits. */
public class OffsetsInTransactions {
    public static void main(String[] args) {
        var config = Map.<String, Object>of("bootstrap.servers", args[0], "transactional.id", "truck");
        try (var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            for (var offset : new int[] {7, 8}) {
                producer.beginTransaction();
                var offsets = Map.of(new TopicPartition("scans", 0), new OffsetAndMetadata(offset));
                producer.sendOffsetsToTransaction(offsets, new ConsumerGroupMetadata("billing"));
                if (offset == 7) {
                    producer.abortTransaction();
                } else {
                    producer.commitTransaction();
                }
            }
        }
    }
}
