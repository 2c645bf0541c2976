import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** As writer.py, with Java's client. */
public class Writer {
    public static void main(String[] words) throws Exception {
        var settings = new Properties();
        List.of(words).subList(1, words.length).forEach(it -> settings.put(it.split("=")[0], it.split("=", 2)[1]));
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        var input = new BufferedReader(new InputStreamReader(System.in));
        AtomicLong acknowledged = new AtomicLong(), failed = new AtomicLong();
        boolean stops = false;
        for (long number = 0; !stops; number++) {
            producer.send(new ProducerRecord<>("scans", "" + number, words[0] + "-" + number), (place, error) -> {
                (error == null ? acknowledged : failed).incrementAndGet();
                if (error != null) System.err.println(error);
            });
            Thread.sleep(3);
            if (!input.ready()) continue;
            stops = input.readLine().equals("stop");
            if (stops) producer.flush();
            long renewed = producer.metrics().values().stream()
                .filter(it -> it.metricName().name().equals("successful-reauthentication-total"))
                .mapToLong(it -> ((Number) it.metricValue()).longValue()).sum();
            System.out.println(List.of(acknowledged, failed, renewed));
        }
    }
}
