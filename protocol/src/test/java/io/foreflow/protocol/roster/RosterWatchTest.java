package io.foreflow.protocol.roster;

import static org.assertj.core.api.Assertions.assertThatNoException;

import io.foreflow.common.net.Network;
import java.util.List;
import org.junit.jupiter.api.Test;

class RosterWatchTest {
    @Test
    void mayBeClosedAgainOnceItsThreadHasEnded() throws InterruptedException {
        RosterWatch watch = RosterWatch.start(Network.PLAIN, List.of());
        var earlier = Thread.getAllStackTraces().keySet();
        watch.close();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().startsWith("roster") && !earlier.contains(thread)) {
                thread.join();
            }
        }

        assertThatNoException().isThrownBy(watch::close);
    }
}
