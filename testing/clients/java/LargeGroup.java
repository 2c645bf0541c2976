import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Times a large group of stock consumers until every partition has one owner and the shares are
 * even: when all start at once, when one more joins, and when that one leaves again.
 *
 * <p>Arguments: bootstrap, members, partitions, and any of eager, cooperative and consumer. Prints
 * one line for each protocol: its name and the three times in seconds.
 */
public class LargeGroup {
    static final Duration PATIENCE = Duration.ofMinutes(3);

    final Map<String, Object> config = new HashMap<>();
    final Map<TopicPartition, Member> owners = new HashMap<>();
    final List<Member> members = new ArrayList<>();
    final String topic;
    final int partitions;

    public static void main(String[] args) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        var topic = "group-" + UUID.randomUUID();
        int size = Integer.parseInt(args[1]), partitions = Integer.parseInt(args[2]);
        try (var admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            admin.createTopics(List.of(new NewTopic(topic, Optional.of(partitions), Optional.empty()))).all().get();
        }
        // Untimed: the cluster creates its topics, and the JVM compiles the client.
        new LargeGroup(args[0], topic, partitions, "eager").measure(4);
        for (var protocol : List.of(args).subList(3, args.length)) {
            System.out.println(protocol + new LargeGroup(args[0], topic, partitions, protocol).measure(size));
        }
    }

    LargeGroup(String bootstrap, String topic, int partitions, String protocol) {
        this.topic = topic;
        this.partitions = partitions;
        config.put("bootstrap.servers", bootstrap);
        config.put("group.id", "group-" + UUID.randomUUID());
        switch (protocol) {
            case "eager" -> {}
            case "cooperative" -> config.put("partition.assignment.strategy", CooperativeStickyAssignor.class.getName());
            default -> config.put("group.protocol", protocol);
        }
    }

    String measure(int size) throws InterruptedException {
        for (int count = 0; count < size; count++) {
            members.add(new Member());
        }
        double forming = time(() -> members.forEach(Thread::start));

        var extra = new Member();
        members.add(extra);
        double joining = time(extra::start);

        members.remove(extra);
        double leaving = time(() -> extra.leaving = true);

        members.add(extra);
        members.forEach(member -> member.leaving = true);
        for (var member : members) {
            member.join();
        }
        return " " + forming + " " + joining + " " + leaving;
    }

    /** Afterwards the group is left alone, so that the next change finds it at rest. */
    double time(Runnable change) throws InterruptedException {
        long start = System.nanoTime();
        change.run();
        while (!isSettled()) {
            if (System.nanoTime() - start > PATIENCE.toNanos()) {
                throw new IllegalStateException("the group did not settle");
            }
            Thread.sleep(10);
        }
        double seconds = (System.nanoTime() - start) / 1e9;
        Thread.sleep(7000);
        return seconds;
    }

    synchronized boolean isSettled() {
        var shares = members.stream().mapToInt(member -> member.share).summaryStatistics();
        return shares.getSum() == partitions && shares.getMax() - shares.getMin() <= 1;
    }

    class Member extends Thread implements ConsumerRebalanceListener {
        final KafkaConsumer<byte[], byte[]> consumer =
            new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        volatile boolean leaving;
        int share;

        @Override
        public void run() {
            try (consumer) {
                consumer.subscribe(List.of(topic), this);
                while (!leaving) {
                    consumer.poll(Duration.ofMillis(100));
                }
            }
        }

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> gained) {
            synchronized (LargeGroup.this) {
                for (var partition : gained) {
                    if (owners.put(partition, this) != null) {
                        throw new IllegalStateException(partition + " has two owners");
                    }
                }
                share += gained.size();
            }
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> lost) {
            synchronized (LargeGroup.this) {
                lost.forEach(owners::remove);
                share -= lost.size();
            }
        }
    }
}
