import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Materialized;

/**
 * A stateful Kafka Streams application: counts "scans" by their last digit, and writes every new
 * count to "totals". Takes the brokers and a folder for its state, and runs until its input ends.
 */
public class Totals {
    public static void main(String[] args) throws Exception {
        var config = new Properties();
        config.put("application.id", "totals");
        config.put("bootstrap.servers", args[0]);
        config.put("state.dir", args[1]);
        config.put("group.protocol", args[2]);
        config.put("processing.guarantee", "exactly_once_v2");
        config.put("default.key.serde", Serdes.StringSerde.class);
        config.put("default.value.serde", Serdes.StringSerde.class);
        // Without a cache, no count is skipped.
        config.put("statestore.cache.max.bytes", 0);
        config.put("consumer.session.timeout.ms", 6000);
        config.put("consumer.heartbeat.interval.ms", 1000);

        var topology = new StreamsBuilder();
        topology.<String, String>stream("scans")
                .groupBy((key, scan) -> scan.substring(scan.length() - 1))
                .count(Materialized.as("counts"))
                .toStream()
                .mapValues(count -> count.toString())
                .to("totals");

        try (var streams = new KafkaStreams(topology.build(), config)) {
            streams.setUncaughtExceptionHandler(error -> StreamThreadExceptionResponse.REPLACE_THREAD);
            streams.start();
            System.in.readAllBytes();
        }
    }
}
