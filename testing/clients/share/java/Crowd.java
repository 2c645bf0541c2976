import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * BROKERS TOPIC MEMBERS MICROSECONDS RECORDS SECONDS GROUP...: each group has that many share consumers, with their defaults, which spend that
 * long on each record. Once all have joined, the groups work off the backlog one after the other, so the first warm the JVM up. Each
 * prints `go`, and after that many records or seconds: how many records were handled, the seconds, how many members had any,
 * and the longest time in milliseconds without a record of partition 0.
 */
public class Crowd {
    final LongAdder handled = new LongAdder();
    final AtomicInteger busy = new AtomicInteger();
    final AtomicLong lastSeen = new AtomicLong(), longestGap = new AtomicLong();
    final CountDownLatch go = new CountDownLatch(1);
    final List<Thread> threads = new ArrayList<>();
    volatile boolean isOver;

    public static void main(String[] args) throws Exception {
        var crowds = new ArrayList<Crowd>();
        for (String group : List.of(args).subList(6, args.length)) {
            crowds.add(new Crowd(args[0], args[1], group, Integer.parseInt(args[2]), Long.parseLong(args[3]) * 1000));
        }
        // Two heartbeats bring each member its final assignment.
        Thread.sleep(12_000);
        for (var crowd : crowds) {
            crowd.run(Long.parseLong(args[4]), Long.parseLong(args[5]));
        }
    }

    Crowd(String brokers, String topic, String group, int members, long nanos) throws Exception {
        try (var admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
            var earliest = new AlterConfigOp(new ConfigEntry("share.auto.offset.reset", "earliest"), AlterConfigOp.OpType.SET);
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.GROUP, group), List.of(earliest))).all().get();
        }
        var subscribed = new CountDownLatch(members);
        for (int number = 0; number < members; number++) {
            threads.add(new Thread(() -> work(Map.of("bootstrap.servers", brokers, "group.id", group), topic, nanos, subscribed)));
        }
        threads.forEach(Thread::start);
        subscribed.await();
    }

    void run(long records, long seconds) throws Exception {
        System.out.println("go");
        long began = System.nanoTime();
        lastSeen.set(began);
        go.countDown();
        while (handled.sum() < records && System.nanoTime() - began < seconds * 1e9) {
            Thread.sleep(2);
        }
        System.out.println(handled.sum() + " " + (System.nanoTime() - began) / 1e9 + " " + busy + " " + longestGap.get() / 1e6);
        isOver = true;
        for (var thread : threads) {
            thread.join();
        }
    }

    void work(Map<String, Object> config, String topic, long nanos, CountDownLatch subscribed) {
        try (var consumer = new KafkaShareConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.subscribe(List.of(topic));
            var records = consumer.poll(Duration.ZERO);
            subscribed.countDown();
            go.await();
            for (boolean hasWorked = false; !isOver; records = consumer.poll(Duration.ofMillis(100))) {
                if (!hasWorked && !records.isEmpty()) {
                    hasWorked = true;
                    busy.incrementAndGet();
                }
                if (records.partitions().stream().anyMatch(it -> it.partition() == 0)) {
                    long now = System.nanoTime();
                    longestGap.accumulateAndGet(now - lastSeen.getAndSet(now), Math::max);
                }
                for (var each = records.iterator(); each.hasNext() && !isOver; each.next()) {
                    if (nanos > 0) {
                        LockSupport.parkNanos(nanos);
                    }
                    handled.increment();
                }
            }
        } catch (InterruptedException error) {
            throw new IllegalStateException(error);
        }
    }
}
