package io.foreflow.agent.scheduler.cache;

import static io.foreflow.agent.scheduler.TestHost.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.CacheHost;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.fixtures.ListedOutput;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BroadcastTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyAnOutputForManyTasksKeepsItsPagesOnceItHasBeenSent(boolean isBroadcast) {
        CacheHost host = new CacheHost();
        host.memoryBytes = 100 * MB;
        host.fetchAll(host.find(0, 1, 200, MB), 0, 1);
        MapOutput output = host.write(new ListedOutput(Shuffle.of("job", 1), 0, 0, 1, at -> MB) {
            @Override
            public boolean mayBeBroadcast() {
                return isBroadcast;
            }
        });

        host.fetchAll(List.of(output), 0, 1);
        host.idle(6);

        assertThat(host.dropped.stream().anyMatch(range -> range.output() == output))
                .isNotEqualTo(isBroadcast);
    }
}
