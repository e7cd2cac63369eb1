package io.foreflow.hook.twins;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.hook.twins.Twin.Outcome;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Plays the same reads and faults on two real servers at once, of which one has the hook and a real agent. That one may fail no
 * read unless the other does, and take no more than 5 s longer over one. The disk is idle for nearly all of that time.
 * {@code -Dseed=N} plays others.
 */
class TwinsIT {
    private static final long SEED = Long.getLong("seed", 1);
    private static final Duration HOLD_MAX = Duration.ofSeconds(5);

    enum Server {
        SPARK,
        SHUFFLE_HANDLER,
        DATA_NODE;

        Served make() {
            return switch (this) {
                case SPARK -> new SparkServed();
                case SHUFFLE_HANDLER -> new MapReduceServed();
                case DATA_NODE -> new HdfsServed();
            };
        }
    }

    @TempDir
    Path home;

    @ParameterizedTest
    @EnumSource
    @Tag("timed")
    void faultsThatNeedNoRoot(Server server) throws Exception {
        compare(
                server,
                false,
                List.of(Fault.NONE, Fault.VANISH, Fault.REFUSE_ACCESS, Fault.PAUSE_AGENT),
                Fault.KILL_AGENT);
    }

    /** It needs what lab/spindle does. A DataNode ends when it has lost its only disk, so that fault comes last. */
    @ParameterizedTest
    @EnumSource
    @Tag("long")
    void faultsOfASpinningDisk(Server server) throws Exception {
        List<Fault> faults = List.of(
                Fault.NONE,
                Fault.VANISH,
                Fault.REFUSE_ACCESS,
                Fault.PAUSE_AGENT,
                Fault.HANG,
                Fault.FAIL_READS,
                Fault.FILL);
        compare(server, true, faults, Fault.UNMOUNT);
    }

    private void compare(Server server, boolean onSpindles, List<Fault> inAnyOrder, Fault last) throws Exception {
        Random random = new Random(SEED);
        List<Fault> faults = new ArrayList<>(inAnyOrder);
        Collections.shuffle(faults, random);
        faults.add(last);
        try (Twin plain = new Twin(home.resolve("plain"), server.make());
                Twin hooked = new Twin(home.resolve("hooked"), server.make())) {
            if (onSpindles) {
                plain.shell("make -C ../../lab/spindle");
            }
            together(() -> plain.start(false, onSpindles), () -> hooked.start(true, onSpindles));
            // New JVMs are slow.
            together(() -> plain.play(Fault.NONE, 0), () -> hooked.play(Fault.NONE, 0));
            if (server != Server.DATA_NODE) {
                assertThat(hooked.page("/api/status")).containsPattern("\"managed_bytes\" ?: ?[1-9]");
            } else if (onSpindles) {
                assertThat(hooked.page("/metrics")).containsPattern("table_read_bytes_total\\S* [1-9]");
            }
            for (Fault fault : faults) {
                long seed = random.nextLong();
                List<List<Outcome>> sides = together(() -> plain.play(fault, seed), () -> hooked.play(fault, seed));
                judge(fault + " with seed " + SEED, sides.get(0), sides.get(1));
            }
        }
    }

    /** All reads are of the same files, and which of them a fault catches is chance. */
    private static void judge(String what, List<Outcome> plain, List<Outcome> hooked) {
        if (plain.stream().allMatch(read -> read.failure() == null)) {
            assertThat(hooked).as(what).allMatch(read -> read.failure() == null, "got its bytes");
        }
        Duration limit =
                Collections.max(plain.stream().map(Outcome::time).toList()).plus(HOLD_MAX);
        assertThat(hooked).as(what).allMatch(read -> read.time().compareTo(limit) <= 0, "took under " + limit);
    }

    private static <T> List<T> together(Callable<T> one, Callable<T> other) throws Exception {
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            List<Future<T>> both = threads.invokeAll(List.of(one, other));
            return List.of(both.get(0).get(), both.get(1).get());
        } finally {
            threads.shutdown();
        }
    }
}
