package io.foreflow.hook;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.hook.protocol.Orders;
import io.foreflow.hook.rig.Footprint;
import io.foreflow.hook.rig.Jvm;
import io.foreflow.hook.rig.Line;
import io.foreflow.hook.rig.MockAgent;
import io.foreflow.hook.rig.Reducer;
import io.foreflow.hook.rig.Shuffle;
import io.foreflow.hook.rig.Shuffle.Fetch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Months of one server's life. Each application logs in, registers, fetches and is removed, while agents come and go. */
@Tag("long")
class SoakIT extends OnHost {
    private static final int AT_ONCE = 20;
    private static final int MAPS = 30;

    /** What becomes of the agent while a batch of applications fetches. */
    private enum Fate {
        RELEASES,
        STOPS,
        HANGS,
        IS_KILLED,
        IS_ABSENT
    }

    private final Map<String, Reducer> running = new HashMap<>();
    private final List<Fetch> fetches = new ArrayList<>();
    private Line line;
    private Shuffle shuffle;
    private int applications;
    private long heldRequests;

    @ParameterizedTest
    @EnumSource
    void heapThreadsAndDescriptorsStayLevelForTenThousandApplications(Line line) throws Exception {
        this.line = line;
        shuffle = host.start(line, Map.of("secret", "secret")).shuffle(0, MAPS, 2, 100);
        // By then the book has as many finished calls as it may keep.
        runUntil(2000);
        Footprint settled = Footprint.of(host.server());

        while (applications < 10_000) {
            runUntil(applications + 1000);
            // The heap wavers by 0.6 MB. Keeping 300 bytes for each application would show.
            settled.awaitAgain(host.server(), 1 << 20);
        }

        assertThat(heldRequests).isGreaterThan(applications);
    }

    private void runUntil(int total) throws Exception {
        while (applications < total) {
            for (Fate fate : Fate.values()) {
                runBatch(fate);
            }
        }
    }

    private void runBatch(Fate fate) throws Exception {
        switch (fate) {
            case RELEASES -> {
                try (MockAgent agent = host.agent()) {
                    beginUnder(agent).forEach(request -> agent.orders().release(request.number(0), Orders.ALL));
                    finish();
                }
            }
            case STOPS -> {
                try (MockAgent agent = host.agent()) {
                    beginUnder(agent);
                }
                finish();
            }
            case HANGS -> {
                try (MockAgent agent = host.agent()) {
                    beginUnder(agent);
                    CompletableFuture<Void> thaw = agent.freeze();
                    finish();
                    thaw.complete(null);
                }
            }
            case IS_KILLED -> {
                try (Jvm agent = host.agentProcess()) {
                    begin();
                    heldRequests += Long.parseLong(agent.ask());
                }
                finish();
            }
            case IS_ABSENT -> {
                begin();
                finish();
            }
        }
    }

    private List<MockAgent.Event> beginUnder(MockAgent agent) throws Exception {
        begin();
        List<MockAgent.Event> requests = agent.awaitHeard("asked", fetches.size() * MAPS);
        heldRequests += requests.stream()
                .filter(request -> request.fields().get(2).equals(true))
                .count();
        return requests;
    }

    private void begin() throws Exception {
        while (running.size() < AT_ONCE) {
            String application = "application_1767225600000_" + applications++;
            Reducer reducer = line.reducer(host.port(), Map.of("secret", "secret", "application", application));
            running.put(application, reducer);
            reducer.register(shuffle.executor());
            fetches.add(shuffle.fetch(reducer, 0));
            fetches.add(shuffle.fetch(reducer, 1));
        }
    }

    private void finish() throws Exception {
        for (Fetch fetch : fetches) {
            fetch.awaitEveryByte();
        }
        for (Map.Entry<String, Reducer> application : running.entrySet()) {
            application.getValue().close();
            host.server().tell(application.getKey());
        }
        fetches.clear();
        running.clear();
    }
}
