import io.foreflow.consensus.Replica;
import io.foreflow.consensus.ReplicaConfig;
import io.foreflow.consensus.StateMachine;
import io.foreflow.core.net.Network;
import io.foreflow.core.settings.Address;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * One of three of Foreflow's own replicas: ID FIRST_PORT DIRECTORY [idle]. The one that is elected times storms and
 * exits. With {@code idle} it commits one entry, prints when, and stays.
 */
public final class OwnReplica implements StateMachine {
    private final CompletableFuture<Long> elected = new CompletableFuture<>();

    public static void main(String[] args) throws InterruptedException {
        int firstPort = Integer.parseInt(args[1]);
        OwnReplica machine = new OwnReplica();
        Replica replica = Replica.start(
                new ReplicaConfig(
                        Integer.parseInt(args[0]),
                        IntStream.range(0, 3).mapToObj(i -> Address.loopback(firstPort + i)).toList(),
                        Path.of(args[2]),
                        Duration.ofMillis(300),
                        Optional.empty()),
                Network.PLAIN,
                machine,
                Throwable::printStackTrace);
        long term = machine.elected.join();
        if (args.length > 3) {
            replica.append(term, new byte[1]).join();
            System.out.println(args[0] + " " + System.currentTimeMillis());
            Thread.currentThread().join();
        }
        Thread.sleep(2000);
        List<Long> confirmNanos = new CopyOnWriteArrayList<>();
        Runnable confirm = () -> {
            long start = System.nanoTime();
            replica.confirmLeadership(term).thenRun(() -> confirmNanos.add(System.nanoTime() - start));
        };
        Executors.newScheduledThreadPool(1).scheduleAtFixedRate(confirm, 0, 20, TimeUnit.MILLISECONDS);
        Storms.run(entry -> replica.append(term, entry));
        Storms.print("confirming meanwhile", confirmNanos.stream().mapToDouble(nanos -> nanos / 1e6).toArray());
        Runtime.getRuntime().halt(0);
    }

    @Override
    public void apply(byte[] entry) {}

    @Override
    public Snapshot snapshot() {
        return out -> {};
    }

    @Override
    public void restore(InputStream in) {}

    @Override
    public void startLeading(long term) {
        elected.complete(term);
    }

    @Override
    public void stopLeading() {}
}
