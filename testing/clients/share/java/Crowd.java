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
 * BROKERS TOPIC GROUP MEMBERS MICROSECONDS RECORDS SECONDS: that many share consumers, with their defaults, work off a backlog and
 * spend that long on each record. It prints `go` once all have joined. After that many records or seconds it prints how many records
 * were handled, the seconds, how many members had any, and the longest time in milliseconds without a record of partition 0.
 */
public class Crowd {
    static final LongAdder handled = new LongAdder();
    static final AtomicInteger busy = new AtomicInteger();
    static final AtomicLong lastSeen = new AtomicLong(), longestGap = new AtomicLong();
    static final CountDownLatch go = new CountDownLatch(1);
    static volatile boolean isOver;

    public static void main(String[] args) throws Exception {
        Map<String, Object> config = Map.of("bootstrap.servers", args[0], "group.id", args[2]);
        long members = Long.parseLong(args[3]), work = Long.parseLong(args[4]) * 1000, records = Long.parseLong(args[5]);
        try (var admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            var earliest = new AlterConfigOp(new ConfigEntry("share.auto.offset.reset", "earliest"), AlterConfigOp.OpType.SET);
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.GROUP, args[2]), List.of(earliest))).all().get();
        }
        var threads = new ArrayList<Thread>();
        var subscribed = new CountDownLatch((int) members);
        for (int number = 0; number < members; number++) {
            threads.add(new Thread(() -> work(config, args[1], work, subscribed)));
        }
        threads.forEach(Thread::start);
        subscribed.await();
        // Two heartbeats bring each member its final assignment.
        Thread.sleep(12_000);
        System.out.println("go");
        long began = System.nanoTime();
        lastSeen.set(began);
        go.countDown();
        while (handled.sum() < records && System.nanoTime() - began < Long.parseLong(args[6]) * 1e9) {
            Thread.sleep(2);
        }
        System.out.println(handled.sum() + " " + (System.nanoTime() - began) / 1e9 + " " + busy + " " + longestGap.get() / 1e6);
        isOver = true;
        for (var thread : threads) {
            thread.join();
        }
    }

    static void work(Map<String, Object> config, String topic, long nanos, CountDownLatch subscribed) {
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
