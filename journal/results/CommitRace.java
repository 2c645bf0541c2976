import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.logging.log4j.Level;
import org.apache.logging.log4j.LogManager;
import org.apache.logging.log4j.core.LogEvent;
import org.apache.logging.log4j.core.Logger;
import org.apache.logging.log4j.core.appender.AbstractAppender;

/**
 * Commits one record at a time with a stock producer, and prints its last requests if a commit overtakes its record.
 *
 * <p>Arguments: BOOTSTRAP TOPIC SECONDS [flush]. Run it on one core, with Kafka's libs on the class path.
 */
public class CommitRace {
    static final ThreadLocal<ArrayDeque<String>> REQUESTS = new InheritableThreadLocal<>();

    public static void main(String[] args) {
        var appender = new AbstractAppender("requests", null, null, true, null) {
            @Override
            public void append(LogEvent event) {
                var requests = REQUESTS.get();
                synchronized (requests) {
                    requests.add(event.getMessage().getFormattedMessage());
                    if (requests.size() > 6) requests.remove();
                }
            }
        };
        appender.start();
        var context = LogManager.getContext(KafkaProducer.class.getClassLoader(), false);
        var logger = (Logger) context.getLogger("org.apache.kafka.clients.NetworkClient");
        logger.addAppender(appender);
        logger.setAdditive(false);
        logger.setLevel(Level.DEBUG);
        for (int number = 0; number < 4; number++) {
            var id = "race-" + System.nanoTime();
            new Thread(() -> commit(args, id)).start();
        }
    }

    static void commit(String[] args, String id) {
        var requests = new ArrayDeque<String>();
        REQUESTS.set(requests);
        long end = System.currentTimeMillis() + 1000 * Long.parseLong(args[2]), commits = 0;
        Map<String, Object> config = Map.of("bootstrap.servers", args[0], "transactional.id", id);
        try (var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            for (; System.currentTimeMillis() < end; commits++) {
                // Waking at a random moment can preempt the network thread anywhere.
                LockSupport.parkNanos((long) (Math.random() * 300_000));
                producer.beginTransaction();
                var sent = producer.send(new ProducerRecord<>(args[1], 0, id, "x"));
                if (args.length > 3) producer.flush();
                producer.commitTransaction();
                if (!sent.isDone()) throw new KafkaException("committed before its record");
            }
            System.out.println(commits + " commits in order");
        } catch (KafkaException error) {
            synchronized (requests) {
                System.out.println("FAILED after " + commits + " commits: " + error + "\n  " + String.join("\n  ", requests));
            }
        }
    }
}
