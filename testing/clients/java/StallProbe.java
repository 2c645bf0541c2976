import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Writes empty records to each partition in turn with a stock producer, and times them.
 *
 * <p>Arguments: BOOTSTRAP TOPIC PARTITIONS [SETTING=VALUE]... It answers each line on standard input
 * with one of JSON. "waiting" is the age of the oldest unanswered record, and "worst" is each
 * partition's longest wait since the line before, both in milliseconds.
 */
public class StallProbe {
  private static final long ROUND_NANOS = 200_000_000;

  /** For each partition, when its unanswered records were due. */
  private final List<ArrayDeque<Long>> unanswered = new ArrayList<>();

  private final long[] worst;

  private StallProbe(int partitions) {
    worst = new long[partitions];
    for (int partition = 0; partition < partitions; partition++) {
      unanswered.add(new ArrayDeque<>());
    }
  }

  public static void main(String[] arguments) throws Exception {
    var settings = new Properties();
    // Small batches, so that a long stall does not use up the buffer and hold back the rest.
    settings.putAll(Map.of("bootstrap.servers", arguments[0], "batch.size", "256"));
    for (String setting : Arrays.copyOfRange(arguments, 3, arguments.length)) {
      settings.put(setting.split("=")[0], setting.split("=")[1]);
    }
    var bytes = new ByteArraySerializer();
    var producer = new KafkaProducer<>(settings, bytes, bytes);
    var probe = new StallProbe(Integer.parseInt(arguments[2]));
    new Thread(() -> probe.write(producer, arguments[1])).start();
    var questions = new BufferedReader(new InputStreamReader(System.in));
    while (questions.readLine() != null) {
      System.out.println(probe.report());
    }
    System.exit(0);
  }

  private void write(KafkaProducer<byte[], byte[]> producer, String topic) {
    long due = System.nanoTime();
    for (int turn = 0; ; turn++, due += ROUND_NANOS / worst.length) {
      int partition = turn % worst.length;
      LockSupport.parkNanos(due - System.nanoTime());
      synchronized (this) {
        unanswered.get(partition).add(due);
      }
      var record = new ProducerRecord<byte[], byte[]>(topic, partition, null, new byte[0]);
      producer.send(record, (ignored, error) -> answered(partition, error));
    }
  }

  private synchronized void answered(int partition, Exception error) {
    if (error != null) {
      error.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
    worst[partition] = Math.max(worst[partition], age(unanswered.get(partition).remove()));
  }

  private synchronized String report() {
    long waiting = 0;
    for (int partition = 0; partition < worst.length; partition++) {
      long oldest = age(unanswered.get(partition).peek());
      waiting = Math.max(waiting, oldest);
      worst[partition] = Math.max(worst[partition], oldest);
    }
    var line = "{\"waiting\":" + waiting + ",\"worst\":" + Arrays.toString(worst) + "}";
    Arrays.fill(worst, 0);
    return line;
  }

  private static long age(Long due) {
    return due == null ? 0 : Math.max(0, System.nanoTime() - due) / 1_000_000;
  }
}
