import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Times 3 MB storms from inside the leader. An entry's latency counts from when it was due. */
final class Storms {
    private static final int STORM_BYTES = 3_000_000;
    private static final int REPEATS = 10;

    static void run(Function<byte[], CompletableFuture<?>> append) throws InterruptedException {
        time("warm-up", 1000, 300, append);
        time("12 x 250 kB at once", 12, 0, append);
        time("3 x 1 MB at once", 3, 0, append);
        time("100 x 30 kB at once", 100, 0, append);
        time("1000 x 3 kB over 1 s", 1000, 1000, append);
    }

    private static void time(String name, int entries, long spreadMillis, Function<byte[], CompletableFuture<?>> append)
            throws InterruptedException {
        double[] millis = new double[entries * REPEATS];
        for (int storm = 0; storm < REPEATS; storm++) {
            byte[][] payloads = new byte[entries][STORM_BYTES / entries];
            Arrays.stream(payloads).forEach(new Random(storm)::nextBytes);
            CompletableFuture<?>[] commits = new CompletableFuture<?>[entries];
            long start = System.nanoTime();
            for (int i = 0; i < entries; i++) {
                long due = start + spreadMillis * 1_000_000 * i / entries;
                LockSupport.parkNanos(due - System.nanoTime());
                int slot = storm * entries + i;
                commits[i] = append.apply(payloads[i]).thenRun(() -> millis[slot] = (System.nanoTime() - due) / 1e6);
            }
            CompletableFuture.allOf(commits).join();
            Thread.sleep(150);
        }
        print(name, millis);
    }

    static void print(String name, double[] millis) {
        Arrays.sort(millis);
        System.out.printf(
                "%-22s p50 %6.1f  p99 %6.1f  max %6.1f ms%n",
                name, millis[millis.length / 2], millis[millis.length * 99 / 100], millis[millis.length - 1]);
    }
}
