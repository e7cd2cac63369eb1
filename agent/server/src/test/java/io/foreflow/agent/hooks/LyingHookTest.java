package io.foreflow.agent.hooks;

import static io.foreflow.agent.hooks.HookedHost.CLIENT;
import static io.foreflow.agent.hooks.HookedHost.SERVER;
import static io.foreflow.agent.hooks.ToyCalls.OWNER;
import static io.foreflow.agent.hooks.ToyCalls.call;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.hooks.HookedHost.Server;
import io.foreflow.agent.session.Mode;
import io.foreflow.agent.session.Trial;
import io.foreflow.hook.door.HookListener;
import io.foreflow.hook.protocol.Events;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** In an executor, the hook is a job's code. */
class LyingHookTest {
    private final HookedHost host = new HookedHost();

    @Test
    void aJobIsBelievedOnlyAboutItsOwnUsersFiles() {
        Server owner = host.new Server(OWNER, false).replayed().fetch(1, "app", 2);
        Server stranger = host.new Server(OWNER + 1, false).replayed().fetch(1, "app", 2);

        assertThat(owner.released(1)).isOne();
        assertThat(stranger.isFree(1)).isTrue();
        assertThat(host.fetches).hasSize(2);
    }

    @Test
    void aJobCannotRegisterAnExecutor() {
        host.new Server(OWNER, false).agent.accepted("toy", 0, call("job", 0, 0));
        host.service().agent.accepted("toy", 0, call("service", 0, 0));

        assertThat(host.calls.accepted).containsExactly("service 0 0");
    }

    @Test
    void aJobsExcusesAreNoProblemOfTheHosts() {
        Server job = host.new Server(OWNER, false).replayed();
        IntStream.range(0, 1000).forEach(i -> job.agent.stoodAside("toy", true, "reason " + i));

        assertThat(host.hooks.status().servers().get(0).stoodAside()).hasSizeLessThan(10);
        assertThat(host.hooks.problem()).isEmpty();
    }

    @Test
    void noNumberOfJobsTakesTheShuffleServicesMemory() {
        for (int user = 0; user < 20; user++) {
            host.calls.slow = true;
            Server job = host.new Server(OWNER + user, false).replayed();
            LongStream.range(0, 100).forEach(stream -> job.open(stream, "app", 0, 100));
            assertThat(job.isFree(99)).isTrue();
        }
        host.calls.slow = false;

        assertThat(host.service().fetch(1, "app", 5000).released(1)).isOne();
        assertThat(host.hooks.status().refusedStreams()).isPositive();
    }

    @Test
    void aStreamThatEndsKeepsItsMemoryUntilItsLookupDoes() {
        host.calls.slow = true;
        Server job = host.new Server(OWNER, false).replayed();
        for (int i = 0; i < 1000; i++) {
            job.open(1, "app", 0, 100).agent.ended(1);
        }

        assertThat(host.calls.lookups).hasSizeLessThan(30);
    }

    static LongStream seeds() {
        return LongStream.range(0, 100);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whateverAHookSaysItLeavesNothingBehind(long seed) {
        Random random = new Random(seed);
        Server liar = host.new Server(OWNER, false);
        for (int step = 0; step < 3000; step++) {
            sayAnything(liar.agent, random);
            switch (random.nextInt(40)) {
                case 0 -> host.calls.slow = random.nextBoolean();
                case 1, 2 -> host.calls.finishLookups();
                case 3 -> host.timers.passMillis(random.nextInt(300));
                case 4 -> host.session.setMode(random.nextInt(4) > 0 ? Mode.ACTIVE : Mode.values()[random.nextInt(3)]);
                case 5 -> host.session.setTrial(Trial.parse(random.nextInt(4) > 0 ? "" : "app0"));
                case 6 -> host.answers.put("letPass", random.nextInt(4) == 0);
                default -> liar.said();
            }
        }
        liar.agent.closed("enough");
        host.calls.slow = false;
        host.calls.finishLookups();
        host.timers.passMillis(1000);

        assertThat(host.session.guard().problem()).isEmpty();
        assertThat(host.session.counts().completed).isPositive();
        assertThat(host.heard.stream().filter("ended"::equals)).hasSameSizeAs(host.fetches);
        assertThat(host.session.heldRequests()).isZero();
        assertThat(host.disk().streams() + host.disk().waiting()).isZero();
        host.session.setMode(Mode.ACTIVE);
        host.session.setTrial(Trial.ALL);
        host.answers.clear();
        assertThat(host.service().open(1, "app", 0, 14_990).isFree(1))
                .as("a stream that needs nearly all of the memory is refused")
                .isFalse();
    }

    private static void sayAnything(HookListener agent, Random random) {
        long number = random.nextInt(20) == 0 ? random.nextLong() : random.nextInt(3);
        int chunk = random.nextInt(20) == 0 ? random.nextInt() : random.nextInt(2);
        long bytes = random.nextInt(5) == 0 ? random.nextLong() : random.nextInt(600);
        int maps = 1 + random.nextInt(4);
        byte[] call = call(random.nextInt(9) == 0 ? "deleted" : "app" + random.nextInt(2), random.nextInt(9), maps);
        switch (random.nextInt(24)) {
            case 0, 1 -> agent.connected(number, "toy", SERVER, CLIENT);
            case 2, 3, 4, 5 -> agent.opened(random.nextInt(3), number, maps, 0, 0, call);
            case 6, 7 -> agent.opened(random.nextInt(3), number, random.nextInt(9) == 0 ? chunk : maps, 1, chunk, call);
            case 8, 9, 10, 11, 12 -> agent.asked(number, chunk, random.nextBoolean(), random.nextInt(4) == 0);
            case 13 -> agent.passed(number, chunk, Events.Reason.LEASE);
            case 14 -> agent.progress(number, chunk, bytes);
            case 15, 16, 17 -> agent.answered(number, chunk, bytes);
            case 18 -> agent.heldBack(number, random.nextBoolean());
            case 19 -> agent.ended(number);
            case 20 -> agent.disconnected(random.nextInt(9));
            case 21 -> agent.sentEarlier("toy", bytes, chunk, call);
            case 22 -> agent.marked(number, chunk);
            default -> agent.replayed();
        }
    }
}
