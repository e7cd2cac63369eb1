package io.foreflow.agent.hooks;

import static io.foreflow.agent.hooks.ToyCalls.BLOCK_BYTES;
import static io.foreflow.agent.hooks.ToyCalls.PARTITIONS;
import static io.foreflow.agent.hooks.ToyCalls.call;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.hooks.HookedHost.Server;
import org.junit.jupiter.api.Test;

/** A new agent meets a hook whose server is in the midst of a shuffle. */
class RecoveryTest {
    private final HookedHost host = new HookedHost();
    private final Server server = host.new Server(0, true);

    @Test
    void theSchedulerHearsWhatWasSentBeforeItHearsOfAnyRequest() {
        for (int partition = 0; partition < 60; partition++) {
            server.agent.sentEarlier("toy", 1000, 4, call("app", partition, 4));
        }
        server.agent.sentEarlier("toy", 1000, 1, call("app", 60, 4));
        server.agent.connected(1, "toy", HookedHost.SERVER, HookedHost.CLIENT);
        server.agent.opened(1, 1, 4, 3, 2, call("app", 61, 4));
        server.replayed();

        assertThat(host.heard.lastIndexOf("sentEarlier")).isLessThan(host.heard.indexOf("requested"));
        assertThat(host.disk().remainingBytes()).isEqualTo((4L * PARTITIONS - 240 - 1 - 2) * BLOCK_BYTES);
        assertThat(host.disk().streams()).isOne();

        server.agent.asked(1, 3, true, false);
        assertThat(server.said().released(1)).isZero();
        assertThat(server.answer(1, 2).released(1)).isEqualTo(4);
    }

    @Test
    void partitionsThatNobodyAskedForCountAsReadIfTheyComeBeforeEveryOpenOne() {
        for (int partition : new int[] {10, 11, 13, 14, 17, 19}) {
            server.agent.sentEarlier("toy", 1000, 1, call("app", partition, 1));
        }
        server.agent.connected(1, "toy", HookedHost.SERVER, HookedHost.CLIENT);
        server.agent.opened(1, 1, 1, 0, 0, call("app", 16, 1));
        server.replayed();

        assertThat(host.disk().remainingBytes())
                .as("all but 0 to 15, 17 and 19")
                .isEqualTo((PARTITIONS - 18L) * BLOCK_BYTES);
    }

    @Test
    void nothingIsInferredOfTasksThatStartOutOfOrder() {
        for (int partition : new int[] {10, 50, 90}) {
            server.agent.sentEarlier("toy", 1000, 1, call("app", partition, 1));
        }
        server.replayed();

        assertThat(host.disk().remainingBytes()).isEqualTo((PARTITIONS - 3L) * BLOCK_BYTES);
    }

    @Test
    void aDeletedShuffleIsLookedForOnce() {
        for (int partition = 0; partition < PARTITIONS; partition++) {
            server.agent.sentEarlier("toy", 1000, 4, call("deleted", partition, 4));
        }
        server.replayed();

        assertThat(host.calls.looks).isOne();
    }

    @Test
    void aSlowDiskHoldsNewRequestsBrieflyAndLeavesThemUnscheduledOnlyForASecond() {
        server.agent.sentEarlier("toy", 1000, 1, call("old", 0, 1));
        host.calls.slow = true;
        server.replayed();
        host.calls.slow = false;
        assertThat(server.fetch(1, "app", 1).released(1)).isZero();

        host.timers.passMillis(200);
        assertThat(server.isFree(1)).isTrue();

        host.timers.passMillis(Recovery.WAIT_MAX_NANOS / 1_000_000 - 200);
        assertThat(host.disk().streams()).isOne();
    }

    @Test
    void anOpenStreamIsTakenUpOnceItsDiskAnswers() {
        host.calls.timesOut = true;
        server.agent.connected(1, "toy", HookedHost.SERVER, HookedHost.CLIENT);
        server.agent.opened(1, 1, 4, 4, 1, call("app", 0, 4));
        server.replayed();
        host.timers.passMillis(3000);
        assertThat(server.isFree(1)).isTrue();

        host.calls.timesOut = false;
        host.timers.passMillis(1000);
        assertThat(host.fetches).hasSize(3);
    }

    @Test
    void ofMoreThanFitsInMemoryTheNewestIsKept() {
        server.agent.sentEarlier("toy", 1000, 1, call("oldest", 0, 1));
        for (int i = 0; i < HookedHost.HEAP_BYTES / 50; i++) {
            server.agent.sentEarlier("toy", 1000, 1, call("app", 0, 1));
        }
        server.agent.sentEarlier("toy", 1000, 1, call("newest", 0, 2));
        server.replayed();

        assertThat(host.calls.looks).isLessThan((int) HookedHost.HEAP_BYTES / 64);
        assertThat(host.calls.sight().outputs())
                .as("one of app's, and two of the newest's")
                .isEqualTo(3);
    }
}
