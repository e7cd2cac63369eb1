package io.foreflow.agent.hooks;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.session.Answers;
import io.foreflow.agent.session.OpenRequest;
import io.foreflow.agent.session.ServedConnection;
import io.foreflow.agent.session.Source;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Steering;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the session tells one connection's source as the server answers. */
class SteeredAnswersTest implements Source {
    private static final Steering LOW_CLASS = new Steering(Steering.Basis.ASSIGNMENT, 2, 3);

    private final HookedHost host = new HookedHost();
    private final ServedConnection connection = host.session.connected(1, this);
    private final Answers answers = connection.answers();
    private Steering steering = Steering.DEFAULT;

    @Test
    void aLapseClearsPathAndClassAtOnceForRunningAndWaitingFetches() {
        OpenRequest running = askSteered();
        OpenRequest waiting = askSteered();
        answers.blockStarted(running, 0);
        assertThat(steering).isEqualTo(LOW_CLASS);

        host.session.guidance().lapsed(host.timers.nanoTime());
        assertThat(steering).isEqualTo(Steering.DEFAULT);

        answers.answered(running, true);
        answers.blockStarted(waiting, 0);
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
        answers.blockStarted(askSteered(), 0);
        host.timers.passMillis(1000);
        assertThat(steering).isEqualTo(LOW_CLASS);
    }

    @Test
    void aFetchBehindOneWhoseClientHasNoRoomIsHeldBackToo() {
        answers.blockStarted(askSteered(), 0);
        askSteered();

        answers.heldBack(true);
        host.timers.passMillis(60);

        assertThat(host.heard).filteredOn("heldBack"::equals).hasSize(2);
    }

    private OpenRequest askSteered() {
        int map = host.fetches.size();
        OpenRequest request = new OpenRequest(1, List.of(new Block(host.calls.write("app", map), 0, 1))) {
            @Override
            protected void send() {}
        };
        host.answers.put("requested", "unheard");
        connection.requested(request);
        host.session.actions().steer(host.fetches.get(map), LOW_CLASS);
        host.session.actions().release(host.fetches.get(map));
        host.timers.passMillis(0);
        return request;
    }

    private void answer(OpenRequest request) {
        answers.blockStarted(request, 0);
        answers.answered(request, true);
    }

    @Override
    public void steer(Steering next) {
        steering = next;
    }

    @Override
    public void flush() {}

    @Override
    public boolean isFree() {
        return true;
    }
}
