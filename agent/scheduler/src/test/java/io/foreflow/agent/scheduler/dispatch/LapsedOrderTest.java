package io.foreflow.agent.scheduler.dispatch;

import static io.foreflow.agent.scheduler.TestHost.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.TestHost;
import io.foreflow.agent.scheduler.TestHost.Pull;
import io.foreflow.common.model.MapOutput;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LapsedOrderTest {
    private final TestHost host = new TestHost();
    private final MapOutput output = host.write(0, 30 * MB);
    private List<Pull> pulls = List.of();

    @BeforeEach
    void queueFetchesInTheLeadersOrder() {
        host.order(output);
        pulls = IntStream.range(0, 200)
                .mapToObj(partition -> host.request(output, partition))
                .toList();
    }

    @Test
    void theLeadersOrderOfWaitingFetchesEndsSoonAfterItsLease() {
        assertThat(pulls).anyMatch(Pull::waitsOnLeadersWord);

        host.scheduler.lapsed(host.nowNanos);
        host.run(0.01);

        assertThat(pulls).noneMatch(Pull::waitsOnLeadersWord);
    }

    @Test
    @ExpectedToFail(value = "fetches are ranked again in the loop's later turns", withExceptions = AssertionError.class)
    void theLeadersOrderOfWaitingFetchesEndsWithItsLease() {
        host.scheduler.lapsed(host.nowNanos);

        assertThat(pulls).noneMatch(Pull::waitsOnLeadersWord);
    }
}
