package io.foreflow.agent.frameworks.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskRoundsTest {
    private static final int DISKS = 36;

    private final AtomicInteger looks = new AtomicInteger();

    @Test
    void allIdleDisksShareOneThread() {
        List<Runnable> threads = new ArrayList<>();
        DiskRounds rounds = new DiskRounds(threads::add);
        IntStream.range(0, DISKS).forEach(disk -> rounds.every(DiskRounds.PERIOD, looks::incrementAndGet));

        rounds.beginRound();
        threads.forEach(Runnable::run);

        assertThat(threads).hasSize(1);
        assertThat(looks).hasValue(DISKS);
    }

    @Test
    void aLookKeepsItsPeriodUntilItIsEnded() {
        DiskRounds rounds = new DiskRounds(Runnable::run);
        Runnable end = rounds.every(DiskRounds.PERIOD.multipliedBy(2), looks::incrementAndGet);

        IntStream.range(0, 6).forEach(round -> rounds.beginRound());
        end.run();
        IntStream.range(0, 6).forEach(round -> rounds.beginRound());

        assertThat(looks).hasValue(3);
    }

    @Test
    void aSingleLookIsMadeInTheNextRoundOnly() {
        DiskRounds rounds = new DiskRounds(Runnable::run);
        rounds.once(looks::incrementAndGet);

        rounds.beginRound();
        assertThat(looks).hasValue(1);
        rounds.beginRound();
        assertThat(looks).hasValue(1);
    }

    @Test
    void disksThatHangTogetherDelayEachOtherByOneRoundAndAreNotLookedAtAgain() {
        CompletableFuture<Boolean> hang = new CompletableFuture<>();
        DiskRounds rounds = new DiskRounds(DiskThreads.poolOf("test"));
        IntStream.range(0, DISKS)
                .forEach(disk -> rounds.every(DiskRounds.PERIOD, () -> {
                    looks.incrementAndGet();
                    hang.join();
                }));

        rounds.beginRound();
        await().until(() -> looks.get() == 1);
        rounds.beginRound();
        await().until(() -> looks.get() == DISKS);
        rounds.beginRound();
        hang.complete(true);

        assertThat(looks).hasValue(DISKS);
    }
}
