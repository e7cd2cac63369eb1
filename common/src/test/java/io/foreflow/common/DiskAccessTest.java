package io.foreflow.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DiskAccessTest {
    @Test
    void givesUpAnAccessThatStandsStill() {
        CountDownLatch disk = new CountDownLatch(1);
        assertThatThrownBy(() -> DiskAccess.within(1, () -> disk.await(1, TimeUnit.MINUTES)))
                .hasMessageContaining("has not answered in 1 s");
        disk.countDown();
    }

    /** Its looks use a fifth of a processor, which within its limit adds up to what would be progress. */
    @Test
    void givesUpAnAccessThatOnlyPolls() {
        CountDownLatch disk = new CountDownLatch(1);
        long endNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        assertThatThrownBy(() -> DiskAccess.within(2, () -> {
                    while (!disk.await(8, TimeUnit.MILLISECONDS) && System.nanoTime() - endNanos < 0) {
                        spinUntil(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(2));
                    }
                    return "never given up";
                }))
                .hasMessageContaining("has not answered in 2 s");
        disk.countDown();
    }

    @Test
    void waitsForOneThatCanDoWithoutAnotherThatStandsStill() throws IOException {
        CountDownLatch disk = new CountDownLatch(1);
        assertThat(DiskAccess.within(2, () -> {
                    try {
                        return DiskAccess.within(3, () -> disk.await(1, TimeUnit.MINUTES) ? "all" : "none");
                    } catch (IOException e) {
                        return "the rest";
                    }
                }))
                .isEqualTo("the rest");
        disk.countDown();
    }

    @Test
    void waitsForOneThatIsOnlySlow() throws IOException {
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(4);
        assertThat(DiskAccess.within(3, () -> {
                    spinUntil(endNanos);
                    return "read";
                }))
                .isEqualTo("read");
    }

    private static void spinUntil(long endNanos) {
        while (System.nanoTime() - endNanos < 0) {
            Thread.onSpinWait();
        }
    }
}
