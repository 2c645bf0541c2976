import java.time.Duration;

import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * A Flink job that writes each record of "scans" to "tallies" exactly once, after a running count. Its offsets
 * are only in its checkpoints. It is cancelled when its standard input ends.
 *
 * Arguments: the bootstrap address, a folder for checkpoints, and perhaps one to restore.
 */
public class Tallies {
    public static class Count extends RichMapFunction<String, String> {
        @Override
        public String map(String scan) throws Exception {
            var count = getRuntimeContext().getState(new ValueStateDescriptor<>("count", Types.LONG));
            count.update(count.value() == null ? 1 : count.value() + 1);
            return count.value() + " " + scan;
        }
    }

    public static void main(String[] arguments) throws Exception {
        var config = new Configuration();
        config.setString("parallelism.default", "1");
        config.setString("execution.checkpointing.interval", "500 ms");
        config.setString("execution.checkpointing.dir", "file://" + arguments[1]);
        config.setString("execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION");
        config.setString("restart-strategy.exponential-delay.max-backoff", "2 s");
        for (var address : new String[] {"rest.bind-address", "jobmanager.bind-host", "taskmanager.bind-host"}) {
            config.setString(address, "127.0.0.1");
        }
        if (arguments.length > 2) {
            config.setString("execution.state-recovery.path", "file://" + arguments[2]);
        }

        var source = KafkaSource.<String>builder()
            .setBootstrapServers(arguments[0])
            .setTopics("scans")
            .setValueOnlyDeserializer(new SimpleStringSchema());
        var sink = KafkaSink.<String>builder()
            .setBootstrapServers(arguments[0])
            .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
            .setTransactionalIdPrefix("tallies")
            .setProperty("transaction.timeout.ms", Long.toString(Duration.ofMinutes(10).toMillis()))
            .setRecordSerializer(KafkaRecordSerializationSchema.builder()
                .setTopic("tallies")
                .setValueSerializationSchema(new SimpleStringSchema())
                .build());

        var flink = StreamExecutionEnvironment.getExecutionEnvironment(config);
        flink.fromSource(source.build(), WatermarkStrategy.noWatermarks(), "scans").uid("source")
            .keyBy(scan -> 0, Types.INT).map(new Count()).uid("count")
            .sinkTo(sink.build()).uid("sink");
        var job = flink.executeAsync();
        var end = job.getJobExecutionResult().handle((result, failure) -> null);
        System.in.readAllBytes();
        job.cancel().get();
        end.get();
        System.exit(0);
    }
}
