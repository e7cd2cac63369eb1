package io.foreflow.agent.hooks;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.session.ServedConnection;
import io.foreflow.agent.session.ServedStream;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Steering;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the session tells one connection's socket as the server answers. */
class SteeredAnswersTest {
    private static final Steering LOW_CLASS = new Steering(Steering.Basis.ASSIGNMENT, 2, 3);

    private final HookedHost host = new HookedHost();
    private Steering steering = Steering.DEFAULT;
    private final ServedConnection connection = new ServedConnection(host.session, 1, next -> steering = next);
    private final ServedStream stream = new ServedStream(connection, 1, 3, host.service(), bytes -> {});

    SteeredAnswersTest() {
        host.answers.put("requested", "unheard");
        stream.label(IntStream.range(0, 3)
                .mapToObj(map -> new Block(host.calls.write("app", map), 0, 1))
                .toList());
    }

    @Test
    void aLapseClearsPathAndClassAtOnceForRunningAndWaitingFetches() {
        int running = askSteered();
        askSteered();
        assertThat(steering).isEqualTo(LOW_CLASS);

        host.session.lapsed(host.timers.nanoTime());
        assertThat(steering).isEqualTo(Steering.DEFAULT);

        answer(running);
        assertThat(steering).isEqualTo(Steering.DEFAULT);
    }

    @Test
    void aBlocksLastBytesAreNotLeftInALowClassButTheNextBlockKeepsItsOwn() {
        answer(askSteered());
        host.timers.passMillis(400);
        assertThat(steering).isEqualTo(LOW_CLASS);
        host.timers.passMillis(200);
        assertThat(steering).isEqualTo(Steering.DEFAULT);

        answer(askSteered());
        askSteered();
        host.timers.passMillis(1000);
        assertThat(steering).isEqualTo(LOW_CLASS);
    }

    @Test
    void aFetchBehindOneWhoseClientHasNoRoomIsHeldBack() {
        askSteered();
        askSteered();

        connection.heldBack(true);
        host.timers.passMillis(60);

        assertThat(host.heard).filteredOn("heldBack"::equals).hasSize(2);
    }

    private int askSteered() {
        int map = host.fetches.size();
        stream.asked(map, true, false);
        host.session.actions().steer(host.fetches.get(map), LOW_CLASS);
        host.session.actions().release(host.fetches.get(map));
        host.timers.passMillis(0);
        return map;
    }

    private void answer(int chunk) {
        stream.answered(chunk, ToyCalls.BLOCK_BYTES);
    }
}
