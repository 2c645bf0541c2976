import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A stock consumer that commits after every poll, and prints the time of each commit that succeeds. With "reads" it commits in the background, and prints when records arrive. */
public class Member {
    public static void main(String[] args) {
        var reads = args[2].equals("reads");
        var config = Map.<String, Object>of("bootstrap.servers", args[0], "group.id", args[1], "group.protocol", reads ? "classic" : args[2], "enable.auto.commit", reads);
        var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of("scans"));
        while (true) {
            if (!consumer.poll(Duration.ofMillis(20)).isEmpty() && reads) System.out.println(System.currentTimeMillis() / 1000.0);
            if (reads || consumer.assignment().isEmpty()) continue;
            try {
                consumer.commitSync(Map.of(new TopicPartition("scans", 0), new OffsetAndMetadata(0)));
                System.out.println(System.currentTimeMillis() / 1000.0);
            } catch (RuntimeException error) {
                System.err.println(error);
            }
        }
    }
}
